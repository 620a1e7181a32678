package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.change.ChangeCodecs;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Refuses a version whose change streams do not continue the saved ones.
 *
 * <p>Invariant: each function of a change stream has processed all changes of its inputs. They are
 * not repeated, so a function that starts later, or that gets another input, would lack rows.
 */
public final class ChangeStreamUpgrade {
  private static final String ADVICE =
      " Start a new job with a new output, which reads the changes from their start.";

  private ChangeStreamUpgrade() {}

  /** Returns whether {@code function} is an operator of a change stream. */
  public static boolean isChangeFunction(KeyedNode<?, ?, ?> function) {
    return isChangeFunction(StateDeclarations.collectDeclarations(function, null));
  }

  static boolean isChangeFunction(StateDeclarations function) {
    return !listSchemas(function).isEmpty();
  }

  static void checkVersion(
      CheckpointManifest saved, RestoreSpec spec, Map<String, StateDeclarations> functions) {
    ExecutionPlan plan = spec.version().plan();
    for (SourceNode<?> source : plan.listSources()) {
      if (source.hasChanges() && spec.isInputReplaced() && hasReadSource(saved, source.name()))
        throw new ConfigurationException(
            "The input of the change stream %s cannot be replaced, because the saved rows belong to it.%s"
                .formatted(source.name(), ADVICE));
    }
    functions.forEach(
        (name, declarations) -> {
          Map<String, String> schemas = listSchemas(declarations);
          JobShape.OperatorShape shape = saved.shape().operators().get(name);
          if (shape != null && !listSchemas(shape).equals(schemas))
            throw new ConfigurationException(
                "The function %s of a change stream saved its state as %s, and cannot continue with %s, because an input, an operator, a type or an aggregate has changed.%s"
                    .formatted(name, listSchemas(shape), schemas, ADVICE));
          if (shape != null || schemas.isEmpty()) return;
          Optional<String> input = findSavedInput(saved, plan, name);
          if (input.isPresent())
            throw new ConfigurationException(
                "The new function %s would lack the earlier changes of %s.%s"
                    .formatted(name, input.get(), ADVICE));
        });
  }

  private static Optional<String> findSavedInput(
      CheckpointManifest saved, ExecutionPlan plan, String functionName) {
    Map<String, JobShape.OperatorShape> shapes = saved.shape().operators();
    return Stream.concat(
            plan.listUpstreamSources(functionName).stream()
                .filter(source -> source.hasChanges() && hasReadSource(saved, source.name()))
                .map(SourceNode::name),
            plan.listUpstreamFunctions(functionName).stream()
                .filter(
                    name -> shapes.containsKey(name) && !listSchemas(shapes.get(name)).isEmpty()))
        .findFirst();
  }

  private static boolean hasReadSource(CheckpointManifest saved, String name) {
    return saved.sources().stream()
        .filter(source -> !source.hasReadNothing())
        .map(SourceSnapshot::name)
        .anyMatch(name::equals);
  }

  /** Returns the value schemas of the states of a change stream, by state name. */
  private static Map<String, String> listSchemas(JobShape.OperatorShape shape) {
    Map<String, String> schemas = new TreeMap<>();
    shape.states().forEach((name, state) -> schemas.put(name, state.valueSchema()));
    return retainChangeSchemas(schemas);
  }

  private static Map<String, String> listSchemas(StateDeclarations declarations) {
    Map<String, String> schemas = new TreeMap<>();
    declarations
        .listCodecs()
        .forEach((name, codecs) -> schemas.put(name, codecs.valueCodec().getSchema()));
    return retainChangeSchemas(schemas);
  }

  private static Map<String, String> retainChangeSchemas(Map<String, String> schemas) {
    schemas.values().removeIf(schema -> !schema.startsWith(ChangeCodecs.STATE_SCHEMA_PREFIX));
    return schemas;
  }
}
