package dev.weir.runtime.task;

import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a graph into stages. A stage is a source or a keyed function, with the stateless
 * operators that follow it.
 */
public final class ExecutionPlan {
  private final JobGraph graph;
  private final List<Integer> stageNodeIndexes = new ArrayList<>();
  private final List<List<Integer>> upstreamStages = new ArrayList<>();

  /** The stages whose records reach each node without a further shuffle, by node index. */
  private final List<SortedSet<Integer>> inputStagesByNode = new ArrayList<>();

  private final List<String> sourceOrder;
  private final OrderPlan orderPlan;

  public ExecutionPlan(JobGraph graph) {
    this(graph, List.of());
  }

  private ExecutionPlan(JobGraph graph, List<String> sourceOrder) {
    this.graph = graph;
    this.sourceOrder = sourceOrder;
    stageNodeIndexes.addAll(sortStageNodes());
    for (Node node : graph.nodes()) {
      SortedSet<Integer> inputStages = new TreeSet<>();
      for (Port port : node.inputs()) {
        int stage = getStage(port.nodeIndex());
        inputStages.addAll(stage < 0 ? inputStagesByNode.get(port.nodeIndex()) : List.of(stage));
      }
      inputStagesByNode.add(inputStages);
    }
    stageNodeIndexes.forEach(
        index -> upstreamStages.add(List.copyOf(inputStagesByNode.get(index))));
    orderPlan = new OrderPlan(graph.nodes(), stageNodeIndexes);
  }

  /**
   * Returns the node index of each stage: the tables, the streams, and then the functions by depth
   * and name. Workers address stages by number, and may declare them in different orders.
   */
  private List<Integer> sortStageNodes() {
    List<Node> nodes = graph.nodes();
    int[] depths = new int[nodes.size()];
    List<Integer> sources = new ArrayList<>();
    List<Integer> functions = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      for (Port port : node.inputs())
        depths[index] = Math.max(depths[index], depths[port.nodeIndex()]);
      if (node instanceof SourceNode<?>) sources.add(index);
      if (node instanceof KeyedNode<?, ?, ?>) {
        depths[index]++;
        functions.add(index);
      }
    }
    sources.sort(
        Comparator.<Integer, Boolean>comparing(
                index -> !((SourceNode<?>) nodes.get(index)).isTable())
            .thenComparingInt(index -> sourceOrder.indexOf(nodes.get(index).name())));
    functions.sort(
        Comparator.<Integer>comparingInt(index -> depths[index])
            .thenComparing(index -> nodes.get(index).name()));
    return Stream.concat(sources.stream(), functions.stream()).toList();
  }

  /** Returns this plan with its sources in the order of {@code savedSources}. */
  public ExecutionPlan orderSources(List<SourceSnapshot> savedSources) {
    return new ExecutionPlan(graph, savedSources.stream().map(SourceSnapshot::name).toList());
  }

  /** Returns one line for each node. The order of the declarations does not change them. */
  public List<String> describeNodes() {
    return IntStream.range(0, graph.nodes().size()).mapToObj(this::describeNode).sorted().toList();
  }

  private String describeNode(int nodeIndex) {
    List<String> inputs =
        inputStagesByNode.get(nodeIndex).stream().map(this::getStageName).sorted().toList();
    return switch (graph.nodes().get(nodeIndex)) {
      case SourceNode<?> source -> (source.isTable() ? "table " : "source ") + source.name();
      case KeyedNode<?, ?, ?> keyed ->
          "function %s after %s with records of %s%s"
              .formatted(
                  keyed.name(),
                  inputs,
                  keyed.partitioning().recordCodec().getSchema(),
                  keyed.ignoresOrder() ? " in any order" : "");
      case OutputNode<?> output ->
          "stream %s after %s with columns %s"
              .formatted(
                  output.name(),
                  inputs,
                  output.schema().format().columns().stream().map(Column::name).toList());
      // A generated name ends with the node's index.
      case Node other ->
          "operator %s after %s".formatted(other.name().replaceFirst("-\\d+$", ""), inputs);
    };
  }

  /** Returns this plan with the key encodings of {@code shapes}, which are by function name. */
  public ExecutionPlan adaptKeyCodecs(Map<String, JobShape.OperatorShape> shapes) {
    List<Node> nodes = new ArrayList<>(graph.nodes());
    nodes.replaceAll(
        node ->
            node instanceof KeyedNode<?, ?, ?> keyed && !UpsertShuffle.isShuffleName(keyed.name())
                ? Objects.requireNonNull(shapes.get(keyed.name())).adaptKeyCodec(keyed)
                : node);
    return new ExecutionPlan(new JobGraph(List.copyOf(nodes), graph.sinks()), sourceOrder);
  }

  public JobGraph getGraph() {
    return graph;
  }

  public OrderPlan getOrderPlan() {
    return orderPlan;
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
    for (int stage = 0; stage < getStageCount(); stage++) {
      if (getStageNode(stage) instanceof SourceNode<?> source) sources.add(source);
    }
    sources.sort(Comparator.comparing(SourceNode::isTable));
    return sources;
  }

  /** Returns the stream sources whose records can reach the keyed function {@code functionName}. */
  public List<SourceNode<?>> listUpstreamSources(String functionName) {
    List<SourceNode<?>> sources = new ArrayList<>();
    for (Node node : listUpstreamStageNodes(functionName)) {
      if (node instanceof SourceNode<?> source && !source.isTable()) sources.add(source);
    }
    return sources;
  }

  /** Returns the other keyed functions whose records can reach {@code functionName}. */
  public List<String> listUpstreamFunctions(String functionName) {
    return listUpstreamStageNodes(functionName).stream()
        .filter(node -> node instanceof KeyedNode<?, ?, ?>)
        .map(Node::name)
        .toList();
  }

  /**
   * Returns the output streams that the records of the keyed function {@code functionName} can
   * reach.
   */
  List<OutputSchema<?>> listDownstreamOutputs(String functionName) {
    List<OutputSchema<?>> streams = new ArrayList<>();
    for (int index = 0; index < graph.nodes().size(); index++) {
      if (graph.nodes().get(index) instanceof OutputNode<?> output
          && inputStagesByNode.get(index).stream()
              .map(this::getStageName)
              .anyMatch(
                  name ->
                      name.equals(functionName)
                          || listUpstreamFunctions(name).contains(functionName)))
        streams.add(output.schema());
    }
    return streams;
  }

  private List<Node> listUpstreamStageNodes(String functionName) {
    SortedSet<Integer> stages = new TreeSet<>();
    for (int stage = getStageCount() - 1; stage >= 0; stage--) {
      Node node = getStageNode(stage);
      boolean isFunction = node instanceof KeyedNode<?, ?, ?> && node.name().equals(functionName);
      if (isFunction || stages.contains(stage)) stages.addAll(upstreamStages.get(stage));
    }
    return stages.stream().map(this::getStageNode).toList();
  }

  public int getNodeIndex(int stage) {
    return stageNodeIndexes.get(stage);
  }

  int getStage(int nodeIndex) {
    return stageNodeIndexes.indexOf(nodeIndex);
  }
}
