package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroupRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries in ascending key order as the tables of one run. The same entries always give the
 * same bytes, so a failed upload can be repeated. {@link BlockCursor} describes a block.
 */
public final class RunWriter {
  /** Stores a finished table. */
  @FunctionalInterface
  public interface TableSink {
    /** {@code isWholeRun} tells whether the table is the only one of its run. */
    TableLocation storeTable(String name, byte[] bytes, int length, boolean isWholeRun)
        throws IOException;
  }

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

  /** For how many blocks a compression is not tried after one that it did not shrink enough. */
  private static final int SKIPPED_BLOCK_COUNT = 15;

  private static final int USUAL_COMPRESSION_RATIO = 4;

  private final int treeId;
  private final KeyGroupRange keyGroups;
  private final boolean isDense;

  /** A dense run lists its times instead, and timers are only scanned. */
  private final boolean hasFilter;

  private final int blockBytes;
  private final int tableBytes;
  private final int sectionBlockCount;
  private final IntFunction<String> tableNames;
  private final TableSink sink;
  private final List<Table> tables = new ArrayList<>();
  private final LongStream.Builder denseTimes = LongStream.builder();
  private final ByteArrayOutput block = new ByteArrayOutput(256);
  private final ByteArrayOutput table;
  private final EntryKey previousKey = new EntryKey();
  private TableIndex.Builder index = new TableIndex.Builder();
  private TableIndex.Builder sectionsIndex = new TableIndex.Builder();
  private int sectionOffset;
  private EntryKey firstKey = new EntryKey();
  private long storedBytes;
  private int entryCount;
  private long entryBytes;
  private int previousSequence;
  private int minSequence = Integer.MAX_VALUE;
  private int maxSequence;
  private int skippedCompressionCount;
  private int skippedPackingCount;
  private int previousValueLength;

  /**
   * The entries after the block's first, while all have one layout, and otherwise -1. They share no
   * key prefix, so that they have one length for {@link BitPacking}.
   */
  private int uniformEntryCount;

  private int uniformEntryOffset;

  /** At most 8: 1 for the shared length, 2 for the key's length and 5 for the value's. */
  private int uniformHeaderBytes;

  /**
   * Creates a writer.
   *
   * @param expectedBytes an estimate of the run's size
   * @param tableNames returns the name for a table's index within the run
   */
  public RunWriter(
      int treeId,
      KeyGroupRange keyGroups,
      boolean isDense,
      TableSizes sizes,
      long expectedBytes,
      IntFunction<String> tableNames,
      TableSink sink) {
    this.treeId = treeId;
    this.keyGroups = keyGroups;
    this.isDense = isDense;
    hasFilter = !isDense && treeId != Run.TIMER_TREE;
    this.tableNames = tableNames;
    this.sink = sink;
    blockBytes = isDense ? 2 * sizes.blockBytes() : sizes.blockBytes();
    tableBytes = sizes.tableBytes();
    sectionBlockCount = isDense ? Integer.MAX_VALUE : sizes.getSectionBlockCount();
    table =
        new ByteArrayOutput(
            Math.clamp(expectedBytes / USUAL_COMPRESSION_RATIO, 0, tableBytes + tableBytes / 8));
  }

  /**
   * Adds an entry, and returns the offset in {@link #getBlockBytes} to which the caller copies the
   * value. A {@code valueLength} of -1 is a tombstone.
   */
  public int addEntry(EntryKey key, int sequence, int valueLength) throws IOException {
    if (block.getLength() >= blockBytes) {
      finishBlock();
      if (table.getLength() >= tableBytes) {
        finishTable(false);
      } else if (index.getBlockCount() == sectionBlockCount) {
        finishSection();
      }
    }
    int keyLength = key.getLength();
    int sharedLength = countSharedBytes(key);
    if (isDense && sharedLength < Long.BYTES) denseTimes.add(key.getTime());
    if (entryCount == 0) firstKey.copyFrom(key);
    if (block.getLength() == 0) {
      if (index.getBlockCount() == 0) sectionsIndex.addSeparator(key, sharedLength + 1);
      index.addSeparator(key, sharedLength + 1);
      sharedLength = 0;
      previousSequence = 0;
      uniformEntryCount = skippedPackingCount > 0 ? -1 : 0;
    } else if (uniformEntryCount >= 0
        && sequence == previousSequence
        && keyLength == previousKey.getLength()
        && valueLength == previousValueLength) {
      if (uniformEntryCount++ > 0) return addUniformEntry(key, valueLength);
      uniformEntryOffset = block.getLength();
      sharedLength = 0;
    } else {
      uniformEntryCount = -1;
    }
    previousValueLength = valueLength;
    boolean hasSequence = sequence != previousSequence;
    block.writeVarLong(sharedLength);
    block.writeVarLong(keyLength - sharedLength);
    block.writeVarLong(((valueLength + 1L) << 1) | (hasSequence ? 1 : 0));
    if (hasSequence) {
      block.writeVarLong(sequence);
      previousSequence = sequence;
      minSequence = Math.min(minSequence, sequence);
      maxSequence = Math.max(maxSequence, sequence);
    }
    if (uniformEntryCount == 1) uniformHeaderBytes = block.getLength() - uniformEntryOffset;
    return writeKey(key, sharedLength, valueLength);
  }

  /** Copies the header of the block's first uniform entry. With its key, that has over 8 bytes. */
  private int addUniformEntry(EntryKey key, int valueLength) {
    int offset = block.reserveBytes(Long.BYTES);
    byte[] bytes = block.getArray();
    LittleEndian.putLong(bytes, offset, LittleEndian.getLong(bytes, uniformEntryOffset));
    block.truncateTo(offset + uniformHeaderBytes);
    return writeKey(key, 0, valueLength);
  }

