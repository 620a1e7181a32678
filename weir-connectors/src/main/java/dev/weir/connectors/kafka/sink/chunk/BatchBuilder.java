package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Frames records and compresses them into one batch of {@link BatchFormat}. It compresses a block
 * as soon as it is full, while the bytes are in the CPU cache. Closing it frees native memory.
 */
public final class BatchBuilder implements AutoCloseable {
  /** The varint size of a length from 64 to 8,191, which is the usual size of a row. */
  static final int USUAL_LENGTH_SIZE = 2;

  /** A record's attributes and timestamp delta, which are both 0. */
  static final int ZERO_FIELD_BYTES = 2;

  /** The limit of an LZ4 frame's blocks, less a margin for data that does not compress. */
  private static final int MAX_LZ4_BLOCK_BYTES = 63 << 10;

  /** Slightly below a power of two, so that a usual row does not double the buffer. */
  private static final int BLOCK_BYTES = 31 << 10;

  private static final int MAX_SLICE_BYTES = 64 << 10;

  /** The most input that a compressor holds before it writes. */
  private static final int PENDING_BYTES = 192 << 10;

  private static final int NULL_LENGTH_VARINT = 1;

  private final Compression compression;
  private final int targetBytes;
  private final int targetUncompressedBytes;
  private ByteArrayOutput block = new ByteArrayOutput(256);
  private final ByteBufferOutputStream batch = new ByteBufferOutputStream(256);
  private final OutputStream compressor;
  private int recordCount;
  private int completedByteCount;
  private int flushedByteCount;
  private int recordOffset;
  private int fullBlockBytes;
  private boolean isClosed;

  /** Creates a builder that is full when its batch may have reached one of the two sizes. */
  BatchBuilder(Compression compression, int targetBytes, int targetUncompressedBytes) {
    this.targetUncompressedBytes = targetUncompressedBytes;
    this.compression = compression;
    this.targetBytes = targetBytes;
    fullBlockBytes = targetBytes;
    batch.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    compressor = compression.wrapForOutput(batch, RecordBatch.MAGIC_VALUE_V2);
  }

  /** Returns a chunk of one record that has no key and no headers. */
  public static byte[] encodeValue(byte[] value) {
    try (BatchBuilder builder = new BatchBuilder(Compression.NONE, 1, 1)) {
      builder.appendRecord(null, value, Record.EMPTY_HEADERS);
      return BatchFormat.wrapAsChunk(builder.finishBatch());
    }
  }

  /** Writes a length and the bytes, or the length of null. */
  static void writeField(byte @Nullable [] bytes, ByteArrayOutput output) {
    if (bytes == null) {
      output.writeByte(NULL_LENGTH_VARINT);
    } else {
      Varints.writeVarint(bytes.length, output);
      output.writeBytes(bytes, 0, bytes.length);
    }
  }

  static void writeZeroFields(ByteArrayOutput output) {
    output.writeByte(/* attributes */ 0);
    output.writeByte(/* timestampDelta */ 0);
  }

  static void writeHeaders(Header[] headers, ByteArrayOutput output) {
    Varints.writeVarint(headers.length, output);
    for (Header header : headers) {
      writeField(Utils.utf8(header.key()), output);
      writeField(header.value(), output);
    }
  }

  void copyRecord(Record record) {
    appendRecord(
        Utils.toNullableArray(record.key()),
        Utils.toNullableArray(record.value()),
        record.headers());
  }

  private void appendRecord(byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
    ByteArrayOutput output = beginRecord();
    writeField(key, output);
    writeField(value, output);
    writeHeaders(headers, output);
    endRecord();
  }

  /**
   * Returns the output for the record's key, value and headers, to be followed by {@link
   * #endRecord}.
   */
  ByteArrayOutput beginRecord() {
    recordOffset = block.reserveBytes(USUAL_LENGTH_SIZE);
    writeZeroFields(block);
    Varints.writeVarint(/* offsetDelta */ recordCount, block);
    return block;
  }

  void endRecord() {
    Varints.fillLengthPrefix(block, recordOffset, USUAL_LENGTH_SIZE);
    recordCount++;
    if (block.getLength() >= BLOCK_BYTES) compressBlock();
  }

  boolean isLz4() {
    return compression.type() == CompressionType.LZ4;
  }

  /** Returns the uncompressed size at which a block for {@link #appendLz4Block} must end. */
  int getFullLz4BlockBytes() {
    return Math.min(
        fullBlockBytes - block.getLength(),
        MAX_LZ4_BLOCK_BYTES - Lz4RecordEncoder.MAX_RECORD_BYTES);
  }

  /** Appends records that are compressed already. The blocks of a frame are independent. */
  void appendLz4Block(byte[] compressed, int length, int uncompressedBytes, int blockRecordCount) {
    compressBlock();
    reserveBatchBytes(Integer.BYTES + length);
    try {
      compressor.flush();
      ByteUtils.writeUnsignedIntLE(batch, length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    batch.write(compressed, 0, length);
    recordCount += blockRecordCount;
    flushedByteCount = completedByteCount + uncompressedBytes;
    addCompletedBytes(uncompressedBytes);
  }

  /**
   * Doubles the buffer, up to a full batch. It would otherwise be copied each time that it grows by
   * a tenth.
   */
  private void reserveBatchBytes(int byteCount) {
    if (batch.remaining() >= byteCount) return;
    batch.ensureRemaining(
        byteCount + Math.clamp(targetBytes - batch.position(), 0, batch.position()));
  }

  boolean isFull() {
    return block.getLength() >= fullBlockBytes;
  }

  /** Compresses all records, and returns whether over a 64th of the target size is then free. */
  boolean flushAndCheckRoom() {
    compressBlock();
    try {
      compressor.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    flushedByteCount = completedByteCount;
    addCompletedBytes(0);
    return batch.position() < targetBytes - targetBytes / 64 && !isFull();
  }

  int getRecordCount() {
    return recordCount;
  }

  int getUncompressedByteCount() {
    return completedByteCount + block.getLength();
  }

  /** Returns the batch, which has at least one record, and closes the builder. */
  ByteBuffer finishBatch() {
    compressBlock();
    close();
    ByteBuffer bytes = batch.buffer().flip();
    if (bytes.limit() < bytes.capacity() / 2)
      bytes = ByteBuffer.allocate(bytes.limit()).put(bytes).flip();
    BatchFormat.writeHeader(bytes, compression.type(), recordCount);
    return bytes;
  }

  private void compressBlock() {
    try {
      // A large record may compress well, so the batch grows only as needed.
      for (int offset = 0; offset < block.getLength(); offset += MAX_SLICE_BYTES) {
        int length = Math.min(MAX_SLICE_BYTES, block.getLength() - offset);
        reserveBatchBytes(length);
        compressor.write(block.getArray(), offset, length);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    addCompletedBytes(block.getLength());
    if (block.getLength() > MAX_SLICE_BYTES) block = new ByteArrayOutput(256);
    else block.truncateTo(0);
  }

  private void addCompletedBytes(int byteCount) {
    completedByteCount += byteCount;
    int maxBatchBytes =
        Math.min(
            completedByteCount,
            batch.position() + Math.min(PENDING_BYTES, completedByteCount - flushedByteCount));
    fullBlockBytes =
        Math.min(targetBytes - maxBatchBytes, targetUncompressedBytes - completedByteCount);
  }

  @Override
  public void close() {
    if (isClosed) return;
    isClosed = true;
    try {
      compressor.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
