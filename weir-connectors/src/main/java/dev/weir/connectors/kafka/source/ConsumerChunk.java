package dev.weir.connectors.kafka.source;

import dev.weir.api.source.RecordConsumer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The values, or the encoded messages, that one poll of the stock consumer returned for one
 * partition. It does not keep the records, whose headers refer to the consumer's buffers.
 */
final class ConsumerChunk implements RecordChunk {
  /** The heap size of a record's array elements, and of its value's header and alignment. */
  private static final int RECORD_OVERHEAD_BYTES = 96;

  private final long[] offsets;
  private final long[] timestamps;
  private final BatchId[] batches;
  private final byte[][] values;
  private final long nextOffset;
  private final BatchId lastBatch;
  private final int sizeBytes;
  private int recordIndex;

  /** {@code nextOffset} lies after any markers and aborted records that follow {@code records}. */
  ConsumerChunk(
      List<ConsumerRecord<byte[], byte[]>> records,
      long nextOffset,
      BatchId lastBatch,
      ConsumedBatches consumedBatches,
      boolean readsMessages) {
    this.nextOffset = nextOffset;
    this.lastBatch = lastBatch;
    offsets = new long[records.size()];
    timestamps = new long[records.size()];
    batches = new BatchId[records.size()];
    values = new byte[records.size()][];
    long totalBytes = 0;
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<byte[], byte[]> record = records.get(index);
      offsets[index] = record.offset();
      timestamps[index] = record.timestamp();
      batches[index] =
          consumedBatches.findBatch(
              record.partition(),
              record.offset(),
              record.leaderEpoch().orElse(KafkaPosition.NO_EPOCH));
      values[index] = readsMessages ? KafkaMessage.encodeMessage(record) : record.value();
      totalBytes += RECORD_OVERHEAD_BYTES + (values[index] == null ? 0L : values[index].length);
    }
    sizeBytes = Math.toIntExact(totalBytes);
  }

  @Override
  public <T> int readRecords(
      ReadPosition position, int maxRecordCount, RecordGroup<T> group, RecordConsumer<T> consumer) {
    int recordCount = Math.min(maxRecordCount, offsets.length - recordIndex);
    for (int endIndex = recordIndex + recordCount; recordIndex < endIndex; recordIndex++) {
      long offset = offsets[recordIndex];
      if (offset < position.getEndOffset()) {
        byte[] value = values[recordIndex];
        group.setTimestamp(0, timestamps[recordIndex]);
        group.setRecord(0, offset, 0, value == null ? RecordGroup.NULL_LENGTH : value.length);
        if (group.emitRecords(value == null ? new byte[0] : value, 1, consumer) == 0) {
          return BLOCKED;
        }
      }
      position.advanceOffset(offset + 1, batches[recordIndex]);
    }
    if (isExhausted()) {
      position.advanceOffset(nextOffset, lastBatch);
    }
    return recordCount;
  }

  @Override
  public boolean isExhausted() {
    return recordIndex == offsets.length;
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }
}
