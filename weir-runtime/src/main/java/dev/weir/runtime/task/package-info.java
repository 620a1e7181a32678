/** Runs a chain of operators in cooperative slices; keyed tasks and their functions. */
@NullMarked
package dev.weir.runtime.task;

import org.jspecify.annotations.NullMarked;
