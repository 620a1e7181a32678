package dev.weir.runtime.restore;

import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.SavedKeyForwarder;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
      CheckpointManifest saved, ExecutionPlan plan, Map<String, StateDeclarations> functions) {
    this.saved = saved;
    this.plan = plan;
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

  /** Returns whether a scan of the saved keys can give {@code stream} a row. */
  boolean emitsSavedKeys(String stream) {
    return listOrigins(stream).stream()
        .anyMatch(name -> hasSavedState(name) && getFunction(name).processesSavedKeys());
  }

  /**
   * Describes why a scan cannot give {@code stream} the rows of all records before the checkpoint.
   */
  Optional<String> findIncompleteCause(String stream) {
    for (String name : listOrigins(stream)) {
      StateDeclarations function = getFunction(name);
      boolean dependsOnState =
          function.listCodecs().isEmpty()
              ? plan.listUpstreamFunctions(name).stream().anyMatch(this::hasSavedState)
              : hasSavedState(name);
      if (!dependsOnState) continue;
      if (function.expiresGroups())
        return Optional.of("the function %s has removed the keys that have ended".formatted(name));
      if (!function.processesSavedKeys())
        return Optional.of(
            "the function %s does not emit the rows of its saved state. A window or join cannot, and your own function must override processSavedKey"
                .formatted(name));
    }
    return Optional.empty();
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

  /** Returns the functions whose {@code processSavedKey} must emit the rows of {@code stream}. */
  private Set<String> listOrigins(String stream) {
    Set<String> origins = new TreeSet<>();
    for (Node node : nodes) {
      if (node instanceof OutputNode<?> && node.name().equals(stream)) addOrigins(node, origins);
    }
    return origins;
  }

  private void addOrigins(Node node, Set<String> origins) {
    for (Node input : listInputs(node)) {
      if (!(input instanceof KeyedNode<?, ?, ?>) || UpsertShuffle.isShuffleName(input.name())) {
        addOrigins(input, origins);
        continue;
      }
      List<Node> forwarders = streamForwarders(input).toList();
      if (forwarders.isEmpty() || getFunction(input.name()).processesSavedKeys())
        origins.add(input.name());
      else forwarders.forEach(forwarder -> addOrigins(forwarder, origins));
    }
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
