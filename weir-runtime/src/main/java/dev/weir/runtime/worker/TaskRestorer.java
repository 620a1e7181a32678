package dev.weir.runtime.worker;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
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
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Creates tasks from the deployed checkpoint. Blocks, through outages of the snapshot store and the
 * input.
 *
 * @param warmStores each is closed when its task is restored
 * @param openStores receives the store of each restored task; it must be thread-safe
 * @param mayDeferReaders whether a reader that cannot open does that in the background
 */
record TaskRestorer(
    Command.Deploy deployment,
    TaskEnvironment environment,
    StateBackend stateBackend,
    ObjectStore objects,
    Retrier retrier,
    RestoreMeter meter,
    Map<StoreKey, WarmStore> warmStores,
    Map<StoreKey, KeyedStore> openStores,
    BooleanSupplier mayDeferReaders) {
  private static final int FIRST_REHEARSAL_CHECKPOINT_COUNT = 4;

  static Set<StoreKey> listStoreKeys(Command.Deploy deployment) {
    Set<StoreKey> keys = new HashSet<>();
    for (int task : deployment.placement().listTasks(deployment.workerIndex())) {
      KeyGroupRange keyGroups = KeyGroups.getRange(task, deployment.placement().getParallelism());
      deployment
          .operators()
          .forEach(operator -> keys.add(new StoreKey(operator.name(), keyGroups)));
    }
    return keys;
  }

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
    SourceTask<T> created =
        new SourceTask<>(environment, stage, task, node, assignPartitions(task, node));
    Task opened =
        retrier.callUntilSuccess(
            "read " + node.source().describeLocation(),
            () -> created.openReader(mayDeferReaders.getAsBoolean() ? retrier : null));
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
    StoreSpec spec =
        createSpec(
            saved,
            task,
            new RetryingReadStore(objects, retrier, meter),
            deployment.firstCheckpoint());
    StoreKey key = new StoreKey(node.name(), spec.keyGroups());
    WarmStore warm = warmStores.get(key);
    KeyedStore store =
        retrier.callUntilSuccess(
            "restore the state of " + node.name(),
            () -> stateBackend.openStore(spec, warm == null ? null : warm.takeRows()));
    if (warm != null) warm.close();
    boolean isCreated = false;
    try {
      meter.recordStateLoaded();
      Task created = new KeyedTask<>(environment, stage, task, node, store, saved);
      isCreated = true;
      openStores.put(key, store);
      return created;
    } finally {
      if (!isCreated) store.close();
    }
  }

  /**
   * Returns whether {@link #rehearseRestore} should follow {@code checkpoint}. The gaps double, so
   * the cost vanishes, and the compiled code still follows a state that grows or changes its shape.
   * A job without other workers cannot lose one and continue.
   */
  boolean isRehearsalDue(long checkpoint) {
    long checkpointCount = checkpoint - deployment.firstCheckpoint() + 1;
    return deployment.placement().workers().size() > 1
        && checkpointCount >= FIRST_REHEARSAL_CHECKPOINT_COUNT
        && Long.bitCount(checkpointCount) == 1;
  }

  /** Restores a sample of the snapshots that this worker has just stored, and discards it. */
  void rehearseRestore(Report.Acknowledged stored) throws IOException {
    int task = deployment.placement().listTasks(deployment.workerIndex()).getFirst();
    for (OperatorSnapshot operator : stored.operators())
      stateBackend.rehearseRestore(createSpec(operator, task, objects, stored.checkpoint() + 1));
  }

  private StoreSpec createSpec(
      OperatorSnapshot saved, int task, ObjectStore store, long firstCheckpoint) {
    KeyGroupRange keyGroups = KeyGroups.getRange(task, deployment.placement().getParallelism());
    return new StoreSpec(
        deployment.attempt().jobId(),
        store,
        saved.name() + "." + task,
        keyGroups,
        environment.namer(),
        firstCheckpoint,
        saved.findHandles(keyGroups),
        Objects.requireNonNull(deployment.operatorShapes().get(saved.name())).collectSchemas());
  }
}
