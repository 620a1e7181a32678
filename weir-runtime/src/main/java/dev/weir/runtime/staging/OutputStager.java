package dev.weir.runtime.staging;

import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.operator.OperatorException;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assigns one task's rows of one output stream to their checkpoints. It retains no record. */
public final class OutputStager<T> implements Operator<T> {
  private final String streamName;
  private final RecordPosition position;
  private final LongFunction<StagedRows<T>> rowsFactory;
  private StagedRows<T> openRows;

  /** The rows before the last barrier, to which read-only callbacks still add. */
  private @Nullable StagedRows<T> closedRows;

  public OutputStager(
      StagingContext context, OutputSchema<T> schema, int task, RecordPosition position) {
    streamName = schema.name();
    this.position = position;
    if (schema.isUpsert()) {
      UpsertCodec<T> codec = new UpsertCodec<>(schema);
      rowsFactory = checkpoint -> new StagedUpserts<>(context, task, checkpoint, codec);
    } else {
      rowsFactory = checkpoint -> new StagedRows.Appends<>(context, task, checkpoint, schema);
    }
    openRows = rowsFactory.apply(context.firstCheckpoint());
    context.spills().getBudget().registerBuffer();
  }

  @Override
  public void processRecord(T row) {
    try {
      if (position.isBehindBarrier)
        Objects.requireNonNull(closedRows).stageCallbackRow(row, position.callbackCount);
      else openRows.stageRow(row);
    } catch (Exception exception) {
      throw OperatorException.attributeTo(streamName, exception);
    }
  }

  /** Announces that only callbacks add to the open rows from now on. */
  public void beginBarrier() {
    openRows.beginBarrier();
  }

  /** Spills the open rows if they exceed a heap limit that has fallen. Blocks. */
  public void applyLowerLimit() {
    openRows.applyLowerLimit();
  }

  /** Starts the next checkpoint's rows. */
  public void closeRows() {
    closedRows = openRows;
    openRows = rowsFactory.apply(openRows.checkpoint + 1);
  }

  /** Returns the action that finishes the closed rows. */
  public Supplier<TaskOutput> detachRows() {
    StagedRows<T> rows = Objects.requireNonNull(closedRows);
    closedRows = null;
    return rows::finishRows;
  }
}
