package dev.weir.state.table;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import org.jspecify.annotations.Nullable;

/**
 * Describes one immutable range of an object, with sorted entries: blocks, followed by a {@link
 * TableIndex}.
 *
 * <p>Invariant: the snapshot root has the checksum of the index, and the index has the checksum of
 * each block. So a local file with this name but other content is never trusted.
 */
public final class Table {
  final TableLocation location;

  /** Identifies the table in the disk cache and in errors. */
  final String name;

  /** The offset in the table at which the blocks start; 0 unless this is a section. */
  final int startOffset;

  /** The offset in the table at which the index ends. */
  final int byteCount;

  final int indexOffset;
  final int indexChecksum;
  final int entryCount;

  /** The sum of all key and value lengths. */
  final long entryBytes;

  final EntryKey firstKey;
  final EntryKey lastKey;

  /** The table of which this is a section, or this table. */
  final Table wholeTable;

  /** Set and cleared by {@link TableCache}. */
  volatile @Nullable TableIndex cachedIndex;

  /** A hint for {@link TableCache}; races are harmless. */
  boolean isIndexReferenced;

  Table(
      TableLocation location,
      int byteCount,
      int indexOffset,
      int indexChecksum,
      int entryCount,
      long entryBytes,
      EntryKey firstKey,
      EntryKey lastKey) {
    this.location = location;
    name = location.formatName();
    startOffset = 0;
    this.byteCount = byteCount;
    this.indexOffset = indexOffset;
    this.indexChecksum = indexChecksum;
    this.entryCount = entryCount;
    this.entryBytes = entryBytes;
    this.firstKey = firstKey;
    this.lastKey = lastKey;
    wholeTable = this;
  }

  /** Describes one section of {@code table}, whose index is {@code index}, as a table. */
  Table(Table table, TableIndex index, int section) {
    location = table.location;
    name = table.name;
    startOffset = index.getBlockStart(section);
    byteCount = index.getBlockEnd(section);
    indexOffset = byteCount - index.getUncompressedLength(section);
    indexChecksum = index.getChecksum(section);
    entryCount = 0;
    entryBytes = 0;
    firstKey = table.firstKey;
    lastKey = table.lastKey;
    wholeTable = table;
  }

  public String getName() {
    return name;
  }

  public int getByteCount() {
    return byteCount;
  }

  public TableLocation getLocation() {
    return location;
  }

  public String getObjectName() {
    return location.objectName();
  }

  Table withLocation(TableLocation newLocation) {
    return new Table(
        newLocation,
        byteCount,
        indexOffset,
        indexChecksum,
        entryCount,
        entryBytes,
        firstKey,
        lastKey);
  }

  void writeTable(BinaryOutput output) {
    output.writeString(location.objectName());
    output.writeVarLong(location.offset());
    output.writeVarLong(byteCount);
    output.writeVarLong(indexOffset);
    output.writeInt(indexChecksum);
    output.writeVarLong(entryCount);
    output.writeVarLong(entryBytes);
    output.writeByteArray(firstKey.toByteArray());
    output.writeByteArray(lastKey.toByteArray());
  }

  static Table readTable(BinaryInput input, boolean hasOffset) {
    return new Table(
        new TableLocation(input.readString(), hasOffset ? (int) input.readVarLong() : 0),
        (int) input.readVarLong(),
        (int) input.readVarLong(),
        input.readInt(),
        (int) input.readVarLong(),
        input.readVarLong(),
        readKey(input),
        readKey(input));
  }

  private static EntryKey readKey(BinaryInput input) {
    EntryKey key = new EntryKey();
    int length = (int) input.readVarLong();
    input.readBytes(key.resizeTo(length), 0, length);
    return key;
  }
}
