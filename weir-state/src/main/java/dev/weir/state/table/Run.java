package dev.weir.state.table;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tables with disjoint, ascending key ranges that belong to one tree. Immutable; equal only to
 * itself and to the results of {@link #expireEntries}. Each entry has the sequence number of the
 * snapshot that first stored it, and among the runs of a tree the highest number wins.
 *
 * <p>Invariant: entries outside {@link #getKeyGroups}, or before {@link #getStartTime}, do not
 * exist. After a change of parallelism, several tasks share a run's objects, each with its own
 * range.
 */
public final class Run {
  /** The tree of value and map state. A time map's tree has the identifier of its state. */
  public static final int KEY_TREE = 0;

  public static final int TIMER_TREE = 1;

  private final int treeId;
  private final List<Table> tables;
  private final KeyGroupRange keyGroups;
  private final int writtenGroupCount;
  private final int minSequence;
  private final int maxSequence;
  private final long[] denseTimes;
  private final long startTime;

  Run(
      int treeId,
      List<Table> tables,
      KeyGroupRange keyGroups,
      int writtenGroupCount,
      int minSequence,
      int maxSequence,
      long[] denseTimes,
      long startTime) {
    this.startTime = startTime;
    this.treeId = treeId;
    this.tables = List.copyOf(tables);
    this.keyGroups = keyGroups;
    this.writtenGroupCount = writtenGroupCount;
    this.minSequence = minSequence;
    this.maxSequence = maxSequence;
    this.denseTimes = denseTimes;
  }

  public int getTreeId() {
    return treeId;
  }

  public List<Table> getTables() {
    return tables;
  }

  public KeyGroupRange getKeyGroups() {
    return keyGroups;
  }

  public int getMinSequence() {
    return minSequence;
  }

  public int getMaxSequence() {
    return maxSequence;
  }

  /**
   * Returns whether this is a time map's run with many entries for each of its times. It lists its
   * times instead of having Bloom filters.
   */
  public boolean isDense() {
    return denseTimes.length > 0;
  }

  public LongStream streamDenseTimes() {
    return Arrays.stream(denseTimes);
  }

  public boolean hasDenseTime(long time) {
    return isDense()
        && time >= denseTimes[0]
        && time <= denseTimes[denseTimes.length - 1]
        && Arrays.binarySearch(denseTimes, time) >= 0;
  }

  /** Returns the earliest time of a time map's run. */
  public long getMinTime() {
    return tables.getFirst().firstKey.getTime();
  }

  /** Returns the latest time of a time map's run. */
  public long getMaxTime() {
    return tables.getLast().lastKey.getTime();
  }

  /** Returns the time before which all timers of this run have fired or were deleted. */
  public long getStartTime() {
    return startTime;
  }

  /** Returns this run of timers without its entries before {@code time}. */
  public Run expireEntries(long time) {
    if (time <= startTime) return this;
    return new Run(
        treeId, tables, keyGroups, writtenGroupCount, minSequence, maxSequence, denseTimes, time);
  }

  public Run withKeyGroups(KeyGroupRange range) {
    return new Run(
        treeId, tables, range, writtenGroupCount, minSequence, maxSequence, denseTimes, startTime);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof Run run
        && tables.getFirst() == run.tables.getFirst()
        && tables.size() == run.tables.size()
        && keyGroups.equals(run.keyGroups);
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(tables.getFirst());
  }

  /** Returns whether the run is in the same object as its root, whose name is not known yet. */
  public boolean isInline() {
    return tables.getFirst().location.isInline();
  }

  /** Returns this run, or a copy with absolute locations if it is inline. */
  public Run resolveLocations(TableLocation inlineStart) {
    if (!isInline()) return this;
    return mapLocations(location -> location.resolveLocation(inlineStart));
  }

  public Run mapLocations(UnaryOperator<TableLocation> mapper) {
    List<Table> movedTables =
        tables.stream().map(table -> table.withLocation(mapper.apply(table.location))).toList();
    return new Run(
        treeId,
        movedTables,
        keyGroups,
        writtenGroupCount,
        minSequence,
        maxSequence,
        denseTimes,
        startTime);
  }

  /** Joins runs of one tree and key group range, whose key ranges are disjoint and ascending. */
  public static Run concatenateRuns(List<Run> runs) {
    Run first = runs.getFirst();
    return new Run(
        first.treeId,
        runs.stream().flatMap(run -> run.tables.stream()).toList(),
        first.keyGroups,
        first.writtenGroupCount,
        runs.stream().mapToInt(Run::getMinSequence).min().orElseThrow(),
        runs.stream().mapToInt(Run::getMaxSequence).max().orElseThrow(),
        runs.stream().flatMapToLong(run -> Arrays.stream(run.denseTimes)).distinct().toArray(),
        first.startTime);
  }

  /** Returns the size of the tables, with the entries of other key groups. */
  public long getObjectBytes() {
    return sumTables(table -> table.byteCount);
  }

  /** Returns the uncompressed size of the keys and values, with those of other key groups. */
  public long getEntryBytes() {
    return sumTables(table -> table.entryBytes);
  }

  /** Returns the number of entries, with those of other key groups. */
  public long getEntryCount() {
    return sumTables(table -> table.entryCount);
  }

  /** Estimates the part of {@code total} that belongs to {@link #getKeyGroups}. */
  public long estimateOwnShare(long total) {
    return Math.ceilDiv(total * keyGroups.getGroupCount(), writtenGroupCount);
  }

  private long sumTables(ToLongFunction<Table> function) {
    long sum = 0;
    for (Table table : tables) sum += function.applyAsLong(table);
    return sum;
  }

  /** Returns false only if the tables have no entry of {@code group}, valid in this run or not. */
  public boolean mayStoreGroup(int group) {
    return group >= keyGroups.end() - writtenGroupCount
        && group < keyGroups.start() + writtenGroupCount;
  }

  boolean ownsKey(EntryKey key) {
    long keyHash = key.getLong(treeId == KEY_TREE ? 0 : Long.BYTES);
    return keyGroups.containsGroup(KeyGroups.getKeyGroup(keyHash)) && key.getTime() >= startTime;
  }

  /** Returns the only table that may have an entry for {@code key}, without I/O. */
  @Nullable Table findTable(EntryKey key) {
    if ((isDense() && !hasDenseTime(key.getTime())) || !ownsKey(key)) return null;
    int low = 0;
    int high = tables.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (tables.get(middle).lastKey.compareKey(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    boolean isInRange = low < tables.size() && tables.get(low).firstKey.compareKey(key) <= 0;
    return isInRange ? tables.get(low) : null;
  }

  public void writeRun(BinaryOutput output) {
    output.writeInt(treeId);
    output.writeVarLong(tables.size());
    for (Table table : tables) table.writeTable(output);
    output.writeVarLong(denseTimes.length);
    long previousTime = 0;
    for (long time : denseTimes) {
      output.writeVarLong(time - previousTime);
      previousTime = time;
    }
    output.writeVarLong(keyGroups.start());
    output.writeVarLong(keyGroups.end());
    output.writeVarLong(writtenGroupCount);
    output.writeVarLong(minSequence);
    output.writeVarLong(maxSequence);
    if (treeId == TIMER_TREE) output.writeLong(startTime);
  }

  public static Run readRun(BinaryInput input, boolean hasOffsets, boolean hasStartTimes) {
    int treeId = input.readInt();
    List<Table> tables = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) tables.add(Table.readTable(input, hasOffsets));
    long[] denseTimes = new long[(int) input.readVarLong()];
    for (int i = 0; i < denseTimes.length; i++) {
      denseTimes[i] = (i == 0 ? 0 : denseTimes[i - 1]) + input.readVarLong();
    }
    return new Run(
        treeId,
        tables,
        new KeyGroupRange((int) input.readVarLong(), (int) input.readVarLong()),
        (int) input.readVarLong(),
        (int) input.readVarLong(),
        (int) input.readVarLong(),
        denseTimes,
        hasStartTimes && treeId == TIMER_TREE ? input.readLong() : Long.MIN_VALUE);
  }
}
