package dev.weir.state.snapshot;

import dev.weir.state.StoreSpec;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunWriter;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges runs of one tree in the background, across any number of checkpoints.
 *
 * <p>Invariant: it writes only reserved names, which every snapshot lists from the one that planned
 * it to the one that adopts or abandons it. So the collector cannot delete an output that a later
 * snapshot references.
 */
final class Compaction implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Compaction.class);
  private static final int MAX_PUT_ATTEMPTS = 8;

  /** An upper bound of an entry's header and its share of the indexes, without a separator. */
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 48;

  enum Phase {
    RUNNING,
    FINISHED,
    ABANDONED
  }

  private final StoreSpec spec;
  private final TableSizes sizes;
  private final LocalCopies localCopies;
  private final AtomicLong uploadedBytes;
  private final List<Run> inputs;
  private final List<String> reservedNames;
  private final boolean dropsTombstones;
  private final long expiredTime;
  private volatile Phase phase = Phase.RUNNING;
  private volatile @Nullable Run output;

  Compaction(
      StoreSpec spec,
      TableSizes sizes,
      LocalCopies localCopies,
      AtomicLong uploadedBytes,
      String namePrefix,
      List<Run> inputs,
      List<Run> treeRuns,
      long expiredTime) {
    this.spec = spec;
    this.sizes = sizes;
    this.localCopies = localCopies;
    this.uploadedBytes = uploadedBytes;
    this.inputs = List.copyOf(inputs);
    this.expiredTime = expiredTime;
    int maxSequence = inputs.getFirst().getMaxSequence();
    dropsTombstones =
        treeRuns.stream()
            .allMatch(run -> run.getMinSequence() > maxSequence || inputs.contains(run));
    long maxBytes =
        inputs.stream()
            .mapToLong(
                run -> 2 * run.getEntryBytes() + run.getEntryCount() * MAX_ENTRY_OVERHEAD_BYTES)
            .sum();
    int maxTableCount = Math.toIntExact(maxBytes / sizes.tableBytes() + 1);
    reservedNames = IntStream.range(0, maxTableCount).mapToObj(i -> namePrefix + i).toList();
  }

  List<Run> getInputs() {
    return inputs;
  }

  List<String> getReservedNames() {
    return reservedNames;
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns the result once it is {@link Phase#FINISHED}; null if no entry is left. */
  @Nullable Run getOutput() {
    return output;
  }

  void abandonCompaction() {
    phase = Phase.ABANDONED;
  }

  @Override
  public void run() {
    try {
      if (phase == Phase.RUNNING) mergeRuns();
    } catch (IOException e) {
      if (phase == Phase.RUNNING) {
        LOG.warn("Compaction of {} failed and will be retried: {}", spec.taskName(), e.toString());
      }
    } finally {
      if (phase == Phase.RUNNING) phase = Phase.ABANDONED;
    }
  }

  private void mergeRuns() throws IOException {
    Run newest = inputs.getFirst();
    RunWriter writer =
        new RunWriter(
            newest.getTreeId(),
            spec.keyGroups(),
            newest.isDense(),
            sizes,
            RunSet.estimateOwnBytes(inputs),
            reservedNames::get,
            this::storeTable);
    MergeCursor cursor = new MergeCursor(localCopies.getReader(), inputs);
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      if (phase != Phase.RUNNING) return;
      int length = entry.getValueLength();
      if ((length < 0 && dropsTombstones)
          || StateDescriptor.isExpired(entry.getKey().getTime(), expiredTime)) {
        continue;
      }
      int offset = writer.addEntry(entry.getKey(), entry.getSequence(), length);
      if (length > 0) {
        System.arraycopy(
            entry.getBytes(), entry.getValueOffset(), writer.getBlockBytes(), offset, length);
      }
    }
    output = writer.finishRun();
    phase = Phase.FINISHED;
  }

  private void storeTable(String name, byte[] bytes, int length) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        spec.objects().putObject(name, bytes, 0, length);
        break;
      } catch (IOException e) {
        if (attempt == MAX_PUT_ATTEMPTS || phase != Phase.RUNNING) throw e;
      }
    }
    uploadedBytes.addAndGet(length);
    localCopies.writeCopy(name, bytes, length);
  }
}