  private int writeKey(EntryKey key, int sharedLength, int valueLength) {
    int keyLength = key.getLength();
    if (keyLength - sharedLength == Long.BYTES) {
      block.writeLong(LittleEndian.getLong(key.getBytes(), sharedLength));
    } else {
      block.writeBytes(key.getBytes(), sharedLength, keyLength - sharedLength);
    }
    if (hasFilter) index.addFilterKey(key);
    previousKey.copyFrom(key);
    entryCount++;
    entryBytes += keyLength + Math.max(0, valueLength);
    return block.reserveBytes(Math.max(0, valueLength));
  }

  /** Returns the size of the run so far, without its unfinished block and index. */
  public long getByteCount() {
    return storedBytes + table.getLength();
  }

  public byte[] getBlockBytes() {
    return block.getArray();
  }

  private int countSharedBytes(EntryKey key) {
    // The keys usually differ in their hash, which may follow a time.
    int wordBytes = Math.min(Math.min(previousKey.getLength(), key.getLength()), 2 * Long.BYTES);
    for (int offset = 0; offset + Long.BYTES <= wordBytes; offset += Long.BYTES) {
      long previousWord = previousKey.getLong(offset);
      long word = key.getLong(offset);
      if (Long.compareUnsigned(previousWord, word) < 0)
        return offset + Long.numberOfLeadingZeros(previousWord ^ word) / Byte.SIZE;
      if (previousWord != word) break;
    }
    byte[] bytes = key.getBytes();
    byte[] previous = previousKey.getBytes();
    int count = Arrays.mismatch(previous, 0, previousKey.getLength(), bytes, 0, key.getLength());
    if (count < 0
        || count == key.getLength()
        || (count < previousKey.getLength()
            && Byte.compareUnsigned(previous[count], bytes[count]) > 0)) {
      throw new IllegalStateException("Keys of treeId=%d are not ascending".formatted(treeId));
    }
    return count;
  }

  private void finishBlock() {
    int length = block.getLength();
    int start = table.getLength();
    if (!packBlock() && !compressBlock()) table.writeBytes(block.getArray(), 0, length);
    int end = table.getLength();
    index.addBlock(
        end - sectionOffset,
        length,
        Checksums.computeChecksum(table.getArray(), start, end - start));
    block.truncateTo(0);
  }

  /** Appends the packed block to the table if its entries allow that. */
  private boolean packBlock() {
    if (skippedPackingCount > 0) skippedPackingCount--;
    if (uniformEntryCount <= 0) return false;
    int entryLength = (block.getLength() - uniformEntryOffset) / uniformEntryCount;
    boolean isPacked = BitPacking.tryPackBlock(block, entryLength, uniformEntryCount, table);
    if (!isPacked) skippedPackingCount = SKIPPED_BLOCK_COUNT;
    return isPacked;
  }

  /** Appends the compressed block to the table if that saves more than an eighth. */
  private boolean compressBlock() {
    if (skippedCompressionCount > 0) {
      skippedCompressionCount--;
      return false;
    }
    int length = block.getLength();
    int maxLength = COMPRESSOR.maxCompressedLength(length);
    int start = table.reserveBytes(maxLength);
    int compressedLength =
        COMPRESSOR.compress(block.getArray(), 0, length, table.getArray(), start, maxLength);
    boolean isSmaller = compressedLength < length - length / 8;
    table.truncateTo(isSmaller ? start + compressedLength : start);
    if (!isSmaller) skippedCompressionCount = SKIPPED_BLOCK_COUNT;
    return isSmaller;
  }

  private void finishSection() {
    int indexOffset = table.getLength();
    index.writeIndex(table, false);
    sectionOffset = table.getLength();
    int length = sectionOffset - indexOffset;
    sectionsIndex.addBlock(
        sectionOffset, length, Checksums.computeChecksum(table.getArray(), indexOffset, length));
    index = new TableIndex.Builder();
  }

  private void finishTable(boolean isWholeRun) throws IOException {
    boolean hasSections = sectionOffset > 0;
    if (hasSections) finishSection();
    int indexOffset = table.getLength();
    (hasSections ? sectionsIndex : index).writeIndex(table, hasSections);
    int length = table.getLength();
    int checksum = Checksums.computeChecksum(table.getArray(), indexOffset, length - indexOffset);
    String name = tableNames.apply(tables.size());
    TableLocation location = sink.storeTable(name, table.getArray(), length, isWholeRun);
    storedBytes += length;
    EntryKey lastKey = new EntryKey();
    lastKey.copyFrom(previousKey);
    tables.add(
        new Table(
            location, length, indexOffset, checksum, entryCount, entryBytes, firstKey, lastKey));
    table.truncateTo(0);
    index = new TableIndex.Builder();
    sectionsIndex = new TableIndex.Builder();
    sectionOffset = 0;
    firstKey = new EntryKey();
    entryCount = 0;
    entryBytes = 0;
  }

  /** Stores the last table and returns the run, or null if it has no entry. */
  public @Nullable Run finishRun() throws IOException {
    if (entryCount == 0) return null;
    finishBlock();
    finishTable(tables.isEmpty());
    return new Run(
        treeId,
        tables,
        keyGroups,
        keyGroups.getGroupCount(),
        minSequence,
        maxSequence,
        denseTimes.build().toArray(),
        Long.MIN_VALUE);
  }
}
