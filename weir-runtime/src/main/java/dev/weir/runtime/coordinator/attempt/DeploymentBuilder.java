package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Selects the part of a manifest that one worker needs. */
public final class DeploymentBuilder {
  private DeploymentBuilder() {}

  /** Builds a command for the epoch of {@code record}, which has saved no checkpoint yet. */
  public static Command.Deploy buildDeployment(
      JobRecord record, Placement placement, CheckpointManifest manifest, int workerIndex) {

    Map<String, Integer> partitionCounts = new TreeMap<>();
    List<SourceSnapshot> sources = new ArrayList<>();
    for (SourceSnapshot source : manifest.sources()) {
      int partitionCount = source.partitions().size();
      partitionCounts.put(source.name(), partitionCount);
      sources.add(
          new SourceSnapshot(
              source.name(),
              source.partitions().stream()
                  .filter(
                      partition ->
                          placement
                                  .taskOwners()
                                  .get(
                                      placement.findTask(
                                          partition.position().partition(), partitionCount))
                              == workerIndex)
                  .toList()));
    }
    return new Command.Deploy(
        new AttemptId(record.id(), record.epoch()),
        record.name(),
        Objects.requireNonNull(record.configuration()),
        placement,
        workerIndex,
        record.checkpoints().nextCheckpoint(),
        Objects.requireNonNullElse(record.coldStarts().startId(), ""),
        sources,
        partitionCounts,
        selectOperators(manifest, placement, placement.listTasks(workerIndex)),
        manifest.shape());
  }

  /** Returns the operators of {@code manifest}, with only the handles that {@code tasks} need. */
  public static List<OperatorSnapshot> selectOperators(
      CheckpointManifest manifest, Placement placement, List<Integer> tasks) {
    List<KeyGroupRange> ranges =
        tasks.stream().map(task -> KeyGroups.getRange(task, placement.getParallelism())).toList();
    return manifest.operators().stream()
        .map(
            operator ->
                operator.withHandles(
                    ranges.stream()
                        .flatMap(range -> operator.findHandles(range).stream())
                        .distinct()
                        .toList()))
        .toList();
  }
}
