package dev.weir.runtime.spill;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import dev.weir.state.table.LargeValueLimit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stores what one attempt on one worker spills. Thread-safe. Each call blocks through outages of
 * the snapshot store, which is the backpressure on a function that emits without returning.
 *
 * <p>Invariant: a block is named for the checkpoint that cannot be acknowledged until the block was
 * read back. So the garbage collector deletes it after that checkpoint is saved, and no earlier.
 */
public final class SpillStore {
  /** One stored object. */
  record Block(String object, int length, int checksum) {}

  private final ObjectStore objects;
  private final Retrier retrier;
  private final BufferBudget budget;
  private final ObjectNames.Namer namer;
  private final int workerIndex;
  private final AtomicLong nameCount = new AtomicLong();
  private final LargeValueLimit mergeLimit = new LargeValueLimit();

  /** Creates a store whose object names contain {@code workerIndex}. */
  public SpillStore(
      ObjectStore objects,
      Retrier retrier,
      BufferBudget budget,
      ObjectNames.Namer namer,
      int workerIndex) {
    this.objects = objects;
    this.retrier = retrier;
    this.budget = budget;
    this.namer = namer;
    this.workerIndex = workerIndex;
  }

  public BufferBudget getBudget() {
    return budget;
  }

  /** A merge keeps its permit through an outage, so it shares this limit with no other job. */
  public LargeValueLimit getMergeLimit() {
    return mergeLimit;
  }

  /** Returns a new object name for data of {@code checkpoint}. */
  public String createName(long checkpoint, String kind) {
    return namer.createName(
        checkpoint, "spilled-" + kind + "-" + workerIndex + "-" + nameCount.getAndIncrement());
  }

  /** Stores the snapshot of a {@link dev.weir.state.KeyedStore#beginSpill}. */
  public void uploadState(PendingSnapshot snapshot) throws IOException {
    retrier.callUntilSuccess("write to the snapshot store", snapshot::uploadSnapshot);
  }

  Block writeBlock(long checkpoint, String kind, byte[] bytes) {
    try {
      return new Block(
          retrier.uploadObject(objects, createName(checkpoint, kind), bytes),
          bytes.length,
          Checksums.computeChecksum(bytes, 0, bytes.length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  byte[] readBlock(Block block) {
    try {
      return retrier.callUntilSuccess("read spilled data", () -> readVerified(block));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] readVerified(Block block) throws IOException {
    byte[] bytes = objects.getRange(block.object(), 0, block.length());
    if (Checksums.computeChecksum(bytes, 0, bytes.length) != block.checksum())
      throw new CorruptObjectException(block.object(), "the checksum does not match");
    return bytes;
  }
}
