package dev.weir.runtime.task;

import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.publish.Chunk;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects one task's rows of one output stream until the next barrier. Appended rows are encoded
 * at once. Upserts are kept as objects, one for each key, and encoded after the barrier, off the
 * task's thread.
 */
final class OutputStager<T> implements Operator<T> {
  /** An estimate of the heap that a retained row takes. */
  private static final int UPSERT_ROW_BYTES = 80;

  private static final int UPSERT_ACCOUNTING_ROWS = 64;

  private final TaskEnvironment environment;
  private final OutputSchema<T> schema;
  private final int task;
  private long checkpoint;
  private @Nullable ChunkBuilder<T> appends;
  private UpsertTable<T> upserts;
  private boolean isAtBarrier;

  OutputStager(TaskEnvironment environment, OutputSchema<T> schema, int task) {
    this.environment = environment;
    this.schema = schema;
    this.task = task;
    checkpoint = environment.deployment().firstCheckpoint();
    upserts = new UpsertTable<>(schema.keyColumns());
  }

  @Override
  public void processRecord(T row) {
    try {
      int stagedBytes = schema.isUpsert() ? stageUpsert(row) : stageAppend(row);
      if (stagedBytes > 0) environment.gate().addStagedBytes(checkpoint, stagedBytes);
    } catch (RuntimeException exception) {
      throw OperatorException.attributeTo(schema.name(), exception);
    }
  }

  /**
   * Until {@link #detachRows} the task takes no input, so upserts are merged later, off its thread.
   */
  void beginBarrier() {
    isAtBarrier = true;
  }

  private int stageUpsert(T row) {
    if (isAtBarrier) {
      upserts.deferRow(row);
    } else if (!upserts.putRow(row)) {
      return 0;
    }
    return upserts.getRowCount() % UPSERT_ACCOUNTING_ROWS == 0
        ? UPSERT_ACCOUNTING_ROWS * UPSERT_ROW_BYTES
        : 0;
  }

  private int stageAppend(T row) {
    if (appends == null) appends = createBuilder();
    return appends.appendRow(row);
  }

  /**
   * Starts the next checkpoint's rows, and returns the action that finishes the chunks of the
   * current one.
   */
  Supplier<List<Chunk>> detachRows() {
    ChunkBuilder<T> builder = appends == null ? createBuilder() : appends;
    UpsertTable<T> detachedUpserts = upserts;
    checkpoint++;
    appends = null;
    upserts = new UpsertTable<>(schema.keyColumns());
    isAtBarrier = false;
    return () -> {
      detachedUpserts.mergeRows().forEach(builder::appendRow);
      return builder.finishChunks();
    };
  }

  private ChunkBuilder<T> createBuilder() {
    Command.Deploy deployment = environment.deployment();
    int shardCount = Objects.requireNonNull(deployment.shardCounts().get(schema.name()));
    int taskShard = (int) ((long) task * shardCount / deployment.placement().getParallelism());
    return new ChunkBuilder<>(
        environment.plan().getGraph().sink(), schema, checkpoint, shardCount, taskShard);
  }
}
