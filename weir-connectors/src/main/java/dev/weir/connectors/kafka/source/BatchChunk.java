package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.RecordConsumer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over complete record batches as the broker sent them. It allocates nothing for a record.
 *
 * <p>Invariant: the position passes a batch, even a marker or an aborted one, only after its CRC
 * was checked, and passes an offset only if it is a consumed record, a marker or aborted. A corrupt
 * batch, or a missing offset that the {@link GapPolicy} does not allow, halts the job at every
 * attempt to read it.
 */
final class BatchChunk implements RecordChunk {
  private static final short ABORT_MARKER_TYPE = 0;

  private final ByteBuffer batches;
  private final ArrayPool arrays;
  private final DecompressionBuffer decompressionBuffer;
  private final @Nullable AbortedTransactions abortedTransactions;
  private final AbortedTransactions headerAborts;
  private int nextBatchIndex;

  // The open batch, if unreadRecordCount > 0.
  private int batchIndex;
  private boolean isCompressed;
  private boolean hasVisibleOffsets;
  private byte[] records;
  private int recordIndex;
  private int recordLimit;
  private int unreadRecordCount;
  private long baseOffset;
  private long batchNextOffset;
  private BatchId batchId = BatchId.UNKNOWN;

  /** Copies {@code length} bytes, which are complete batches, from the start of {@code source}. */
  BatchChunk(
      ByteBuffer source,
      int length,
      @Nullable List<AbortedTransaction> transactions,
      ArrayPool arrays,
      DecompressionBuffer decompressionBuffer) {
    this.arrays = arrays;
    this.decompressionBuffer = decompressionBuffer;
    records = arrays.acquireArray(length);
    source.get(source.position(), records, 0, length);
    batches = ByteBuffer.wrap(records, 0, length);
    headerAborts = new AbortedTransactions(transactions);
    abortedTransactions =
        transactions == null || transactions.isEmpty()
            ? null
            : new AbortedTransactions(transactions);
  }

  @Override
  public <T> int readRecords(
      ReadPosition position, int maxRecordCount, RecordGroup<T> group, RecordConsumer<T> consumer) {
    try {
      return readBatches(position, maxRecordCount, group, consumer);
    } finally {
      records = batches.array(); // The decompressed records may be evicted before the next read.
    }
  }

  private <T> int readBatches(
      ReadPosition position, int maxRecordCount, RecordGroup<T> group, RecordConsumer<T> consumer) {
    if (unreadRecordCount > 0 && isCompressed && !decompressRecords(position)) {
      return BLOCKED;
    }
    int recordCount = 0;
    while (recordCount < maxRecordCount && !isExhausted()) {
      if (unreadRecordCount == 0 && !openBatch(position)) {
        return BLOCKED;
      }
      int readCount =
          Math.min(
              Math.min(unreadRecordCount, maxRecordCount - recordCount),
              RecordGroup.MAX_RECORD_COUNT);
      if (!emitRecords(position, readCount, group, consumer)) {
        return BLOCKED;
      }
      recordCount += readCount;
      if (unreadRecordCount == 0) {
        closeBatch(position);
      }
    }
    return recordCount;
  }

  @Override
  public boolean isExhausted() {
    return unreadRecordCount == 0 && nextBatchIndex == batches.limit();
  }

  @Override
  public int getSizeBytes() {
    return batches.capacity();
  }

  @Override
  public void releaseMemory() {
    arrays.releaseArray(batches.array());
  }

  /** Reads {@code readCount} records of the open batch. Returns false if one is refused. */
  private <T> boolean emitRecords(
      ReadPosition position, int readCount, RecordGroup<T> group, RecordConsumer<T> consumer) {
    int groupStartIndex = recordIndex;
    int groupCount = locateRecords(position, readCount, group);
    int consumedCount = group.emitRecords(records, groupCount, consumer);
    if (consumedCount > 0) position.advanceOffset(group.getOffset(consumedCount - 1) + 1, batchId);
    if (consumedCount < groupCount) {
      recordIndex = groupStartIndex; // The next read skips the consumed records by their offsets.
      return false;
    }
    unreadRecordCount -= readCount;
    return true;
  }

