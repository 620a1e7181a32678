package dev.weir.runtime.exchange;

import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Placement;
import java.util.BitSet;
import java.util.List;

/**
 * One worker's position among the shuffles of an attempt.
 *
 * @param upstreamStages for each stage, the stages that send to it
 */
public record ExchangeLayout(
    AttemptId attempt,
    Placement placement,
    int workerIndex,
    long firstCheckpoint,
    List<List<Integer>> upstreamStages) {
  /** Returns the stages that {@code sourceStage} feeds, and all stages that feed those. */
  BitSet findConvergingStages(int sourceStage) {
    BitSet stages = new BitSet();
    for (int stage = 0; stage < upstreamStages.size(); stage++) {
      BitSet ancestors = new BitSet();
      addAncestors(stage, ancestors);
      if (ancestors.get(sourceStage)) stages.or(ancestors);
    }
    return stages;
  }

  private void addAncestors(int stage, BitSet ancestors) {
    if (ancestors.get(stage)) return;
    ancestors.set(stage);
    for (int upstreamStage : upstreamStages.get(stage)) addAncestors(upstreamStage, ancestors);
  }

  int countShuffles() {
    return (int) upstreamStages.stream().filter(stages -> !stages.isEmpty()).count();
  }
}
