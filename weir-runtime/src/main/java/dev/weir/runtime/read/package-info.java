/** A worker's answers to reads of published state; see docs/reads.md. */
@NullMarked
package dev.weir.runtime.read;

import org.jspecify.annotations.NullMarked;