  /** Passes over {@code readCount} records, and returns how many of them it put into the group. */
  private int locateRecords(ReadPosition position, int readCount, RecordGroup<?> group) {
    int startIndex = recordIndex;
    long firstOffset = position.getOffset();
    if (firstOffset + readCount <= position.getEndOffset() && !group.readsMessages()) {
      int endIndex =
          UsualRecords.locateRecords(
              records,
              startIndex,
              recordLimit,
              readCount,
              firstOffset,
              firstOffset - baseOffset,
              group);
      if (endIndex >= 0) {
        recordIndex = endIndex;
        return readCount;
      }
    }
    return locateAnyRecords(position, readCount, group);
  }

  private int locateAnyRecords(ReadPosition position, int readCount, RecordGroup<?> group) {
    byte[] bytes = records;
    int index = recordIndex;
    int groupCount = 0;
    long nextOffset = position.getOffset();
    long endOffset = position.getEndOffset();
    for (int count = 0; count < readCount; count++) {
      // A record: length, attributes, timestamp delta, offset delta, key, value and headers.
      long length = Varints.readInt(bytes, index);
      int recordEnd = Varints.getNextIndex(length) + Varints.getValue(length);
      int timestampEnd = Varints.skipLong(bytes, Varints.getNextIndex(length) + 1);
      long offsetDelta = Varints.readInt(bytes, timestampEnd);
      long keyLength = Varints.readInt(bytes, Varints.getNextIndex(offsetDelta));
      int keyEnd = Varints.getNextIndex(keyLength) + Math.max(0, Varints.getValue(keyLength));
      long valueField = Varints.readInt(bytes, keyEnd);
      int valueIndex = Varints.getNextIndex(valueField);
      int valueLength = Math.max(RecordGroup.NULL_LENGTH, Varints.getValue(valueField));
      if (recordEnd > recordLimit || (long) valueIndex + Math.max(0, valueLength) >= recordEnd) {
        throw createCorrupt(position, "a record exceeds its length or its batch");
      }
      long offset = baseOffset + Varints.getValue(offsetDelta);
      if (offset >= nextOffset && nextOffset < endOffset) {
        if (offset > nextOffset && !position.allowsGap(nextOffset))
          throw InputFailures.createCompacted(position, nextOffset);
        if (group.readsMessages()) {
          int keyIndex = Varints.getNextIndex(offsetDelta);
          group.setTimestamp(groupCount, readTimestamp(Varints.getNextIndex(length) + 1));
          group.setRecord(groupCount++, offset, keyIndex, recordEnd - keyIndex);
        } else {
          group.setRecord(groupCount++, offset, valueIndex, valueLength);
        }
        nextOffset = offset + 1;
      }
      index = recordEnd;
    }
    recordIndex = index;
    return groupCount;
  }

  private long readTimestamp(int deltaIndex) {
    long delta = ByteUtils.readVarlong(ByteBuffer.wrap(records).position(deltaIndex));
    return BatchHeader.computeTimestamp(batches, batchIndex, delta);
  }

  /**
   * Opens the next batch. A marker or an aborted batch is opened with no records. Returns false if
   * it must wait for memory.
   */
  private boolean openBatch(ReadPosition position) {
    int index = nextBatchIndex;
    batchIndex = index;
    int endIndex = index + BatchHeader.getBatchBytes(batches, index);
    baseOffset = BatchHeader.getBaseOffset(batches, index);
    batchNextOffset = BatchHeader.getNextOffset(batches, index);
    batchId =
        BatchId.readHeader(
            batches,
            index,
            headerAborts,
            position.mayBeCompacted() ? position.getLastBatch() : null);
    if (!BatchHeader.hasValidCrc(batches, index)) {
      throw createCorrupt(position, "its CRC does not match");
    }
    int recordCount = BatchHeader.getRecordCount(batches, index);
    if (recordCount < 0) {
      throw createCorrupt(position, "its record count is " + recordCount);
    }
    if (baseOffset > position.getOffset()
        && !position.isFinished()
        && !position.allowsGap(position.getOffset())) {
      throw InputFailures.createCompacted(position, position.getOffset());
    }
    recordIndex = 0;
    recordLimit = 0;
    boolean isControl = BatchHeader.isControl(batches, index);
    hasVisibleOffsets = !isControl && !isAborted(index);
    if (recordCount > 0 && hasVisibleOffsets) {
      if (!loadRecords(position, endIndex)) return false;
      unreadRecordCount = recordCount;
    } else if (recordCount > 0 && isControl && abortedTransactions != null) {
      if (!loadRecords(position, endIndex)) return false;
      if (readMarkerType(position) == ABORT_MARKER_TYPE) {
        abortedTransactions.recordAbortMarker(
            BatchHeader.getProducerId(batches, index), batchNextOffset);
      }
      recordIndex = recordLimit;
    }
    nextBatchIndex = endIndex;
    return true;
  }

