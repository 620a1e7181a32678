package dev.weir.state.snapshot;

import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites each run that may have an {@link ErasedKey}, by itself, so that retention still drops
 * whole runs. While the erasure is planned, the results are written in the background and stay
 * unused. The erasure's snapshot adopts them all, and first writes those that are missing. Only the
 * upload of a snapshot calls the methods, except {@link #isPrepared} and {@link #abandonRewrites}.
 *
 * <p>Invariant: no snapshot has a part of an erasure, so a restore has nothing to continue.
 */
final class ErasureRewrites {
  private final Compaction.Context context;
  private final CompactionScheduler compactions;
  private final Map<Run, Compaction> rewritesByRun =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private @Nullable ErasedKey key;
  private volatile @Nullable ErasedKey preparedKey;
  private int stepCount;

  ErasureRewrites(Compaction.Context context, CompactionScheduler compactions) {
    this.context = context;
    this.compactions = compactions;
  }

  /** Returns whether all runs that preceded the first plan of {@code planned} are rewritten. */
  boolean isPrepared(ErasedKey planned) {
    return isSameKey(preparedKey, planned);
  }

  private static boolean isSameKey(@Nullable ErasedKey first, @Nullable ErasedKey second) {
    return first != null && second != null && first.recordKey().compareKey(second.recordKey()) == 0;
  }

  /**
   * Applies the erasure of {@code state} to {@code runs}, or returns the steps that prepare it. The
   * caller runs those once a stored root lists their names. A failed call can be repeated.
   */
  List<Runnable> advanceRewrites(
      List<Run> runs, FrozenState state, String namePrefix, SnapshotObjects objects)
      throws IOException {
    ErasedKey next = state.erasedKey();
    boolean isNewKey = !isSameKey(key, next);
    if (isNewKey) {
      abandonRewrites();
      rewritesByRun.clear();
      preparedKey = null;
    }
    key = next;
    if (next == null) return List.of();
    for (Run run : listInputs()) {
      Compaction rewrite = getRewrite(run);
      rewrite.collectStep();
      if (runs.contains(run) && (next.isPlanned() || !rewrite.hasStep())) continue;
      rewrite.abandonCompaction();
      rewritesByRun.remove(run);
    }
    if (isNewKey || !next.isPlanned()) addRewrites(runs, state, next);
    List<Runnable> steps = new ArrayList<>();
    for (Run run : listInputs()) {
      Compaction rewrite = getRewrite(run);
      if (rewrite.isFinished() || rewrite.hasStep()) continue;
      if (next.isPlanned())
        steps.add(rewrite.planStep(namePrefix + stepCount++ + "-", Long.MAX_VALUE));
      else rewrite.runToEnd(namePrefix + stepCount++ + "-");
    }
    if (!next.isPlanned()) adoptRewrites(runs, objects);
    else if (listInputs().stream().allMatch(run -> getRewrite(run).isFinished()))
      preparedKey = next;
    return steps;
  }

  private void addRewrites(List<Run> runs, FrozenState state, ErasedKey erased) {
    RunSet runSet = new RunSet(state.sequence(), runs);
    for (Run run : runs) {
      if (!erased.mayBeIn(run)) continue;
      int treeId = run.getTreeId();
      rewritesByRun.computeIfAbsent(
          run,
          _ ->
              new Compaction(
                  context,
                  List.of(run),
                  runSet.getRuns(treeId),
                  state.getExpiredTime(treeId),
                  erased));
    }
    compactions.dropCompactionsOf(listInputs());
  }

  private void adoptRewrites(List<Run> runs, SnapshotObjects objects) {
    for (Run run : List.copyOf(runs)) {
      Compaction rewrite = rewritesByRun.remove(run);
      if (rewrite == null) continue;
      runs.remove(run);
      rewrite
          .takeResult(objects)
          .forEach(result -> runs.add(result.expireEntries(run.getStartTime())));
    }
    key = null;
    preparedKey = null;
  }

  private Compaction getRewrite(Run run) {
    return Objects.requireNonNull(rewritesByRun.get(run));
  }

  /** Returns the runs that no other compaction may replace. */
  List<Run> listInputs() {
    return List.copyOf(rewritesByRun.keySet());
  }

  List<String> listReservedNames() {
    List<String> names = new ArrayList<>();
    rewritesByRun.forEach((_, rewrite) -> names.addAll(rewrite.listReservedNames()));
    return names;
  }

  void abandonRewrites() {
    rewritesByRun.forEach((_, rewrite) -> rewrite.abandonCompaction());
  }
}
