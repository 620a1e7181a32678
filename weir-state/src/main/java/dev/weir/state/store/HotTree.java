package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowCopy;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.snapshot.DroppedStates;
import dev.weir.state.snapshot.FrozenTree;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunLookup;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tree whose rows stay in memory across snapshots: the key tree or the timers.
 *
 * <p>Invariant: while the tree is <em>resident</em>, a key without a row has no entry. Otherwise
 * its entry is in the runs. So a row is evicted only if it is unchanged since an uploaded snapshot,
 * and residency ends only while no upload is pending, because a resident tree forgets tombstones.
 */
final class HotTree {
  private static final int MAX_EVICTED_PAGE_COUNT = 8;

  private final int treeId;
  private final MemoryBudget.Account account;
  private final ColdReader coldReader;
  private final RowTable table;
  private final DroppedStates droppedStates;
  private final EvictedMarks evictedMarks;
  private final EvictedChanges evictedChanges = new EvictedChanges();

  /** Tombstones of timers, which the next snapshot takes without visiting the index again. */
  private RowArena deletedRows;

  private boolean isResident = true;
  private int frozenSequence;
  private long frozenBytes;
  private long retiredBytes;
  private int retiredSequence;
  private @Nullable RowArena copiedRows;
  private long unscannedBytes;
  private boolean needsScan;
  private @Nullable RetirementScan scan;

  /**
   * Every row up to this sequence number is dirty, so the next snapshot makes those runs obsolete.
   */
  private int retirableSequence;

  private long retirableBytes;

  HotTree(
      int treeId,
      RowTable table,
      MemoryBudget.Account account,
      ColdReader coldReader,
      DroppedStates droppedStates) {
    this.droppedStates = droppedStates;
    this.treeId = treeId;
    this.account = account;
    this.coldReader = coldReader;
    this.table = table;
    evictedMarks = new EvictedMarks(account);
    deletedRows = table.createArena();
  }

  EvictedMarks getEvictedMarks() {
    return evictedMarks;
  }

  /** Unmarks and returns a row, which it may have to load, or returns {@code NO_ROW}. */
  int takeMarkedRow(boolean isDue) {
    int row = isDue ? table.takeDueRow() : table.takeMarkedRow();
    return row == NO_ROW && !isResident && loadMarkedRows(isDue) ? takeMarkedRow(isDue) : row;
  }

  /** Gives some evicted marks their rows again, and returns false if there are none. */
  private boolean loadMarkedRows(boolean isDue) {
    List<EvictedMarks.Mark> marks = evictedMarks.takeMarks(isDue, account.getSmallStoreBytes() / 2);
    coldReader.loadEntries(
        treeId,
        marks.stream().filter(mark -> !isInMemory(mark.key())).toList(),
        this::addLoadedEntry);
    for (EvictedMarks.Mark mark : marks) {
      int row = loadRow(mark.key(), true);
      if (isDue) table.setDue(row);
      else table.setMarked(row);
    }
    return !marks.isEmpty();
  }

  void makeMarksDue() {
    table.makeMarksDue();
    evictedMarks.makeMarksDue();
  }

  boolean hasDueMarks() {
    return table.hasDueMarks() || evictedMarks.hasDueMarks();
  }

  RowTable getTable() {
    return table;
  }

  DroppedStates getDroppedStates() {
    return droppedStates;
  }

  boolean isResident() {
    return isResident;
  }

  void setResident(boolean resident) {
    isResident = resident;
  }

  boolean isUploading() {
    return coldReader.getDurableSequence() < frozenSequence;
  }

  /** Records that the clean {@code row} is an entry of the snapshot {@code sequence}. */
  void markStored(int row, int sequence) {
    table.setSequence(row, sequence);
    Rows.addFlag(table.getAddress(row), Rows.STORED);
  }

  /**
   * Returns the row of {@code key}, which may be a tombstone. Returns {@code NO_ROW} if the entry
   * does not exist, or if {@code blocks} is false and a remote load was requested for it.
   */
  int loadRow(EntryKey key, boolean blocks) {
    int row = table.findRow(key);
    if (isResident) return row;
    if (row != NO_ROW) {
      Rows.addFlag(table.getAddress(row), Rows.REFERENCED);
      return row;
    }
    RunLookup entry = coldReader.findEntry(treeId, key, blocks);
    return entry == null ? NO_ROW : insertLoadedRow(key, entry.getValue(), entry.getValueLength());
  }

