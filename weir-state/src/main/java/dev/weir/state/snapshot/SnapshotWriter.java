package dev.weir.state.snapshot;

import dev.weir.state.PendingSnapshot;
import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableLocation;
import dev.weir.state.table.TableReader;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the runs of one store: it uploads frozen changes, adopts compactions and writes roots.
 *
 * <p>Invariant: only the upload of a snapshot changes the runs, in one step after its root is
 * stored. Uploads of a store never overlap, and each snapshot references only objects that it
 * writes or that its predecessor referenced or reserved.
 */
public final class SnapshotWriter {
  /** The number of packed runs from which they are listed in a nested root. */
  private static final int MIN_NESTED_RUN_COUNT = 4;

  /**
   * The stores of an operator that may write a nested root in one checkpoint. After a recovery or a
   * window's expiry all need one, and each is a request that precedes the bundle's.
   */
  private static final int MAX_NESTING_STORE_COUNT = 16;

  /** Inline tables may take this fraction of a table; so a packed run is never inline. */
  private static final int INLINE_DIVISOR = 8;

  /** A stored root and its content, with absolute locations. */
  @SuppressWarnings("ArrayRecordComponent")
  private record StoredRoot(TableLocation location, int length, byte[] content) {
    static boolean hasContent(@Nullable StoredRoot root, byte[] content) {
      return root != null && Arrays.equals(root.content, content);
    }
  }

  private final StoreSpec spec;
  private final SharedResources resources;
  private final MemoryBudget.Account account;
  private final LocalCopies localCopies;
  private final CompactionScheduler compactions;
  private final ErasureRewrites rewrites;
  private final CompactionBudget budget;
  private final DroppedStates droppedStates;
  private final AtomicLong compactedBytes = new AtomicLong();
  private volatile RunSet runSet;
  private volatile @Nullable StoredRoot previousRoot;
  private volatile @Nullable StoredRoot previousNestedRoot;
  private volatile @Nullable Upload latestUpload;

  /** The runs of the latest checkpoint, which is saved before the next one's upload starts. */
  private volatile List<Run> checkpointRuns;

  /** The spill since the previous checkpoint, whose byte counts include those of earlier ones. */
  private volatile @Nullable StateHandle latestSpill;

  private volatile boolean isClosed;

  /** The reports of {@link SuspectObjects} that the roots have been checked against. */
  private volatile long checkedReportCount;

  public SnapshotWriter(
      StoreSpec spec,
      SharedResources resources,
      MemoryBudget.Account account,
      List<Run> runs,
      DroppedStates droppedStates) {
    this.droppedStates = droppedStates;
    this.spec = spec;
    this.resources = resources;
    this.account = account;
    localCopies = new LocalCopies(spec, resources);
    runSet = new RunSet(runs.stream().mapToInt(Run::getMaxSequence).max().orElse(0), runs);
    checkpointRuns = runSet.getAllRuns();
    Compaction.Context context =
        new Compaction.Context(
            spec, resources.tableSizes(), localCopies, compactedBytes, droppedStates);
    compactions = new CompactionScheduler(context, runSet);
    rewrites = new ErasureRewrites(context, compactions);
    budget = new CompactionBudget(spec.keyGroups(), resources.tableSizes());
    pinUsedNames();
  }

  public RunSet getRunSet() {
    return runSet;
  }

  public TableReader getReader() {
    return localCopies.getReader();
  }

  /** Starts at once to copy a tree that the task reads for most records to the local disk. */
  public void downloadTree(int treeId) {
    localCopies.downloadUrgently(runSet.getRuns(treeId));
  }

  /** Returns whether an erasure of {@code key} would add little to the upload of its snapshot. */
  public boolean isPreparedFor(ErasedKey key) {
    return rewrites.isPrepared(key)
        || RunSet.estimateOwnBytes(runSet.getAllRuns().stream().filter(key::mayBeIn).toList())
            <= resources.tableSizes().getPackedRunBytes();
  }

