package dev.weir.api.source;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Reads some partitions for one task. Only {@link #close} may wait for the network. One thread
 * calls it at a time.
 */
public interface SourceReader<T> extends AutoCloseable {
  /**
   * Passes about {@code maxRecordCount} or fewer records of {@code partition} to {@code consumer},
   * in offset order. Read-ahead must be bounded, and a partition that is not read must not starve
   * another.
   */
  ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException;

  /** Returns the position of the first record of {@code partition} that was not consumed. */
  PartitionPosition getPosition(int partition);

  /**
   * Tells the reader that a checkpoint has taken its positions. A reader that polls can time its
   * requests by that, because only the last one before a checkpoint affects the lag.
   */
  default void recordBarrier() {}

  /** Returns why the reader cannot reach its input at present, if it cannot. */
  default Optional<String> findOutage() {
    return Optional.empty();
  }

  /**
   * Returns how long ago the input confirmed that {@code partition} has no further record, or
   * nothing if that is in doubt. It is called after a read that returned {@link
   * ReadStatus#CAUGHT_UP}, if the source has an {@link EventTime#withIdleTimeout idle timeout}.
   */
  default Optional<Duration> findEndAge(int partition) {
    return findOutage().isEmpty() ? Optional.of(Duration.ZERO) : Optional.empty();
  }

  /**
   * Returns the end offsets that the reader knows already. With them, the job's lag includes the
   * backlog, and grows while an end is unknown or its age grows. It may be called from any thread,
   * during other calls.
   */
  default List<EndOffset> listEndOffsets() {
    return List.of();
  }

  @Override
  void close();
}
