package dev.weir.api;

import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.source.InvalidRecord;
import java.util.List;

/**
 * A reference table, which keyed functions read after {@link KeyedStream#connectTable}.
 *
 * <p>Whenever the job's tasks start, all tables are read to their ends before the first stream
 * record. A change takes effect at a checkpoint: all records, timers and callbacks of one
 * checkpoint see the table at the offsets of the previous commit record. A table has no event time
 * and holds no watermark back.
 */
public abstract sealed class Table<K, V> permits KeyedTable, BroadcastTable {
  final Pipeline pipeline;
  final TableSchema<K, V> schema;

  /** The port that a function must consume to read the table. */
  final Port port;

  private final int sourceNodeIndex;

  Table(Pipeline pipeline, TableSchema<K, V> schema, int sourceNodeIndex, int lastNodeIndex) {
    this.pipeline = pipeline;
    this.schema = schema;
    this.sourceNodeIndex = sourceNodeIndex;
    port = new Port(lastNodeIndex, null);
    pipeline.requireConsumer(
        port,
        "No function reads the table \"%s\"; call connectTable on a keyed stream"
            .formatted(schema.name()));
  }

  /**
   * Returns the records that could not be decoded. If this stream has no consumer, such a record
   * halts the job.
   */
  public final DataStream<InvalidRecord> getInvalidRecords() {
    return new DataStream<>(
        pipeline, List.of(new Port(sourceNodeIndex, SourceNode.INVALID_RECORDS)));
  }
}