  /** Takes over the references of {@code state}'s trees. */
  public PendingSnapshot createUpload(FrozenState state) {
    long frozenBytes = state.trees().stream().mapToLong(FrozenTree::changedBytes).sum();
    account.setCopyBytes(frozenBytes);
    TableSizes sizes =
        resources.tableSizes().limitTableBytes(account.computeBufferBytes(frozenBytes));
    Upload previous = latestUpload;
    Upload upload = new Upload(state, sizes, previous != null && !previous.state.isSpill());
    latestUpload = upload;
    return upload;
  }

  public void closeWriter() {
    isClosed = true;
    compactions.abandonCompactions();
    rewrites.abandonRewrites();
    Upload upload = latestUpload;
    if (upload != null) upload.releaseRows();
    localCopies.closeCopies();
  }

  private List<String> listReservedNames() {
    List<String> names = compactions.listReservedNames();
    names.addAll(rewrites.listReservedNames());
    return names;
  }

  private void pinUsedNames() {
    List<String> names = listReservedNames();
    for (Table table : RunSet.listTables(runSet.getAllRuns())) names.add(table.getName());
    localCopies.setPinnedNames(names);
  }

  private void checkOpen() throws IOException {
    if (isClosed) throw new IOException("The store of %s is closed".formatted(spec.taskName()));
  }

  /** One snapshot. Each step keeps its result, so that a retry stores the same bytes. */
  private final class Upload implements PendingSnapshot {
    private final FrozenState state;
    private final TableSizes sizes;
    private final boolean followsSavedSnapshot;
    private final long startNanos = resources.downloadQueue().getNanos();
    private final AtomicBoolean holdsRows = new AtomicBoolean(true);
    private final SnapshotObjects objects;
    private final List<Run> writtenRuns = new ArrayList<>();
    private boolean hasStarted;
    private int writtenTreeCount;
    private long changedBytes;
    private @Nullable List<Run> compactedRuns;
    private @Nullable List<Run> nextRuns;
    private List<Runnable> compactionSteps = List.of();
    private List<Runnable> rewriteSteps = List.of();
    private @Nullable StateHandle handle;
    private Set<String> referencedNames = Set.of();

    Upload(FrozenState state, TableSizes sizes, boolean followsSavedSnapshot) {
      this.sizes = sizes;
      this.state = state;
      this.followsSavedSnapshot = followsSavedSnapshot;
      objects =
          new SnapshotObjects(spec.objects(), localCopies, sizes.tableBytes() / INLINE_DIVISOR);
    }

    @Override
    public StateHandle uploadSnapshot() throws IOException {
      if (handle != null) return handle;
      return new SnapshotBundle(List.of(uploadLargeTables()))
          .uploadBundle(spec.objects(), objects.getNames(createName("root")))
          .getFirst();
    }

    @Override
    public SnapshotPart uploadLargeTables() throws IOException {
      checkOpen();
      StateHandle completed = handle;
      if (completed != null) return new SnapshotPart(new byte[0], (_, _) -> completed);
      if (followsSavedSnapshot && !hasStarted) {
        // No recovery can return to the files that only earlier snapshots used.
        pinUsedNames();
        localCopies.deleteUnpinnedFiles();
      }
      hasStarted = true;
      for (; writtenTreeCount < state.trees().size(); writtenTreeCount++) {
        writeTree(state.trees().get(writtenTreeCount));
      }
      releaseRows();
      if (compactedRuns == null) compactedRuns = adoptCompactions();
      if (nextRuns == null) nextRuns = planRuns(new ArrayList<>(compactedRuns));
      List<Run> runs = nextRuns;
      SnapshotRoot root = createRoot(runs);
      byte[] rootBytes = root.encodeRoot(objects.getInlineBytes());
      byte[] partBytes =
          runs.isEmpty() || StoredRoot.hasContent(previousRoot, rootBytes)
              ? new byte[0]
              : objects.encodePart(rootBytes);
      int partLength = partBytes.length;
      return new SnapshotPart(
          partBytes,
          (name, offset) ->
              completeSnapshot(runs, root, new TableLocation(name, offset), partLength));
    }

