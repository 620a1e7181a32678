/** Decides which partitions have the rows of a checkpoint. */
@NullMarked
package dev.weir.connectors.kafka.sink.inspection;

import org.jspecify.annotations.NullMarked;
