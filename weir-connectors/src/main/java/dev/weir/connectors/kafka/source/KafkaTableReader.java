package dev.weir.connectors.kafka.source;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads partitions that may be compacted. An offset may be missing only within its partition's
 * {@link TombstoneWindow}, which a background thread's observations of the log's end move forward.
 */
final class KafkaTableReader<T> implements SourceReader<T> {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaTableReader.class);
  private static final long MIN_OBSERVATION_INTERVAL_MILLIS = 100;
  private static final long MAX_OBSERVATION_INTERVAL_MILLIS = 60_000;
  private static final int OBSERVATIONS_PER_RETENTION = 16;

  /** The ends of the partitions at or after the start of {@code window}. */
  record Observation(TombstoneWindow window, Map<Integer, Long> endOffsets) {}

  @FunctionalInterface
  interface Observer {
    Observation observeTopic() throws IOException;
  }

  @FunctionalInterface
  interface ReaderOpener<T> {
    SourceReader<T> openReader(List<PartitionPosition> positions, GapPolicy gapPolicy)
        throws IOException;
  }

  private final boolean isBounded;
  private final Map<Integer, TombstoneWindow> windowsByPartition = new ConcurrentHashMap<>();

  /** For each partition, an observation whose end offset the reader has not reached yet. */
  private final Map<Integer, Observation> targetsByPartition = new ConcurrentHashMap<>();

  /** The lowest observed end of each partition. A deposed leader may report an earlier one. */
  private final Map<Integer, Long> loadEndsByPartition = new ConcurrentHashMap<>();

  private final BitSet finishedPartitions = new BitSet();
  private final SourceReader<T> reader;
  private final Thread observerThread;

  KafkaTableReader(
      List<PartitionPosition> positions,
      boolean isBounded,
      NonDecreasingClock clock,
      Observer observer,
      ReaderOpener<T> opener,
      Runnable dataListener)
      throws IOException {
    this.isBounded = isBounded;
    Observation first = observer.observeTopic();
    for (PartitionPosition position : positions) {
      TombstoneWindow saved = TombstoneWindow.decodeWindow(position);
      windowsByPartition.put(
          position.partition(), saved.equals(TombstoneWindow.UNREAD) ? first.window() : saved);
    }
    recordObservation(first);
    reader =
        opener.openReader(
            positions.stream().map(TombstoneWindow::unwrapPosition).toList(),
            partition -> getWindow(partition).containsTime(clock.getEpochMillis()));
    observerThread =
        Thread.ofPlatform()
            .daemon()
            .name("weir-kafka-table-observer")
            .start(() -> observeUntilClosed(observer, first, dataListener));
  }

  /**
   * A bounded table ends where it first catches up. An end that was fixed earlier could lack a row
   * that compaction has removed for a later record.
   */
  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    if (finishedPartitions.get(partition)) return ReadStatus.FINISHED;
    ReadStatus status = reader.readRecords(partition, maxRecordCount, consumer);
    advanceWindow(partition);
    if (status != ReadStatus.CAUGHT_UP) return status;
    if (reader.getPosition(partition).offset() < loadEndsByPartition.getOrDefault(partition, 0L))
      return ReadStatus.FETCHING;
    if (!isBounded) return status;
    finishedPartitions.set(partition);
    return ReadStatus.FINISHED;
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    advanceWindow(partition);
    PartitionPosition position = reader.getPosition(partition);
    TombstoneWindow window = position.offset() == 0 ? TombstoneWindow.UNREAD : getWindow(partition);
    return window.wrapPosition(position, finishedPartitions.get(partition));
  }

  @Override
  public void recordBarrier() {
    reader.recordBarrier();
  }

  @Override
  public Optional<String> findOutage() {
    return reader.findOutage();
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    return reader.listEndOffsets();
  }

  @Override
  public void close() {
    observerThread.interrupt();
    reader.close();
  }

  private TombstoneWindow getWindow(int partition) {
    return Objects.requireNonNull(windowsByPartition.get(partition));
  }

  private synchronized void advanceWindow(int partition) {
    Observation target = targetsByPartition.get(partition);
    if (target == null
        || reader.getPosition(partition).offset()
            < target.endOffsets().getOrDefault(partition, Long.MAX_VALUE)) return;
    windowsByPartition.put(partition, target.window());
    targetsByPartition.remove(partition);
  }

  private synchronized void recordObservation(Observation observation) {
    observation
        .endOffsets()
        .forEach((each, end) -> loadEndsByPartition.merge(each, end, Math::min));
    long retentionMillis = observation.window().retentionMillis();
    windowsByPartition.replaceAll((_, window) -> window.limitRetention(retentionMillis));
    targetsByPartition.replaceAll(
        (_, target) ->
            new Observation(target.window().limitRetention(retentionMillis), target.endOffsets()));
    windowsByPartition.keySet().forEach(each -> targetsByPartition.putIfAbsent(each, observation));
  }

  private void observeUntilClosed(Observer observer, Observation first, Runnable dataListener) {
    Observation latest = first;
    while (true) {
      try {
        Thread.sleep(
            Math.clamp(
                latest.window().retentionMillis() / OBSERVATIONS_PER_RETENTION,
                MIN_OBSERVATION_INTERVAL_MILLIS,
                MAX_OBSERVATION_INTERVAL_MILLIS));
        latest = observer.observeTopic();
        recordObservation(latest);
        dataListener.run(); // A truncation may have lowered the end that a load waits for.
      } catch (InterruptedException _) {
        return;
      } catch (IOException | RuntimeException exception) {
        // The windows stay where they are, which is safe, and the fetcher reports the cause.
        LOG.debug("Cannot observe the end of a table's topic", exception);
      }
    }
  }
}
