/**
 * Builds a job's first checkpoint from rows, without a cluster: {@code RowPartitioner} divides each
 * file's rows by key range, {@code RangeBuilder} sorts a range's rows and applies them to a store,
 * and {@code StateImport} stores the manifest last.
 */
@NullMarked
package dev.weir.runtime.imports;

import org.jspecify.annotations.NullMarked;
