package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.runtime.spill.RecordBuffers;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Keeps the last row of each key in a table, and encodes it for the sink after the barrier. The
 * only row of a read-only callback is encoded for the sink at once, unless the table may have its
 * key: the key columns determine the function's key, so no later row can replace it.
 *
 * <p>Invariant: no key is both in {@link #builder} and in the table or its runs.
 */
final class StagedUpserts<T> extends StagedRows<T> {
  private static final int MAX_PENDING_BYTES = 4 << 10;

  private final UpsertCodec<T> codec;
  private final ChunkBuilder<ColumnValues> builder;
  private final ColumnValues values;

  /** Rows enter the table in batches, so that their cache misses overlap. */
  private ByteArrayOutput pendingRows = new ByteArrayOutput(0);

  private final long maxPendingBytes;
  private final UpsertRuns runs;
  private UpsertTable table = new UpsertTable();

  /** The largest size of {@link #table}, which the intake gate has counted. */
  private long peakTableBytes = table.getByteCount();

  private boolean isAtBarrier;

  /** The callback of the latest row, or 0. */
  private long lastCallbackNumber;

  /** Whether {@link #values} is that callback's only row so far, and is stored nowhere else. */
  private boolean hasHeldRow;

  /** Whether the table had rows before the first callback. */
  private boolean hasEarlierRows;

  StagedUpserts(StagingContext context, int task, long checkpoint, UpsertCodec<T> codec) {
    super(context, task, checkpoint);
    this.codec = codec;
    builder = createBuilder(codec.getDecodedSchema());
    values = codec.createDecodedRow();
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
    addToTable(codec.readRow(row, values));
  }

  @Override
  void stageCallbackRow(T row, long callbackNumber) {
    if (callbackNumber == lastCallbackNumber) {
      if (hasHeldRow) addToTable(values);
      hasHeldRow = false;
      stageRow(row);
      return;
    }
    if (lastCallbackNumber == 0) indexEarlierRows();
    releaseHeldRow();
    lastCallbackNumber = callbackNumber;
    // A held row is not accounted for.
    hasHeldRow = countCharacters(codec.readRow(row, values)) < maxPendingBytes;
    if (!hasHeldRow) addToTable(values);
  }

  private static long countCharacters(ColumnValues row) {
    long count = 0;
    for (String text : row.strings) count += text.length();
    return count;
  }

  private void indexEarlierRows() {
    addPendingRows();
    table.indexDeferredRows();
    hasEarlierRows = !table.isEmpty();
  }

  private void releaseHeldRow() {
    if (!hasHeldRow) return;
    hasHeldRow = false;
    if (!runs.isEmpty() || (hasEarlierRows && hasTableKey(values))) {
      addToTable(values);
    } else {
      builder.appendRow(values);
      spillExcessRows();
    }
  }

  private boolean hasTableKey(ColumnValues row) {
    int offset = pendingRows.getLength();
    codec.encodeKey(row, pendingRows);
    boolean hasKey = table.hasKey(pendingRows.getArray(), offset);
    pendingRows.truncateTo(offset);
    return hasKey;
  }

  private void addToTable(ColumnValues row) {
    codec.encodeRow(row, pendingRows);
    if (pendingRows.getLength() < maxPendingBytes) return;
    Arrays.fill(row.strings, ""); // Releases large values.
    addPendingRows();
  }

  private void addPendingRows() {
    if (pendingRows.getLength() == 0) return;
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
    if (tableBytes > UpsertTable.MAX_BYTES) spillTable();
    else spillExcessRows();
  }

  /** Spills the smaller of the table and the chunks only if the other one is not enough. */
  @Override
  void spillExcessRows() {
    while (mustSpill(table.getByteCount() + builder.getByteCount())) {
      if (builder.getByteCount() > 0
          && (table.isEmpty() || builder.getByteCount() > table.getByteCount())) {
        spillBuilder();
      } else if (!table.isEmpty()) {
        spillTable();
      } else {
        return;
      }
      repeatReport();
    }
  }

  private void spillBuilder() {
    spillChunks(builder);
    reportBytes(table.getByteCount());
  }

  private void spillTable() {
    runs.spillTable(table);
    table = new UpsertTable();
    peakTableBytes = table.getByteCount();
    reportBytes(builder.getByteCount());
  }

  @Override
  TaskOutput finishRows() {
    beginBarrier();
    releaseHeldRow();
    addPendingRows();
    ObjIntConsumer<byte[]> rowWriter =
        (bytes, offset) -> {
          builder.appendRow(codec.decodeRow(bytes, offset, values));
          if (mustSpill(table.getByteCount() + builder.getByteCount())
              && builder.getByteCount() > context.spills().getBudget().getShareBytes())
            spillBuilder();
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
