/** The sink that publishes to Apache Iceberg tables (journal/iceberg-sink.md). */
@NullMarked
package dev.weir.iceberg;

import org.jspecify.annotations.NullMarked;
