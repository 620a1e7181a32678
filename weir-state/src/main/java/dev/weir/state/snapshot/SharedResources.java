package dev.weir.state.snapshot;

import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TableCache;
import dev.weir.state.table.TableSizes;
import java.util.concurrent.Executor;

/** What all stores of a backend share. */
public record SharedResources(
    MemoryBudget memoryBudget,
    TableCache tableCache,
    DiskCache diskCache,
    TableSizes tableSizes,
    Executor executor,
    BackgroundQueue compactionQueue,
    BackgroundQueue downloadQueue) {}