    @Override
    public Set<String> listReferencedObjects() {
      Objects.requireNonNull(handle, "The snapshot is not complete");
      return referencedNames;
    }

    void releaseRows() {
      if (holdsRows.getAndSet(false)) {
        state.trees().forEach(tree -> tree.rows().releaseReference());
        account.setCopyBytes(0);
      }
    }

    private String createName(String suffix) {
      String spill = state.isSpill() ? "-spilled-state-" + state.sequence() : "";
      return spec.namer().createName(state.checkpoint(), spec.taskName() + spill + "-" + suffix);
    }

    private void writeTree(FrozenTree tree) throws IOException {
      if (tree.changedBytes() == 0) return;
      if (!tree.rows().tryAddReference()) {
        checkOpen();
        throw new IllegalStateException("The rows of an open store were released");
      }
      try {
        List<Run> runs =
            tree.writeRuns(
                state,
                spec.keyGroups(),
                sizes,
                createName(Integer.toHexString(tree.treeId()) + "-"),
                (name, bytes, length, isWholeRun) -> {
                  checkOpen();
                  return objects.storeTable(name, bytes, length, isWholeRun);
                });
        writtenRuns.addAll(runs);
        double retiredFraction =
            (double) tree.retiredBytes() / (double) Math.max(1, tree.changedBytes());
        long entryBytes = runs.stream().mapToLong(Run::getEntryBytes).sum();
        changedBytes += Math.round((1 - retiredFraction) * (double) entryBytes);
      } finally {
        tree.rows().releaseReference();
      }
    }

    /** Returns the earlier runs that remain, with the results of finished compactions. */
    private List<Run> adoptCompactions() throws IOException {
      List<Run> runs = new ArrayList<>(runSet.getAllRuns());
      runs.removeIf(run -> state.isObsolete(run) || droppedStates.containsId(run.getTreeId()));
      if (!state.isSpill())
        rewriteSteps = rewrites.advanceRewrites(runs, state, createName("erase"), objects);
      compactions.adoptResults(runs, objects);
      return runs;
    }

    /** The new runs are no input of a compaction yet, because their locations are not final. */
    private List<Run> planRuns(List<Run> runs) throws IOException {
      if (!state.isSpill()) replaceLostObjects(runs);
      budget.startCheckpoint(
          state.checkpoint(), changedBytes, RunSet.estimateOwnBytes(writtenRuns));
      compactions.planCompactions(
          new RunSet(state.sequence(), runs), state, rewrites.listInputs(), budget);
      compactionSteps =
          compactions.planSteps(state, budget, createName("merge"), objects.getMaxInlineBytes());
      runs.addAll(writtenRuns);
      runs.replaceAll(state::expireTimers);
      return new RunSet(state.sequence(), runs).getAllRuns();
    }

    /** Changes nothing if it fails. A compaction of a replaced run starts again. */
    private void replaceLostObjects(List<Run> runs) throws IOException {
      SuspectObjects suspects = resources.suspectObjects();
      long reportCount = suspects.getReportCount();
      if (reportCount == 0) return;
      Predicate<String> isSuspect = name -> suspects.isReportedAfter(name, checkedReportCount);
      // All reports apply, because a table may be reported before its compaction is adopted.
      Map<Run, Run> replacements =
          new TableRepair(
                  spec.jobId(),
                  suspects,
                  getReader(),
                  objects,
                  new HashSet<>(checkpointRuns),
                  createName("repair-"))
              .repairRuns(runs);
      runs.replaceAll(run -> replacements.getOrDefault(run, run));
      compactions.replaceRuns(replacements);
      // A root is also reported if its nested root is lost.
      if (Stream.of(previousRoot, previousNestedRoot)
          .anyMatch(root -> root != null && isSuspect.test(root.location().objectName()))) {
        previousRoot = null;
        previousNestedRoot = null;
      }
      checkedReportCount = reportCount;
    }

