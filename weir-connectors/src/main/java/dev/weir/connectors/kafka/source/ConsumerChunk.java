package dev.weir.connectors.kafka.source;

import dev.weir.api.source.RecordConsumer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The records that one poll of the stock consumer returned for one partition. */
final class ConsumerChunk implements RecordChunk {
  /** The heap size of a {@link ConsumerRecord} with its headers object and array headers. */
  private static final int RECORD_OVERHEAD_BYTES = 160;

  private final List<ConsumerRecord<byte[], byte[]>> records;
  private final long nextOffset;
  private final int leaderEpoch;
  private final int sizeBytes;
  private int recordIndex;

  /** {@code nextOffset} lies after any markers and aborted records that follow {@code records}. */
  ConsumerChunk(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, int leaderEpoch) {
    this.records = records;
    this.nextOffset = nextOffset;
    this.leaderEpoch = leaderEpoch;
    long totalBytes = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      totalBytes +=
          (long) RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
    }
    sizeBytes = (int) Math.min(totalBytes, Integer.MAX_VALUE / 2);
  }

  @Override
  public <T> int readRecords(
      ReadPosition position, int maxRecordCount, RecordGroup<T> group, RecordConsumer<T> consumer) {
    int recordCount = Math.min(maxRecordCount, records.size() - recordIndex);
    for (int endIndex = recordIndex + recordCount; recordIndex < endIndex; recordIndex++) {
      ConsumerRecord<byte[], byte[]> record = records.get(recordIndex);
      if (record.offset() < position.getEndOffset()) {
        byte[] value = record.value() == null ? new byte[0] : record.value();
        group.setRecord(
            0, record.offset(), 0, record.value() == null ? RecordGroup.NULL_LENGTH : value.length);
        if (group.emitRecords(value, 1, consumer) == 0) {
          return REFUSED;
        }
      }
      position.advanceOffset(
          record.offset() + 1, record.leaderEpoch().orElse(KafkaPosition.NO_EPOCH));
    }
    if (isExhausted()) {
      position.advanceOffset(nextOffset, leaderEpoch);
    }
    return recordCount;
  }

  @Override
  public boolean isExhausted() {
    return recordIndex == records.size();
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }
}
