/** Compares the built-in operators with plain models. */
@NullMarked
package dev.weir.testkit.operator;

import org.jspecify.annotations.NullMarked;
