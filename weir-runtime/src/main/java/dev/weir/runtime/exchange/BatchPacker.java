package dev.weir.runtime.exchange;

import static dev.weir.runtime.exchange.BatchFormat.BASE_BYTES;
import static dev.weir.runtime.exchange.BatchFormat.BASE_MARKER;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.state.table.BitPacking;
import java.util.Objects;

/**
 * Compresses, for the network, a batch whose records have one length (journal/live-cost.md). It
 * applies {@link BitPacking} to the batch's bases followed by its records. Each base then has the
 * size of the records that belong to it in place of its marker. Not thread-safe.
 */
final class BatchPacker {
  /** Few smaller batches have enough records. */
  private static final int MIN_BATCH_BYTES = 1 << 10;

  /** Bounds what a malformed frame can allocate. */
  private static final int MAX_BATCH_BYTES = 2 * BatchArrayPool.MAX_BATCH_BYTES;

  private final ByteArrayOutput block = new ByteArrayOutput(0);

  /** Appends the packed form of {@code batch} to {@code output}, or returns false. */
  boolean tryPackBatch(Batch batch, ByteArrayOutput output) {
    if (batch.length() < MIN_BATCH_BYTES || batch.length() > MAX_BATCH_BYTES) return false;
    byte[] bytes = batch.bytes();
    int end = batch.offset() + batch.length();
    long firstHeader = LittleEndian.getLong(bytes, batch.offset() + BASE_BYTES);
    int recordBytes = BatchFormat.computeRecordBytes(firstHeader);
    block.truncateTo(0);
    int offset = batch.offset();
    while (offset <= end - BASE_BYTES && LittleEndian.getLong(bytes, offset) == BASE_MARKER) {
      int baseOffset = block.getLength();
      block.writeBytes(bytes, offset, BASE_BYTES);
      int runOffset = offset + BASE_BYTES;
      offset = findRunEnd(bytes, runOffset, end, recordBytes);
      LittleEndian.putLong(block.getArray(), baseOffset, offset - runOffset);
    }
    if (offset != end) return false;
    int basesEnd = block.getLength();
    offset = batch.offset();
    for (int baseOffset = 0; baseOffset < basesEnd; baseOffset += BASE_BYTES) {
      int runBytes = LittleEndian.getInt(block.getArray(), baseOffset);
      block.writeBytes(bytes, offset + BASE_BYTES, runBytes);
      offset += BASE_BYTES + runBytes;
    }
    int recordCount = (batch.length() - basesEnd) / recordBytes;
    return BitPacking.tryPackBlock(block, recordBytes, recordCount, output);
  }

  /** Returns the offset of the next base, or of the next record with another size. */
  private static int findRunEnd(byte[] bytes, int startOffset, int endOffset, int recordBytes) {
    int offset = startOffset;
    for (; offset <= endOffset - recordBytes; offset += recordBytes) {
      long header = LittleEndian.getLong(bytes, offset);
      if (header == BASE_MARKER || BatchFormat.computeRecordBytes(header) != recordBytes) break;
    }
    return offset;
  }

  /** Returns the {@code length} bytes of the batch that is packed at {@code offset}. */
  byte[] unpackBatch(byte[] packed, int offset, int length) {
    block.truncateTo(0);
    block.reserveBytes(Objects.checkIndex(length, MAX_BATCH_BYTES + 1));
    byte[] source = block.getArray();
    int basesEnd = BitPacking.unpackBlock(packed, offset, source, length);
    byte[] bytes = new byte[length];
    for (int baseOffset = 0, runOffset = basesEnd, target = 0;
        baseOffset < basesEnd;
        baseOffset += BASE_BYTES) {
      int runBytes = LittleEndian.getInt(source, baseOffset);
      System.arraycopy(source, baseOffset, bytes, target, BASE_BYTES);
      LittleEndian.putLong(bytes, target, BASE_MARKER);
      System.arraycopy(source, runOffset, bytes, target + BASE_BYTES, runBytes);
      runOffset += runBytes;
      target += BASE_BYTES + runBytes;
    }
    return bytes;
  }
}
