package dev.weir.state.store;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.DetachedRows;
import dev.weir.state.HashRange;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyPage;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.SpillHandler;
import dev.weir.state.StoreSpec;
import dev.weir.state.StoredSchemas;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowTable;
import dev.weir.state.snapshot.DroppedStates;
import dev.weir.state.snapshot.ErasedKey;
import dev.weir.state.snapshot.FrozenState;
import dev.weir.state.snapshot.FrozenTree;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.snapshot.SnapshotWriter;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.snapshot.StateDescriptor.Kind;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one task, as <em>trees</em> of sorted entries: one for value and map state, one for
 * timers, and one for each time map. A tree is rows in memory over immutable runs.
 *
 * <p>Invariant: only the task's thread touches the row tables. Background work sees runs and frozen
 * arenas, so {@link #close} can free the tables at once.
 */
public final class TieredStore implements KeyedStore {
  /** A timer's index slot, heap entry and sort item together take about as much as its row. */
  private static final int TIMER_WEIGHT = 2;

  private final MemoryBudget.Account account;
  private final SnapshotWriter writer;
  private final ColdReader coldReader;
  private final StoredSchemas schemas;
  private final KeyGroupRange keyGroups;
  private final StateCatalog catalog;
  private final HotTree keyTree;
  private final RowTable keyTable;
  private final HotTree timerTree;
  private final KeySelection selection;
  private final BucketScan.Context scanContext;
  private final DiskCache.JobFiles files;
  private final TimerTree timerSet;
  private final Timers timers;
  private final TimerPrefetcher timerPrefetcher;
  private final ErasureSearch erasureSearch;
  private final List<StoredTimeMapState<?>> timeMaps = new ArrayList<>();

  /** The snapshot that is being copied, still without the key tree and the timers. */
  private @Nullable FrozenState frozenState;

  private @Nullable PendingSnapshot latestSnapshot;

  /** The snapshot of a barrier that a spill has uploaded before its owner received it. */
  private @Nullable PendingSnapshot earlySnapshot;

  /** Whether {@link #continueSnapshot} has yet to return the snapshot of a barrier. */
  private boolean hasOpenSnapshot;

  private @Nullable SpillHandler spillHandler;

  /** The unsaved bytes at the last {@link #needsCheckpoint} or snapshot. */
  private long stepStartBytes;

  private @Nullable Runnable keyMigration;
  private @Nullable ErasedKey erasedKey;
  private int sequence;
  private long watermark = Long.MIN_VALUE;
  private boolean isExpirySuspended;
  private long reportedChangedBytes;

  /** Whether a key was selected, other than read-only, since the latest barrier or the restore. */
  private boolean isUsed;

  private final AtomicReference<@Nullable CompletableFuture<Optional<DetachedRows>>> retainedRows =
      new AtomicReference<>();
  private volatile boolean isClosed;

  private TieredStore(
      StoreSpec spec, SharedResources resources, RestoredState restored, HotRows rows) {
    account = rows.account();
    schemas = spec.schemas();
    keyGroups = spec.keyGroups();
    DroppedStates droppedStates = new DroppedStates(restored.states(), schemas.droppedNames());
    writer = new SnapshotWriter(spec, resources, account, restored.runs(), droppedStates);
    coldReader = new ColdReader(writer, resources.lookupExecutor(), resources.restoreExecutor());
    catalog = new StateCatalog(restored.states(), schemas.droppedNames());
    keyTree = new HotTree(Run.KEY_TREE, rows.keyTable(), account, coldReader, droppedStates);
    keyTable = keyTree.getTable();
    timerTree =
        new HotTree(Run.TIMER_TREE, rows.timerTable(), account, coldReader, DroppedStates.NONE);
    selection = new KeySelection(keyTree, this::spillWithinStep);
    scanContext =
        new BucketScan.Context(
            selection, keyTree, coldReader, resources.memoryBudget().getLimitBytes());
    files = resources.diskCache().getJobFiles(spec.jobId());
    timerSet = new TimerTree(timerTree, account, coldReader);
    timers = new Timers(timerTree, timerSet, rows.bulkTimers(), keyTable, account);
    timerPrefetcher = new TimerPrefetcher(timers, timerSet, keyTree, coldReader);
    erasureSearch = new ErasureSearch(coldReader);
    sequence = coldReader.getDurableSequence();
  }

  /** Loads the key tree and the timers if they fit into memory. The rest is read on demand. */
  public static TieredStore openStore(
      StoreSpec spec, SharedResources resources, @Nullable DetachedRows detached)
      throws IOException {
    RestoredState restored;
    try {
      restored = RestoredState.loadRoots(spec, resources);
    } catch (IOException | RuntimeException failure) {
      if (detached != null) detached.close();
      throw failure;
    }
    HotRows rows =
        detached == null
            ? HotRows.createEmpty(spec, resources)
            : ((HotRows) detached).advanceTo(spec, restored);
    Set<Integer> oversizedTreeIds = new HashSet<>();
    for (; ; rows = HotRows.createEmpty(spec, resources)) {
      TieredStore store = new TieredStore(spec, resources, restored, rows);
      boolean isLoaded = false;
      try {
        isLoaded = store.loadHotTier(restored, rows, resources, oversizedTreeIds, Long.MAX_VALUE);
        if (isLoaded) return store;
        // The estimate assumes that all key groups have the same size.
        boolean hasMoreKeyBytes = store.keyTable.getLiveBytes() > store.timers.countBytes();
        if (!oversizedTreeIds.add(hasMoreKeyBytes ? Run.KEY_TREE : Run.TIMER_TREE))
          oversizedTreeIds.add(Run.KEY_TREE);
      } finally {
        if (!isLoaded) store.close();
      }
    }
  }

  /** Loads like {@link #openStore}, but only about {@code maxRowBytes}. */
  static void loadAndDiscardRows(StoreSpec spec, SharedResources resources, long maxRowBytes)
      throws IOException {
    RestoredState restored = RestoredState.loadRoots(spec, resources);
    HotRows rows = HotRows.createEmpty(spec, resources);
    try (TieredStore store = new TieredStore(spec, resources, restored, rows)) {
      var _ = store.loadHotTier(restored, rows, resources, Set.of(), maxRowBytes);
    }
  }

  /** Returns false if the rows exceed their estimate and do not fit. The store is then unusable. */
  private boolean loadHotTier(
      RestoredState restored,
      HotRows loaded,
      SharedResources resources,
      Set<Integer> oversizedTreeIds,
      long maxRowBytes)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    List<Run> keyRuns = coldReader.getRuns(Run.KEY_TREE);
    if (!loaded.keyRuns().isEmpty()) {
      runs.addAll(keyRuns);
    } else if (keyRuns.isEmpty()
        || (!oversizedTreeIds.contains(Run.KEY_TREE)
            && account.tryReserveBytes(restored.estimateKeyBytes()))) {
      runs.addAll(keyRuns);
      keyTable.reserveCapacity(restored.rowCount(), restored.rowBytes());
    } else {
      keyTree.setResident(false);
      writer.downloadTree(Run.KEY_TREE);
    }
    List<Run> timerRuns = coldReader.getRuns(Run.TIMER_TREE);
    if (!loaded.timerRuns().isEmpty()) {
      runs.addAll(timerRuns);
    } else if (timerRuns.isEmpty()
        || (!oversizedTreeIds.contains(Run.TIMER_TREE)
            && account.tryReserveBytes(restored.estimateTimerBytes()))) {
      runs.addAll(timerRuns);
    } else {
      timerSet.lowerHorizon(Long.MIN_VALUE);
    }
    runs.removeAll(loaded.keyRuns());
    runs.removeAll(loaded.timerRuns());
    BooleanSupplier exceedsMemory =
        () ->
            account.hasExceededReservation()
                || keyTable.getLiveBytes() + timers.countBytes() > maxRowBytes;
    if (!TreeLoader.loadTrees(
        runs, keyTree, timerTree, timers, writer.getReader(), resources, exceedsMemory))
      return false;
    account.releaseReservation();
    timers.finishRestore();
    return true;
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> declaredCodec) {
    Codec<V> codec = schemas.adaptValueCodec(name, declaredCodec);
    int stateId = catalog.declareState(name, Kind.VALUE, null, codec, 0).getId();
    return ValueStates.createState(selection, stateId, codec);
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> declaredKeyCodec, Codec<V> declaredValueCodec) {
    Codec<K> keyCodec = schemas.adaptMapKeyCodec(name, declaredKeyCodec);
    Codec<V> valueCodec = schemas.adaptValueCodec(name, declaredValueCodec);
    int stateId = catalog.declareState(name, Kind.MAP, keyCodec, valueCodec, 0).getId();
    return new StoredMapState<>(scanContext, files, stateId, keyCodec, valueCodec);
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(
      String name, Codec<V> declaredCodec, Duration retention) {
    Codec<V> codec = schemas.adaptValueCodec(name, declaredCodec);
    StateDescriptor.checkRetention(name, retention);
    long millis = StateDescriptor.convertRetention(retention);
    StateDescriptor descriptor = catalog.declareState(name, Kind.TIME_MAP, null, codec, millis);
    var timeMap =
        new StoredTimeMapState<>(selection, timers, coldReader, account, descriptor, codec);
    timeMaps.add(timeMap);
    return timeMap;
  }

  @Override
  public boolean hasSavedState(String name) {
    return catalog.hasSavedState(name);
  }

  @Override
  public void addKeyMigration(Runnable migration) {
    Runnable earlier = keyMigration;
    keyMigration =
        earlier == null
            ? migration
            : () -> {
              earlier.run();
              migration.run();
            };
  }

  @Override
  public void migrateSelectedKey() {
    if (keyMigration != null) keyMigration.run();
  }

  @Override
  public void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    prepareSelection();
    selection.prefetchKeys(bytes, offsets, lengths, count);
  }

  @Override
  public void selectPrefetchedKey(int index) {
    isUsed = true;
    if (selection.trySelectPrefetchedRow(index)) return;
    prepareSelection();
    selection.selectBatchKey(index);
  }

  @Override
  public void selectKey(byte[] bytes, int offset, int length) {
    isUsed = true;
    prepareSelection();
    selection.selectKey(bytes, offset, length);
  }

  private void prepareSelection() {
    if (keyTable.hasGrown()) reclaimMemory();
    var _ = coldReader.loadMissingEntries();
    BackgroundRead<List<ColdReader.LoadedEntry>> load;
    while ((load = coldReader.pollLoadedEntries()) != null) {
      for (ColdReader.LoadedEntry entry : load.future().resultNow())
        addLoadedEntry(entry, load.sequence());
    }
  }

  /**
   * Makes {@code entry} a row, because its index or block may be evicted before its record runs.
   */
  private void addLoadedEntry(ColdReader.LoadedEntry entry, int loadSequence) {
    if (entry.treeId() == Run.KEY_TREE) keyTree.addPrefetchedEntry(entry, loadSequence);
    else if (coldReader.isUnchangedSince(entry, loadSequence))
      timeMaps.forEach(timeMap -> timeMap.addLoadedEntry(entry));
  }

  @Override
  public void reclaimMemory() {
    timeMaps.forEach(StoredTimeMapState::releaseUploadedTable);
    reportChangedBytes();
    keyTree.reclaimMemory();
    timers.reclaimMemory();
    selection.forgetAddresses();
  }

  private long reportChangedBytes() {
    long changedBytes = keyTree.getChangedBytes() + TIMER_WEIGHT * timers.getChangedBytes();
    for (StoredTimeMapState<?> timeMap : timeMaps) changedBytes += timeMap.getChangedBytes();
    if (Math.abs(changedBytes - reportedChangedBytes) > account.getReportThreshold()) {
      account.setChangedBytes(changedBytes);
      reportedChangedBytes = changedBytes;
    }
    return changedBytes;
  }

  @Override
  public <K> K decodeSelectedKey(Codec<K> codec) {
    return selection.decodeKey(codec);
  }

  @Override
  public boolean hasSelectedState() {
    return selection.hasValue();
  }

  @Override
  public boolean prepareErasure(byte[] key) {
    erasedKey = ErasedKey.fromBytes(key, ErasedKey.PLANNED);
    if (!writer.isPreparedFor(erasedKey)) return false;
    if (!ownsKey(key)) return true;
    EntryKey recordKey = new EntryKey();
    recordKey.setRecordKey(key, 0, key.length);
    List<Integer> treeIds = new ArrayList<>();
    if (!timerSet.hasAllTimers()) treeIds.add(Run.TIMER_TREE);
    timeMaps.forEach(timeMap -> treeIds.add(timeMap.getTreeId()));
    return erasureSearch.prepareSearch(recordKey, treeIds);
  }

  private boolean ownsKey(byte[] key) {
    return keyGroups.containsGroup(KeyGroups.getKeyGroup(KeyGroups.hashKey(key, 0, key.length)));
  }

  @Override
  public void eraseKey(byte[] key, BiPredicate<String, String> isKept) {
    if (ownsKey(key)) {
      selectKey(key, 0, key.length);
      removeSelectedState(isKept);
      erasureSearch.clearSearch();
    }
    erasedKey = ErasedKey.fromBytes(key, sequence);
  }

  private void removeSelectedState(BiPredicate<String, String> isKept) {
    for (StateDescriptor state : catalog.listStates()) {
      if (state.kind() == Kind.VALUE && !isKept.test(state.name(), state.valueSchemas().getLast()))
        selection.removeSlot(state.getId());
      // Clearing a map decodes no entry.
      if (state.kind() == Kind.MAP)
        new StoredMapState<>(scanContext, files, state.getId(), Codecs.LONG, Codecs.LONG)
            .clearEntries();
    }
    timeMaps.forEach(timeMap -> timeMap.removeAllValues(erasureSearch));
    timers.deleteAllTimers(selection.getKey(), erasureSearch);
    selection.markRowChanged(); // The kept values leave the runs too.
  }

  @Override
  public CompletableFuture<KeyPage> listSavedKeys(HashRange range) {
    return coldReader
        .readInBackground(
            () -> coldReader.readWithRetry(() -> KeyPageReader.readPage(coldReader, range)))
        .future();
  }

  @Override
  public @Nullable CompletableFuture<?> takePendingLoad() {
    selection.prefetchRow();
    return coldReader.loadAndRetainEntries();
  }

  @Override
  public void registerTimer(long timestamp) {
    selection.checkWritable();
    timers.registerTimer(timestamp, selection.getKey());
    selection.limitChanges();
  }

  @Override
  public void deleteTimer(long timestamp) {
    selection.checkWritable();
    timers.deleteTimer(timestamp, selection.getKey());
    selection.limitChanges();
  }

  @Override
  public @Nullable CompletableFuture<?> prefetchDueTimer(long dueWatermark) {
    return timerPrefetcher.prefetchDueTimer(dueWatermark);
  }

  @Override
  public boolean selectDueTimer(long dueWatermark) {
    if (!timers.removeDueTimer(dueWatermark, selection.getKey())) return false;
    isUsed = true;
    prepareSelection();
    selection.forgetRow();
    return true;
  }

  @Override
  public long getSelectedTimer() {
    return timers.getRemovedTimestamp();
  }

  @Override
  public boolean markSelectedKey() {
    return selection.markSelectedKey();
  }

  @Override
  public boolean selectMarkedKey() {
    isUsed |= !hasOpenSnapshot;
    prepareSelection();
    return selection.selectMarkedKey(/* isDue= */ hasOpenSnapshot);
  }

  @Override
  public void advanceWatermark(long newWatermark) {
    watermark = Math.max(watermark, newWatermark);
  }

  @Override
  public void setExpirySuspended(boolean isSuspended) {
    isExpirySuspended = isSuspended;
  }

  @Override
  public boolean needsCheckpoint() {
    reclaimMemory();
    stepStartBytes = countUnsavedBytes();
    return reportChangedBytes() > 0 && account.hasTooManyChanges();
  }

  @Override
  public boolean needsSpill() {
    return account.isOverSpillLimit() && countUnsavedBytes() > account.getSmallStoreBytes();
  }

  /** Unlike the changed bytes, this excludes rows that are only marked, which no spill releases. */
  private long countUnsavedBytes() {
    long unsavedBytes = keyTree.getUnsavedBytes() + TIMER_WEIGHT * timers.getChangedBytes();
    for (StoredTimeMapState<?> timeMap : timeMaps) unsavedBytes += timeMap.getChangedBytes();
    return unsavedBytes;
  }

  @Override
  public void setSpillHandler(SpillHandler handler) {
    spillHandler = handler;
  }

  /**
   * Spills if the current step needs it, and returns whether it did. It uploads the previous
   * snapshot itself, because that one's bundle may wait for a barrier that this task has queued.
   */
  private boolean spillWithinStep() {
    SpillHandler handler = spillHandler;
    if (handler == null || !account.takeAllocationFlag()) return false;
    reportChangedBytes();
    if (!needsSpill() || countUnsavedBytes() - stepStartBytes <= account.getSmallStoreBytes())
      return false;
    try {
      if (frozenState != null) earlySnapshot = copyAllRows();
      if (coldReader.getDurableSequence() != sequence)
        handler.uploadSnapshot(Objects.requireNonNull(latestSnapshot));
      beginSpill(handler.getCheckpoint());
      handler.uploadSnapshot(copyAllRows());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    reclaimMemory();
    return true;
  }

  private PendingSnapshot copyAllRows() {
    while (true) {
      if (continueCopy()) return finishCopy();
    }
  }

  /** The changes count until the upload ends, so that other stores do not take their space. */
  @Override
  public void beginSpill(long checkpoint) {
    freezeChanges(checkpoint, /* isSpill= */ true);
  }

  @Override
  public void beginSnapshot(long checkpoint) {
    freezeChanges(checkpoint, /* isSpill= */ false);
    keyTree.makeMarksDue();
    hasOpenSnapshot = true;
    isUsed = false;
    reportedChangedBytes = 0;
    account.setChangedBytes(0);
  }

  private void freezeChanges(long checkpoint, boolean isSpill) {
    if (isClosed || coldReader.getDurableSequence() != sequence) {
      throw new IllegalStateException(
          "Cannot freeze checkpoint=%d: isClosed=%b, sequence=%d, uploaded=%d"
              .formatted(checkpoint, isClosed, sequence, coldReader.getDurableSequence()));
    }
    reclaimMemory();
    stepStartBytes = 0;
    sequence = Math.incrementExact(sequence);
    List<StateDescriptor> states =
        catalog.applyWatermark(isSpill || isExpirySuspended ? Long.MIN_VALUE : watermark);
    var _ = keyTree.beginCopy(sequence, /* hasOtherEntries= */ false);
    long timerStartTime = timers.beginCopy(sequence);
    List<FrozenTree> trees = new ArrayList<>();
    for (StoredTimeMapState<?> timeMap : timeMaps) {
      trees.add(timeMap.freezeChanges(sequence));
    }
    boolean isResident = keyTree.isResident();
    frozenState =
        new FrozenState(
            checkpoint,
            isSpill,
            sequence,
            trees,
            states,
            timerStartTime,
            isResident,
            isResident ? keyTable.getRowCount() : 0,
            isResident ? keyTable.getLiveBytes() : 0,
            new HashMap<>(),
            isSpill ? null : erasedKey);
    if (!isSpill) erasedKey = null;
  }

  @Override
  public @Nullable PendingSnapshot continueSnapshot() {
    PendingSnapshot early = earlySnapshot;
    if ((early == null && !continueCopy()) || keyTree.hasDueMarks()) return null;
    earlySnapshot = null;
    hasOpenSnapshot = false;
    // Only now, because the callbacks of due marks read the state as it was at the barrier.
    timeMaps.forEach(timeMap -> timeMap.setExpiredTime(catalog.getExpiredTime(timeMap.getName())));
    return early == null ? finishCopy() : early;
  }

  private boolean continueCopy() {
    Objects.requireNonNull(frozenState, "No snapshot has begun");
    selection.forgetRow();
    return timers.continueCopy() && keyTree.continueCopy();
  }

  private PendingSnapshot finishCopy() {
    FrozenState state = Objects.requireNonNull(frozenState);
    frozenState = null;
    if (hasOpenSnapshot)
      timeMaps.forEach(
          each -> state.heldExpiredTimes().put(each.getTreeId(), each.getExpiredTime()));
    state.trees().addAll(0, List.of(keyTree.takeCopy(), timerTree.takeCopy()));
    timerTree.getTable().collectGarbage();
    latestSnapshot = writer.createUpload(state);
    return latestSnapshot;
  }

  @Override
  public boolean takeDueMark() {
    return selection.takeDueMark();
  }

  @Override
  public void setReadOnly(boolean isReadOnly) {
    selection.setReadOnly(isReadOnly);
  }

  @Override
  public CompletableFuture<Optional<DetachedRows>> retainRows() {
    CompletableFuture<Optional<DetachedRows>> result = new CompletableFuture<>();
    retainedRows.set(result);
    if (isClosed && retainedRows.getAndSet(null) != null) result.complete(Optional.empty());
    return result;
  }

  /** Returns whether the tables hold all entries of the runs, and nothing else. */
  private boolean isAtSnapshot() {
    return !isUsed
        && !hasOpenSnapshot
        && coldReader.getDurableSequence() == sequence
        && keyTree.isResident()
        && timerTree.isResident();
  }

  @Override
  public void close() {
    if (isClosed) return;
    isClosed = true;
    selection.forgetAddresses();
    writer.closeWriter();
    keyTree.closeTree();
    timerTree.closeTree();
    timers.closeQueue();
    timeMaps.forEach(StoredTimeMapState::closeTables);
    if (frozenState != null) frozenState.trees().forEach(tree -> tree.rows().releaseReference());
    HotRows rows =
        new HotRows(
            account,
            keyTable,
            coldReader.getRuns(Run.KEY_TREE),
            timerTree.getTable(),
            timers.getBulkTimers(),
            coldReader.getRuns(Run.TIMER_TREE));
    CompletableFuture<Optional<DetachedRows>> receiver = retainedRows.getAndSet(null);
    boolean isRetained = receiver != null && isAtSnapshot();
    if (!isRetained) rows.close();
    if (receiver != null) receiver.complete(isRetained ? Optional.of(rows) : Optional.empty());
  }
}
