package dev.weir.state.table;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified parts of one job's tables, from the local disk if possible. Thread-safe. A local
 * file that fails a checksum is deleted, and the read goes to the snapshot store.
 */
public final class TableReader {
  /** The most bytes of blocks that {@link #verifyRemoteTable} holds at a time. */
  public static final int MAX_VERIFIED_RANGE_BYTES = 4 << 20;

  /** A lookup reads a table with at most this many bytes of blocks in one request. */
  private static final int MAX_SMALL_TABLE_BYTES = 16 << 10;

  /** Observes the remote reads of lookups, but not those of scans. */
  @FunctionalInterface
  public interface LookupListener {
    LookupListener NONE = _ -> () -> {};

    /** Precedes a read of {@code table}, and returns the action that follows the read. */
    Runnable beginRead(Table table);
  }

  private interface RangeSource {
    byte[] getRange(String objectName, long offset, int length) throws IOException;
  }

  private interface RangeParser<T> {
    T parseRange(byte[] bytes) throws CorruptObjectException;
  }

  private final RangeSource objects;
  private final DiskCache.JobFiles files;
  private final TableCache cache;
  private final LookupListener remoteLookupListener;
  private Consumer<Table> lossListener = _ -> {};

  public TableReader(
      ObjectStore objects,
      DiskCache.JobFiles files,
      TableCache cache,
      LookupListener remoteLookupListener) {
    this((RangeSource) objects::getRange, files, cache, remoteLookupListener);
  }

  private TableReader(
      RangeSource objects,
      DiskCache.JobFiles files,
      TableCache cache,
      LookupListener remoteLookupListener) {
    this.objects = objects;
    this.files = files;
    this.cache = cache;
    this.remoteLookupListener = remoteLookupListener;
  }

  /** Sets who gets each table that a read finds missing or damaged. Call it before any read. */
  public void setLossListener(Consumer<Table> listener) {
    lossListener = listener;
  }

  /** Returns a reader that always reads the snapshot store. */
  public static TableReader createUncachedReader(ObjectStore objects) {
    return new TableReader(
        objects, new DiskCache(null, 0).getJobFiles(""), new TableCache(0), LookupListener.NONE);
  }

  /** Returns the index and caches it; returns null instead of a forbidden remote read. */
  @Nullable TableIndex findCachedIndex(Table table, boolean readsRemotely) throws IOException {
    TableIndex index = table.cachedIndex;
    if (index != null) {
      table.isIndexReferenced = true;
      return index;
    }
    index = readLocalIndex(table);
    if (index == null && readsRemotely) {
      Runnable endAction = remoteLookupListener.beginRead(table.wholeTable);
      index = isSmall(table) ? readSmallTable(table) : readRemoteIndex(table);
      endAction.run();
    }
    if (index != null) cache.addIndex(table, index);
    return index;
  }

  private boolean isSmall(Table table) {
    return table.equals(table.wholeTable)
        && table.indexOffset <= Math.min(MAX_SMALL_TABLE_BYTES, cache.getMaxReadAheadBlockBytes());
  }

  /** Returns the index, and caches all blocks. */
  private TableIndex readSmallTable(Table table) throws IOException {
    byte[] bytes = readRemoteTable(table);
    TableIndex index = parseIndex(table, bytes);
    for (int block = 0; index.getSections().isEmpty() && block < index.getBlockCount(); block++)
      cache.addBlock(
          table,
          block,
          Arrays.copyOfRange(bytes, index.getBlockStart(block), index.getBlockEnd(block)));
    return index;
  }

  /**
   * Returns the tables or sections of {@code runs} whose remote index a lookup of {@code key} may
   * need next, as many as the cache can hold until then. It reads nothing.
   */
  public List<Table> listUnindexedTables(List<Run> runs, EntryKey key) {
    List<Table> tables = new ArrayList<>();
    long indexBytes = 0;
    for (Run run : runs) {
      Table table = run.findTable(key);
      if (table == null) continue;
      TableIndex index = table.cachedIndex;
      if (index != null && !index.getSections().isEmpty()) {
        table = index.getSections().get(index.findBlock(key));
        index = table.cachedIndex;
      }
      if (index != null && index.mayContainHash(TableIndex.computeFilterHash(key))) break;
      if (index != null || hasLocalCopy(table)) continue;
      indexBytes += table.byteCount - table.indexOffset;
      if (!tables.isEmpty() && indexBytes > cache.getMaxReadAheadIndexBytes()) break;
      tables.add(table);
    }
    return tables;
  }

