package dev.weir.runtime.task;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.operator.GroupOperatorFactory;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.protocol.ErasureStep;
import dev.weir.runtime.read.KeyParser;
import dev.weir.runtime.read.StateJson;
import dev.weir.runtime.restore.ChangeStreamUpgrade;
import dev.weir.runtime.task.source.SourceTask;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.List;

/**
 * A step of an erasure that the job's code has accepted, with its encoded key.
 *
 * @param awaitedSources those that tell no end offsets, and so must be read to their ends
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyErasure(
    int stage, byte[] key, ErasureStep.Phase phase, List<String> awaitedSources) {
  /**
   * Throws {@link ConfigurationException} unless the erasure can be complete. Each worker has a
   * task of every stage among its {@code tasks}, so all workers agree.
   */
  public static KeyErasure resolveErasure(ErasureStep step, ExecutionPlan plan, List<Task> tasks) {
    List<String> functionNames = new ArrayList<>();
    for (int stage = 0; stage < plan.getStageCount(); stage++) {
      if (!(plan.getStageNode(stage) instanceof KeyedNode<?, ?, ?> function)) continue;
      functionNames.add(function.name());
      if (!function.name().equals(step.erasure().function())) continue;
      checkStateIsErasable(function, plan);
      checkDeletes(function.name(), plan, processesErasure(stage, tasks));
      byte[] key = encodeKey(step.erasure().key(), function);
      List<SourceNode<?>> sourcesWithoutEnds =
          plan.listUpstreamSources(function.name()).stream()
              .filter(
                  source ->
                      step.phase() == ErasureStep.Phase.CATCH_UP
                          && !step.sourcesWithEnds().contains(source.name()))
              .toList();
      if (!step.allowsEarlierInput())
        checkNoEarlierInput(function.name(), plan, sourcesWithoutEnds);
      return new KeyErasure(
          stage,
          key,
          step.phase(),
          sourcesWithoutEnds.stream()
              .filter(node -> node.source().isBounded())
              .map(SourceNode::name)
              .toList());
    }
    throw new ConfigurationException(
        "The job has no keyed function %s; it has %s"
            .formatted(step.erasure().function(), functionNames));
  }

  private static void checkStateIsErasable(KeyedNode<?, ?, ?> function, ExecutionPlan plan) {
    String name = function.name();
    if (ChangeStreamUpgrade.isChangeFunction(function) || plan.listUpstreamSources(name).isEmpty())
      throw new ConfigurationException(
          "The function %s belongs to a change stream or table, whose state follows its input. Delete the row in that input instead."
              .formatted(name));
    if (function.factory() instanceof GroupOperatorFactory)
      throw new ConfigurationException(
          "The function %s is a running aggregate or top list, which cannot delete a key's rows or distinct values. To erase keys, use a change stream or a keyed function with processErasure."
              .formatted(name));
    if (plan.listUpstreamFunctions(name).contains(name + "-distinct")
        && holdsDistinctValues(name + "-distinct", plan))
      throw new ConfigurationException(
          "The function %1$s counts distinct values, which %1$s-distinct holds under other keys until their windows close. To erase keys, use a keyed function with a map state."
              .formatted(name));
  }

  /** A job may give its own function such a name, so the key's schema decides. */
  private static boolean holdsDistinctValues(String name, ExecutionPlan plan) {
    return plan.getGraph().nodes().stream()
        .anyMatch(
            node ->
                node instanceof KeyedNode<?, ?, ?> keyed
                    && keyed.name().equals(name)
                    && keyed.partitioning().keyCodec().getSchema().startsWith("distinct<"));
  }

  private static boolean processesErasure(int stage, List<Task> tasks) {
    return tasks.stream()
        .allMatch(task -> task.stage != stage || ((KeyedTask<?, ?, ?>) task).processesErasure());
  }

  private static void checkDeletes(
      String functionName, ExecutionPlan plan, boolean processesErasure) {
    for (OutputSchema<?> stream : plan.listDownstreamOutputs(functionName)) {
      if (!stream.isUpsert()) continue;
      if (stream.format().deleteFlag() == null)
        throw new ConfigurationException(
            "The upsert stream %s has no deletes, so the key's rows would remain. Upgrade to a job that declares RowFormat.withDeletes for it; see weir state erase --help."
                .formatted(stream.name()));
      if (!processesErasure)
        throw new ConfigurationException(
            "The function %s has no processErasure, so the key's rows would remain in the upsert stream %s. Upgrade to a job with a keyed function that emits their deletes there."
                .formatted(functionName, stream.name()));
    }
  }

  /** Idle input never fires the timers of an earlier function, so no wait would end. */
  private static void checkNoEarlierInput(
      String functionName, ExecutionPlan plan, List<SourceNode<?>> sourcesWithoutEnds) {
    for (String name : plan.listUpstreamFunctions(functionName)) {
      if (!plan.listUpstreamSources(name).isEmpty())
        throw createEarlierInputRefusal(
            "The function %s precedes %s, and may still hold records of the key"
                .formatted(name, functionName));
    }
    for (SourceNode<?> node : sourcesWithoutEnds) {
      if (!node.source().isBounded())
        throw createEarlierInputRefusal(
            "The source %s has no fetchEndOffsets, and may still have unread records of the key"
                .formatted(node.name()));
    }
  }

  private static ConfigurationException createEarlierInputRefusal(String cause) {
    return new ConfigurationException(
        cause
            + ", which would give it new state. Once they are processed, repeat the command with --allow-earlier-input.");
  }

  private static byte[] encodeKey(String text, KeyedNode<?, ?, ?> function) {
    try {
      return new KeyParser<>(function.partitioning().keyCodec(), StateJson.createMapper())
          .parseKey(text)
          .bytes();
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException("Invalid key " + exception.getMessage());
    }
  }

  public boolean awaitsSource(SourceTask<?> task) {
    return awaitedSources.contains(task.getSourceName()) && !task.isFinished();
  }

  boolean isIn(KeyGroupRange keyGroups) {
    return keyGroups.containsGroup(KeyGroups.getKeyGroup(KeyGroups.hashKey(key, 0, key.length)));
  }
}
