package dev.weir.state.store;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.table.TemporaryFile;
import dev.weir.state.table.TemporaryFile.AccessException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.zip.CRC32C;

/**
 * An external merge sort of a list's encoded elements by their index. It writes sorted
 * <em>segments</em> to one file, and merges them in one pass. A record is the index (8 bytes), the
 * value's length (4), the value's CRC32C xor the index (4), and the value.
 *
 * <p>Invariant: an element is returned only if it has the next index and its checksum matches.
 */
final class ElementSorter {
  static final int HEADER_BYTES = 16;

  private static final int LENGTH_OFFSET = 8;
  private static final int CHECKSUM_OFFSET = 12;
  private static final int READ_BYTES = 4 << 10;

  /** A sort key has the index above the record's offset in the buffer. */
  private static final int OFFSET_BITS = 22;

  private static final int MAX_BUFFER_BYTES = 1 << OFFSET_BITS;

  private final TemporaryFile file;
  private final int bufferBytes;
  private final int readBytes;
  private final CRC32C checksum = new CRC32C();
  private final List<Segment> segments = new ArrayList<>();
  private final PriorityQueue<Segment> mergeQueue =
      new PriorityQueue<>(Comparator.comparingLong(segment -> segment.index));
  private final ByteArrayOutput records = new ByteArrayOutput(0);
  private final ByteArrayOutput sortedRecords = new ByteArrayOutput(0);
  private final ByteArrayInput value = new ByteArrayInput(new byte[0]);
  private long[] sortKeys = new long[16];
  private int recordCount;
  private long nextIndex;

  /** The buffer has the size at which the read buffers of all segments take as much. */
  ElementSorter(TemporaryFile file, long maxFileBytes) {
    this.file = file;
    long balancedBytes = (long) Math.sqrt((double) maxFileBytes * READ_BYTES);
    bufferBytes = Math.clamp(balancedBytes, READ_BYTES, MAX_BUFFER_BYTES);
    readBytes = Math.clamp(bufferBytes / Math.ceilDiv(maxFileBytes, bufferBytes), 64, READ_BYTES);
  }

  void addElement(long index, byte[] bytes, int offset, int length) throws AccessException {
    if (recordCount == sortKeys.length) sortKeys = Arrays.copyOf(sortKeys, 2 * recordCount);
    sortKeys[recordCount++] = (index << OFFSET_BITS) | records.getLength();
    records.writeLong(index);
    records.writeInt(length);
    records.writeInt(computeChecksum(index, bytes, offset, length));
    records.writeBytes(bytes, offset, length);
    if (records.getLength() >= bufferBytes) writeSegment();
  }

  private int computeChecksum(long index, byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    return (int) (checksum.getValue() ^ index);
  }

  void writeSegment() throws AccessException {
    Arrays.sort(sortKeys, 0, recordCount);
    for (int i = 0; i < recordCount; i++) {
      int offset = (int) sortKeys[i] & (MAX_BUFFER_BYTES - 1);
      int length = LittleEndian.getInt(records.getArray(), offset + LENGTH_OFFSET);
      sortedRecords.writeBytes(records.getArray(), offset, HEADER_BYTES + length);
    }
    segments.add(new Segment(file.getLength(), sortedRecords.getLength()));
    file.appendBytes(sortedRecords.getArray(), sortedRecords.getLength());
    records.truncateTo(0);
    sortedRecords.truncateTo(0);
    recordCount = 0;
  }

  /** Must follow the last {@link #addElement}. */
  void beginMerge() throws AccessException {
    writeSegment();
    for (Segment segment : segments) segment.enqueueNextRecord();
  }

  /** Returns the value of the next index. It is valid until the next call. */
  BinaryInput readNextValue() throws AccessException {
    Segment segment = mergeQueue.poll();
    if (segment == null || segment.index != nextIndex)
      throw new AccessException("The sorted file has no element with index=" + nextIndex);
    segment.readValue();
    segment.enqueueNextRecord();
    nextIndex++;
    return value;
  }

  /** Holds only the header of its next record, because values may be large. */
  private final class Segment {
    private final TemporaryFile.Reader input;
    private final byte[] header = new byte[HEADER_BYTES];
    private int remainingBytes;
    private long index;

    Segment(long startOffset, int byteCount) {
      input = file.openReader(startOffset, readBytes);
      remainingBytes = byteCount;
    }

    void enqueueNextRecord() throws AccessException {
      if (remainingBytes == 0) return;
      input.readBytes(header, HEADER_BYTES);
      remainingBytes -= HEADER_BYTES;
      index = LittleEndian.getLong(header, 0);
      mergeQueue.add(this);
    }

    void readValue() throws AccessException {
      int length = LittleEndian.getInt(header, LENGTH_OFFSET);
      if (length < 0 || length > remainingBytes)
        throw new AccessException(
            "The element with index=%d has length=%d".formatted(index, length));
      records.truncateTo(0);
      records.reserveBytes(length);
      byte[] bytes = records.getArray();
      input.readBytes(bytes, length);
      remainingBytes -= length;
      if (computeChecksum(index, bytes, 0, length) != LittleEndian.getInt(header, CHECKSUM_OFFSET))
        throw new AccessException(
            "The element with index=%d has a wrong checksum".formatted(index));
      value.resetTo(bytes, 0);
    }
  }
}