  /** Reads the index of a table or section into the cache, for the lookups that wait for it. */
  public void cacheIndex(Table table) throws IOException {
    var _ = findCachedIndex(table, /* readsRemotely= */ true);
  }

  TableIndex readIndex(Table table) throws IOException {
    TableIndex index = table.cachedIndex;
    if (index == null) index = readLocalIndex(table);
    return index != null ? index : readRemoteIndex(table);
  }

  private TableIndex readRemoteIndex(Table table) throws IOException {
    int length = table.byteCount - table.indexOffset;
    return readVerifiedRange(
        table, table.indexOffset, length, bytes -> new TableIndex(table, bytes));
  }

  private @Nullable TableIndex readLocalIndex(Table table) {
    if (!files.hasFile(table.name)) return null;
    byte[] bytes = new byte[table.byteCount - table.indexOffset];
    try {
      if (!files.readRange(table.name, table.indexOffset, bytes, bytes.length)) return null;
      return new TableIndex(table, bytes);
    } catch (CorruptObjectException e) {
      files.discardFile(table.name, e);
      return null;
    }
  }

  /** Returns an array that starts with the stored blocks; it may be {@code buffer}. */
  byte[] readBlocks(Table table, TableIndex index, int startBlock, int endBlock, byte[] buffer)
      throws IOException {
    byte[] bytes = readLocalBlocks(table, index, startBlock, endBlock, buffer);
    return bytes != null ? bytes : readRemoteBlocks(table, index, startBlock, endBlock);
  }

  /** Like {@link #readBlocks}, but returns null if there is no intact local copy. */
  byte @Nullable [] readLocalBlocks(
      Table table, TableIndex index, int startBlock, int endBlock, byte[] buffer) {
    int offset = index.getBlockStart(startBlock);
    int length = index.getBlockEnd(endBlock - 1) - offset;
    if (buffer.length < length && !files.hasFile(table.name)) return null;
    byte[] bytes = buffer.length < length ? new byte[length + length / 8] : buffer;
    try {
      if (!files.readRange(table.name, table.startOffset + offset, bytes, length)) return null;
      index.verifyBlocks(table.name, startBlock, endBlock, bytes, 0);
      return bytes;
    } catch (CorruptObjectException e) {
      files.discardFile(table.name, e);
      return null;
    }
  }

  /** Returns a stored block and caches it; returns null instead of a forbidden remote read. */
  byte @Nullable [] findRemoteBlock(Table table, TableIndex index, int block, boolean readsRemotely)
      throws IOException {
    byte[] bytes = cache.findBlock(table, block);
    if (bytes == null && readsRemotely) {
      Runnable endAction = remoteLookupListener.beginRead(table.wholeTable);
      bytes = readRemoteBlocks(table, index, block, block + 1);
      endAction.run();
      cache.addBlock(table, block, bytes);
    }
    return bytes;
  }

  private byte[] readRemoteBlocks(Table table, TableIndex index, int startBlock, int endBlock)
      throws IOException {
    int offset = index.getBlockStart(startBlock);
    return readVerifiedRange(
        table,
        table.startOffset + offset,
        index.getBlockEnd(endBlock - 1) - offset,
        bytes -> {
          index.verifyBlocks(table.name, startBlock, endBlock, bytes, 0);
          return bytes;
        });
  }

  /** Repeats a damaged read once, because the response may be at fault and not the object. */
  private <T> T readVerifiedRange(Table table, int offset, int length, RangeParser<T> parser)
      throws IOException {
    for (boolean isRepeated = false; ; isRepeated = true) {
      try {
        return parser.parseRange(readRemoteRange(table, offset, length));
      } catch (CorruptObjectException e) {
        if (!isRepeated) continue;
        lossListener.accept(table);
        throw e;
      }
    }
  }

  /** Reads all of {@code table} from the snapshot store, and checks every checksum. */
  public void verifyRemoteTable(Table table) throws IOException {
    if (table.byteCount > MAX_VERIFIED_RANGE_BYTES) {
      verifyInRanges(table);
    } else {
      var _ = readRemoteTable(table);
    }
  }

