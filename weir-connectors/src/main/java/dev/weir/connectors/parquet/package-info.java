/** Writes staged rows as Parquet files, without Hadoop. */
@NullMarked
package dev.weir.connectors.parquet;

import org.jspecify.annotations.NullMarked;
