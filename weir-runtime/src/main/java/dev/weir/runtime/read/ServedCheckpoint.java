package dev.weir.runtime.read;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.protocol.ReadCheckpoint;
import dev.weir.state.StateHandle;
import dev.weir.state.read.SnapshotView;
import dev.weir.state.read.SnapshotViews;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A published checkpoint with all that a worker needs to answer from it. Thread-safe. */
final class ServedCheckpoint {
  private final String jobId;
  private final ReadCode code;
  private final ReadRoutes routes;
  private final ReadCheckpoint checkpoint;
  private final Map<String, List<SnapshotView>> viewsByFunction = new LinkedHashMap<>();

  /** Takes over the unchanged snapshots of {@code previous}, which must then be released. */
  ServedCheckpoint(
      String jobId,
      ReadCode code,
      ReadRoutes routes,
      ReadCheckpoint checkpoint,
      SnapshotViews snapshots,
      @Nullable ServedCheckpoint previous) {
    this.jobId = jobId;
    this.code = code;
    this.routes = routes;
    this.checkpoint = checkpoint;
    checkpoint
        .functionsByName()
        .forEach(
            (name, function) ->
                viewsByFunction.put(
                    name,
                    function.handles().stream()
                        .map(handle -> openView(name, handle, snapshots, previous))
                        .toList()));
  }

  private static SnapshotView openView(
      String functionName,
      StateHandle handle,
      SnapshotViews snapshots,
      @Nullable ServedCheckpoint previous) {
    SnapshotView view =
        previous == null ? null : previous.findView(functionName, handle.keyGroups().start());
    return view != null && view.hasRootOf(handle) ? view : snapshots.openView(handle);
  }

  String getJobId() {
    return jobId;
  }

  long getCheckpoint() {
    return checkpoint.checkpoint();
  }

  ReadCode getCode() {
    return code;
  }

  ReadRoutes getRoutes() {
    return routes;
  }

  /** A function that an upgrade has added is not in the checkpoint before it. */
  long getWatermark(String functionName) {
    ReadCheckpoint.FunctionState function = checkpoint.functionsByName().get(functionName);
    return function == null ? Long.MIN_VALUE : function.watermark();
  }

  /** Returns null if the function has no snapshot for {@code keyGroup} of this worker. */
  @Nullable SnapshotView findView(String functionName, int keyGroup) {
    for (SnapshotView view : viewsByFunction.getOrDefault(functionName, List.of())) {
      if (view.getHandle().keyGroups().containsGroup(keyGroup)) return view;
    }
    return null;
  }

  /** Closes the snapshots that {@code next} has not taken over. */
  void releaseViews(@Nullable ServedCheckpoint next) {
    viewsByFunction.forEach(
        (name, views) -> {
          for (SnapshotView view : views) {
            SnapshotView successor =
                next == null ? null : next.findView(name, view.getHandle().keyGroups().start());
            if (!view.equals(successor)) view.closeView(successor);
          }
        });
  }
}
