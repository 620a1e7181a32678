/** The stored formats: job record, job definition and checkpoint manifest. */
@NullMarked
package dev.weir.runtime.checkpoint;

import org.jspecify.annotations.NullMarked;
