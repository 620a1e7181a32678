package dev.weir.api.graph;

import dev.weir.api.OutputTag;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.Source;
import java.util.List;

/**
 * Reads a source and computes the watermark of each partition.
 *
 * @param isTable whether the source is read to its end before any other, and has no watermark
 * @param hasChanges whether it is the source of a change stream, which has the records and the
 *     rereads of a table, and is a stream in all other respects
 */
public record SourceNode<T>(
    String name, Source<T> source, EventTime<T> eventTime, boolean isTable, boolean hasChanges)
    implements Node {
  public static final OutputTag<InvalidRecord> INVALID_RECORDS = new OutputTag<>("invalid-records");

  /** Has one record, of no meaning, each time that the tasks of a table start. */
  public static final OutputTag<Object> TABLE_START = new OutputTag<>("table-start");

  public SourceNode(String name, Source<T> source, EventTime<T> eventTime, boolean isTable) {
    this(name, source, eventTime, isTable, /* hasChanges= */ false);
  }

  @Override
  public List<Port> inputs() {
    return List.of();
  }
}
