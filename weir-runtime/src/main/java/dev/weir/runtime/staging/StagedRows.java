package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.spill.RecordBuffers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * One task's rows of one output stream and checkpoint. One thread uses it at a time.
 *
 * <p>Invariant: while the job's staged output exceeds its heap limit, a call returns with at most
 * the buffer's share and one block on the heap. It blocks to spill the rest.
 */
abstract sealed class StagedRows<T> {
  final StagingContext context;
  final long checkpoint;
  private final int task;
  private boolean hasSpilled;
  private long reportedBytes;
  private long nextReportBytes;

  private StagedRows(StagingContext context, int task, long checkpoint) {
    this.context = context;
    this.task = task;
    this.checkpoint = checkpoint;
  }

  abstract void stageRow(T row);

  /** Spills the rows if the class's invariant requires it. */
  abstract void spillExcessRows();

  /** Restores the invariant after the heap limit has fallen, since no further row may come. */
  final void applyLowerLimit() {
    nextReportBytes = 0;
    spillExcessRows();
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
    return new ChunkBuilder<>(context.sink(), schema, checkpoint, shardCount, taskShard);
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

  /** Keeps the last row of each key, and encodes it for the sink after the barrier. */
  static final class Upserts<T> extends StagedRows<T> {
    private static final int MAX_PENDING_BYTES = 4 << 10;

    private final UpsertCodec<T> codec;

    /** Rows enter the table in batches, so that their cache misses overlap. */
    private ByteArrayOutput pendingRows = new ByteArrayOutput(0);

    private final long maxPendingBytes;
    private final UpsertRuns runs;
    private UpsertTable table = new UpsertTable();

    /** The largest size of {@link #table}, which the intake gate has counted. */
    private long peakTableBytes = table.getByteCount();

    private boolean isAtBarrier;

    Upserts(StagingContext context, int task, long checkpoint, UpsertCodec<T> codec) {
      super(context, task, checkpoint);
      this.codec = codec;
      maxPendingBytes = Math.min(MAX_PENDING_BYTES, context.spills().getBudget().getBlockBytes());
      runs = new UpsertRuns(context.spills(), checkpoint);
    }

    /** The keys of later rows are looked up off the task's thread. */
    @Override
    void beginBarrier() {
      isAtBarrier = true;
    }

    @Override
    void stageRow(T row) {
      codec.encodeRow(row, pendingRows);
      if (pendingRows.getLength() >= maxPendingBytes) addPendingRows();
    }

    private void addPendingRows() {
      if (isAtBarrier) {
        table.deferRows(pendingRows);
      } else {
        table.putRows(pendingRows);
      }
      pendingRows = RecordBuffers.recycleBuffer(pendingRows);
      long tableBytes = table.getByteCount();
      if (!isAtBarrier && tableBytes > peakTableBytes) {
        context.gate().addStagedBytes(checkpoint, tableBytes - peakTableBytes);
        peakTableBytes = tableBytes;
      }
      spillExcessRows();
    }

    @Override
    void spillExcessRows() {
      long tableBytes = table.getByteCount();
      if (mustSpill(tableBytes) || tableBytes > UpsertTable.MAX_BYTES) spillTable();
    }

    private void spillTable() {
      runs.spillTable(table);
      table = new UpsertTable();
      peakTableBytes = table.getByteCount();
      reportBytes(0);
    }

    @Override
    TaskOutput finishRows() {
      beginBarrier();
      if (pendingRows.getLength() > 0) addPendingRows();
      ChunkBuilder<ColumnValues> builder = createBuilder(codec.getDecodedSchema());
      ColumnValues row = codec.createDecodedRow();
      ObjIntConsumer<byte[]> rowWriter =
          (bytes, offset) -> {
            builder.appendRow(codec.decodeRow(bytes, offset, row));
            if (!mustSpill(table.getByteCount() + builder.getByteCount())) return;
            if (builder.getByteCount() <= context.spills().getBudget().getShareBytes()) return;
            spillChunks(builder);
            reportBytes(table.getByteCount());
          };
      if (runs.isEmpty()) {
        table.drainRows(rowWriter);
      } else {
        spillTable();
        runs.drainRows(rowWriter);
      }
      table = new UpsertTable();
      return takeOutput(builder);
    }
  }
}
