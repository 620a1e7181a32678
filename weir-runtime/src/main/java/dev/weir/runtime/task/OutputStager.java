package dev.weir.runtime.task;

import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.publish.Chunk;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects one task's rows of one output stream for each checkpoint. Appended rows are encoded at
 * once. Upserts are kept as objects, one for each key, and encoded off the task's thread.
 */
final class OutputStager<T> implements Operator<T> {
  /** An estimate of the heap that a retained row takes. */
  private static final int UPSERT_ROW_BYTES = 80;

  private static final int UPSERT_ACCOUNTING_ROWS = 64;

  private final TaskEnvironment environment;
  private final OutputSchema<T> schema;
  private final int task;
  private final RecordPosition position;
  private CheckpointRows openRows;

  /** The rows before the last barrier, to which read-only callbacks still add. */
  private @Nullable CheckpointRows closedRows;

  OutputStager(
      TaskEnvironment environment, OutputSchema<T> schema, int task, RecordPosition position) {
    this.environment = environment;
    this.schema = schema;
    this.task = task;
    this.position = position;
    openRows = new CheckpointRows(environment.deployment().firstCheckpoint());
  }

  @Override
  public void processRecord(T row) {
    try {
      (position.isBehindBarrier ? Objects.requireNonNull(closedRows) : openRows).stageRow(row);
    } catch (RuntimeException exception) {
      throw OperatorException.attributeTo(schema.name(), exception);
    }
  }

  /**
   * Only callbacks add to the open rows from now on, so their upserts are merged off this thread.
   */
  void beginBarrier() {
    openRows.isAtBarrier = true;
  }

  /** Starts the next checkpoint's rows. */
  void closeRows() {
    closedRows = openRows;
    openRows = new CheckpointRows(openRows.checkpoint + 1);
  }

  /** Returns the action that finishes the chunks of the closed rows. */
  Supplier<List<Chunk>> detachRows() {
    CheckpointRows rows = Objects.requireNonNull(closedRows);
    closedRows = null;
    return rows::finishChunks;
  }

  private final class CheckpointRows {
    private final long checkpoint;
    private final UpsertTable<T> upserts = new UpsertTable<>(schema.keyColumns());
    private @Nullable ChunkBuilder<T> builder;
    private boolean isAtBarrier;

    CheckpointRows(long checkpoint) {
      this.checkpoint = checkpoint;
    }

    void stageRow(T row) {
      int stagedBytes = schema.isUpsert() ? stageUpsert(row) : getBuilder().appendRow(row);
      if (stagedBytes > 0) environment.gate().addStagedBytes(checkpoint, stagedBytes);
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

    List<Chunk> finishChunks() {
      upserts.mergeRows().forEach(getBuilder()::appendRow);
      return getBuilder().finishChunks();
    }

    private ChunkBuilder<T> getBuilder() {
      if (builder == null) {
        Command.Deploy deployment = environment.deployment();
        int shardCount = Objects.requireNonNull(deployment.shardCounts().get(schema.name()));
        int taskShard = (int) ((long) task * shardCount / deployment.placement().getParallelism());
        builder =
            new ChunkBuilder<>(
                environment.plan().getGraph().sink(), schema, checkpoint, shardCount, taskShard);
      }
      return builder;
    }
  }
}
