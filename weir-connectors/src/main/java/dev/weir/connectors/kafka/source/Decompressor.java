package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses the records of one batch at a time into a reused array. */
final class Decompressor {
  static final int MAX_OUTPUT_BYTES = 128 << 20;

  private static final int MAX_REUSED_BYTES = 8 << 20;
  private static final int STREAM_READ_BYTES = 16 << 10;
  private static final int LZ4_COMPRESSION_ID = 3;
  private static final int LZ4_MAGIC = 0x184D2204;
  private static final int LZ4_INDEPENDENT_BLOCKS_FLAG = 0x20;
  private static final int LZ4_BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int LZ4_CONTENT_SIZE_FLAG = 0x08;

  /** Loads the native library only when a batch needs it. */
  private static final class Lz4 {
    static final LZ4SafeDecompressor BLOCK_DECOMPRESSOR =
        LZ4Factory.fastestInstance().safeDecompressor();
  }

  /** A batch whose records exceed {@link #MAX_OUTPUT_BYTES}. */
  static final class OversizedBatchException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final BufferSupplier streamBuffers = BufferSupplier.create();
  private byte[] output = new byte[0];

  /** Returns the length of the decompressed records, which are then in {@link #getOutput}. */
  int decompressRecords(int compressionId, byte[] input, int index, int length) throws IOException {
    try {
      return compressionId == LZ4_COMPRESSION_ID
          ? decompressLz4Frame(input, index, length)
          : decompressStream(
              CompressionType.forId(compressionId), ByteBuffer.wrap(input, index, length));
    } catch (RuntimeException exception) {
      throw new IOException("decompression failed: " + exception, exception);
    }
  }

  byte[] getOutput() {
    return output;
  }

  boolean isReusable() {
    return output.length <= MAX_REUSED_BYTES;
  }

  /**
   * Decompresses each block straight into the output, where the library's stream would copy it. The
   * frame's own checksums are not verified, because the batch's CRC covers the frame.
   */
  private int decompressLz4Frame(byte[] input, int index, int length) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(input, index, length).order(ByteOrder.LITTLE_ENDIAN);
    int magic = frame.getInt();
    int flags = frame.get();
    int maxBlockBytes = 1 << (8 + 2 * ((frame.get() >> 4) & 7));
    if (magic != LZ4_MAGIC || (flags & LZ4_INDEPENDENT_BLOCKS_FLAG) == 0) {
      throw new IOException("the records are not an LZ4 frame of independent blocks");
    }
    int contentSizeBytes = (flags & LZ4_CONTENT_SIZE_FLAG) != 0 ? Long.BYTES : 0;
    int blockChecksumBytes = (flags & LZ4_BLOCK_CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0;
    frame.position(frame.position() + contentSizeBytes + 1); // 1 is the header checksum.
    int outputLength = 0;
    for (int blockHeader = frame.getInt(); blockHeader != 0; blockHeader = frame.getInt()) {
      int blockIndex = frame.position();
      int blockBytes = blockHeader & Integer.MAX_VALUE;
      frame.position(blockIndex + blockBytes + blockChecksumBytes);
      reserveOutput(outputLength, maxBlockBytes);
      if (blockHeader < 0) { // The block is stored without compression.
        System.arraycopy(input, blockIndex, output, outputLength, blockBytes);
        outputLength += blockBytes;
      } else {
        outputLength +=
            Lz4.BLOCK_DECOMPRESSOR.decompress(
                input, blockIndex, blockBytes, output, outputLength, maxBlockBytes);
      }
    }
    return outputLength;
  }

  private int decompressStream(CompressionType type, ByteBuffer compressed) throws IOException {
    Compression compression = Compression.of(type).build();
    try (InputStream stream =
        compression.wrapForInput(compressed, BatchHeader.SUPPORTED_FORMAT, streamBuffers)) {
      int outputLength = 0;
      while (true) {
        reserveOutput(outputLength, STREAM_READ_BYTES);
        int readBytes = stream.read(output, outputLength, output.length - outputLength);
        if (readBytes < 0) {
          return outputLength;
        }
        outputLength += readBytes;
      }
    }
  }

  private void reserveOutput(int usedBytes, int extraBytes) throws OversizedBatchException {
    if (usedBytes > MAX_OUTPUT_BYTES) {
      throw new OversizedBatchException();
    }
    if (output.length - usedBytes < extraBytes) {
      output = Arrays.copyOf(output, Math.min(2 * usedBytes, MAX_OUTPUT_BYTES) + extraBytes);
    }
  }
}
