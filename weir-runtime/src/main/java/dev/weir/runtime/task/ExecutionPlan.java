package dev.weir.runtime.task;

import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.JobShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Divides a graph into stages. A stage is a source or a keyed function, with the stateless
 * operators that follow it.
 */
public final class ExecutionPlan {
  private final JobGraph graph;
  private final List<Integer> stageNodeIndexes = new ArrayList<>();
  private final List<List<Integer>> upstreamStages = new ArrayList<>();

  public ExecutionPlan(JobGraph graph) {
    this.graph = graph;
    List<SortedSet<Integer>> stagesByNode = new ArrayList<>();
    for (Node node : graph.nodes()) {
      SortedSet<Integer> inputStages = new TreeSet<>();
      node.inputs().forEach(port -> inputStages.addAll(stagesByNode.get(port.nodeIndex())));
      if (node instanceof SourceNode<?> || node instanceof KeyedNode<?, ?, ?>) {
        upstreamStages.add(List.copyOf(inputStages));
        inputStages.clear();
        inputStages.add(stageNodeIndexes.size());
        stageNodeIndexes.add(stagesByNode.size());
      }
      stagesByNode.add(inputStages);
    }
  }

  /** Returns this plan with the key encodings of {@code shapes}, which are by function name. */
  public ExecutionPlan adaptKeyCodecs(Map<String, JobShape.OperatorShape> shapes) {
    List<Node> nodes = new ArrayList<>(graph.nodes());
    nodes.replaceAll(
        node ->
            node instanceof KeyedNode<?, ?, ?> keyed
                ? Objects.requireNonNull(shapes.get(keyed.name())).adaptKeyCodec(keyed)
                : node);
    return new ExecutionPlan(new JobGraph(List.copyOf(nodes), graph.sink()));
  }

  public JobGraph getGraph() {
    return graph;
  }

  public int getStageCount() {
    return stageNodeIndexes.size();
  }

  /** Returns the source or keyed node of {@code stage}. */
  public Node getStageNode(int stage) {
    return graph.nodes().get(stageNodeIndexes.get(stage));
  }

  public String getStageName(int stage) {
    return getStageNode(stage).name();
  }

  /** Returns, for each stage, the stages that send to it. */
  public List<List<Integer>> getUpstreamStages() {
    return upstreamStages;
  }

  /** Returns the streams and then the tables, so that the first source is always a stream. */
  public List<SourceNode<?>> listSources() {
    List<SourceNode<?>> sources = new ArrayList<>();
    for (Node node : graph.nodes()) {
      if (node instanceof SourceNode<?> source) sources.add(source);
    }
    sources.sort(Comparator.comparing(SourceNode::isTable));
    return sources;
  }

  /** Returns the stream sources whose records can reach the keyed function {@code functionName}. */
  public List<SourceNode<?>> listUpstreamSources(String functionName) {
    SortedSet<Integer> stages = new TreeSet<>();
    List<SourceNode<?>> sources = new ArrayList<>();
    for (int stage = getStageCount() - 1; stage >= 0; stage--) {
      Node node = getStageNode(stage);
      boolean isFunction = node instanceof KeyedNode<?, ?, ?> && node.name().equals(functionName);
      if (!isFunction && !stages.contains(stage)) continue;
      stages.addAll(upstreamStages.get(stage));
      if (node instanceof SourceNode<?> source && !source.isTable()) sources.addFirst(source);
    }
    return sources;
  }

  public int getNodeIndex(int stage) {
    return stageNodeIndexes.get(stage);
  }

  int getStage(int nodeIndex) {
    return stageNodeIndexes.indexOf(nodeIndex);
  }
}
