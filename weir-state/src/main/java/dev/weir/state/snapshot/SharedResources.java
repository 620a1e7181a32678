package dev.weir.state.snapshot;

import dev.weir.api.internal.HeapBudget;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TableCache;
import dev.weir.state.table.TableSizes;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What all stores of a backend share.
 *
 * @param restoreExecutor runs the reads that a restore or a task may wait for
 * @param lookupExecutor runs a limited number of remote lookups at a time
 * @param restoringCount the stores that are being opened, which share the heap for their reads
 */
public record SharedResources(
    MemoryBudget memoryBudget,
    TableCache tableCache,
    DiskCache diskCache,
    TableSizes tableSizes,
    RootCache rootCache,
    SuspectObjects suspectObjects,
    Executor restoreExecutor,
    Executor lookupExecutor,
    BackgroundQueue compactionQueue,
    DownloadQueue downloadQueue,
    AtomicInteger restoringCount) {
  /** Returns the size of one read of a restore, which has up to five in memory. */
  public int computeRestoreChunkBytes() {
    long totalBytes =
        Math.min(memoryBudget.getLimitBytes() / 100, HeapBudget.TABLE.getLimitBytes() / 4);
    return Math.clamp(totalBytes / Math.max(1, restoringCount.get()), 1 << 10, 8 << 20);
  }
}
