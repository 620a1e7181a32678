package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.CorruptObjectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The last part of a table, which is searched in its stored form:
 *
 * <pre>
 * format version, block count, Bloom filter word count                (4 bytes each)
 * for each block: end offset, uncompressed length, CRC32C, separator end offset   (4 bytes each)
 * Bloom filter words                                                  (8 bytes each)
 * separators: for each block, the shortest prefix of its first key that is above all earlier keys
 * </pre>
 *
 * A large table is a sequence of <em>sections</em>, each with blocks and an index of its own, so
 * that a miss in the index cache costs a small read. Its last index has the word count -1 and lists
 * the sections as blocks, with the length and checksum of each section's index.
 */
final class TableIndex {
  private static final int FORMAT_VERSION = 2;

  /** The same, without blocks of {@link BitPacking}. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 12;
  private static final int RECORD_BYTES = 16;
  private static final int FILTER_KEYS_PER_WORD = 5;

  private static final int HAS_SECTIONS = -1;

  private final List<Table> sections = new ArrayList<>(0);
  private final byte[] bytes;
  private final int blockCount;
  private final int filterWordCount;
  private final int filterOffset;
  private final int separatorsOffset;

  /** Verifies the index of {@code table}. */
  TableIndex(Table table, byte[] bytes) throws CorruptObjectException {
    Checksums.checkChecksum(table.name, bytes, 0, bytes.length, table.indexChecksum);
    int version = LittleEndian.getInt(bytes, 0);
    if (version != FIRST_FORMAT_VERSION)
      Checksums.checkVersion(table.name, version, FORMAT_VERSION);
    this.bytes = bytes;
    blockCount = LittleEndian.getInt(bytes, 4);
    int wordCount = LittleEndian.getInt(bytes, 8);
    filterWordCount = Math.max(0, wordCount);
    filterOffset = HEADER_BYTES + blockCount * RECORD_BYTES;
    separatorsOffset = filterOffset + filterWordCount * Long.BYTES;
    for (int i = 0; wordCount == HAS_SECTIONS && i < blockCount; i++)
      sections.add(new Table(table, this, i));
  }

  /** Returns one table for each block if the blocks are sections, and otherwise none. */
  List<Table> getSections() {
    return sections;
  }

  /** Verifies the index of a section whose stored bytes are at {@code offset} of {@code stored}. */
  TableIndex parseSectionIndex(int section, byte[] stored, int offset)
      throws CorruptObjectException {
    Table table = sections.get(section);
    int base = offset - table.startOffset;
    return new TableIndex(
        table, Arrays.copyOfRange(stored, base + table.indexOffset, base + table.byteCount));
  }

  /** Verifies blocks whose stored bytes start at {@code offset} of {@code stored}. */
  void verifyBlocks(String name, int startBlock, int endBlock, byte[] stored, int offset)
      throws CorruptObjectException {
    for (int block = startBlock; block < endBlock; block++) {
      int start = offset + getBlockStart(block) - getBlockStart(startBlock);
      if (sections.isEmpty()) {
        int length = getBlockEnd(block) - getBlockStart(block);
        Checksums.checkChecksum(name, stored, start, length, getChecksum(block));
      } else {
        TableIndex index = parseSectionIndex(block, stored, start);
        index.verifyBlocks(name, 0, index.blockCount, stored, start);
      }
    }
  }

  int getByteCount() {
    return bytes.length;
  }

  int getBlockCount() {
    return blockCount;
  }

  int getBlockStart(int block) {
    return block == 0 ? 0 : getBlockEnd(block - 1);
  }

  int getBlockEnd(int block) {
    return getField(block, 0);
  }

  int getUncompressedLength(int block) {
    return getField(block, 4);
  }

  int getChecksum(int block) {
    return getField(block, 8);
  }

  private int getSeparatorEnd(int block) {
    return separatorsOffset + getField(block, 12);
  }

  private int getField(int block, int offset) {
    return LittleEndian.getInt(bytes, HEADER_BYTES + block * RECORD_BYTES + offset);
  }

  /** Returns the only block that may contain {@code key}. */
  int findBlock(EntryKey key) {
    int low = 0;
    int high = blockCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (key.compareBytes(bytes, getSeparatorEnd(middle - 1), getSeparatorEnd(middle)) < 0) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns false only if no key of the table has this {@link #computeFilterHash}. */
  boolean mayContainHash(long filterHash) {
    if (filterWordCount == 0) return true;
    long bits = getFilterBits(filterHash);
    int offset = filterOffset + getFilterWord(filterHash, filterWordCount) * Long.BYTES;
    return (LittleEndian.getLong(bytes, offset) & bits) == bits;
  }

  static long computeFilterHash(EntryKey key) {
    return KeyGroups.hashLongKey(key.computeHash());
  }

  private static int getFilterWord(long filterHash, int wordCount) {
    return (int) (((filterHash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** Returns five bits of one word, so that a test costs one cache miss. About 1% pass falsely. */
  private static long getFilterBits(long hash) {
    return (1L << hash)
        | (1L << (hash >>> 6))
        | (1L << (hash >>> 12))
        | (1L << (hash >>> 18))
        | (1L << (hash >>> 24));
  }

  /** Collects the index of a table that is being written. */
  static final class Builder {
    private final ByteArrayOutput records = new ByteArrayOutput(64);
    private final ByteArrayOutput separators = new ByteArrayOutput(64);
    private long[] filterHashes = new long[16];
    private int filterKeyCount;

    void addSeparator(EntryKey firstKey, int length) {
      separators.writeBytes(firstKey.getBytes(), 0, length);
    }

    void addBlock(int endOffset, int uncompressedLength, int checksum) {
      records.writeInt(endOffset);
      records.writeInt(uncompressedLength);
      records.writeInt(checksum);
      records.writeInt(separators.getLength());
    }

    void addFilterKey(EntryKey key) {
      if (filterKeyCount == filterHashes.length) {
        filterHashes = Arrays.copyOf(filterHashes, filterKeyCount * 2);
      }
      filterHashes[filterKeyCount++] = computeFilterHash(key);
    }

    int getBlockCount() {
      return records.getLength() / RECORD_BYTES;
    }

    void writeIndex(ByteArrayOutput output, boolean hasSections) {
      long[] words = new long[Math.ceilDiv(filterKeyCount, FILTER_KEYS_PER_WORD)];
      for (int i = 0; i < filterKeyCount; i++) {
        words[getFilterWord(filterHashes[i], words.length)] |= getFilterBits(filterHashes[i]);
      }
      output.writeInt(FORMAT_VERSION);
      output.writeInt(getBlockCount());
      output.writeInt(hasSections ? HAS_SECTIONS : words.length);
      output.writeBytes(records.getArray(), 0, records.getLength());
      for (long word : words) output.writeLong(word);
      output.writeBytes(separators.getArray(), 0, separators.getLength());
    }
  }
}