  private void closeBatch(ReadPosition position) {
    boolean hasUncountedRecords = recordIndex != recordLimit;
    if (isCompressed) {
      decompressionBuffer.closeBatch();
      isCompressed = false;
    }
    if (hasUncountedRecords
        || (hasVisibleOffsets
            && position.getOffset() < batchNextOffset
            && !position.isFinished()
            && !position.allowsGap(position.getOffset()))) {
      nextBatchIndex = batchIndex; // No later read passes the batch.
      throw hasUncountedRecords
          ? createCorrupt(position, "it has more records than its header says")
          : InputFailures.createCompacted(position, position.getOffset());
    }
    position.advanceOffset(batchNextOffset, batchId);
  }

  private boolean isAborted(int index) {
    return abortedTransactions != null
        && BatchHeader.isTransactional(batches, index)
        && abortedTransactions.isAborted(
            BatchHeader.getProducerId(batches, index), batchNextOffset);
  }

  private boolean loadRecords(ReadPosition position, int endIndex) {
    isCompressed = BatchHeader.getCompressionId(batches, batchIndex) != 0;
    if (isCompressed) {
      return decompressRecords(position);
    }
    records = batches.array();
    recordIndex = batchIndex + BatchHeader.SIZE_BYTES;
    recordLimit = endIndex;
    return true;
  }

  private boolean decompressRecords(ReadPosition position) {
    try {
      byte[] output =
          decompressionBuffer.loadBatch(
              BatchHeader.getCompressionId(batches, batchIndex),
              batches.array(),
              batchIndex + BatchHeader.SIZE_BYTES,
              BatchHeader.getBatchBytes(batches, batchIndex) - BatchHeader.SIZE_BYTES);
      if (output == null) return false;
      records = output;
      recordLimit = decompressionBuffer.getLengthBytes();
      return true;
    } catch (DecompressionBuffer.OversizedBatchException _) {
      throw InputFailures.createOversized(
          position.getTopicName(),
          "partition=%d: the decompressed record batch at offset=%d"
              .formatted(position.getPartition(), baseOffset),
          decompressionBuffer.getMaxBatchBytes());
    } catch (IOException exception) {
      throw createCorrupt(position, String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the type in a control record's key, which is a 16-bit version and a 16-bit type. */
  private short readMarkerType(ReadPosition position) {
    int attributesIndex = Varints.getNextIndex(Varints.readInt(records, recordIndex));
    long offsetDelta = Varints.readInt(records, Varints.skipLong(records, attributesIndex + 1));
    long keyLength = Varints.readInt(records, Varints.getNextIndex(offsetDelta));
    int keyIndex = Varints.getNextIndex(keyLength);
    if (Varints.getValue(keyLength) < 2 * Short.BYTES || keyIndex > recordLimit - 2 * Short.BYTES) {
      throw createCorrupt(position, "its control record has no type");
    }
    return ByteBuffer.wrap(records).getShort(keyIndex + Short.BYTES);
  }

  private JobHaltedException createCorrupt(ReadPosition position, String cause) {
    return InputFailures.createCorrupt(
        position.getTopicName(), position.getPartition(), baseOffset, cause);
  }
}
