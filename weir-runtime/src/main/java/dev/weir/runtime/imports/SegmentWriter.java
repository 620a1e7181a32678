package dev.weir.runtime.imports;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.table.Checksums;

/**
 * Collects the rows of one key range for the next spill. A segment is a sequence of blocks and then
 * their CRC32C. A block is the length of its rows, the length of their zstd frame, and that frame.
 * Each row follows three numbers: the differences to the offset and the time of the block's
 * previous row, and its length.
 */
final class SegmentWriter {
  private final ZstdCompressCtx compressor;
  private final ByteArrayOutput frame;
  private final int blockBytes;
  private ByteArrayOutput rows = new ByteArrayOutput(0);
  private ByteArrayOutput blocks = new ByteArrayOutput(0);
  private long previousOffset;
  private long previousTime;

  /** The writers of one thread share {@code compressor}, and {@code frame} for its output. */
  SegmentWriter(ZstdCompressCtx compressor, ByteArrayOutput frame, int blockBytes) {
    this.compressor = compressor;
    this.frame = frame;
    this.blockBytes = blockBytes;
  }

  /** Returns by how many bytes the compressed blocks have grown. */
  int addRow(long offset, long time, ByteArrayOutput row) {
    rows.writeSignedVarLong(offset - previousOffset);
    rows.writeSignedVarLong(time - previousTime);
    rows.writeSignedVarLong(row.getLength());
    rows.writeBytes(row.getArray(), 0, row.getLength());
    previousOffset = offset;
    previousTime = time;
    return rows.getLength() < blockBytes ? 0 : compressBlock();
  }

  /** Appends the segment, unless it has no rows, to {@code spill}, and returns its length. */
  int moveSegment(ByteArrayOutput spill) {
    if (rows.getLength() > 0) {
      var _ = compressBlock();
    }
    if (blocks.getLength() == 0) return 0;
    blocks.writeInt(Checksums.computeChecksum(blocks.getArray(), 0, blocks.getLength()));
    int length = blocks.getLength();
    spill.writeBytes(blocks.getArray(), 0, length);
    blocks = new ByteArrayOutput(0); // Each segment may be the largest of some spill.
    return length;
  }

  private int compressBlock() {
    int capacity = Math.toIntExact(Zstd.compressBound(rows.getLength()));
    frame.truncateTo(0);
    frame.reserveBytes(capacity);
    int frameLength =
        compressor.compressByteArray(
            frame.getArray(), 0, capacity, rows.getArray(), 0, rows.getLength());
    int previousLength = blocks.getLength();
    blocks.writeSignedVarLong(rows.getLength());
    blocks.writeSignedVarLong(frameLength);
    blocks.writeBytes(frame.getArray(), 0, frameLength);
    if (rows.getLength() > 2 * blockBytes) rows = new ByteArrayOutput(0);
    else rows.truncateTo(0);
    previousOffset = 0;
    previousTime = 0;
    return blocks.getLength() - previousLength;
  }
}
