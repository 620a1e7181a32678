package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.AsyncNode;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.SavedKeyForwarder;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the records of a {@link SavedKeyScan} out of the state of other functions, and those for an
 * added sink out of the other streams. Both have had those records already.
 *
 * <p>Invariant: no such record changes other state unless the job has declared that, and none for
 * an added sink causes an appended row. {@link RecordPosition#isInSavedKey} does not follow a
 * record through a shuffle, a group or a timer, so the decision is made before those.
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
    if (listReachableOutputs(nodeIndex).stream().noneMatch(node -> output.isScanned(node.name()))) {
      return record -> {
        if (!position.isInSavedKey) operator.processRecord(record);
      };
    }
    Node node = nodes.get(nodeIndex);
    if (node instanceof OutputNode<?>) return operator;
    boolean acceptsRepeats = acceptsRepeats(nodeIndex);
    List<String> appendStreams = listAppendStreams(nodeIndex);
    String action = "emits a record to \"%s\"".formatted(node.name());
    return record -> {
      boolean isInSavedKey = position.isInSavedKey;
      if (isInPartialScan()) checkNoAppends(action, appendStreams);
      if (isInSavedKey && !acceptsRepeats) throw createRepeatHalt(action);
      // A full combiner flushes the groups of ordinary records.
      position.isInSavedKey = false;
      operator.processRecord(record);
      position.isInSavedKey = isInSavedKey;
    };
  }

  /** Returns whether a scan's record of the node at {@code nodeIndex} can halt the job. */
  boolean feedsOtherState(int nodeIndex) {
    return IntStream.range(nodeIndex + 1, nodes.size())
        .filter(
            index ->
                nodes.get(index).inputs().stream().anyMatch(port -> port.nodeIndex() == nodeIndex))
        .anyMatch(
            index ->
                switch (nodes.get(index)) {
                  case OutputNode<?> _ -> false;
                  case Node node when isStateless(node) -> feedsOtherState(index);
                  default -> !acceptsRepeats(index);
                });
  }

  /** Returns whether {@link RecordPosition#isInSavedKey} follows a record through {@code node}. */
  static boolean isStateless(Node node) {
    return node instanceof FunctionNode<?, ?> || node instanceof AsyncNode<?, ?>;
  }

  private boolean acceptsRepeats(int nodeIndex) {
    return UpsertShuffle.isShuffleName(nodes.get(nodeIndex).name()) || isForwarded(nodeIndex);
  }

  private static JobHaltedException createRepeatHalt(String action) {
    return new JobHaltedException(
        "processSavedKey %s, which has processed that key's records already and could count it twice. Resume with a --jar whose processSavedKey emits to a side output that goes straight to writeUpserts. If repeats are harmless there, call forwardSavedKeys() on the stream instead."
            .formatted(action));
  }

  /** Returns whether every path from a keyed function to {@code nodeIndex} has a forwarder. */
  private boolean isForwarded(int nodeIndex) {
    return nodes.get(nodeIndex).inputs().stream()
        .map(Port::nodeIndex)
        .allMatch(
            index ->
                switch (nodes.get(index)) {
                  case KeyedNode<?, ?, ?> _ -> false;
                  case FunctionNode<?, ?> node
                      when node.function() instanceof SavedKeyForwarder<?> ->
                      true;
                  default -> isForwarded(index);
                });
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
