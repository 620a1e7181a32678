package dev.weir.api.internal.operator;

import dev.weir.api.AggregateFunction;
import dev.weir.api.RecordContext;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.util.ArrayList;
import java.util.List;

/**
 * Encoded records of one key and input, in the order in which one task has emitted them. A combiner
 * collects them before the shuffle, so that an operator rewrites each page of its buffer once for
 * all of them (journal/joins.md). Each keeps its own time, position and watermark.
 */
public final class RecordBatch {
  /** Concatenates batches. It relies on a combiner's merging them in the order of their arrival. */
  public static final AggregateFunction<RecordBatch, RecordBatch> CONCATENATION =
      new AggregateFunction<>() {
        @Override
        public RecordBatch createAccumulator() {
          return new RecordBatch(new ByteArrayOutput(0));
        }

        @Override
        public RecordBatch addRecord(RecordBatch accumulator, RecordBatch batch) {
          return mergeAccumulators(accumulator, batch);
        }

        @Override
        public RecordBatch mergeAccumulators(RecordBatch first, RecordBatch second) {
          first.bytes.writeBytes(second.bytes.getArray(), 0, second.bytes.getLength());
          return first;
        }

        @Override
        public Codec<RecordBatch> getAccumulatorCodec() {
          return CODEC;
        }
      };

  private static final Codec<RecordBatch> CODEC =
      Codecs.createCodec(
          "record-batch",
          (batch, output) -> {
            output.writeVarLong(batch.bytes.getLength());
            output.writeBytes(batch.bytes.getArray(), 0, batch.bytes.getLength());
          },
          input -> {
            ByteArrayOutput bytes = new ByteArrayOutput(input.readByteArray());
            bytes.reserveBytes(bytes.getArray().length);
            return new RecordBatch(bytes);
          });

  private static final int FULL_BATCH_BYTES = 8 << 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** For each record: its length as an int, the record, its {@link BufferKey} and its lead. */
  private final ByteArrayOutput bytes;

  private RecordBatch(ByteArrayOutput bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns a batch of the current record of {@code context}.
   *
   * @param ordersTies whether the order of equal times must not depend on their arrival. Only a
   *     source task emits the records of one offset in a fixed order, so a hash decides for others
   */
  static <T> RecordBatch fromRecord(
      T record,
      Codec<T> codec,
      long time,
      boolean ordersTies,
      RecordContext<?> context,
      int capacity) {
    ByteArrayOutput bytes = new ByteArrayOutput(capacity);
    bytes.reserveBytes(Integer.BYTES);
    codec.writeValue(record, bytes);
    int endOffset = bytes.getLength();
    bytes.truncateTo(0);
    bytes.writeInt(endOffset - Integer.BYTES);
    bytes.reserveBytes(endOffset - Integer.BYTES);
    BufferKey key = BufferKey.createFirst(time);
    if (ordersTies) {
      OperatorRuntime<?> runtime = OperatorRuntime.fromContext(context);
      String source = runtime.getSourceName();
      long offset = context.getOffset() < 0 ? 0 : runtime.getOffsetBase() + context.getOffset() + 1;
      boolean hasFixedOrder = !source.isEmpty() && context.getOffset() >= 0;
      long hash = hasFixedOrder ? 0 : hashBytes(bytes.getArray(), endOffset);
      key = new BufferKey(time, source, context.getPartition() + 1L, offset, hash, 0);
    }
    BufferKey.ENCODING.writeKey(key, bytes);
    bytes.writeSignedVarLong(time - context.getRecordWatermark());
    return new RecordBatch(bytes);
  }

  /** The hash is a stored format. */
  private static long hashBytes(byte[] bytes, int length) {
    long hash = 0;
    for (int index = 0; index < length; index++) {
      hash = (hash + bytes[index]) * HASH_MULTIPLIER;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }

  int getByteCount() {
    return bytes.getLength();
  }

  public boolean isFull() {
    return bytes.getLength() >= FULL_BATCH_BYTES;
  }

  /** Returns the records by ascending key, and those with equal keys in the batch's order. */
  <T> List<StoredRecord.Encoded<T>> listRecords(Codec<T> codec) {
    List<StoredRecord.Encoded<T>> records = new ArrayList<>();
    ByteArrayInput input = new ByteArrayInput(bytes.getArray());
    while (input.getPosition() < bytes.getLength()) {
      int length = input.readInt();
      int offset = input.getPosition();
      input.setPosition(offset + length);
      BufferKey key = BufferKey.ENCODING.readKey(input);
      records.add(
          new StoredRecord.Encoded<>(
              key, input.readSignedVarLong(), codec, bytes.getArray(), offset, length));
    }
    records.sort((first, second) -> first.key.compareTo(second.key));
    return records;
  }
}
