package dev.weir.runtime.task;

import dev.weir.api.graph.CombinerNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.graph.SummationNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The stages that keep each partition's log order through several shuffles. These are the functions
 * that get input records through another keyed function and do not ignore their order, and all
 * stages on the way from the sources. A combined or summed record stems from no single input
 * record, so it has no order.
 */
public final class OrderPlan {
  private final BitSet orderedStages = new BitSet();
  private final BitSet orderedSources = new BitSet();
  private final BitSet sendingStages = new BitSet();
  private final int[] depths;

  OrderPlan(List<Node> nodes, List<Integer> stageNodeIndexes) {
    // For each node, the stages from which it gets records that stem from one input record.
    List<BitSet> originsByNode = new ArrayList<>();
    for (Node node : nodes) {
      BitSet origins = new BitSet();
      originsByNode.add(origins);
      if (node instanceof CombinerNode<?> || node instanceof SummationNode<?>) continue;
      for (Port port : node.inputs()) {
        BitSet inputOrigins = originsByNode.get(port.nodeIndex());
        int stage = stageNodeIndexes.indexOf(port.nodeIndex());
        if (stage < 0) {
          origins.or(inputOrigins);
        } else if (!inputOrigins.isEmpty()
            || (nodes.get(port.nodeIndex()) instanceof SourceNode<?> source
                && !source.isTable()
                && !source.hasChanges())) {
          origins.set(stage);
        }
      }
    }
    List<Node> stageNodes = stageNodeIndexes.stream().map(nodes::get).toList();
    depths = new int[stageNodes.size()];
    for (int stage = stageNodes.size() - 1; stage >= 0; stage--) {
      if (!(stageNodes.get(stage) instanceof KeyedNode<?, ?, ?> keyed)) {
        orderedSources.set(stage, sendingStages.get(stage));
        continue;
      }
      BitSet origins = originsByNode.get(stageNodeIndexes.get(stage));
      boolean followsFunction =
          origins.stream().anyMatch(origin -> stageNodes.get(origin) instanceof KeyedNode<?, ?, ?>);
      if (!sendingStages.get(stage) && (keyed.ignoresOrder() || !followsFunction)) continue;
      orderedStages.set(stage);
      sendingStages.or(origins);
      for (int origin : origins.stream().toArray())
        depths[origin] = Math.max(depths[origin], depths[stage] + 1);
    }
  }

  /** Returns whether the keyed {@code stage} applies its records by sequence. */
  public boolean isOrdered(int stage) {
    return orderedStages.get(stage);
  }

  /** Returns the source stages that give their records sequences. */
  public List<Integer> listOrderedSources() {
    return orderedSources.stream().boxed().toList();
  }

  /** Returns the number of functions in the longest ordered chain. */
  public int getDepth() {
    return orderedSources.stream().map(stage -> depths[stage]).max().orElse(0);
  }
}
