/** What the parts of a leader share: the term, and each job's record, manifests and history. */
@NullMarked
package dev.weir.runtime.coordinator.context;

import org.jspecify.annotations.NullMarked;
