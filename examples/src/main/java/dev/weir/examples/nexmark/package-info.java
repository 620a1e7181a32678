/** Queries 3, 5, 8 and 11 of the Nexmark benchmark, over the events of an auction site. */
@NullMarked
package dev.weir.examples.nexmark;

import org.jspecify.annotations.NullMarked;
