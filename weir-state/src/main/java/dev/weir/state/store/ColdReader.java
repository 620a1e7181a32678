package dev.weir.state.store;

import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotWriter;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunLookup;
import dev.weir.state.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The task thread's reads of the cold tier. Each result is valid until the next call. */
final class ColdReader {
  /** Further lookups share a job with their neighbors, which often need the same block. */
  private static final int MAX_JOBS_PER_LOAD = 16;

  /** Each waiting record may hold this much heap. Larger results are only in the caches. */
  private static final int MAX_RETAINED_VALUE_BYTES = 2048;

  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** A table has an index of its sections, and each section has one of its blocks. */
  private static final int INDEX_LEVEL_COUNT = 2;

  private record MissingEntry(int treeId, EntryKey key) {
    EntryId createId() {
      return new EntryId(treeId, ByteBuffer.wrap(key.getBytes(), 0, key.getLength()));
    }
  }

  /**
   * The heap for the values of one load. Thread-safe.
   *
   * @param requiredEntry needs no reservation. If it is null, the lookups continue beyond the
   *     limit, for the caches
   */
  private record LoadLimit(AtomicLong freeBytes, @Nullable MissingEntry requiredEntry) {
    LoadLimit(long limitBytes, @Nullable MissingEntry requiredEntry) {
      this(new AtomicLong(limitBytes), requiredEntry);
    }

    boolean skipsEntry(MissingEntry entry) {
      return requiredEntry != null && !entry.equals(requiredEntry) && freeBytes.get() < 0;
    }

    boolean reserveBytes(MissingEntry entry, int byteCount) {
      return freeBytes.addAndGet(-byteCount) >= 0 || entry.equals(requiredEntry);
    }
  }

  private record EntryId(int treeId, ByteBuffer key) {}

  /** The result of a lookup; {@code valueLength} is -1 if the key has no value. */
  @SuppressWarnings("ArrayRecordComponent")
  record LoadedEntry(int treeId, EntryKey key, byte[] value, int valueLength) {}

  private final SnapshotWriter writer;
  private final Executor executor;
  private final Executor readAheadExecutor;
  private final List<MissingEntry> missingEntries = new ArrayList<>();
  private final Queue<BackgroundRead<List<LoadedEntry>>> completedLoads =
      new ConcurrentLinkedQueue<>();
  private final Map<EntryId, CompletableFuture<?>> runningLoads = new ConcurrentHashMap<>();
  private final Map<Table, CompletableFuture<?>> runningIndexReads = new ConcurrentHashMap<>();
  private @Nullable RunLookup lookup;

  ColdReader(SnapshotWriter writer, Executor executor, Executor readAheadExecutor) {
    this.readAheadExecutor = readAheadExecutor;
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
   * Looks up {@code key}. If that needs a remote read and {@code blocks} is false, it leaves that
   * to {@link #loadMissingEntries}, and returns null.
   */
  @Nullable RunLookup findEntry(int treeId, EntryKey key, boolean blocks) {
    if (lookup == null) lookup = new RunLookup(writer.getReader());
    RunLookup result = lookup;
    boolean isComplete = lookUpEntry(result, treeId, key, blocks);
    if (result.getBufferBytes() > ValueBuffers.MAX_RETAINED_BYTES) lookup = null;
    if (isComplete) return result;
    EntryKey copy = new EntryKey();
    copy.copyFrom(key);
    missingEntries.add(new MissingEntry(treeId, copy));
    return null;
  }

  private boolean lookUpEntry(RunLookup target, int treeId, EntryKey key, boolean readsRemotely) {
    return readWithRetry(() -> target.findEntry(getRuns(treeId), key, readsRemotely));
  }

  /** Scans a tree from {@code startKey} or a little earlier, and blocks for remote reads. */
  MergeCursor scanTree(int treeId, EntryKey startKey, int bufferBytes) {
    return new MergeCursor(writer.getReader(), getRuns(treeId), startKey, bufferBytes);
  }

  MergeCursor scanRun(Run run) {
    return new MergeCursor(writer.getReader(), List.of(run));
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

  <T> BackgroundRead<T> readInBackground(Supplier<T> read) {
    return new BackgroundRead<>(
        getDurableSequence(), CompletableFuture.supplyAsync(read, executor));
  }

  /** Starts the lookups that returned null, if there are any. They also fill the caches. */
  @Nullable BackgroundRead<List<LoadedEntry>> loadMissingEntries() {
    if (missingEntries.isEmpty()) return null;
    return startLookups(new LoadLimit(MAX_RETAINED_VALUE_BYTES, null));
  }

  /**
   * Like {@link #loadMissingEntries}, but the result has the first entry whatever its size, and the
   * lookups end once the others have {@code limitBytes}. There must be a missing entry.
   */
  BackgroundRead<List<LoadedEntry>> loadLeadingEntries(long limitBytes) {
    return startLookups(new LoadLimit(limitBytes, missingEntries.getFirst()));
  }

  /**
   * Like {@link #loadMissingEntries}, but the future completes once {@link #pollLoadedEntries} has
   * the result. A lookup that an earlier call has started is not repeated, and if all lookups
   * belong to one earlier call, the future is that call's.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable CompletableFuture<?> loadAndRetainEntries() {
    if (missingEntries.isEmpty()) return null;
    List<CompletableFuture<?>> loads = new ArrayList<>();
    missingEntries.removeIf(
        entry -> {
          CompletableFuture<?> running = runningLoads.get(entry.createId());
          if (running != null) loads.add(running);
          return running != null;
        });
    List<EntryId> ids = missingEntries.stream().map(MissingEntry::createId).toList();
    BackgroundRead<List<LoadedEntry>> read = loadMissingEntries();
    if (read != null) {
      CompletableFuture<?> load = new CompletableFuture<>();
      ids.forEach(id -> runningLoads.put(id, load));
      var _ =
          retainResult(read)
              .whenComplete(
                  (_, _) -> {
                    ids.forEach(runningLoads::remove);
                    load.complete(null);
                  });
      loads.add(load);
    }
    return loads.stream().allMatch(load -> load == loads.getFirst())
        ? loads.getFirst()
        : CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> retainResult(BackgroundRead<List<LoadedEntry>> load) {
    return load.future().thenRun(() -> completedLoads.add(load));
  }

  /** Returns the next retained result, which has succeeded but may be stale, or null. */
  @Nullable BackgroundRead<List<LoadedEntry>> pollLoadedEntries() {
    return completedLoads.poll();
  }

  /**
   * Returns whether no snapshot after {@code sequence} has {@code entry}, if that is known without
   * a remote read.
   */
  boolean isUnchangedSince(LoadedEntry entry, int sequence) {
    RunSet runs = writer.getRunSet();
    if (runs.getSequence() != sequence + 1) return runs.getSequence() == sequence;
    List<Run> newRuns =
        runs.getRuns(entry.treeId()).stream()
            .takeWhile(run -> run.getMaxSequence() == runs.getSequence())
            .toList();
    RunLookup result = new RunLookup(writer.getReader());
    return readWithRetry(() -> result.findEntry(newRuns, entry.key(), /* readsRemotely= */ false))
        && !result.hasEntry();
  }

  private BackgroundRead<List<LoadedEntry>> startLookups(LoadLimit limit) {
    int sequence = getDurableSequence();
    List<CompletableFuture<List<LoadedEntry>>> jobs =
        missingEntries.stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(missingEntries.size(), MAX_JOBS_PER_LOAD)))
            .map(entries -> startJob(entries, INDEX_LEVEL_COUNT, limit))
            .toList();
    missingEntries.clear();
    return new BackgroundRead<>(
        sequence,
        CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> jobs.stream().flatMap(job -> job.resultNow().stream()).toList()));
  }

