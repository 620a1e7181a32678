package dev.weir.runtime.exchange;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyedStore;
import java.nio.ByteBuffer;

/** Reads batches in groups of records, so that the keys of a group can be prefetched together. */
public final class BatchReader {
  private static final int GROUP_SIZE = KeyedStore.MAX_PREFETCH_COUNT;
  private static final int CACHE_LINE_BYTES = 64;
  private static final byte[] NO_BYTES = {};

  private final int[] keyOffsets = new int[GROUP_SIZE];
  private final int[] keyLengths = new int[GROUP_SIZE];
  private final int[] valueEnds = new int[GROUP_SIZE];
  private final int[] partitions = new int[GROUP_SIZE];
  private final long[] offsets = new long[GROUP_SIZE];
  private final long[] watermarks = new long[GROUP_SIZE];
  private final ByteArrayInput input = new ByteArrayInput(NO_BYTES);
  private final RecordPosition previous = new RecordPosition();
  private final boolean isOrdered;
  private byte[] bytes = NO_BYTES;
  private int nextOffset;
  private int endOffset;

  /** Consumes prefetch loads, which the compiler would otherwise remove. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  /** Creates a reader for a shuffle whose records have sequences if {@code isOrdered}. */
  public BatchReader(boolean isOrdered) {
    this.isOrdered = isOrdered;
  }

  public void openBatch(ExchangeMessage.Batch batch) {
    bytes = batch.bytes();
    nextOffset = batch.offset();
    endOffset = batch.offset() + batch.length();
    input.resetTo(bytes, nextOffset);
  }

  /** Drops the batch, or each idle task would retain its last record, however large. */
  public void closeBatch() {
    bytes = NO_BYTES;
    input.resetTo(NO_BYTES, 0);
  }

  public boolean hasRecords() {
    return nextOffset < endOffset;
  }

  /** Reads the headers of the next group, prefetches its keys, and returns its record count. */
  public int readGroup(KeyedStore store) {
    prefetchBytes();
    int count = 0;
    int cursor = nextOffset;
    int partition = previous.partition;
    long offset = previous.offset;
    long watermark = previous.watermark;
    while (count < GROUP_SIZE && cursor < endOffset) {
      long header = LittleEndian.getLong(bytes, cursor);
      cursor += Long.BYTES;
      if (header == BatchFormat.BASE_MARKER) {
        input.setPosition(cursor);
        partition = input.readInt();
        offset = input.readLong();
        watermark = input.readLong();
        cursor = input.getPosition();
        continue;
      }
      offset += BatchFormat.extractField(header, BatchFormat.OFFSET_SHIFT, BatchFormat.OFFSET_BITS);
      watermark +=
          BatchFormat.extractField(header, BatchFormat.WATERMARK_SHIFT, BatchFormat.WATERMARK_BITS);
      int keyLength =
          BatchFormat.extractField(
              header, BatchFormat.KEY_LENGTH_SHIFT, BatchFormat.KEY_LENGTH_BITS);
      keyOffsets[count] = cursor;
      keyLengths[count] = keyLength;
      cursor += keyLength + BatchFormat.extractField(header, 0, BatchFormat.VALUE_LENGTH_BITS);
      valueEnds[count] = cursor;
      partitions[count] = partition;
      offsets[count] = offset;
      watermarks[count] = watermark;
      count++;
    }
    nextOffset = cursor;
    previous.moveTo(partition, offset, watermark);
    store.prefetchKeys(bytes, keyOffsets, keyLengths, count);
    return count;
  }

  /**
   * Loads about one group's bytes. Each header locates the next, so their misses could not overlap.
   */
  private void prefetchBytes() {
    int end = Math.min(endOffset, nextOffset + GROUP_SIZE * CACHE_LINE_BYTES);
    int sink = 0;
    for (int index = nextOffset; index < end; index += CACHE_LINE_BYTES) sink += bytes[index];
    prefetchSink = sink;
  }

  /** Returns the value of record {@code index} of the group, and moves {@code position} to it. */
  public BinaryInput openRecord(int index, RecordPosition position) {
    position.moveTo(partitions[index], offsets[index], watermarks[index]);
    input.setPosition(keyOffsets[index] + keyLengths[index]);
    if (isOrdered) position.sequence = input.readLong();
    return input;
  }

  /** Throws unless {@code codec} has read the whole value of record {@code index}. */
  public void closeRecord(int index, Codec<?> codec) {
    if (input.getPosition() != valueEnds[index]) {
      throw new IllegalStateException(
          "The codec " + codec.getSchema() + " did not read exactly the bytes that it wrote");
    }
  }

  /** Returns the encoded size of record {@code index}, with its key. */
  public int getLength(int index) {
    return valueEnds[index] - keyOffsets[index];
  }

  /** Returns a view of the encoded key of record {@code index}. */
  public ByteBuffer getKey(int index) {
    return ByteBuffer.wrap(bytes, keyOffsets[index], keyLengths[index]);
  }
}
