package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.spill.SpillQueue;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over records of an ordered shuffle whose sequences do not decrease: a part of one batch,
 * or spilled batches. Runs compare by their next record, and then by their arrival.
 */
final class SortedRun implements Comparable<SortedRun> {
  private static final byte[] NO_BYTES = {};

  /** How often the records were spilled. */
  final int spillCount;

  final long arrivalIndex;

  /** The heap that becomes free at the end of the run. */
  long retainedByteCount;

  /** The lowest watermark of its records, including those that were copied already. */
  long minWatermark = Long.MAX_VALUE;

  private final RecordPosition position = new RecordPosition();
  private final @Nullable SpillQueue spilledBatches;
  private byte[] bytes;
  private int headerOffset;
  private int endOffset;

  /** Creates a run of the batch between two offsets, which {@link #splitRun} must cut to size. */
  SortedRun(byte[] bytes, int startOffset, int endOffset, long arrivalIndex) {
    this(bytes, startOffset, endOffset, arrivalIndex, null, 0);
    readHeader();
  }

  /** Creates a run that reads no batch back until its first record is needed. */
  SortedRun(SpillQueue spilledBatches, long firstSequence, long arrivalIndex, int spillCount) {
    this(NO_BYTES, 0, 0, arrivalIndex, spilledBatches, spillCount);
    position.sequence = firstSequence;
  }

  private SortedRun(
      byte[] bytes,
      int headerOffset,
      int endOffset,
      long arrivalIndex,
      @Nullable SpillQueue spilledBatches,
      int spillCount) {
    this.bytes = bytes;
    this.headerOffset = headerOffset;
    this.endOffset = endOffset;
    this.arrivalIndex = arrivalIndex;
    this.spilledBatches = spilledBatches;
    this.spillCount = spillCount;
  }

  long getSequence() {
    return position.sequence;
  }

  int getLength() {
    return endOffset - headerOffset;
  }

  /**
   * Ends this run before the first record whose sequence decreases, and returns the rest of the
   * batch, or null if there is none.
   */
  @Nullable SortedRun splitRun() {
    SortedRun rest = new SortedRun(bytes, headerOffset, endOffset, arrivalIndex + 1, null, 0);
    rest.position.moveTo(position.partition, position.offset, position.watermark);
    rest.position.sequence = position.sequence;
    long previousSequence;
    do {
      minWatermark = Math.min(minWatermark, rest.position.watermark);
      previousSequence = rest.position.sequence;
      rest.headerOffset += BatchFormat.computeRecordBytes(rest.getHeader());
      if (rest.headerOffset == endOffset) return null;
      endOffset = rest.headerOffset;
      rest.readHeader();
      if (rest.position.sequence < previousSequence) return rest;
      endOffset = rest.endOffset;
    } while (true);
  }

  /**
   * Appends the next record to {@code writer} with {@code sequence}, and returns whether more
   * remain.
   */
  boolean copyRecord(BatchWriter writer, long sequence) {
    if (headerOffset == endOffset) readSpilledBatch();
    long header = getHeader();
    int keyLength = getKeyLength(header);
    int recordBytes = BatchFormat.computeRecordBytes(header);
    writer.beginRecord(position);
    ByteArrayOutput output = writer.getOutput();
    int sequenceOffset = output.getLength() + keyLength;
    output.writeBytes(bytes, headerOffset + Long.BYTES, recordBytes - Long.BYTES);
    LittleEndian.putLong(output.getArray(), sequenceOffset, sequence);
    writer.endRecord(keyLength);
    headerOffset += recordBytes;
    if (headerOffset < endOffset) {
      readHeader();
      return true;
    }
    return readSpilledBatch();
  }

  private boolean readSpilledBatch() {
    if (spilledBatches == null || spilledBatches.isEmpty()) return false;
    ByteBuffer batch = spilledBatches.removeEntry();
    bytes = batch.array();
    headerOffset = batch.arrayOffset();
    endOffset = headerOffset + batch.limit();
    readHeader();
    return true;
  }

  /** Skips a base marker, and moves the position to the record after it. */
  private void readHeader() {
    long header = getHeader();
    if (header == BatchFormat.BASE_MARKER) {
      int baseOffset = headerOffset + Long.BYTES;
      position.moveTo(
          LittleEndian.getInt(bytes, baseOffset),
          LittleEndian.getLong(bytes, baseOffset + Integer.BYTES),
          LittleEndian.getLong(bytes, baseOffset + Integer.BYTES + Long.BYTES));
      headerOffset += BatchFormat.BASE_BYTES;
      header = getHeader();
    }
    position.offset +=
        BatchFormat.extractField(header, BatchFormat.OFFSET_SHIFT, BatchFormat.OFFSET_BITS);
    position.watermark +=
        BatchFormat.extractField(header, BatchFormat.WATERMARK_SHIFT, BatchFormat.WATERMARK_BITS);
    position.sequence =
        LittleEndian.getLong(bytes, headerOffset + Long.BYTES + getKeyLength(header));
  }

  private long getHeader() {
    return LittleEndian.getLong(bytes, headerOffset);
  }

  private static int getKeyLength(long header) {
    return BatchFormat.extractField(
        header, BatchFormat.KEY_LENGTH_SHIFT, BatchFormat.KEY_LENGTH_BITS);
  }

  @Override
  public int compareTo(SortedRun other) {
    int order = Long.compare(position.sequence, other.position.sequence);
    return order != 0 ? order : Long.compare(arrivalIndex, other.arrivalIndex);
  }
}
