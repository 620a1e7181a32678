package dev.weir.api.graph;

import dev.weir.api.OutputTag;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.Source;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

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

  private static final ToLongFunction<Object> EMPTY_CLOCK = _ -> EventTime.NO_CLOCK;

  public SourceNode(String name, Source<T> source, EventTime<T> eventTime, boolean isTable) {
    this(name, source, eventTime, isTable, /* hasChanges= */ false);
  }

  /** Returns the {@code eventTime} of a source that has none. */
  public static <T> EventTime<T> createEmptyEventTime() {
    return EventTime.fromClock(EMPTY_CLOCK, Duration.ZERO);
  }

  public boolean hasEventTime() {
    return !EMPTY_CLOCK.equals(eventTime.clock());
  }

  @Override
  public List<Port> inputs() {
    return List.of();
  }
}
