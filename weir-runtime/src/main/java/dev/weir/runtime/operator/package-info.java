/** The operators of a task that keep no keyed state. */
@NullMarked
package dev.weir.runtime.operator;

import org.jspecify.annotations.NullMarked;
