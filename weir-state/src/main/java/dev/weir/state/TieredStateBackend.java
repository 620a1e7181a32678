package dev.weir.state;

import dev.weir.api.internal.HeapBudget;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.read.SnapshotViews;
import dev.weir.state.snapshot.BackgroundQueue;
import dev.weir.state.snapshot.DownloadQueue;
import dev.weir.state.snapshot.RootCache;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.SuspectObjects;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.CacheWarmer;
import dev.weir.state.store.RestoreRehearsal;
import dev.weir.state.store.TieredStore;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TableCache;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps state in off-heap rows over immutable tables in the snapshot store; see docs/state.md. It
 * has no thread, clock or randomness of its own, and no thread waits for a job that has not
 * started.
 */
public final class TieredStateBackend implements StateBackend {
  private static final int MAX_RUNNING_COMPACTIONS = 3;

  /**
   * Fewer than the 256 connections of the S3 client, so that no upload or download waits for one.
   */
  private static final int MAX_RUNNING_LOOKUPS = 192;

  /** With the threads that wait for them, reads of clients take at most 48 connections. */
  private static final int MAX_RUNNING_VIEW_LOOKUPS = 32;

  /** For all stores together. More would only wait for a connection to S3. */
  static final int MAX_RUNNING_READ_AHEADS = 256;

  private final SharedResources resources;
  private final BackgroundQueue viewLookupQueue;

  /** Creates a backend that runs remote reads, compactions and downloads on the executor. */
  public TieredStateBackend(StateSettings settings, Executor blockingExecutor) {
    this(settings, blockingExecutor, blockingExecutor, StateClock.STOPPED);
  }

  /** A restore waits for those of its reads that {@code restoreExecutor} has started. */
  public TieredStateBackend(
      StateSettings settings,
      Executor blockingExecutor,
      Executor restoreExecutor,
      StateClock clock) {
    viewLookupQueue = new BackgroundQueue(restoreExecutor, MAX_RUNNING_VIEW_LOOKUPS);
    long budgetBytes = settings.memoryBudgetBytes();
    long cacheBytes = budgetBytes / 8;
    TableSizes tableSizes =
        TableSizes.deriveFromBudget(budgetBytes).limitTableBytes(HeapBudget.TABLE.getLimitBytes());
    resources =
        new SharedResources(
            new MemoryBudget(budgetBytes - cacheBytes, settings.timerHeapBytes()),
            new TableCache(
                Math.max(
                    TableCache.MIN_LIMIT_BYTES,
                    Math.min(cacheBytes, HeapBudget.TABLE_CACHE.getLimitBytes()))),
            new DiskCache(settings.cacheDirectory(), settings.diskBudgetBytes()),
            tableSizes,
            new RootCache(),
            new SuspectObjects(),
            new BackgroundQueue(restoreExecutor, MAX_RUNNING_READ_AHEADS)::submitJob,
            new BackgroundQueue(blockingExecutor, MAX_RUNNING_LOOKUPS)::submitJob,
            new BackgroundQueue(blockingExecutor, MAX_RUNNING_COMPACTIONS),
            new DownloadQueue(blockingExecutor, clock),
            new AtomicInteger());
  }

  @Override
  public KeyedStore openStore(StoreSpec spec) throws IOException {
    return openStore(spec, null);
  }

  @Override
  public KeyedStore openStore(StoreSpec spec, @Nullable DetachedRows rows) throws IOException {
    resources.restoringCount().incrementAndGet();
    try {
      return TieredStore.openStore(spec, resources, rows);
    } finally {
      resources.restoringCount().decrementAndGet();
    }
  }

  @Override
  public void rehearseRestore(StoreSpec spec) throws IOException {
    RestoreRehearsal.loadSample(spec, resources);
  }

  @Override
  public WarmedTables warmTables(StoreSpec spec, long maxHistoryBytes) throws IOException {
    return CacheWarmer.warmTables(spec, resources, maxHistoryBytes);
  }

  @Override
  public SnapshotViews createViews(String jobId, ObjectStore objects) {
    return new SnapshotViews(jobId, objects, resources, viewLookupQueue::submitJob);
  }

  @Override
  public void reportSuspectObjects(List<String> names) {
    resources.suspectObjects().reportNames(names);
  }

  @Override
  public long getVerifiedTableCount(String jobId) {
    return resources.suspectObjects().getVerifiedTableCount(jobId);
  }

  @Override
  public void deleteLocalFiles(String jobId) {
    resources.diskCache().getJobFiles(jobId).deleteAllFiles();
    for (SnapshotRoot root : resources.rootCache().removeRoots(jobId)) {
      RunSet.listTables(root.runs()).forEach(resources.tableCache()::removeIndex);
    }
  }

  @Override
  public void retainLocalFiles(List<String> jobIds) {
    resources.diskCache().retainJobs(jobIds);
  }

  /** Returns the native memory that the stores have not freed. */
  public long getNativeByteCount() {
    return resources.memoryBudget().getAllocatedBytes();
  }

  @Override
  public void scaleHeapCaches(double fraction) {
    resources.tableCache().scaleLimit(fraction);
  }

  @Override
  public StateUsage measureUsage() {
    return new StateUsage(
        getNativeByteCount(),
        resources.memoryBudget().getLimitBytes(),
        resources.diskCache().getUsedBytes(),
        resources.diskCache().getLimitBytes());
  }

  /** Closes the cache's file handles. Each store's owner closes that store. */
  @Override
  public void close() {
    resources.diskCache().closeHandles();
  }
}
