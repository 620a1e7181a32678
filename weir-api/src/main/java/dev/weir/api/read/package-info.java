/** Reads of a job's published state by outside clients; see docs/reads.md. */
@NullMarked
package dev.weir.api.read;

import org.jspecify.annotations.NullMarked;
