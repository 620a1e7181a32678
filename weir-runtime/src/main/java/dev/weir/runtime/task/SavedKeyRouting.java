package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps the records of a {@link SavedKeyScan} for an added sink out of the other streams, which
 * have their rows already.
 *
 * <p>Invariant: no such record causes an appended row. {@link RecordPosition#isInSavedKey} does not
 * follow a record through a shuffle, a group or a timer, so the decision is made before those.
 */
final class SavedKeyRouting {
  private final List<Node> nodes;
  private final OutputShape output;
  private final RecordPosition position;

  SavedKeyRouting(List<Node> nodes, OutputShape output, RecordPosition position) {
    this.nodes = nodes;
    this.output = output;
    this.position = position;
  }

  /** Returns whether the running callback belongs to a scan that only some streams get. */
  boolean isInPartialScan() {
    return position.isInSavedKey && output.scannedStreams() != null;
  }

  /** {@code operator} is the output, shuffle, combiner or summation at {@code nodeIndex}. */
  Operator<Object> guardOperator(int nodeIndex, Operator<Object> operator) {
    if (output.scannedStreams() == null || !followsKeyedFunction(nodeIndex)) return operator;
    if (listReachableOutputs(nodeIndex).stream().noneMatch(node -> output.isScanned(node.name()))) {
      return record -> {
        if (!position.isInSavedKey) operator.processRecord(record);
      };
    }
    if (nodes.get(nodeIndex) instanceof OutputNode<?>) return operator;
    List<String> appendStreams = listAppendStreams(nodeIndex);
    String action = "emits a record to \"%s\"".formatted(nodes.get(nodeIndex).name());
    return record -> {
      boolean isInSavedKey = position.isInSavedKey;
      if (isInSavedKey) checkNoAppends(action, appendStreams);
      // A full combiner flushes the groups of ordinary records.
      position.isInSavedKey = false;
      operator.processRecord(record);
      position.isInSavedKey = isInSavedKey;
    };
  }

  /** Returns the append streams that the node at {@code nodeIndex} can write. */
  List<String> listAppendStreams(int nodeIndex) {
    return listReachableOutputs(nodeIndex).stream()
        .filter(node -> !node.schema().isUpsert())
        .map(OutputNode::name)
        .toList();
  }

  void checkNoAppends(String action, List<String> appendStreams) {
    if (appendStreams.isEmpty()) return;
    throw new JobHaltedException(
        "While the streams %s are written to their new sink, processSavedKey %s, which could repeat rows of the append streams %s. Resume with a --jar whose processSavedKey emits those upserts directly, in the function that writes them."
            .formatted(output.scannedStreams(), action, appendStreams));
  }

  private boolean followsKeyedFunction(int nodeIndex) {
    BitSet ancestors = new BitSet();
    ancestors.set(nodeIndex);
    for (int index = nodeIndex; index >= 0; index = ancestors.previousSetBit(index - 1)) {
      if (index != nodeIndex && nodes.get(index) instanceof KeyedNode<?, ?, ?>) return true;
      nodes.get(index).inputs().forEach(port -> ancestors.set(port.nodeIndex()));
    }
    return false;
  }

  private List<OutputNode<?>> listReachableOutputs(int nodeIndex) {
    BitSet reachable = new BitSet();
    List<OutputNode<?>> outputs = new ArrayList<>();
    for (int index = nodeIndex; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      if (index > nodeIndex
          && node.inputs().stream().noneMatch(port -> reachable.get(port.nodeIndex()))) continue;
      reachable.set(index);
      if (node instanceof OutputNode<?> outputNode) outputs.add(outputNode);
    }
    return outputs;
  }
}
