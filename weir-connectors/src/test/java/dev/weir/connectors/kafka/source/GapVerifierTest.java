package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has records at even offsets and markers at odd ones, except for one compacted offset. */
final class GapVerifierTest {
  private static final long COMPACTED_OFFSET = 7;
  private static final TopicIdentity TOPIC = new TopicIdentity("cluster", "input", Uuid.ONE_UUID);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void repeatsVerificationAfterFailedFetch(int failedFetchNumber) throws IOException {
    AtomicInteger fetchCount = new AtomicInteger();
    GapVerifier verifier =
        new GapVerifier(
            start -> {
              if (fetchCount.incrementAndGet() == failedFetchNumber)
                throw new IOException("The connection was closed");
              return new PartitionData().setRecords(createBatch(start.offset()));
            });
    ReadPosition position =
        new ReadPosition(KafkaPosition.createUnbounded(TOPIC, 0, 0, KafkaPosition.NO_EPOCH));
    assertThatThrownBy(() -> verifier.verifyRecords(position, createRecords(0, 2, 4, 6), 7))
        .isInstanceOf(IOException.class);
    verifier.verifyRecords(position, createRecords(0, 2, 4, 6), 7);
    assertThatThrownBy(() -> verifier.verifyRecords(position, createRecords(0, 2, 4, 6, 8), 9))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("offset=" + COMPACTED_OFFSET);
  }

  private static MemoryRecords createBatch(long offset) {
    return offset == COMPACTED_OFFSET
        ? MemoryRecords.withRecords(offset + 1, Compression.NONE, new SimpleRecord(new byte[1]))
        : MemoryRecords.withEndTransactionMarker(
            offset, 0, 0, 1, (short) 0, new EndTransactionMarker(ControlRecordType.COMMIT, 0));
  }

  private static List<ConsumerRecord<String, String>> createRecords(long... offsets) {
    return LongStream.of(offsets)
        .mapToObj(offset -> new ConsumerRecord<>(TOPIC.topicName(), 0, offset, "", ""))
        .toList();
  }
}
