/** The self-checking demonstration. */
@NullMarked
package dev.weir.cli.demo;

import org.jspecify.annotations.NullMarked;
