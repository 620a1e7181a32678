package dev.weir.runtime.staging;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Stages rows in a format of the engine, which it can read again to combine checkpoints. A chunk is
 * a version byte, the uncompressed length, and one LZ4 block with rows of {@link UpsertCodec}.
 */
final class RowChunkEncoder<T> implements ChunkEncoder<T> {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_CHECKED_BYTES = 16 << 10;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final UpsertCodec<T> codec;
  private final ColumnValues values;
  private final @Nullable ChunkEncoder<T> checker;
  private final ByteArrayOutput rows = new ByteArrayOutput(1024);

  /** {@code checker} is an encoder of the sink that may refuse a row. Its chunks are discarded. */
  RowChunkEncoder(UpsertCodec<T> codec, @Nullable ChunkEncoder<T> checker) {
    this.codec = codec;
    this.checker = checker;
    values = codec.createDecodedRow();
  }

  @Override
  public void appendRow(T row) {
    if (checker != null) {
      checker.appendRow(row);
      if (checker.getBufferedByteCount() >= MAX_CHECKED_BYTES) {
        var _ = checker.finishChunk();
      }
    }
    codec.encodeRow(codec.readRow(row, values), rows);
  }

  @Override
  public int getBufferedByteCount() {
    return rows.getLength() + (checker == null ? 0 : checker.getBufferedByteCount());
  }

  @Override
  public byte[] finishChunk() {
    return takeChunk(rows);
  }

  /** Empties {@code rows}, and returns them as a chunk. */
  static byte[] takeChunk(ByteArrayOutput rows) {
    LZ4Compressor compressor = LZ4.fastCompressor();
    int length = rows.getLength();
    byte[] chunk = new byte[HEADER_BYTES + compressor.maxCompressedLength(length)];
    ByteBuffer.wrap(chunk).put(FORMAT_VERSION).putInt(length);
    int compressedLength = compressor.compress(rows.getArray(), 0, length, chunk, HEADER_BYTES);
    rows.truncateTo(0);
    return Arrays.copyOf(chunk, HEADER_BYTES + compressedLength);
  }

  /** Replaces the content of {@code rows} by the rows of {@code chunk}. */
  static void readRows(byte[] chunk, ByteArrayOutput rows) {
    ByteBuffer header = ByteBuffer.wrap(chunk);
    byte version = header.get();
    if (version != FORMAT_VERSION)
      throw new JobHaltedException(
          "The checkpoint's staged rows have version %d, expected %d. Resume with the release that saved them."
              .formatted(version, FORMAT_VERSION));
    int length = header.getInt();
    rows.truncateTo(0);
    int offset = rows.reserveBytes(length);
    LZ4.safeDecompressor()
        .decompress(chunk, HEADER_BYTES, header.remaining(), rows.getArray(), offset, length);
  }
}
