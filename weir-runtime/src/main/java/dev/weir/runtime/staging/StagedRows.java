package dev.weir.runtime.staging;

import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.spill.BufferBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/**
 * One task's rows of one output stream and checkpoint. One thread uses it at a time.
 *
 * <p>Invariant: while the job's staged output exceeds its heap limit, a call returns with at most
 * the buffer's share and one block on the heap. It blocks to spill the rest.
 */
abstract sealed class StagedRows<T> permits StagedRows.Appends, StagedUpserts {
  final StagingContext context;
  final long checkpoint;
  private final int task;
  private boolean hasSpilled;
  private long reportedBytes;
  private long nextReportBytes;

  StagedRows(StagingContext context, int task, long checkpoint) {
    this.context = context;
    this.task = task;
    this.checkpoint = checkpoint;
  }

  abstract void stageRow(T row);

  /**
   * Stages a row of the read-only checkpoint callback {@code callbackNumber}, which is positive.
   * Each key of the function has at most one such callback, and only their rows follow.
   */
  void stageCallbackRow(T row, long callbackNumber) {
    stageRow(row);
  }

  /** Spills the rows if the class's invariant requires it. */
  abstract void spillExcessRows();

  /** Restores the invariant after the heap limit has fallen, since no further row may come. */
  final void applyLowerLimit() {
    repeatReport();
    spillExcessRows();
  }

  /** Makes the next {@link #mustSpill} check the limit, however little the rows have grown. */
  final void repeatReport() {
    nextReportBytes = 0;
  }

  /** Announces that only checkpoint callbacks add rows from now on. */
  void beginBarrier() {}

  /** Encodes the remaining rows, off the task's thread. */
  abstract TaskOutput finishRows();

  /** Accounts for the {@code heapBytes} that the rows take, and returns whether they must spill. */
  final boolean mustSpill(long heapBytes) {
    return heapBytes >= nextReportBytes
        && reportBytes(heapBytes)
        && heapBytes > context.spills().getBudget().getShareBytes();
  }

  /** Returns whether the job's staged output exceeds its heap limit. */
  final boolean reportBytes(long heapBytes) {
    BufferBudget budget = context.spills().getBudget();
    long addedBytes = heapBytes - reportedBytes;
    reportedBytes = heapBytes;
    nextReportBytes = heapBytes + budget.getBlockBytes();
    return context.stagedOutput().addHeldBytes(addedBytes);
  }

  final void spillChunks(ChunkBuilder<?> builder) {
    hasSpilled = true;
    try {
      context
          .stagedOutput()
          .getSpilledOutput(checkpoint)
          .spillChunks(
              () -> context.spills().createName(checkpoint, "output"), builder.takeChunks());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** The chunks stay accounted for until they are uploaded. */
  final TaskOutput takeOutput(ChunkBuilder<?> builder) {
    List<Chunk> chunks = builder.takeChunks();
    reportBytes(Chunk.countBytes(chunks));
    return new TaskOutput(hasSpilled ? chunks : builder.gatherSparseChunks(chunks));
  }

  final <R> ChunkBuilder<R> createBuilder(OutputSchema<R> schema) {
    int shardCount = Objects.requireNonNull(context.shardCounts().get(schema.name()));
    int taskShard = (int) ((long) task * shardCount / context.parallelism());
    return new ChunkBuilder<>(context.encoderFactory(), schema, checkpoint, shardCount, taskShard);
  }

  /** Encodes each row for the sink at once. */
  static final class Appends<T> extends StagedRows<T> {
    private final ChunkBuilder<T> builder;

    Appends(StagingContext context, int task, long checkpoint, OutputSchema<T> schema) {
      super(context, task, checkpoint);
      builder = createBuilder(schema);
    }

    @Override
    void stageRow(T row) {
      int chunkBytes = builder.appendRow(row);
      if (chunkBytes > 0) context.gate().addStagedBytes(checkpoint, chunkBytes);
      spillExcessRows();
    }

    @Override
    void spillExcessRows() {
      if (!mustSpill(builder.getByteCount())) return;
      context.gate().addStagedBytes(checkpoint, builder.finishChunks());
      spillChunks(builder);
      reportBytes(0);
    }

    @Override
    TaskOutput finishRows() {
      return takeOutput(builder);
    }
  }
}
