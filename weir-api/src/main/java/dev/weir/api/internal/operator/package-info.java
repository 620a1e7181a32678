/** The built-in joins, sorting, deduplication and running aggregates. Not for use by jobs. */
@NullMarked
package dev.weir.api.internal.operator;

import org.jspecify.annotations.NullMarked;
