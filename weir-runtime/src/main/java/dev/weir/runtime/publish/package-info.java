/** Staged output, and its publication on workers. */
@NullMarked
package dev.weir.runtime.publish;

import org.jspecify.annotations.NullMarked;
