package dev.weir.runtime.exchange;

import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Placement;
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
  int countShuffles() {
    return (int) upstreamStages.stream().filter(stages -> !stages.isEmpty()).count();
  }
}
