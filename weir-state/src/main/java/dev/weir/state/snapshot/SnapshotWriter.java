package dev.weir.state.snapshot;

import dev.weir.state.PendingSnapshot;
import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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

  /** A root object and its content. */
  private static final class RootObject {
    final String name;
    final byte[] bytes;

    RootObject(String name, byte[] bytes) {
      this.name = name;
      this.bytes = bytes;
    }
  }

  private final StoreSpec spec;
  private final SharedResources resources;
  private final MemoryBudget.Account account;
  private final LocalCopies localCopies;
  private final List<Compaction> compactions = new CopyOnWriteArrayList<>();
  private final AtomicLong uploadedBytes = new AtomicLong();
  private volatile RunSet runSet;
  private volatile @Nullable RootObject previousRoot;
  private volatile @Nullable RootObject previousNestedRoot;
  private volatile @Nullable Upload latestUpload;
  private volatile boolean isClosed;

  public SnapshotWriter(
      StoreSpec spec, SharedResources resources, MemoryBudget.Account account, List<Run> runs) {
    this.spec = spec;
    this.resources = resources;
    this.account = account;
    localCopies = new LocalCopies(spec, resources);
    runSet = new RunSet(runs.stream().mapToInt(Run::getMaxSequence).max().orElse(0), runs);
    pinUsedNames();
  }

  public RunSet getRunSet() {
    return runSet;
  }

  public TableReader getReader() {
    return localCopies.getReader();
  }

  /** Starts to copy the tables of one tree to the local disk. */
  public void downloadTree(int treeId) {
    localCopies.downloadRuns(runSet.getRuns(treeId));
  }

  /** Takes over the references of {@code state}'s trees. */
  public PendingSnapshot createUpload(FrozenState state) {
    long frozenBytes = state.trees().stream().mapToLong(FrozenTree::changedBytes).sum();
    account.setCopyBytes(frozenBytes);
    TableSizes sizes =
        resources.tableSizes().limitTableBytes(account.computeBufferBytes(frozenBytes));
    Upload upload = new Upload(state, sizes, latestUpload != null);
    latestUpload = upload;
    return upload;
  }

  public void closeWriter() {
    isClosed = true;
    compactions.forEach(Compaction::abandonCompaction);
    Upload upload = latestUpload;
    if (upload != null) upload.releaseRows();
    localCopies.closeCopies();
    RunSet.listTables(runSet.getAllRuns()).forEach(resources.tableCache()::removeIndex);
  }

  private void pinUsedNames() {
    List<String> names = listReservedNames();
    for (Table table : RunSet.listTables(runSet.getAllRuns())) names.add(table.getName());
    localCopies.setPinnedNames(names);
  }

  private List<String> listReservedNames() {
    List<String> names = new ArrayList<>();
    for (Compaction compaction : compactions) names.addAll(compaction.getReservedNames());
    return names;
  }

  private void checkOpen() throws IOException {
    if (isClosed) throw new IOException("The store of %s is closed".formatted(spec.taskName()));
  }

  /** One snapshot. Each step keeps its result, so that a retry stores the same bytes. */
  private final class Upload implements PendingSnapshot {
    private final FrozenState state;
    private final TableSizes sizes;
    private final boolean followsSavedSnapshot;
    private final AtomicBoolean holdsRows = new AtomicBoolean(true);
    private final Set<String> storedNames = new HashSet<>();
    private final List<Run> writtenRuns = new ArrayList<>();
    private final List<Compaction> plannedCompactions = new ArrayList<>();
    private int writtenTreeCount;
    private @Nullable RunSet nextRunSet;
    private @Nullable StateHandle handle;

    Upload(FrozenState state, TableSizes sizes, boolean followsSavedSnapshot) {
      this.sizes = sizes;
      this.state = state;
      this.followsSavedSnapshot = followsSavedSnapshot;
    }

    @Override
    public StateHandle uploadSnapshot() throws IOException {
      if (handle != null) return handle;
      checkOpen();
      if (followsSavedSnapshot && storedNames.isEmpty()) {
        // No recovery can return to the files that only earlier snapshots used.
        pinUsedNames();
        localCopies.deleteUnpinnedFiles();
      }
      for (; writtenTreeCount < state.trees().size(); writtenTreeCount++) {
        writeTree(state.trees().get(writtenTreeCount));
      }
      releaseRows();
      if (nextRunSet == null) nextRunSet = planRuns();
      List<Run> runs = nextRunSet.getAllRuns();
      String rootName = storeRoots(runs);
      publishRuns(nextRunSet);
      handle =
          new StateHandle(
              spec.keyGroups(),
              rootName,
              RunSet.estimateOwnBytes(runs),
              uploadedBytes.getAndSet(0));
      return handle;
    }

    void releaseRows() {
      if (holdsRows.getAndSet(false)) {
        state.trees().forEach(tree -> tree.rows().releaseReference());
        account.setCopyBytes(0);
      }
    }

    /** The job's hash keeps the name apart from objects that were copied from another job. */
    private String createName(String suffix) {
      String jobHash = Integer.toHexString(spec.jobId().hashCode());
      return ObjectNames.createName(
          state.checkpoint(), spec.epoch(), jobHash + "-" + spec.taskName() + "-" + suffix);
    }

    private void writeTree(FrozenTree tree) throws IOException {
      if (!tree.rows().tryAddReference()) {
        checkOpen();
        throw new IllegalStateException("The rows of an open store were released");
      }
      try {
        writtenRuns.addAll(
            tree.writeRuns(
                state.sequence(),
                state.getExpiredTime(tree.treeId()),
                spec.keyGroups(),
                sizes,
                createName(Integer.toHexString(tree.treeId()) + "-"),
                (name, bytes, length) -> {
                  if (storeObject(name, bytes, length)) localCopies.writeCopy(name, bytes, length);
                }));
      } finally {
        tree.rows().releaseReference();
      }
    }

    /** Stores an object, and returns false if an earlier attempt did. */
    private boolean storeObject(String name, byte[] bytes, int length) throws IOException {
      if (storedNames.contains(name)) return false;
      checkOpen();
      spec.objects().putObject(name, bytes, 0, length);
      storedNames.add(name);
      uploadedBytes.addAndGet(length);
      return true;
    }

    private RunSet planRuns() {
      List<Run> runs = new ArrayList<>(runSet.getAllRuns());
      runs.removeIf(state::isObsolete);
      Set<Run> busyRuns = new HashSet<>();
      for (Compaction compaction : List.copyOf(compactions)) {
        Compaction.Phase phase =
            runs.containsAll(compaction.getInputs())
                ? compaction.getPhase()
                : Compaction.Phase.ABANDONED;
        switch (phase) {
          case RUNNING -> busyRuns.addAll(compaction.getInputs());
          case ABANDONED -> compaction.abandonCompaction();
          case FINISHED -> {
            runs.removeAll(compaction.getInputs());
            Run output = compaction.getOutput();
            if (output != null) runs.add(output);
          }
        }
        if (phase != Compaction.Phase.RUNNING) compactions.remove(compaction);
      }
      runs.addAll(writtenRuns);
      RunSet next = new RunSet(state.sequence(), runs);
      for (int treeId : next.getTreeIds()) {
        List<Run> treeRuns = next.getRuns(treeId);
        boolean isResident =
            treeId == Run.TIMER_TREE || (treeId == Run.KEY_TREE && state.isResident());
        planCompaction(CompactionPolicy.selectTieredRuns(treeRuns, busyRuns, isResident), treeRuns);
        planCompaction(
            CompactionPolicy.selectDenseRuns(treeRuns, busyRuns, resources.tableSizes()), treeRuns);
      }
      compactions.addAll(plannedCompactions);
      return next;
    }

    private void planCompaction(List<Run> inputs, List<Run> treeRuns) {
      if (inputs.isEmpty()) return;
      plannedCompactions.add(
          new Compaction(
              spec,
              resources.tableSizes(),
              localCopies,
              uploadedBytes,
              createName("merge" + plannedCompactions.size() + "-"),
              inputs,
              treeRuns,
              state.getExpiredTime(inputs.getFirst().getTreeId())));
    }

    private @Nullable String storeRoots(List<Run> runs) throws IOException {
      List<Run> packedRuns = runs.stream().filter(this::isPacked).toList();
      List<Run> listedRuns = runs;
      RootObject nestedRoot = null;
      if (packedRuns.size() >= MIN_NESTED_RUN_COUNT) {
        SnapshotRoot content = new SnapshotRoot(List.of(), packedRuns, List.of(), List.of(), 0, 0);
        nestedRoot = storeRootIfChanged("packs", content, previousNestedRoot);
        listedRuns = runs.stream().filter(run -> !isPacked(run)).toList();
      }
      RootObject root = null;
      if (!runs.isEmpty()) {
        SnapshotRoot content =
            new SnapshotRoot(
                state.states(),
                listedRuns,
                nestedRoot == null ? List.of() : List.of(nestedRoot.name),
                listReservedNames(),
                state.rowCount(),
                state.rowBytes());
        root = storeRootIfChanged("root", content, previousRoot);
      }
      previousNestedRoot = nestedRoot;
      previousRoot = root;
      return root == null ? null : root.name;
    }

    private boolean isPacked(Run run) {
      return run.isDense() && run.getObjectBytes() >= resources.tableSizes().getPackedRunBytes();
    }

    private RootObject storeRootIfChanged(
        String suffix, SnapshotRoot content, @Nullable RootObject previous) throws IOException {
      byte[] bytes = content.encodeRoot();
      if (previous != null && Arrays.equals(previous.bytes, bytes)) return previous;
      RootObject root = new RootObject(createName(suffix), bytes);
      storeObject(root.name, bytes, bytes.length);
      return root;
    }

    private void publishRuns(RunSet next) throws IOException {
      checkOpen();
      List<Run> droppedRuns = new ArrayList<>(runSet.getAllRuns());
      droppedRuns.removeAll(new HashSet<>(next.getAllRuns()));
      runSet = next;
      RunSet.listTables(droppedRuns).forEach(resources.tableCache()::removeIndex);
      plannedCompactions.forEach(resources.compactionQueue()::submitJob);
      // History is fetched only after a checkpoint, so that it does not slow down the replay.
      localCopies.downloadRuns(next.getAllRuns());
    }
  }
}
