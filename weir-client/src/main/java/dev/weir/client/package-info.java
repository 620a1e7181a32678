/** The Java client for reads of a job's state; see docs/reads.md. */
@NullMarked
package dev.weir.client;

import org.jspecify.annotations.NullMarked;
