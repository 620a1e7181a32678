package dev.weir.connectors.kafka.source;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.MonotonicTime;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Stays at its start positions until a table's reader could be opened in the background. So a job
 * that recovers during an outage of Kafka still takes checkpoints, and can be stopped.
 */
final class DeferredReader<T> implements SourceReader<T> {
  private final Map<Integer, PartitionPosition> startPositions;
  private final String firstOutage;
  private final BackgroundCalls calls;
  private final CompletableFuture<SourceReader<T>> opened;
  private final long startMillis = MonotonicTime.INSTANCE.milliseconds();

  DeferredReader(
      BackgroundCalls.Call<SourceReader<T>> opener,
      List<PartitionPosition> positions,
      IOException outage,
      Runnable dataListener) {
    startPositions =
        positions.stream().collect(Collectors.toMap(PartitionPosition::partition, start -> start));
    firstOutage = BackgroundCalls.describeOutage(outage);
    calls = new BackgroundCalls(dataListener);
    opened = calls.startCall(opener);
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    SourceReader<T> reader = BackgroundCalls.findResult(opened);
    return reader == null
        ? ReadStatus.FETCHING
        : reader.readRecords(partition, maxRecordCount, consumer);
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return findReader()
        .map(reader -> reader.getPosition(partition))
        .orElseGet(() -> TableReread.getEntry(startPositions, partition));
  }

  @Override
  public void recordBarrier() {
    findReader().ifPresent(SourceReader::recordBarrier);
  }

  @Override
  public Optional<String> findOutage() {
    return findReader()
        .map(SourceReader::findOutage)
        .orElseGet(() -> calls.findOutage().or(() -> Optional.of(firstOutage)));
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    long ageMillis = MonotonicTime.INSTANCE.milliseconds() - startMillis;
    return findReader()
        .map(SourceReader::listEndOffsets)
        .orElseGet(
            () ->
                startPositions.keySet().stream()
                    .map(partition -> new EndOffset(partition, EndOffset.UNKNOWN_OFFSET, ageMillis))
                    .toList());
  }

  @Override
  public void close() {
    calls.close();
    var _ = opened.thenAccept(SourceReader::close);
  }

  private Optional<SourceReader<T>> findReader() {
    return opened.state() == CompletableFuture.State.SUCCESS
        ? Optional.of(opened.resultNow())
        : Optional.empty();
  }
}
