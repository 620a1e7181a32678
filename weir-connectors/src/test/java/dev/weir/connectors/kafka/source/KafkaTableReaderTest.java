package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.TableChange;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.MessageFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compacts a log and moves its leader at exact records, which a broker does not allow. */
final class KafkaTableReaderTest {
  private static final PartitionPosition START = new PartitionPosition(0, 0, false, "log");

  private final NavigableMap<Long, String> records =
      new ConcurrentSkipListMap<>(Map.of(0L, "a:1", 1L, "a:", 2L, "b:1"));
  private final AtomicInteger leaderEpoch = new AtomicInteger();
  private final RecordCollector collector = new RecordCollector();
  private final Semaphore notifications = new Semaphore(0);
  private volatile long logStartOffset;

  @Test
  void rereadsWhenLoadContinuesOnMoreCompactedReplica() throws Exception {
    try (SourceReader<String> reader = openReader()) {
      reader.readRecords(0, 1, collector);
      changeLeader(Map.of(2L, "b:1"));
      readUntil(reader, () -> false);

      assertThat(collector.records).containsExactly("0=a:1", "2=b:1");
      assertThat(collector.rereadRecords).containsExactly("b:1", "b:1");
    }
  }

  /** The first reread sees the row on the first replica, and misses the tombstone on the second. */
  @Test
  void repeatsRereadDuringWhichTheLeaderChanged() throws Exception {
    try (SourceReader<String> reader = openReader()) {
      reader.readRecords(0, 1, collector);
      changeLeader(Map.of(2L, "b:1"));
      reader.readRecords(0, 1, collector);
      changeLeader(Map.of(0L, "a:1", 1L, "a:", 2L, "b:1"));
      readUntil(reader, () -> !collector.rereadRecords.isEmpty());
      changeLeader(Map.of(2L, "b:1"));
      readUntil(reader, () -> false);

      assertThat(collector.rereadRecords).containsExactly("a:1", "b:1", "b:1", "b:1");
      assertThat(TablePosition.decodePosition(reader.getPosition(0)).history().countRereads())
          .isEqualTo(3);
    }
  }

  @Test
  void readsLaterRecordOfKeyThatRereadLacksBeforeItCatchesUp() throws Exception {
    records.remove(1L);
    try (SourceReader<String> reader = openReader()) {
      readUntil(reader, () -> !collector.rereadRecords.isEmpty());
      records.put(3L, "b:2");
      records.remove(2L);
      readUntil(reader, () -> false);

      assertThat(collector.records).containsExactly("0=a:1", "2=b:1", "3=b:2");
      assertThat(collector.rereadRecords).containsExactly("a:1", "b:2");
    }
  }

  @Test
  void failsRecoverablyAtGapAfterTheLoad() throws Exception {
    try (SourceReader<String> reader = openReader()) {
      readUntil(reader, () -> false);
      assertThat(collector.rereadRecords).isEmpty();
      records.put(4L, "c:1");

      assertThatThrownBy(() -> reader.readRecords(0, 1, collector))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("the table is read again");
    }
  }

  @Test
  void listsNoEndOfFinishedPartition() throws Exception {
    try (SourceReader<String> reader =
        new KafkaTableReader<>(
            new ScriptedLog(),
            List.of(TablePosition.createStart(START, true)),
            true,
            notifications::release)) {
      assertThat(reader.listEndOffsets()).hasSize(1);
      readUntil(reader, () -> reader.getPosition(0).isFinished());

      assertThat(reader.listEndOffsets()).isEmpty();
    }
  }

  @Test
  void readsFromLeadersDespiteClientRack(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("config"), "client.rack=north");
    KafkaClientConfig config =
        KafkaClientConfig.createForInput(new JobArguments(Map.of("kafka-config", file.toString())));
    KafkaLocation location = KafkaLocation.parseLocation("kafka://localhost:1/topic");

    Map<String, Object> streamProperties = config.createClient(location, Map::copyOf);
    Map<String, Object> tableProperties =
        config.excludeFollowers().createClient(location, Map::copyOf);

