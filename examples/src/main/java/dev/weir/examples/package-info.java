/** A first job. */
@NullMarked
package dev.weir.examples;

import org.jspecify.annotations.NullMarked;
