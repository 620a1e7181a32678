package dev.weir.state.snapshot;

import dev.weir.state.storage.ObjectNames;
import dev.weir.state.table.Run;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished compactions of one store. Only the upload of a snapshot calls its methods, except
 * {@link #abandonCompactions}.
 */
final class CompactionScheduler {
  /** With more, the budget is too small for the job, and would let the runs grow without limit. */
  private static final int MAX_BUDGETED_COUNT = 6;

  /** The stores of an operator that may each copy one table of an import after one checkpoint. */
  private static final int MAX_COPYING_STORE_COUNT = 8;

  private final Compaction.Context context;
  private final List<Compaction> compactions = new CopyOnWriteArrayList<>();

  /** The restored runs that may have data of {@link DroppedStates}, newest first. */
  private final List<Run> unfilteredRuns = new ArrayList<>();

  /** The one of {@link #compactions} that only moves a run out of a shared import. */
  private @Nullable Compaction importCopy;

  private boolean mayHaveImportedRuns = true;

  CompactionScheduler(Compaction.Context context, RunSet restoredRuns) {
    this.context = context;
    if (context.droppedStates().isInKeyTree())
      unfilteredRuns.addAll(restoredRuns.getRuns(Run.KEY_TREE));
  }

  /** Returns whether the runs of the latest {@link #planCompactions} may have dropped data. */
  boolean hasDroppedData() {
    return !unfilteredRuns.isEmpty();
  }

  /**
   * Records that each key of {@code replacements} has moved to the objects of its value, and drops
   * the compactions that read it.
   */
  void replaceRuns(Map<Run, Run> replacements) {
    unfilteredRuns.replaceAll(run -> replacements.getOrDefault(run, run));
    dropCompactionsOf(replacements.keySet());
  }

  void dropCompactionsOf(Collection<Run> runs) {
    for (Compaction compaction : List.copyOf(compactions)) {
      if (compaction.getInputs().stream().anyMatch(runs::contains)) dropCompaction(compaction);
    }
  }

  private void dropCompaction(Compaction compaction) {
    compaction.abandonCompaction();
    compactions.remove(compaction);
  }

  /**
   * Replaces the inputs of finished compactions in {@code runs}, and drops those without inputs.
   */
  void adoptResults(List<Run> runs, SnapshotObjects objects) {
    for (Compaction compaction : List.copyOf(compactions)) {
      compaction.collectStep();
      if (!runs.containsAll(compaction.getInputs())) {
        dropCompaction(compaction);
      } else if (compaction.isFinished()) {
        // Timers that fired during the compaction have raised the start time of every input.
        long startTime =
            runs.stream()
                .filter(compaction.getInputs()::contains)
                .mapToLong(Run::getStartTime)
                .min()
                .orElseThrow();
        runs.removeAll(compaction.getInputs());
        compaction.takeResult(objects).forEach(run -> runs.add(run.expireEntries(startTime)));
        compactions.remove(compaction);
      }
    }
  }

  /** Adds the compactions that {@code runs} need. An inline run is not readable yet. */
  void planCompactions(
      RunSet runs, FrozenState state, List<Run> rewrittenRuns, CompactionBudget budget) {
    Set<Run> busyRuns = new HashSet<>(rewrittenRuns);
    runs.getAllRuns().stream().filter(Run::isInline).forEach(busyRuns::add);
    compactions.forEach(compaction -> busyRuns.addAll(compaction.getInputs()));
    List<Run> keyRuns = runs.getRuns(Run.KEY_TREE);
    unfilteredRuns.retainAll(keyRuns);
    if (hasDroppedData() && unfilteredRuns.stream().noneMatch(busyRuns::contains)) {
      compactions.add(
          new Compaction(context, unfilteredRuns, keyRuns, StateDescriptor.NOT_EXPIRED));
      busyRuns.addAll(unfilteredRuns);
    }
    for (int treeId : runs.getTreeIds()) {
      List<Run> treeRuns = runs.getRuns(treeId);
      int minRunCount = CompactionPolicy.computeMinRunCount(treeId, treeRuns, state);
      List<Run> tieredRuns = CompactionPolicy.selectTieredRuns(treeRuns, busyRuns, minRunCount);
      if (tieredRuns.isEmpty() && budget.hasPeriodicTurn(CompactionPolicy.MIN_MERGED_RUN_COUNT))
        tieredRuns =
            CompactionPolicy.selectSmallRuns(treeRuns, busyRuns, context.spec().keyGroups());
      for (List<Run> inputs :
          List.of(
              tieredRuns, CompactionPolicy.selectDenseRuns(treeRuns, busyRuns, context.sizes()))) {
        if (inputs.isEmpty()) continue;
        compactions.add(new Compaction(context, inputs, treeRuns, state.getExpiredTime(treeId)));
        busyRuns.addAll(inputs);
      }
    }
    if (mayHaveImportedRuns && !compactions.contains(importCopy))
      planImportCopy(runs, busyRuns, state);
  }

  /** Rewrites one run at a time, by itself, so that retention still drops whole runs. */
  private void planImportCopy(RunSet runs, Set<Run> busyRuns, FrozenState state) {
    List<Run> importedRuns =
        runs.getAllRuns().stream()
            .filter(
                run ->
                    run.getTables().stream()
                        .anyMatch(table -> ObjectNames.isImportName(table.getObjectName())))
            .toList();
    mayHaveImportedRuns = !importedRuns.isEmpty();
    importCopy = null;
    for (Run run : importedRuns) {
      if (busyRuns.contains(run)) continue;
      int treeId = run.getTreeId();
      importCopy =
          new Compaction(context, List.of(run), runs.getRuns(treeId), state.getExpiredTime(treeId));
      compactions.add(importCopy);
      return;
    }
  }

  /**
   * Returns the steps that {@code budget} permits. A key tree that is not all in memory has no
   * budget, because each of its runs slows down the task's reads. Neither has one with dropped
   * data, because an idle job earns none. Compactions of up to {@code maxInlineBytes} in all stay
   * on the heap until a snapshot adopts them, and so cost no request.
   */
  List<Runnable> planSteps(
      FrozenState state, CompactionBudget budget, String namePrefix, long maxInlineBytes) {
    List<Runnable> steps = new ArrayList<>();
    long inlineBytes =
        compactions.stream()
            .filter(Compaction::hasInlineStep)
            .mapToLong(Compaction::estimateRemainingBytes)
            .sum();
    for (Compaction compaction :
        compactions.stream()
            .sorted(Comparator.comparingLong(Compaction::estimateRemainingBytes))
            .toList()) {
      if (compaction.equals(importCopy)) {
        if (!compaction.hasStep() && budget.hasTurn(MAX_COPYING_STORE_COUNT))
          steps.add(
              compaction.planStep(namePrefix + steps.size() + "-", context.sizes().tableBytes()));
        continue;
      }
      boolean isUrgent =
          compactions.size() - (compactions.contains(importCopy) ? 1 : 0) > MAX_BUDGETED_COUNT
              || (compaction.getTreeId() == Run.KEY_TREE
                  && (!state.isResident() || hasDroppedData()));
      long remainingBytes = compaction.estimateRemainingBytes();
      // A step that is still running uses up its share too.
      long maxBytes = isUrgent ? Long.MAX_VALUE : budget.takeBytes(remainingBytes);
      if (maxBytes == 0 || compaction.hasStep()) continue;
      if (compaction.canBeInline()
          && remainingBytes <= Math.min(maxBytes, maxInlineBytes - inlineBytes)) {
        inlineBytes += remainingBytes;
        steps.add(compaction.planInlineStep());
      } else {
        steps.add(compaction.planStep(namePrefix + steps.size() + "-", maxBytes));
      }
    }
    return steps;
  }

  List<String> listReservedNames() {
    List<String> names = new ArrayList<>();
    compactions.forEach(compaction -> names.addAll(compaction.listReservedNames()));
    return names;
  }

  void abandonCompactions() {
    compactions.forEach(Compaction::abandonCompaction);
  }
}
