package dev.weir.runtime.spill;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.Checksums;
import dev.weir.state.table.LargeValueLimit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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
  private final AtomicLong nameCount;
  private final LargeValueLimit mergeLimit;

  /** Null unless this is a store of {@link #createScratchStore}. */
  private final @Nullable List<String> scratchNames;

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
    nameCount = new AtomicLong();
    mergeLimit = new LargeValueLimit();
    scratchNames = null;
  }

  private SpillStore(SpillStore parent) {
    objects = parent.objects;
    retrier = parent.retrier;
    budget = parent.budget;
    namer = parent.namer;
    workerIndex = parent.workerIndex;
    nameCount = parent.nameCount;
    mergeLimit = parent.mergeLimit;
    scratchNames = new ArrayList<>();
  }

  /**
   * Returns a store for one thread that can do without it. A write that fails is not repeated, but
   * throws {@link SpillRefusedException}.
   */
  public SpillStore createScratchStore() {
    return new SpillStore(this);
  }

  /** Deletes what a scratch store has written, except {@code keptNames}. */
  public void deleteScratchObjects(Set<String> keptNames) {
    List<String> names =
        Objects.requireNonNull(scratchNames).stream()
            .filter(name -> !keptNames.contains(name))
            .toList();
    try {
      if (!names.isEmpty()) objects.deleteObjects(names);
    } catch (IOException _) {
      // The garbage collector deletes them after the publication.
    }
  }

  /** Stores an object for data of {@code checkpoint}, and returns its name. */
  public String writeObject(long checkpoint, String kind, byte[] bytes) throws IOException {
    String firstName = createName(checkpoint, kind);
    List<String> triedNames = scratchNames;
    if (triedNames == null) return retrier.uploadObject(objects, firstName, bytes);
    UploadNames names = new UploadNames(firstName);
    try {
      return objects.uploadObject(
          () -> {
            triedNames.add(names.get());
            return triedNames.getLast();
          },
          bytes);
    } catch (IOException failure) {
      throw new SpillRefusedException(failure);
    }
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
          writeObject(checkpoint, kind, bytes),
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
