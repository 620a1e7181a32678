package dev.weir.runtime.imports;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import java.io.IOException;

/** Passes the rows of a {@link SegmentWriter}'s segments to a sorter. */
final class SegmentReader implements AutoCloseable {
  private final TimeSorter sorter;
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ByteArrayOutput block = new ByteArrayOutput(0);

  SegmentReader(TimeSorter sorter) {
    this.sorter = sorter;
  }

  /** The caller has verified the checksum. An uncompressed segment holds the rows of one block. */
  void sortSegment(int partitionIndex, byte[] segment, boolean isCompressed) throws IOException {
    int end = segment.length - Integer.BYTES;
    if (!isCompressed) {
      sortBlock(partitionIndex, segment, end);
      return;
    }
    for (ByteArrayInput blocks = new ByteArrayInput(segment); blocks.getPosition() < end; ) {
      int rowBytes = (int) blocks.readSignedVarLong();
      int frameLength = (int) blocks.readSignedVarLong();
      block.truncateTo(0);
      block.reserveBytes(rowBytes);
      decompressor.decompressByteArray(
          block.getArray(), 0, rowBytes, segment, blocks.getPosition(), frameLength);
      blocks.setPosition(blocks.getPosition() + frameLength);
      sortBlock(partitionIndex, block.getArray(), rowBytes);
    }
  }

  private void sortBlock(int partitionIndex, byte[] bytes, int end) throws IOException {
    ByteArrayInput rows = new ByteArrayInput(bytes);
    for (long offset = 0, time = 0; rows.getPosition() < end; ) {
      offset += rows.readSignedVarLong();
      time += rows.readSignedVarLong();
      int length = (int) rows.readSignedVarLong();
      sorter.addRow(time, partitionIndex, offset, bytes, rows.getPosition(), length);
      rows.setPosition(rows.getPosition() + length);
    }
  }

  @Override
  public void close() {
    decompressor.close();
  }
}