  /** Returns whether {@link #loadRow} needs no lookup in the runs. */
  boolean isInMemory(EntryKey key) {
    return isResident || table.findRow(key) != NO_ROW;
  }

  /** Adds the runs' current entry, unless its key has a row. */
  void addLoadedEntry(ColdReader.LoadedEntry entry) {
    if (table.findRow(entry.key()) == NO_ROW)
      insertLoadedRow(entry.key(), entry.value(), entry.valueLength());
  }

  /** Adds the result of a lookup that began at the snapshot {@code sequence}, if it is current. */
  void addPrefetchedEntry(ColdReader.LoadedEntry entry, int sequence) {
    if (!evictedChanges.mayHaveChange(entry.key(), sequence)) addLoadedEntry(entry);
  }

  private int insertLoadedRow(EntryKey key, byte[] value, int valueLength) {
    if (!droppedStates.isInKeyTree()) return insertStoredRow(key, value, valueLength);
    ByteArrayOutput kept = new ByteArrayOutput(Math.max(0, valueLength));
    int keptLength = droppedStates.copyValue(key, value, 0, valueLength, kept);
    return insertStoredRow(key, kept.getArray(), keptLength);
  }

  private int insertStoredRow(EntryKey key, byte[] value, int valueLength) {
    int row = table.writeRow(NO_ROW, key, value, 0, valueLength);
    if (valueLength != Rows.TOMBSTONE) markStored(row, 0);
    return row;
  }

  boolean hasValue(int row) {
    return row != NO_ROW && Rows.getValueLength(table.getAddress(row)) != Rows.TOMBSTONE;
  }

  /** Deletes the entry of {@code row}, and returns its tombstone or {@code NO_ROW}. */
  int deleteEntry(int row) {
    if (isResident && !Rows.hasAnyFlag(table.getAddress(row), Rows.STORED | Rows.MARKED)) {
      table.removeRow(row);
      return NO_ROW;
    }
    int tombstone = table.resizeValue(row, Rows.TOMBSTONE);
    table.setDirty(tombstone);
    return tombstone;
  }

  /** Deletes the entry of {@code key}, if there is one, without a read of the runs. */
  void deleteKey(EntryKey key) {
    int row = table.findRow(key);
    if (hasValue(row)) {
      deleteEntry(row);
    } else if (row == NO_ROW && !isResident) {
      writeTombstone(NO_ROW, key);
    }
  }

  /** Hides whatever the runs hold for {@code key}, whose {@code row} may be {@code NO_ROW}. */
  void writeTombstone(int row, EntryKey key) {
    int tombstone =
        row == NO_ROW
            ? table.insertRow(key, Rows.TOMBSTONE)
            : table.resizeValue(row, Rows.TOMBSTONE);
    Rows.addFlag(table.getAddress(tombstone), Rows.STORED);
    table.setDirty(tombstone);
  }

  /** Deletes an entry that will not be looked up in the runs. */
  void removeRowAndLogTombstone(int row) {
    if (Rows.hasAnyFlag(table.getAddress(row), Rows.STORED)) {
      table.moveTombstone(row, deletedRows);
    } else {
      table.removeRow(row);
    }
  }

  /** Deletes an entry of the runs that has no row, and will not be looked up in them. */
  void logTombstone(EntryKey key) {
    deletedRows.appendKey(key, Rows.TOMBSTONE);
  }

  /** Empties the log. The caller releases the result. */
  RowArena takeLoggedTombstones() {
    RowArena rows = deletedRows;
    deletedRows = table.createArena();
    return rows;
  }

  /** Returns the bytes that wait for a checkpoint. */
  long getChangedBytes() {
    return getPinnedBytes() + evictedMarks.getMarkedBytes();
  }

  private long getPinnedBytes() {
    return Math.max(table.getDirtyBytes(), table.getMarkedBytes()) + deletedRows.getLiveBytes();
  }

  /** Returns the bytes that the next snapshot copies. */
  long getUnsavedBytes() {
    return table.getDirtyBytes() + deletedRows.getLiveBytes();
  }