    /** Returns the root of {@code runs}, after it has stored the nested root if that changed. */
    private SnapshotRoot createRoot(List<Run> runs) throws IOException {
      updateNestedRoot(runs.stream().filter(this::isPacked).toList());
      StoredRoot nested = previousNestedRoot;
      return new SnapshotRoot(
          state.states().stream()
              .filter(
                  each -> compactions.hasDroppedData() || !droppedStates.containsId(each.getId()))
              .toList(),
          runs.stream().filter(run -> nested == null || !isPacked(run)).toList(),
          nested == null ? List.of() : List.of(nested.location().objectName()),
          listReservedNames(),
          state.rowCount(),
          state.rowBytes());
    }

    private boolean isPacked(Run run) {
      return run.isDense() && run.getObjectBytes() >= resources.tableSizes().getPackedRunBytes();
    }

    /** Leaves a nested root that lists exactly {@code runs}, or none until the store's turn. */
    private void updateNestedRoot(List<Run> runs) throws IOException {
      byte[] bytes = new SnapshotRoot(List.of(), runs, List.of(), List.of(), 0, 0).encodeRoot(0);
      if (StoredRoot.hasContent(previousNestedRoot, bytes)) return;
      previousNestedRoot = null;
      if (runs.size() < MIN_NESTED_RUN_COUNT || !budget.hasTurn(MAX_NESTING_STORE_COUNT)) return;
      TableLocation location = objects.storeObject(createName("packs"), bytes, bytes.length);
      previousNestedRoot = new StoredRoot(location, bytes.length, bytes);
    }

    private StateHandle completeSnapshot(
        List<Run> runs, SnapshotRoot root, TableLocation partStart, int partLength)
        throws IOException {
      checkOpen();
      if (handle != null) return handle;
      int inlineBytes = objects.getInlineBytes();
      if (partLength > 0) {
        previousRoot =
            new StoredRoot(
                TableLocation.createInline(inlineBytes).resolveLocation(partStart),
                partLength - inlineBytes,
                root.resolveLocations(partStart).encodeRoot(0));
      } else if (runs.isEmpty()) {
        previousRoot = null;
      }
      objects.cacheInlineTables(partStart);
      StoredRoot stored = previousRoot;
      handle =
          new StateHandle(
              spec.keyGroups(),
              stored == null ? null : stored.location().objectName(),
              stored == null ? 0 : stored.location().offset(),
              stored == null ? 0 : stored.length(),
              RunSet.estimateOwnBytes(runs),
              compactedBytes.getAndSet(0) + objects.getUploadedBytes() + partLength,
              changedBytes);
      StateHandle spill = latestSpill;
      if (spill != null) handle = handle.addByteCounts(spill);
      latestSpill = state.isSpill() ? handle : null;
      List<Run> storedRuns = runs.stream().map(run -> run.resolveLocations(partStart)).toList();
      if (stored != null && !state.isSpill()) {
        SnapshotRoot wholeRoot = root.withRuns(storedRuns);
        referencedNames = wholeRoot.listReferencedObjects(stored.location().objectName());
        resources.rootCache().addRoot(spec.jobId(), state.checkpoint(), handle, wholeRoot);
      }
      publishRuns(storedRuns);
      localCopies.recordSnapshot(
          state.checkpoint(), storedRuns, handle.uploadedByteCount(), startNanos);
      return handle;
    }

    private void publishRuns(List<Run> runs) {
      List<Run> droppedRuns = new ArrayList<>(runSet.getAllRuns());
      droppedRuns.removeAll(new HashSet<>(runs));
      runSet = new RunSet(state.sequence(), runs);
      if (!state.isSpill()) checkpointRuns = runs;
      RunSet.listTables(droppedRuns).forEach(resources.tableCache()::removeIndex);
      compactionSteps.forEach(resources.compactionQueue()::submitJob);
      rewriteSteps.forEach(resources.compactionQueue()::submitJob);
    }
  }
}
