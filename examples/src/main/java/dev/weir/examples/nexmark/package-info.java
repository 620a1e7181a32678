/** The queries of the Nexmark benchmark, over the events of an auction site. */
@NullMarked
package dev.weir.examples.nexmark;

import org.jspecify.annotations.NullMarked;
