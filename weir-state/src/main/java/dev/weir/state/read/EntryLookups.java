package dev.weir.state.read;

import dev.weir.state.snapshot.RunSet;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunLookup;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of one read in one snapshot, with their limits and their cost.
 *
 * <p>Invariant: after a lookup has failed, {@link #checkSuccess} fails too, so job code that
 * catches the exception cannot turn it into an absent entry.
 */
public final class EntryLookups {
  public static final int MAX_LOOKUP_COUNT = 10_000;
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** The blocks that a read may load if it must not block. */
  private static final int MAX_SHORT_READ_BLOCK_COUNT = 32;

  /** A read that must not block needs the snapshot store, or many blocks. */
  public static final class BlockingRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private BlockingRequiredException() {
      super("The read must be repeated on a thread that may block", null, false, false);
    }
  }

  /** Keeps the buffers of a lookup from one read to the next, unless they have grown large. */
  static final class ReusedLookup {
    private static final int MAX_RETAINED_BYTES = 32 << 10;

    private @Nullable TableReader reader;
    private @Nullable RunLookup lookup;

    private RunLookup getLookup(TableReader newReader) {
      if (lookup == null || !newReader.equals(reader)) lookup = new RunLookup(newReader);
      reader = newReader;
      return lookup;
    }

    void trimBuffers() {
      if (lookup != null && lookup.getBufferBytes() > MAX_RETAINED_BYTES) lookup = null;
    }
  }

  private final @Nullable SnapshotView view;
  private final boolean mayBlock;
  private SnapshotView.@Nullable Content content;
  private @Nullable RuntimeException failure;
  private int lookupCount;
  private int blockLookupCount;
  private int remoteLookupCount;
  private long valueBytes;

  /** {@code view} is null if the function has no snapshot for the key. */
  public EntryLookups(@Nullable SnapshotView view, boolean mayBlock) {
    this.view = view;
    this.mayBlock = mayBlock;
  }

  /** Returns the number of lookups that have read a block from the local caches. */
  public int getBlockLookupCount() {
    return blockLookupCount;
  }

  /** Returns the number of lookups that have needed the snapshot store. */
  public int getRemoteLookupCount() {
    return remoteLookupCount;
  }

  /** Throws the first exception of a lookup again. */
  public void checkSuccess() {
    if (failure != null) throw failure;
  }

  long getExpiredTime(int stateId) {
    return view == null ? Long.MIN_VALUE : getContent(view).getExpiredTime(stateId);
  }

  long getMinTime(int treeId) {
    return view == null
        ? Long.MAX_VALUE
        : RunSet.computeMinTime(getContent(view).runs().getRuns(treeId));
  }

  /** Returns the value of each key, or null for a key without one. Remote reads overlap. */
  List<byte @Nullable []> findValues(int treeId, List<EntryKey> keys, ReusedLookup reusedLookup) {
    checkSuccess();
    checkLookupCount(keys.size());
    lookupCount += keys.size();
    List<byte @Nullable []> values = Arrays.asList(new byte[keys.size()][]);
    if (view == null) return values;
    if (!mayBlock && blockLookupCount + keys.size() > MAX_SHORT_READ_BLOCK_COUNT)
      throw recordFailure(new BlockingRequiredException());
    List<Run> runs = getContent(view).runs().getRuns(treeId);
    try {
      RunLookup lookup = reusedLookup.getLookup(view.getReader());
      List<Integer> remoteIndexes = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        if (lookup.findEntry(runs, keys.get(index), /* readsRemotely= */ false)) {
          if (lookup.hasReadBlock()) blockLookupCount++;
          values.set(index, countBytes(copyValue(lookup)));
        } else {
          remoteIndexes.add(index);
        }
      }
      if (!remoteIndexes.isEmpty()) loadValues(view, runs, keys, remoteIndexes, values);
      return values;
    } catch (IOException exception) {
      throw recordFailure(new UncheckedIOException(exception));
    }
  }

  /** Fails if {@code addedCount} more lookups would exceed the limit. */
  void checkLookupCount(int addedCount) {
    if (lookupCount + addedCount <= MAX_LOOKUP_COUNT) return;
    throw recordFailure(
        new IllegalArgumentException(
            "The read needs more than %d lookups of state".formatted(MAX_LOOKUP_COUNT)));
  }

  private void loadValues(
      SnapshotView snapshot,
      List<Run> runs,
      List<EntryKey> keys,
      List<Integer> indexes,
      List<byte @Nullable []> values)
      throws IOException {
    if (!mayBlock) throw recordFailure(new BlockingRequiredException());
    List<ReadAhead.SizedRead<RunLookup>> reads = new ArrayList<>();
    for (int index : indexes) {
      reads.add(
          new ReadAhead.SizedRead<>(
              1,
              () -> {
                RunLookup lookup = new RunLookup(snapshot.getReader());
                var _ = lookup.findEntry(runs, keys.get(index), /* readsRemotely= */ true);
                return lookup;
              }));
    }
    var results = new ReadAhead<>(reads, Long.MAX_VALUE, snapshot.getPrefetchExecutor());
    for (int index : indexes) {
      remoteLookupCount++;
      values.set(index, countBytes(copyValue(results.takeResult())));
    }
  }

  private static byte @Nullable [] copyValue(RunLookup lookup) {
    int length = lookup.getValueLength();
    return length < 0 ? null : Arrays.copyOf(lookup.getValue(), length);
  }

  private byte @Nullable [] countBytes(byte @Nullable [] value) {
    if (value != null) valueBytes += value.length;
    if (valueBytes <= MAX_VALUE_BYTES) return value;
    throw recordFailure(
        new IllegalArgumentException(
            "The read needs more than %d bytes of state".formatted(MAX_VALUE_BYTES)));
  }

  private SnapshotView.Content getContent(SnapshotView snapshot) {
    if (content == null) content = snapshot.findContent();
    if (content != null) return content;
    if (!mayBlock) throw recordFailure(new BlockingRequiredException());
    try {
      remoteLookupCount++;
      content = snapshot.loadContent();
      return content;
    } catch (IOException exception) {
      throw recordFailure(new UncheckedIOException(exception));
    }
  }

  private RuntimeException recordFailure(RuntimeException exception) {
    if (failure == null) failure = exception;
    return exception;
  }
}
