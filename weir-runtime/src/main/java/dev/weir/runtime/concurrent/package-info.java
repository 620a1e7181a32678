/** Serial execution and retries on top of a scheduler. */
@NullMarked
package dev.weir.runtime.concurrent;

import org.jspecify.annotations.NullMarked;