    assertThat(streamProperties).containsKey("client.rack");
    assertThat(tableProperties).doesNotContainKey("client.rack");
  }

  @Test
  void readsPositionOfFirstVersion() {
    assertThat(
            TablePosition.decodePosition(
                new PartitionPosition(0, 0, true, "kafkatable1 1000 86400000 log")))
        .isEqualTo(TablePosition.createStart(START, false));
  }

  @Test
  void readsPositionOfSecondVersion() {
    assertThat(
            TablePosition.decodePosition(
                new PartitionPosition(0, 9, false, "kafkatable2 2 true log")))
        .isEqualTo(
            new TablePosition(
                new RereadHistory(List.of(0L, 0L), -1),
                0,
                8,
                false,
                new PartitionPosition(0, 9, false, "log")));
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 2"})
  void recordsLogStartOnlyAfterTheFirstLoad(boolean isFirstLoad, long expectedStartOffset)
      throws Exception {
    records.remove(1L);
    try (SourceReader<String> reader = openReader(TablePosition.createStart(START, isFirstLoad))) {
      reader.readRecords(0, 1, collector);
      reader.readRecords(0, 1, collector);
      logStartOffset = 2;
      readUntil(reader, () -> false);

      TablePosition position = TablePosition.decodePosition(reader.getPosition(0));
      assertThat(position.history()).isEqualTo(new RereadHistory(List.of(expectedStartOffset), 1));
      assertThat(position.isFirstLoad()).isFalse();
    }
  }

  @Test
  void failsRecoverablyWhenRetentionOvertakesReread() throws Exception {
    records.remove(1L);
    try (SourceReader<String> reader = openReader()) {
      readUntil(reader, () -> !collector.rereadRecords.isEmpty());
      logStartOffset = 2;

      assertThatThrownBy(() -> readUntil(reader, () -> false))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("retention has overtaken the reread");
    }
  }

  @Test
  void boundsUnverifiedGapsBeforeRecordAcrossRestart() {
    TableLog.Observation observation = new TableLog.Observation(0, START, 20);
    TablePartition first = new TablePartition(TablePosition.createStart(START, false), observation);
    first.recordGap(5);
    first.recordGap(10);
    PartitionPosition saved =
        first.createPosition(new PartitionPosition(0, 20, false, "log")).encodePosition(false);

    TablePartition restored = new TablePartition(TablePosition.decodePosition(saved), observation);

    assertThat(LongStream.of(4, 8, 15).map(restored::findGapBefore)).containsExactly(-1L, 7L, 10L);
  }

  @Test
  @SuppressWarnings("unchecked") // The format maps messages of text.
  void rereadsInvalidValueAsRowOfItsKey() throws InvalidRecordException {
    InputFormat<TableChange<String, String>> format =
        new TextFormat()
            .mapMessages(
                message ->
                    message.hasValue()
                        ? new TableChange<>(message.getKeyText(), message.getValue())
                        : TableChange.createDeletion(message.getKeyText()));
    var rereadFormat =
        (MessageFormat<String, TableChange<String, ?>>) (Object) RereadFormat.createFormat(format);
    byte[] bytes =
        KafkaMessage.encodeMessage(
            new ConsumerRecord<>("topic", 0, 0, new byte[] {'a'}, new byte[] {'?'}));

    TableChange<String, ?> change =
        new KafkaMessage<String>(
                bytes,
                0,
                bytes.length,
                0,
                (_, _, _, _) -> {
                  throw new InvalidRecordException("the value is bad");
                },
                _ -> (_, _, _, _) -> "unused")
            .applyMapper(rereadFormat.mapper());

    assertThat(change.key()).isEqualTo("a");
    assertThat(RereadFormat.hasInvalidValue(change)).isTrue();
  }

  private void changeLeader(Map<Long, String> replica) {
    leaderEpoch.incrementAndGet();
    records.putAll(replica);
    records.keySet().retainAll(replica.keySet());
  }

  /** Reads single records until {@code condition} holds or the reader has caught up. */
  private void readUntil(SourceReader<String> reader, BooleanSupplier condition) throws Exception {
    while (!condition.getAsBoolean()) {
      ReadStatus status = reader.readRecords(0, 1, collector);
      if (status == ReadStatus.CAUGHT_UP) return;
      if (status == ReadStatus.FETCHING)
        assertThat(notifications.tryAcquire(ReaderDriver.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .isTrue();
    }
  }

  private SourceReader<String> openReader() throws IOException {
    return openReader(TablePosition.createStart(START, true));
  }

  private SourceReader<String> openReader(TablePosition position) throws IOException {
    return new KafkaTableReader<>(
        new ScriptedLog(), List.of(position), false, notifications::release);
  }

  private final class ScriptedLog implements TableLog<String> {
    @Override
    public Map<Integer, Observation> observePartitions() {
      PartitionPosition start = new PartitionPosition(0, logStartOffset, false, "log");
      return Map.of(0, new Observation(leaderEpoch.get(), start, records.lastKey() + 1));
    }

    @Override
    public SourceReader<String> openReader(List<PartitionPosition> positions, GapPolicy gapPolicy) {
      return new LogReader(positions.getFirst(), gapPolicy);
    }

    @Override
    public SourceReader<String> openRereader(List<PartitionPosition> positions) {
      return new LogReader(positions.getFirst(), (_, _) -> true);
    }
  }

  private final class LogReader implements SourceReader<String> {
    private final GapPolicy gapPolicy;
    private long offset;

    LogReader(PartitionPosition start, GapPolicy gapPolicy) {
      offset = start.offset();
      this.gapPolicy = gapPolicy;
    }

    @Override
    public ReadStatus readRecords(int partition, int maxCount, RecordConsumer<String> consumer) {
      if (offset < logStartOffset)
        throw InputFailures.createDeleted("topic", partition, offset, logStartOffset);
      Map.Entry<Long, String> record = records.ceilingEntry(offset);
      if (record == null) return ReadStatus.CAUGHT_UP;
      if (maxCount == 0) return ReadStatus.AVAILABLE;
      assertThat(record.getKey() == offset || gapPolicy.allowsGap(partition, offset)).isTrue();
      if (consumer.acceptRecord(record.getKey(), record.getValue())) offset = record.getKey() + 1;
      return ReadStatus.AVAILABLE;
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      return new PartitionPosition(partition, offset, false, "log");
    }

    @Override
    public List<EndOffset> listEndOffsets() {
      return List.of(new EndOffset(0, records.lastKey() + 1, 0));
    }

    @Override
    public void close() {}
  }
}
