package dev.weir.state.store;

import dev.weir.state.snapshot.SnapshotWriter;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunLookup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The task thread's reads of the cold tier. Each result is valid until the next call. */
final class ColdReader {
  private final SnapshotWriter writer;
  private final Executor executor;
  private @Nullable RunLookup lookup;
  private @Nullable CompletableFuture<?> pendingLoad;

  ColdReader(SnapshotWriter writer, Executor executor) {
    this.writer = writer;
    this.executor = executor;
  }

  List<Run> getRuns(int treeId) {
    return writer.getRunSet().getRuns(treeId);
  }

  /** Returns the sequence number up to which rows can be read back. */
  int getDurableSequence() {
    return writer.getRunSet().getSequence();
  }

  /**
   * Looks up {@code key}. If that needs a remote read and {@code blocks} is false, it starts a load
   * that fills the caches, and returns null.
   */
  @Nullable RunLookup findEntry(int treeId, EntryKey key, boolean blocks) {
    if (lookup == null) lookup = new RunLookup(writer.getReader());
    if (lookUpEntry(lookup, treeId, key, blocks)) return lookup;
    EntryKey copy = new EntryKey();
    copy.copyFrom(key);
    CompletableFuture<?> load =
        CompletableFuture.runAsync(
            () -> lookUpEntry(new RunLookup(writer.getReader()), treeId, copy, true), executor);
    pendingLoad = pendingLoad == null ? load : CompletableFuture.allOf(pendingLoad, load);
    return null;
  }

  private boolean lookUpEntry(RunLookup target, int treeId, EntryKey key, boolean readsRemotely) {
    return readWithRetry(() -> target.findEntry(getRuns(treeId), key, readsRemotely));
  }

  /** Scans a tree from {@code startKey} or a little earlier, and blocks for remote reads. */
  MergeCursor scanTree(int treeId, EntryKey startKey, int bufferBytes) throws IOException {
    return new MergeCursor(writer.getReader(), getRuns(treeId), startKey, bufferBytes);
  }

  /** Runs {@code read}, which must get the current runs itself. */
  <T> T readWithRetry(ReadAhead.Read<T> read) {
    while (true) {
      int sequence = getDurableSequence();
      try {
        return read.readValue();
      } catch (IOException e) {
        // After another snapshot, the collector may have deleted a table of the previous one.
        if (sequence == getDurableSequence()) throw new UncheckedIOException(e);
      }
    }
  }

  @Nullable CompletableFuture<?> takePendingLoad() {
    CompletableFuture<?> load = pendingLoad;
    if (load != null) pendingLoad = null;
    return load;
  }
}