  /**
   * Reads the indexes of all runs in parallel, one level after the other, and then the blocks. So
   * the number of reads in sequence does not grow with the number of runs.
   */
  private CompletableFuture<List<LoadedEntry>> startJob(
      List<MissingEntry> entries, int levelCount, LoadLimit limit) {
    MissingEntry first = entries.getFirst();
    List<Table> tables =
        levelCount == 0
            ? List.of()
            : writer.getReader().listUnindexedTables(getRuns(first.treeId()), first.key());
    if (tables.isEmpty())
      return CompletableFuture.supplyAsync(
          () -> entries.stream().flatMap(entry -> prefetchEntry(entry, limit).stream()).toList(),
          executor);
    return CompletableFuture.allOf(
            tables.stream().map(this::loadIndex).toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> startJob(entries, levelCount - 1, limit));
  }

  /** Reads an index once for all lookups that need it. The future never fails. */
  private CompletableFuture<?> loadIndex(Table table) {
    CompletableFuture<?> read = new CompletableFuture<>();
    CompletableFuture<?> running = runningIndexReads.putIfAbsent(table, read);
    if (running != null) return running;
    executor.execute(
        () -> {
          try {
            writer.getReader().cacheIndex(table);
          } catch (IOException | RuntimeException _) {
            // Each lookup repeats the read, and reports its failure.
          } finally {
            runningIndexReads.remove(table);
            read.complete(null);
          }
        });
    return read;
  }

  /** Looks up the keys of {@code marks} in parallel, and blocks for remote reads. */
  void loadEntries(int treeId, List<EvictedMarks.Mark> marks, Consumer<LoadedEntry> action) {
    List<ReadAhead.SizedRead<LoadedEntry>> reads = new ArrayList<>();
    for (EvictedMarks.Mark mark : marks) {
      MissingEntry entry = new MissingEntry(treeId, mark.key());
      reads.add(new ReadAhead.SizedRead<>(mark.rowBytes(), () -> loadEntry(entry)));
    }
    var results = new ReadAhead<>(reads, MAX_READ_AHEAD_BYTES, readAheadExecutor);
    try {
      for (int index = 0; index < reads.size(); index++) action.accept(results.takeResult());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<LoadedEntry> prefetchEntry(MissingEntry entry, LoadLimit limit) {
    if (limit.skipsEntry(entry)) return Optional.empty();
    RunLookup result =
        new RunLookup(writer.getReader(), length -> limit.reserveBytes(entry, length));
    lookUpEntry(result, entry.treeId(), entry.key(), true);
    return result.isValueOmitted()
        ? Optional.empty()
        : Optional.of(
            new LoadedEntry(
                entry.treeId(), entry.key(), result.getValue(), result.getValueLength()));
  }

  private LoadedEntry loadEntry(MissingEntry entry) {
    RunLookup result = new RunLookup(writer.getReader());
    lookUpEntry(result, entry.treeId(), entry.key(), true);
    return new LoadedEntry(entry.treeId(), entry.key(), result.getValue(), result.getValueLength());
  }
}
