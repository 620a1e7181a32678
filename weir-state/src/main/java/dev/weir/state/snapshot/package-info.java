/** Snapshot roots, uploads and compaction. Internal. */
@NullMarked
package dev.weir.state.snapshot;

import org.jspecify.annotations.NullMarked;
