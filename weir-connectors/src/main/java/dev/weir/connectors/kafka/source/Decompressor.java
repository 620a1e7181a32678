package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses the records of a batch into the caller's array. One thread uses it at a time. */
final class Decompressor {
  private static final int LZ4_MAGIC = 0x184D2204;
  private static final int LZ4_INDEPENDENT_BLOCKS_FLAG = 0x20;
  private static final int LZ4_BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int LZ4_CONTENT_SIZE_FLAG = 0x08;

  /** Loads the native library only when a batch needs it. */
  private static final class Lz4 {
    static final LZ4SafeDecompressor BLOCK_DECOMPRESSOR =
        LZ4Factory.fastestInstance().safeDecompressor();
  }

  private final BufferSupplier streamBuffers = BufferSupplier.create();

  /**
   * Returns the decompressed size of the records, which are in {@code output} if they fit. Counting
   * stops at some size above {@code maxSizeBytes}.
   */
  long decompressRecords(
      int compressionId, byte[] input, int index, int length, byte[] output, int maxSizeBytes)
      throws IOException {
    try {
      CompressionType type = CompressionType.forId(compressionId);
      int lengthBytes =
          type == CompressionType.LZ4 ? decompressLz4Frame(input, index, length, output) : -1;
      return lengthBytes >= 0
          ? lengthBytes
          : decompressStream(type, ByteBuffer.wrap(input, index, length), output, maxSizeBytes);
    } catch (RuntimeException exception) {
      throw new IOException("decompression failed: " + exception, exception);
    }
  }

  /**
   * Decompresses each block straight into the output, where the library's stream would copy it. The
   * frame's own checksums are not verified, because the batch's CRC covers the frame. Returns -1 if
   * a block does not fit or is malformed.
   */
  private static int decompressLz4Frame(byte[] input, int index, int length, byte[] output)
      throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(input, index, length).order(ByteOrder.LITTLE_ENDIAN);
    int magic = frame.getInt();
    int flags = frame.get();
    if (magic != LZ4_MAGIC || (flags & LZ4_INDEPENDENT_BLOCKS_FLAG) == 0) {
      throw new IOException("the records are not an LZ4 frame of independent blocks");
    }
    int contentSizeBytes = (flags & LZ4_CONTENT_SIZE_FLAG) != 0 ? Long.BYTES : 0;
    int blockChecksumBytes = (flags & LZ4_BLOCK_CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0;
    frame.position(frame.position() + contentSizeBytes + 2); // The block size and header checksum.
    int outputLength = 0;
    for (int blockHeader = frame.getInt(); blockHeader != 0; blockHeader = frame.getInt()) {
      int blockIndex = frame.position();
      int blockBytes = blockHeader & Integer.MAX_VALUE;
      frame.position(blockIndex + blockBytes + blockChecksumBytes);
      int freeBytes = output.length - outputLength;
      if (blockHeader < 0) { // The block is stored without compression.
        if (blockBytes > freeBytes) return -1;
        System.arraycopy(input, blockIndex, output, outputLength, blockBytes);
        outputLength += blockBytes;
      } else {
        try {
          outputLength +=
              Lz4.BLOCK_DECOMPRESSOR.decompress(
                  input, blockIndex, blockBytes, output, outputLength, freeBytes);
        } catch (LZ4Exception _) {
          return -1;
        }
      }
    }
    return outputLength;
  }

  private long decompressStream(
      CompressionType type, ByteBuffer compressed, byte[] output, int maxSizeBytes)
      throws IOException {
    Compression compression = Compression.of(type).build();
    try (InputStream stream =
        compression.wrapForInput(compressed, BatchHeader.SUPPORTED_FORMAT, streamBuffers)) {
      long sizeBytes = 0;
      while (sizeBytes <= maxSizeBytes) {
        int index = sizeBytes < output.length ? (int) sizeBytes : 0; // The rest is only counted.
        int readBytes = stream.read(output, index, output.length - index);
        if (readBytes < 0) break;
        sizeBytes += readBytes;
      }
      return sizeBytes;
    }
  }
}
