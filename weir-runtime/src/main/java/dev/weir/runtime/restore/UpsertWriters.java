package dev.weir.runtime.restore;

import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.SavedKeyForwarder;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The <em>writers</em> of a version's upsert streams: the keyed functions whose records reach a
 * stream through no other function than the stream's own shuffle.
 */
final class UpsertWriters {
  private final CheckpointManifest saved;
  private final ExecutionPlan plan;
  private final List<Node> nodes;
  private final Map<String, StateDeclarations> functions;

  UpsertWriters(
      CheckpointManifest saved, RestoreSpec spec, Map<String, StateDeclarations> functions) {
    this.saved = saved;
    plan = spec.version().plan();
    this.functions = functions;
    nodes = plan.getGraph().nodes();
  }

  /**
   * Returns a function with state that wrote {@code stream} in the checkpoint, and no longer does.
   */
  Optional<String> findRemoved(String stream) {
    List<String> writers = listWriters(plan.describeNodes(), stream);
    return listSavedWriters(stream).stream()
        .filter(name -> hasSavedState(name) && !writers.contains(name))
        .findFirst();
  }

  /** Returns whether a function with saved state begins to write {@code stream}. */
  boolean hasAdded(String stream) {
    List<String> savedWriters = listSavedWriters(stream);
    return listWriters(plan.describeNodes(), stream).stream()
        .anyMatch(name -> hasSavedState(name) && !savedWriters.contains(name));
  }

  /** Returns the functions whose saved keys can give {@code stream} a row. */
  List<String> listScannedFunctions(String stream) {
    return listOrigins(stream).stream()
        .filter(KeyedNode.class::isInstance)
        .map(Node::name)
        .filter(name -> hasSavedState(name) && getFunction(name).processesSavedKeys())
        .toList();
  }

  /**
   * Describes why a scan cannot give {@code stream} the rows of all records before the checkpoint.
   */
  Optional<String> findIncompleteCause(String stream) {
    return listOrigins(stream).stream()
        .flatMap(origin -> findLostRows(origin).stream())
        .findFirst();
  }

  private Optional<String> findLostRows(Node origin) {
    String name = origin.name();
    if (origin instanceof SourceNode<?> source)
      return Optional.of(
              "no state has the rows of the records that the source %s has read".formatted(name))
          .filter(_ -> hasReadRecords(source));
    StateDeclarations function = getFunction(name);
    boolean hasWrittenRows =
        function.listCodecs().isEmpty()
            ? plan.listUpstreamFunctions(name).stream().anyMatch(this::hasSavedState)
                || plan.listUpstreamSources(name).stream().anyMatch(this::hasReadRecords)
            : hasSavedState(name);
    if (!hasWrittenRows) return Optional.empty();
    if (function.expiresGroups())
      return Optional.of("the function %s has removed the keys that have ended".formatted(name));
    if (function.processesSavedKeys() && function.hasOnlySavedTimeMaps())
      return Optional.of(
          "the function %s has saved only time maps, and processSavedKey is called only for keys with a value, list or map entry"
              .formatted(name));
    return function.processesSavedKeys()
        ? Optional.empty()
        : Optional.of(
            "the function %s does not emit the rows of its saved state. A window or join cannot, and your own function must override processSavedKey"
                .formatted(name));
  }

  private boolean hasReadRecords(SourceNode<?> node) {
    return saved.sources().stream()
        .anyMatch(source -> source.name().equals(node.name()) && !source.hasReadNothing());
  }

  private StateDeclarations getFunction(String name) {
    return Objects.requireNonNull(functions.get(name));
  }

  /** A function has no handles before its first checkpoint, or if an import gives it no input. */
  private boolean hasSavedState(String name) {
    JobShape.OperatorShape shape = saved.shape().operators().get(name);
    return shape != null
        && shape.collectSchemas().valueSchemas().entrySet().stream()
            .anyMatch(state -> !TableUpgrade.isTableState(state.getKey(), state.getValue()))
        && saved.operators().stream()
            .anyMatch(operator -> operator.name().equals(name) && !operator.handles().isEmpty());
  }

  /** Returns the sources and functions that must repeat the earlier rows of {@code stream}. */
  private List<Node> listOrigins(String stream) {
    return nodes.stream()
        .filter(node -> node instanceof OutputNode<?> && node.name().equals(stream))
        .flatMap(this::streamOrigins)
        .toList();
  }

  private Stream<Node> streamOrigins(Node node) {
    return listInputs(node).stream()
        .flatMap(
            input ->
                switch (input) {
                  case SourceNode<?> _ -> Stream.of(input);
                  case KeyedNode<?, ?, ?> _ when !UpsertShuffle.isShuffleName(input.name()) ->
                      streamFunctionOrigins(input);
                  default -> streamOrigins(input);
                });
  }

  /** A function without the callback may get the saved keys of an earlier one instead. */
  private Stream<Node> streamFunctionOrigins(Node function) {
    List<Node> forwarded = streamForwarders(function).flatMap(this::streamOrigins).toList();
    return forwarded.isEmpty() || getFunction(function.name()).processesSavedKeys()
        ? Stream.concat(Stream.of(function), forwarded.stream())
        : forwarded.stream();
  }

  /** Returns the calls of {@code forwardSavedKeys} between {@code node} and the previous stages. */
  private Stream<Node> streamForwarders(Node node) {
    return listInputs(node).stream()
        .flatMap(
            input ->
                switch (input) {
                  case KeyedNode<?, ?, ?> _ -> Stream.<Node>empty();
                  case FunctionNode<?, ?> function
                      when function.function() instanceof SavedKeyForwarder<?> ->
                      Stream.of(input);
                  default -> streamForwarders(input);
                });
  }

  private List<Node> listInputs(Node node) {
    return node.inputs().stream().map(Port::nodeIndex).distinct().map(nodes::get).toList();
  }

  /** A manifest before version 5 has no graph, so its writers count as unchanged. */
  private List<String> listSavedWriters(String stream) {
    return listWriters(
        Objects.requireNonNullElseGet(saved.shape().graph(), plan::describeNodes), stream);
  }

  /** {@code graph} has the lines of {@link ExecutionPlan#describeNodes}. Includes sources. */
  private static List<String> listWriters(List<String> graph, String stream) {
    List<String> stages = listInputStages(graph, "stream " + stream);
    String shuffleName = UpsertShuffle.createNodeName(stream);
    return stages.contains(shuffleName)
        ? listInputStages(graph, "function " + shuffleName)
        : stages;
  }

  private static List<String> listInputStages(List<String> graph, String node) {
    String prefix = node + " after [";
    return graph.stream()
        .filter(line -> line.startsWith(prefix))
        .flatMap(line -> Stream.of(line.substring(prefix.length(), line.indexOf(']')).split(", ")))
        .toList();
  }
}
