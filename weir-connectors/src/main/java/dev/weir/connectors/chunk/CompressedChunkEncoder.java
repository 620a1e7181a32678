package dev.weir.connectors.chunk;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Concatenates encoded rows and compresses them (journal/directory-sink.md). A chunk is a content
 * tag, a version byte, the uncompressed length and one LZ4 block.
 */
public final class CompressedChunkEncoder<T> implements ChunkEncoder<T> {
  /** How the rows of a chunk are encoded. The tag stops a sink from publishing another's chunks. */
  public enum Content {
    JSON_LINES('J'),
    POSTGRES_COPY('P'),
    KAFKA_ROWS('K');

    private final byte tag;

    Content(char tag) {
      this.tag = (byte) tag;
    }
  }

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 + Integer.BYTES;
  private static final int INITIAL_BUFFER_BYTES = 1024;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final Content content;
  private final BiConsumer<T, ByteArrayOutput> rowWriter;
  private final ByteArrayOutput rows = new ByteArrayOutput(INITIAL_BUFFER_BYTES);

  public CompressedChunkEncoder(Content content, BiConsumer<T, ByteArrayOutput> rowWriter) {
    this.content = content;
    this.rowWriter = rowWriter;
  }

  /** Returns the size of the rows of {@code chunk}, or 0 if it has another format. */
  public static int readUncompressedByteCount(byte[] chunk) {
    return chunk.length < HEADER_BYTES || chunk[1] != FORMAT_VERSION
        ? 0
        : ByteBuffer.wrap(chunk).getInt(2);
  }

  /** Returns the concatenated rows of {@code chunk}. */
  public static byte[] decompressChunk(Content content, byte[] chunk) {
    ByteBuffer header = ByteBuffer.wrap(chunk);
    if (chunk.length < HEADER_BYTES
        || header.get() != content.tag
        || header.get() != FORMAT_VERSION) {
      throw new JobHaltedException(
          "The checkpoint's staged output is not %s version %d. Resume with the --output and the release that saved it."
              .formatted(content, FORMAT_VERSION));
    }
    byte[] rows = new byte[header.getInt()];
    int length =
        LZ4.safeDecompressor().decompress(chunk, HEADER_BYTES, header.remaining(), rows, 0);
    if (length != rows.length) {
      throw new JobHaltedException(
          "A chunk of staged output has %d bytes, but its header says %d. Restore the snapshot store."
              .formatted(length, rows.length));
    }
    return rows;
  }

  @Override
  public void appendRow(T row) {
    rowWriter.accept(row, rows);
  }

  @Override
  public int getBufferedByteCount() {
    return rows.getLength();
  }

  @Override
  public byte[] finishChunk() {
    LZ4Compressor compressor = LZ4.fastCompressor();
    int length = rows.getLength();
    byte[] chunk = new byte[HEADER_BYTES + compressor.maxCompressedLength(length)];
    ByteBuffer.wrap(chunk).put(content.tag).put(FORMAT_VERSION).putInt(length);
    int compressedLength = compressor.compress(rows.getArray(), 0, length, chunk, HEADER_BYTES);
    rows.truncateTo(0);
    return Arrays.copyOf(chunk, HEADER_BYTES + compressedLength);
  }
}
