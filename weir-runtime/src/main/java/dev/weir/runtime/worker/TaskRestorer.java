package dev.weir.runtime.worker;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.task.KeyedTask;
import dev.weir.runtime.task.Task;
import dev.weir.runtime.task.TaskEnvironment;
import dev.weir.runtime.task.source.SourceAssignment;
import dev.weir.runtime.task.source.SourceTask;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StoreSpec;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Objects;

/**
 * Creates tasks from the deployed checkpoint. Blocks, through outages of the snapshot store and the
 * input.
 */
record TaskRestorer(
    Command.Deploy deployment,
    TaskEnvironment environment,
    StateBackend stateBackend,
    ObjectStore objects,
    Retrier retrier,
    RestoreMeter meter) {
  Task restoreTask(int stage, int task) throws IOException {
    environment.platform().observer().observeStep(ProtocolStep.TASK_RESTORING);
    return switch (environment.plan().getStageNode(stage)) {
      case SourceNode<?> node -> restoreSourceTask(stage, task, node);
      case KeyedNode<?, ?, ?> node -> restoreKeyedTask(stage, task, node);
      default ->
          throw new IllegalStateException("Stage " + stage + " starts with a stateless operator");
    };
  }

  private <T> Task restoreSourceTask(int stage, int task, SourceNode<T> node) throws IOException {
    Task opened =
        retrier.callUntilSuccess(
            "read " + node.source().describeLocation(),
            new SourceTask<>(environment, stage, task, node, assignPartitions(task, node))
                ::openReader);
    meter.recordSourceOpened();
    return opened;
  }

  private SourceAssignment assignPartitions(int task, SourceNode<?> node) {
    int sourceIndex = environment.plan().listSources().indexOf(node);
    int partitionCount = Objects.requireNonNull(deployment.partitionCounts().get(node.name()));
    return new SourceAssignment(
        deployment.sources().get(sourceIndex).partitions().stream()
            .filter(
                state ->
                    deployment.placement().findTask(state.position().partition(), partitionCount)
                        == task)
            .toList(),
        new ClockJumpDecisions(deployment.configuration().settings().clockJumpDecisions()),
        deployment.operators().stream()
            .mapToLong(OperatorSnapshot::watermark)
            .min()
            .orElse(Long.MIN_VALUE));
  }

  private <K, T, R> Task restoreKeyedTask(int stage, int task, KeyedNode<K, T, R> node)
      throws IOException {
    OperatorSnapshot saved =
        deployment.operators().stream()
            .filter(operator -> operator.name().equals(node.name()))
            .findFirst()
            .orElseThrow();
    KeyGroupRange keyGroups = KeyGroups.getRange(task, deployment.placement().getParallelism());
    StoreSpec spec =
        new StoreSpec(
            deployment.attempt().jobId(),
            new RetryingReadStore(objects, retrier, meter),
            node.name() + "." + task + "-" + environment.platform().scheduler().createNonce(),
            keyGroups,
            deployment.attempt().epoch(),
            deployment.firstCheckpoint(),
            saved.findHandles(keyGroups));
    KeyedStore store =
        retrier.callUntilSuccess(
            "restore the state of " + node.name(), () -> stateBackend.openStore(spec));
    meter.recordStateLoaded();
    try {
      return new KeyedTask<>(environment, stage, task, node, store, saved.watermark());
    } catch (RuntimeException exception) {
      store.close();
      throw exception;
    }
  }
}
