/** Source tasks and keyed tasks, and the operators that they run. */
@NullMarked
package dev.weir.runtime.task;

import org.jspecify.annotations.NullMarked;
