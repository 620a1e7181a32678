package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.storage.CorruptObjectException;
import java.util.Arrays;

/**
 * The last part of a table, which is searched in its stored form:
 *
 * <pre>
 * format version, block count, Bloom filter word count                (4 bytes each)
 * for each block: end offset, uncompressed length, CRC32C, separator end offset   (4 bytes each)
 * Bloom filter words                                                  (8 bytes each)
 * separators: for each block, the shortest prefix of its first key that is above all earlier keys
 * </pre>
 */
final class TableIndex {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 12;
  private static final int RECORD_BYTES = 16;
  private static final int FILTER_KEYS_PER_WORD = 5;

  private final byte[] bytes;
  private final int blockCount;
  private final int filterWordCount;
  private final int filterOffset;
  private final int separatorsOffset;

  TableIndex(String tableName, byte[] bytes) throws CorruptObjectException {
    Checksums.checkVersion(tableName, LittleEndian.getInt(bytes, 0), FORMAT_VERSION);
    this.bytes = bytes;
    blockCount = LittleEndian.getInt(bytes, 4);
    filterWordCount = LittleEndian.getInt(bytes, 8);
    filterOffset = HEADER_BYTES + blockCount * RECORD_BYTES;
    separatorsOffset = filterOffset + filterWordCount * Long.BYTES;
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

    void writeIndex(ByteArrayOutput output) {
      long[] words = new long[Math.ceilDiv(filterKeyCount, FILTER_KEYS_PER_WORD)];
      for (int i = 0; i < filterKeyCount; i++) {
        words[getFilterWord(filterHashes[i], words.length)] |= getFilterBits(filterHashes[i]);
      }
      output.writeInt(FORMAT_VERSION);
      output.writeInt(records.getLength() / RECORD_BYTES);
      output.writeInt(words.length);
      output.writeBytes(records.getArray(), 0, records.getLength());
      for (long word : words) output.writeLong(word);
      output.writeBytes(separators.getArray(), 0, separators.getLength());
    }
  }
}
