package dev.weir.runtime.task;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.operator.GroupOperatorFactory;
import dev.weir.api.sink.Erasure;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.read.KeyParser;
import dev.weir.runtime.read.StateJson;
import dev.weir.runtime.restore.ChangeStreamUpgrade;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.List;

/** An erasure that the job's code has accepted, with its encoded key. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyErasure(int stage, byte[] key) {
  /**
   * Throws {@link ConfigurationException} if the job cannot apply {@code erasure}. The result
   * depends only on the arguments, so all workers agree.
   */
  public static KeyErasure resolveErasure(Erasure erasure, ExecutionPlan plan) {
    List<String> functionNames = new ArrayList<>();
    for (int stage = 0; stage < plan.getStageCount(); stage++) {
      if (!(plan.getStageNode(stage) instanceof KeyedNode<?, ?, ?> function)) continue;
      functionNames.add(function.name());
      if (!function.name().equals(erasure.function())) continue;
      if (ChangeStreamUpgrade.isChangeFunction(function))
        throw new ConfigurationException(
            "The function %s belongs to a change stream, whose state follows its input. Delete the row in that input instead."
                .formatted(function.name()));
      if (function.factory() instanceof GroupOperatorFactory)
        throw new ConfigurationException(
            "The function %s is a running aggregate or top list, which cannot delete a key's rows or distinct values. To erase keys, use a change stream or a keyed function with processErasure."
                .formatted(function.name()));
      checkDeletes(plan.listDownstreamOutputs(function.name()));
      return new KeyErasure(stage, encodeKey(erasure.key(), function));
    }
    throw new ConfigurationException(
        "The job has no keyed function %s; it has %s".formatted(erasure.function(), functionNames));
  }

  private static void checkDeletes(List<OutputSchema<?>> streams) {
    for (OutputSchema<?> stream : streams) {
      if (stream.isUpsert() && stream.format().deleteFlag() == null)
        throw new ConfigurationException(
            "The upsert stream %s has no deletes, so the key's rows would remain. Upgrade to a job that declares RowFormat.withDeletes for it; see weir state erase --help."
                .formatted(stream.name()));
    }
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

  boolean belongsTo(int taskStage, KeyGroupRange keyGroups) {
    return stage == taskStage
        && keyGroups.containsGroup(KeyGroups.getKeyGroup(KeyGroups.hashKey(key, 0, key.length)));
  }
}
