package dev.weir.state.snapshot;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.StoreSpec;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunWriter;
import dev.weir.state.table.TableLocation;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges runs of one tree in <em>steps</em>, across any number of checkpoints. A step writes the
 * next key range in the background; between steps a compaction holds no buffer. Only the upload of
 * a snapshot calls its methods, except {@link #abandonCompaction}.
 *
 * <p>Invariant: it writes only reserved names, which every snapshot lists from the one that planned
 * the step to the one that adopts or abandons the compaction. So the collector cannot delete an
 * output that a later snapshot references. An <em>inline</em> step writes nothing: the snapshot
 * that adopts its result stores it among its own small tables.
 */
final class Compaction {
  private static final Logger LOG = LoggerFactory.getLogger(Compaction.class);
  private static final int MAX_UPLOAD_TRY_COUNT = 8;

  /** An upper bound of an entry's header and its share of the indexes, without a separator. */
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 48;

  /** What the compactions of one store share. */
  record Context(
      StoreSpec spec,
      TableSizes sizes,
      LocalCopies localCopies,
      AtomicLong uploadedBytes,
      DroppedStates droppedStates) {}

  private final Context context;
  private final List<Run> inputs;
  private final boolean dropsTombstones;
  private final long expiredTime;
  private final @Nullable ErasedKey erasedKey;
  private final List<Run> outputs = new ArrayList<>();

  /** The tables of an inline step. The offset of each one's location is its index here. */
  private List<byte[]> inlineTables = List.of();

  private @Nullable EntryKey nextKey;
  private @Nullable Step step;
  private boolean isFinished;
  private volatile boolean isAbandoned;

  Compaction(Context context, List<Run> inputs, List<Run> treeRuns, long expiredTime) {
    this(context, inputs, treeRuns, expiredTime, null);
  }

  Compaction(
      Context context,
      List<Run> inputs,
      List<Run> treeRuns,
      long expiredTime,
      @Nullable ErasedKey erasedKey) {
    this.erasedKey = erasedKey;
    this.context = context;
    this.inputs = List.copyOf(inputs);
    this.expiredTime = expiredTime;
    int maxSequence = inputs.getFirst().getMaxSequence();
    dropsTombstones =
        treeRuns.stream()
            .allMatch(run -> run.getMinSequence() > maxSequence || inputs.contains(run));
  }

  List<Run> getInputs() {
    return inputs;
  }

  int getTreeId() {
    return inputs.getFirst().getTreeId();
  }

  List<String> listReservedNames() {
    List<String> names = new ArrayList<>();
    RunSet.listTables(outputs).forEach(table -> names.add(table.getObjectName()));
    if (step != null) names.addAll(step.reservedNames);
    return names;
  }

  long estimateRemainingBytes() {
    return Math.max(1, RunSet.estimateOwnBytes(inputs) - RunSet.estimateOwnBytes(outputs));
  }

  boolean hasStep() {
    return step != null;
  }

  boolean isFinished() {
    return isFinished;
  }

  /**
   * Takes over the result of the step if it has ended. After a failure, the next one repeats it.
   */
  void collectStep() {
    if (step == null || !step.hasEnded) return;
    if (step.hasSucceeded) {
      if (step.output != null) outputs.add(step.output);
      inlineTables = step.inlineTables;
      nextKey = step.endKey;
      isFinished = nextKey == null;
    }
    step = null;
  }

  /** Returns the result of a finished compaction: one run, or none if no entry is left. */
  List<Run> takeResult(SnapshotObjects objects) {
    if (outputs.isEmpty()) return List.of();
    Run run = Run.concatenateRuns(outputs);
    return List.of(
        inlineTables.isEmpty()
            ? run
            : run.mapLocations(
                location -> objects.addInlineTable(inlineTables.get(location.offset()))));
  }

  /**
   * Returns whether an inline step may do all of this compaction. A packed run stays for the whole
   * retention, and would keep its bundle for as long.
   */
  boolean canBeInline() {
    return nextKey == null && !inputs.getFirst().isDense();
  }

  Runnable planInlineStep() {
    step = new Step(List.of(), null, Long.MAX_VALUE, estimateRemainingBytes());
    return step;
  }

  boolean hasInlineStep() {
    return step != null && step.isInline();
  }

  /**
   * Reserves names for a step that writes about {@code maxBytes} or less. The caller runs it once a
   * stored root lists them.
   */
  Step planStep(String namePrefix, long maxBytes) {
    long maxOutputBytes =
        inputs.stream()
            .mapToLong(
                run -> 2 * run.getEntryBytes() + run.getEntryCount() * MAX_ENTRY_OVERHEAD_BYTES)
            .sum();
    int maxTableCount =
        Math.toIntExact(Math.min(maxBytes, maxOutputBytes) / context.sizes().tableBytes() + 2);
    List<String> names = IntStream.range(0, maxTableCount).mapToObj(i -> namePrefix + i).toList();
    step = new Step(names, nextKey, maxBytes, Math.min(maxBytes, estimateRemainingBytes()));
    return step;
  }

  /** Does the remaining work in the upload of the snapshot that adopts the result. */
  void runToEnd(String namePrefix) throws IOException {
    Step lastStep = planStep(namePrefix, Long.MAX_VALUE);
    try {
      lastStep.mergeRuns();
    } finally {
      lastStep.hasEnded = true;
      collectStep();
    }
    if (!isFinished)
      throw new IOException("The store of %s is closed".formatted(context.spec().taskName()));
  }

  void abandonCompaction() {
    isAbandoned = true;
  }

  /** Its results are visible to other threads once {@link #hasEnded} is set. */
  final class Step implements Runnable {
    private final List<String> reservedNames;
    private final @Nullable EntryKey startKey;
    private final long maxBytes;
    private final long expectedBytes;
    private final List<byte[]> inlineTables = new ArrayList<>();
    private final ByteArrayOutput keptValue = new ByteArrayOutput(0);
    private @Nullable Run output;

    /** The first key that is left for the next step, or null if there is none. */
    private @Nullable EntryKey endKey;

    private boolean hasSucceeded;
    private volatile boolean hasEnded;

    Step(
        List<String> reservedNames,
        @Nullable EntryKey startKey,
        long maxBytes,
        long expectedBytes) {
      this.reservedNames = reservedNames;
      this.startKey = startKey;
      this.maxBytes = maxBytes;
      this.expectedBytes = expectedBytes;
    }

    boolean isInline() {
      return reservedNames.isEmpty();
    }

    @Override
    public void run() {
      try {
        if (!isAbandoned) mergeRuns();
      } catch (IOException e) {
        if (!isAbandoned) {
          LOG.warn(
              "Compaction of {} failed and will be retried: {}",
              context.spec().taskName(),
              e.toString());
        }
      } finally {
        hasEnded = true;
      }
    }

    private void mergeRuns() throws IOException {
      RunWriter writer =
          new RunWriter(
              getTreeId(),
              context.spec().keyGroups(),
              inputs.getFirst().isDense(),
              context.sizes(),
              expectedBytes,
              isInline() ? _ -> "" : reservedNames::get,
              (name, bytes, length, _) ->
                  isInline() ? retainTable(bytes, length) : storeTable(name, bytes, length));
      MergeCursor cursor = new MergeCursor(context.localCopies().getReader(), inputs, startKey);
      BlockCursor entry = cursor.readNextEntry();
      while (entry != null && startKey != null && entry.getKey().compareKey(startKey) < 0) {
        entry = cursor.readNextEntry();
      }
      for (; entry != null && writer.getByteCount() < maxBytes; entry = cursor.readNextEntry()) {
        if (isAbandoned) return;
        copyEntry(entry, writer);
      }
      if (entry != null) {
        endKey = new EntryKey();
        endKey.copyFrom(entry.getKey());
      }
      output = writer.finishRun();
      hasSucceeded = true;
    }

    private void copyEntry(BlockCursor entry, RunWriter writer) throws IOException {
      byte[] bytes = entry.getBytes();
      int valueOffset = entry.getValueOffset();
      int length = entry.getValueLength();
      if (context.droppedStates().isInKeyTree() && getTreeId() == Run.KEY_TREE) {
        keptValue.truncateTo(0);
        length =
            context
                .droppedStates()
                .copyValue(entry.getKey(), bytes, valueOffset, length, keptValue);
        bytes = keptValue.getArray();
        valueOffset = 0;
      }
      if ((length < 0 && dropsTombstones)
          || (erasedKey != null
              && erasedKey.coversEntry(
                  getTreeId(), entry.getKey(), entry.getSequence(), length < 0))
          || StateDescriptor.isExpired(entry.getKey().getTime(), expiredTime)) {
        return;
      }
      int offset = writer.addEntry(entry.getKey(), entry.getSequence(), length);
      if (length > 0) System.arraycopy(bytes, valueOffset, writer.getBlockBytes(), offset, length);
    }

    private TableLocation retainTable(byte[] bytes, int length) {
      inlineTables.add(Arrays.copyOf(bytes, length));
      return TableLocation.createInline(inlineTables.size() - 1);
    }

    private TableLocation storeTable(String name, byte[] bytes, int length) throws IOException {
      UploadNames names = new UploadNames(name);
      for (int tryCount = 1; ; tryCount++) {
        try {
          TableLocation location =
              new TableLocation(context.spec().objects().uploadObject(names, bytes, length), 0);
          context.uploadedBytes().addAndGet(length);
          context.localCopies().writeCopy(location, bytes, length);
          return location;
        } catch (IOException e) {
          if (tryCount == MAX_UPLOAD_TRY_COUNT || isAbandoned) throw e;
        }
      }
    }
  }
}
