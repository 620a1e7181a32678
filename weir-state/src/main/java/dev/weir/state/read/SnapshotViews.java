package dev.weir.state.read;

import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TableReader;
import java.util.concurrent.Executor;

/** Opens the {@link SnapshotView}s of one job. Thread-safe. */
public final class SnapshotViews {
  final String jobId;
  final ObjectStore objects;
  final SharedResources resources;
  final DiskCache.JobFiles files;
  final TableReader reader;
  final Executor prefetchExecutor;

  /** {@code prefetchExecutor} runs the parallel reads of {@code objects}, the job's store. */
  public SnapshotViews(
      String jobId, ObjectStore objects, SharedResources resources, Executor prefetchExecutor) {
    this.jobId = jobId;
    this.objects = objects;
    this.resources = resources;
    this.prefetchExecutor = prefetchExecutor;
    files = resources.diskCache().getJobFiles(jobId);
    reader =
        new TableReader(objects, files, resources.tableCache(), TableReader.LookupListener.NONE);
  }

  /** Does no I/O. */
  public SnapshotView openView(StateHandle handle) {
    return new SnapshotView(this, handle);
  }
}