  /** Reads {@code group} from the snapshot store with one request, and checks every checksum. */
  public void verifyRemoteGroup(TableGroup group) throws IOException {
    TableReader reader = downloadRange(group.range(), List.of());
    for (Table table : group.tables()) reader.verifyRemoteTable(table);
  }

  private void verifyInRanges(Table table) throws IOException {
    TableIndex index = readRemoteIndex(table);
    for (int startBlock = 0; startBlock < index.getBlockCount(); ) {
      int endBlock = startBlock;
      while (endBlock < index.getBlockCount()
          && index.getBlockEnd(endBlock) - index.getBlockStart(startBlock)
              <= MAX_VERIFIED_RANGE_BYTES) endBlock++;
      if (endBlock > startBlock) {
        var _ = readRemoteBlocks(table, index, startBlock, endBlock);
      } else if (index.getSections().isEmpty()) {
        verifyLargeBlock(table, index, endBlock++);
      } else {
        verifyInRanges(index.getSections().get(endBlock++));
      }
      startBlock = endBlock;
    }
  }

  private void verifyLargeBlock(Table table, TableIndex index, int block) throws IOException {
    int start = table.startOffset + index.getBlockStart(block);
    int length = index.getBlockEnd(block) - index.getBlockStart(block);
    CRC32C checksum = new CRC32C();
    for (int offset = 0; offset < length; offset += MAX_VERIFIED_RANGE_BYTES) {
      checksum.update(
          readRemoteRange(
              table, start + offset, Math.min(MAX_VERIFIED_RANGE_BYTES, length - offset)));
    }
    Checksums.compareChecksums(
        table.name, length, (int) checksum.getValue(), index.getChecksum(block));
  }

  /** Returns all of {@code table}, or null if there is no intact local copy. */
  public byte @Nullable [] readLocalTable(Table table) {
    byte[] bytes = new byte[table.byteCount];
    try {
      return files.readRange(table.name, 0, bytes, bytes.length) ? verifyTable(table, bytes) : null;
    } catch (CorruptObjectException e) {
      files.discardFile(table.name, e);
      return null;
    }
  }

  /** Returns all of {@code table} from the snapshot store, with every checksum checked. */
  public byte[] readRemoteTable(Table table) throws IOException {
    return readVerifiedRange(table, 0, table.byteCount, bytes -> verifyTable(table, bytes));
  }

  /** Returns {@code bytes} if they are all of {@code table}, with every checksum intact. */
  public static byte[] verifyTable(Table table, byte[] bytes) throws CorruptObjectException {
    TableIndex index = parseIndex(table, bytes);
    index.verifyBlocks(table.name, 0, index.getBlockCount(), bytes, 0);
    return bytes;
  }

  private static TableIndex parseIndex(Table table, byte[] tableBytes)
      throws CorruptObjectException {
    return new TableIndex(
        table, Arrays.copyOfRange(tableBytes, table.indexOffset, table.byteCount));
  }

  /** Returns unverified bytes of {@code table} from the snapshot store. */
  public byte[] readRemoteRange(Table table, int offset, int length) throws IOException {
    try {
      return objects.getRange(table.getObjectName(), table.location.offset() + offset, length);
    } catch (ObjectNotFoundException | CorruptObjectException e) {
      lossListener.accept(table);
      throw e;
    }
  }

  public boolean hasLocalCopy(Table table) {
    return files.hasFile(table.name);
  }

  /** Returns whether {@code table} has no local copy and the disk budget has space for one. */
  public boolean canDownloadTable(Table table) {
    return !hasLocalCopy(table) && files.hasSpaceFor(table.byteCount);
  }

  /**
   * Reads {@code range} with one request, and copies its {@code tables} to the local disk if they
   * fit. Returns a reader for only those tables, which sends no request.
   */
  public TableReader downloadRange(TableRange range, List<Table> tables) throws IOException {
    byte[] bytes = objects.getRange(range.objectName(), range.offset(), range.length());
    RangeSource copy =
        (_, offset, length) -> {
          int start = Math.toIntExact(offset - range.offset());
          return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, start + length);
        };
    TableReader reader = new TableReader(copy, files, cache, LookupListener.NONE);
    for (Table table : tables) {
      if (canDownloadTable(table)) {
        files.writeFile(
            table.name, reader.readRemoteRange(table, 0, table.byteCount), table.byteCount);
      }
    }
    return reader;
  }
}
