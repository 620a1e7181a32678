/** Measures how far a job's visible output is behind its input. */
@NullMarked
package dev.weir.tools.lag;

import org.jspecify.annotations.NullMarked;
