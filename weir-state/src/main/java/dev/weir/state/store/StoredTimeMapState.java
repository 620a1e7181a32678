package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.TimeMapState;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.NativeInput;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.snapshot.FrozenTree;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.RunLookup;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * A time map: a tree of its own, ordered by time. Memory holds only what was written or prefetched
 * since the last snapshot, which takes the whole table without a copy.
 *
 * <p>Invariant: the frozen table stays readable until the runs contain its entries.
 */
final class StoredTimeMapState<V> implements TimeMapState<V> {
  /** After this many writes by one bulk timer, its other keys are expected to write too. */
  private static final int MIN_BULK_WRITE_COUNT = 256;

  private static final byte[] NO_BYTES = {};

  private final KeySelection selection;
  private final Timers timers;
  private final ColdReader coldReader;
  private final MemoryBudget.Account account;
  private final String name;
  private final int treeId;
  private final Codec<V> codec;
  private final EntryKey entryKey = new EntryKey();
  private final NativeInput input = new NativeInput();
  private final WriteBatch writes = new WriteBatch(this::writeEntry);
  private RowTable activeTable;
  private @Nullable RowTable frozenTable;
  private int frozenSequence;
  private long expiredTime;
  private long minWrittenTime = Long.MAX_VALUE;
  private int bulkWriteCount;

  StoredTimeMapState(
      KeySelection selection,
      Timers timers,
      ColdReader coldReader,
      MemoryBudget.Account account,
      StateDescriptor descriptor,
      Codec<V> codec) {
    this.selection = selection;
    this.timers = timers;
    this.coldReader = coldReader;
    this.account = account;
    this.codec = codec;
    name = descriptor.name();
    treeId = descriptor.getId();
    expiredTime = descriptor.expiredTime();
    activeTable = new RowTable(account);
  }

  @Override
  public @Nullable V getValue(long time) {
    if (hasExpired(time)) return null;
    long address = findRowAddress(time);
    if (address == 0) {
      RunLookup entry = coldReader.findEntry(treeId, entryKey, true);
      if (entry == null || entry.getValueLength() == Rows.TOMBSTONE) return null;
      return codec.readValue(new ByteArrayInput(entry.getValue()));
    }
    int length = Rows.getValueLength(address);
    if (length == Rows.TOMBSTONE) return null;
    input.resetTo(Rows.getValueAddress(address), length);
    return codec.readValue(input);
  }

  @Override
  public void putValue(long time, V value) {
    selection.checkWritable();
    codec.writeValue(value, writes.startValue());
    writes.addWrite(activeTable, time, selection.getKey());
    if (time < minWrittenTime) minWrittenTime = time;
    int remainingCount = timers.getRemainingBulkCount();
    if (remainingCount == 0) bulkWriteCount = 0;
    else if (++bulkWriteCount == MIN_BULK_WRITE_COUNT) reserveRows(remainingCount);
    selection.limitChanges();
  }

  @Override
  public void removeValue(long time) {
    selection.checkWritable();
    if (hasExpired(time)) return;
    writes.applyWrites(activeTable);
    entryKey.setTimeKey(time, selection.getKey());
    writeEntry(activeTable.findRow(entryKey), entryKey, NO_BYTES, 0, Rows.TOMBSTONE);
    selection.limitChanges();
  }

  /** Removes all entries of the selected key. The previous snapshot must be uploaded. */
  void removeAllValues(ErasureSearch runSearch) {
    writes.applyWrites(activeTable);
    NavigableSet<Long> times =
        new TimeSearch(selection.getKey()).searchRows(activeTable).getTimes();
    times.addAll(runSearch.findTimes(selection.getKey(), treeId));
    times.forEach(this::removeValue);
  }

  /** Avoids the growth of the index, up to a size that is a small part of the memory budget. */
  private void reserveRows(int addedCount) {
    long rowBytes = activeTable.getLiveBytes() / Math.max(1, activeTable.getRowCount()) + 1;
    long count = Math.min(addedCount, account.getSmallStoreBytes() / rowBytes);
    activeTable.reserveCapacity(activeTable.getRowCount() + count, count * rowBytes);
  }

  @Override
  public boolean hasExpired(long time) {
    return StateDescriptor.isExpired(time, expiredTime);
  }

  @Override
  public long getMinTime() {
    return Math.min(minWrittenTime, RunSet.computeMinTime(coldReader.getRuns(treeId)));
  }

  private void writeEntry(int row, EntryKey key, byte[] value, int offset, int length) {
    activeTable.setDirty(activeTable.writeRow(row, key, value, offset, length));
  }

  @Override
  public void prefetchValue(long time) {
    if (hasExpired(time) || findRowAddress(time) != 0) return;
    RunLookup entry = coldReader.findEntry(treeId, entryKey, false);
    if (entry != null && entry.hasReadBlock()) {
      activeTable.writeRow(NO_ROW, entryKey, entry.getValue(), 0, entry.getValueLength());
    }
  }

  /** Adds the runs' current entry, unless it belongs to another tree or its key has a row. */
  void addLoadedEntry(ColdReader.LoadedEntry entry) {
    if (entry.treeId() == treeId && findRowAddress(entry.key()) == 0)
      activeTable.writeRow(NO_ROW, entry.key(), entry.value(), 0, entry.valueLength());
  }

  /** Sets {@link #entryKey}, and returns the address of its row, or 0. */
  private long findRowAddress(long time) {
    entryKey.setTimeKey(time, selection.getKey());
    return findRowAddress(entryKey);
  }

  private long findRowAddress(EntryKey key) {
    writes.applyWrites(activeTable);
    int row = activeTable.findRow(key);
    if (row != NO_ROW) return activeTable.getAddress(row);
    if (frozenTable == null) return 0;
    row = frozenTable.findRow(key);
    return row == NO_ROW ? 0 : frozenTable.getAddress(row);
  }

  String getName() {
    return name;
  }

  long getChangedBytes() {
    return activeTable.getLiveBytes() + activeTable.getIndexBytes();
  }

  void releaseUploadedTable() {
    if (frozenTable != null && coldReader.getDurableSequence() >= frozenSequence) {
      frozenTable.closeTable();
      frozenTable = null;
    }
  }

  int getTreeId() {
    return treeId;
  }

  long getExpiredTime() {
    return expiredTime;
  }

  void setExpiredTime(long newExpiredTime) {
    expiredTime = newExpiredTime;
  }

  FrozenTree freezeChanges(int sequence) {
    releaseUploadedTable();
    writes.applyWrites(activeTable);
    RowTable table = activeTable;
    activeTable = new RowTable(account);
    bulkWriteCount = 0;
    frozenTable = table;
    frozenSequence = sequence;
    table.getArena().tryAddReference();
    return new FrozenTree(treeId, table.getArena(), table.getDirtyBytes(), 0, 0);
  }

  void closeTables() {
    activeTable.closeTable();
    if (frozenTable != null) frozenTable.closeTable();
    frozenTable = null;
  }
}