  /** Does a bounded amount of eviction and garbage collection, which moves rows. */
  void reclaimMemory() {
    int durableSequence = coldReader.getDurableSequence();
    boolean isUploading = durableSequence < frozenSequence;
    // Each evicted mark costs a read at the barrier, so it is the last resort, like a spill.
    boolean evictsMarks = account.isOverSpillLimit();
    long pinnedBytes =
        (evictsMarks ? getUnsavedBytes() : getPinnedBytes()) + (isUploading ? frozenBytes : 0);
    for (int i = 0; i < MAX_EVICTED_PAGE_COUNT && !(isResident && isUploading); i++) {
      long liveBytes = table.getLiveBytes();
      if (liveBytes - pinnedBytes <= liveBytes / 8 || !account.shouldEvict(liveBytes)) break;
      isResident = false;
      table.evictOldestPage(row -> prepareEviction(row, durableSequence, evictsMarks));
    }
    evictedMarks.reclaimMemory();
    table.collectGarbage();
  }

  /** Returns whether {@code row} may be removed, and if so, moves its mark. */
  private boolean prepareEviction(int row, int durableSequence, boolean evictsMarks) {
    long address = table.getAddress(row);
    boolean isInUse = Rows.hasAnyFlag(address, Rows.DIRTY | Rows.REFERENCED);
    Rows.removeFlag(address, Rows.REFERENCED);
    if (isInUse || Rows.getSequence(address) > durableSequence) return false;
    if (Rows.hasAnyFlag(address, Rows.MARKED)) {
      if (!evictsMarks) return false;
      evictedMarks.addMark(table, row);
    }
    evictedChanges.recordEviction(address);
    return true;
  }

  /**
   * Freezes the changes, and returns the arena to which {@link #continueCopy} copies them. With
   * {@code hasOtherEntries}, the runs hold current entries that have no row, so none is retired.
   */
  RowArena beginCopy(int sequence, boolean hasOtherEntries) {
    List<Run> runs = coldReader.getRuns(treeId);
    boolean isAllDirty = !hasOtherEntries && table.getDirtyBytes() == table.getLiveBytes();
    int maxRetiredSequence = !isResident ? 0 : isAllDirty ? sequence : retirableSequence;
    retiredSequence = 0;
    for (int end : RetirementScan.findBoundaries(runs)) {
      if (end <= maxRetiredSequence) retiredSequence = end;
    }
    boolean keepsRuns = !runs.isEmpty() && runs.getFirst().getMaxSequence() > retiredSequence;
    // A scan reads the stamps of the whole table.
    unscannedBytes += getChangedBytes();
    needsScan =
        isResident && !hasOtherEntries && keepsRuns && unscannedBytes >= table.getLiveBytes() / 4;
    if (needsScan || !keepsRuns) unscannedBytes = 0;
    frozenSequence = sequence;
    frozenBytes = table.getDirtyBytes();
    retiredBytes = Math.min(retirableBytes, frozenBytes);
    retirableSequence = 0;
    retirableBytes = 0;
    copiedRows = takeLoggedTombstones();
    if (!keepsRuns) {
      copiedRows.releaseReference();
      copiedRows = table.createArena();
    }
    table.beginCopy(new RowCopy(copiedRows, sequence, keepsRuns, isResident));
    return copiedRows;
  }

  /**
   * Does one step of the copy, and then of the scan that may add a quarter of its size to the next
   * snapshot. Returns whether both have ended.
   */
  boolean continueCopy() {
    if (!table.copyFrozenRows()) return false;
    if (!needsScan) return true;
    if (scan == null) {
      scan =
          new RetirementScan(
              table,
              RetirementScan.findBoundaries(coldReader.getRuns(treeId)),
              (frozenBytes - retiredBytes) / 4,
              frozenSequence);
    }
    if (!scan.scanPage()) return false;
    long dirtyBytes = table.getDirtyBytes();
    retirableSequence = scan.dirtyOldestRows();
    retirableBytes = table.getDirtyBytes() - dirtyBytes;
    scan = null;
    needsScan = false;
    return true;
  }

  /** Returns the finished copy. The caller releases its rows. */
  FrozenTree takeCopy() {
    table.endCopy();
    RowArena rows = Objects.requireNonNull(copiedRows);
    copiedRows = null;
    double retiredShare = frozenBytes == 0 ? 0 : (double) retiredBytes / frozenBytes;
    return new FrozenTree(
        treeId,
        rows,
        rows.getLiveBytes(),
        (long) (retiredShare * rows.getLiveBytes()),
        retiredSequence);
  }

  /** Releases all but the table. */
  void closeTree() {
    evictedMarks.closeTable();
    deletedRows.releaseReference();
    if (copiedRows != null) copiedRows.releaseReference();
  }
}
