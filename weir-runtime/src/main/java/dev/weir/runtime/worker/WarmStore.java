package dev.weir.runtime.worker;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.DetachedRows;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StoreSpec;
import dev.weir.state.WarmedTables;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows and local tables of a store that no task has opened yet. Thread-safe. It is only a
 * cache: after any failure, the task loads its state as in a recovery.
 */
final class WarmStore {
  private static final Logger LOG = LoggerFactory.getLogger(WarmStore.class);

  /** The small tables of history, which mostly share the requests for the rows. */
  private static final long MIN_HISTORY_BYTES = 256 << 10;

  /** The newest history that is downloaded in advance. The rest follows in the background. */
  private static final long MAX_HISTORY_BYTES = 32 << 20;

  /**
   * If the first download takes longer, other moves share the store, and the history shrinks in
   * proportion. All of it then takes about a second, however many tasks move
   * (journal/store-load.md).
   */
  private static final long FAST_DOWNLOAD_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final Executor executor;

  /** It never completes exceptionally. */
  private CompletableFuture<Optional<DetachedRows>> rows = createEmptyRows();

  private @Nullable WarmedTables tables;
  private boolean isClosed;

  /** 0 until the first download has ended. */
  private volatile long historyBytes;

  WarmStore(Scheduler scheduler) {
    this.scheduler = scheduler;
    executor = scheduler.getBlockingExecutor();
  }

  /** Takes the rows of {@code store} when its task closes it. */
  WarmStore(Scheduler scheduler, KeyedStore store) {
    this(scheduler);
    rows = store.retainRows();
  }

  private static CompletableFuture<Optional<DetachedRows>> createEmptyRows() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Advances to the snapshot of {@code spec}, and reads only what has changed if it can. */
  synchronized CompletableFuture<?> loadSnapshot(
      StateBackend backend, StoreSpec spec, boolean needsTables) {
    rows =
        rows.thenApplyAsync(previous -> loadRows(backend, spec, previous, needsTables), executor);
    return rows;
  }

  private Optional<DetachedRows> loadRows(
      StateBackend backend, StoreSpec spec, Optional<DetachedRows> previous, boolean needsTables) {
    try {
      if (needsTables && historyBytes == 0) historyBytes = measureHistoryBytes(backend, spec);
      if (needsTables) replaceTables(backend.warmTables(spec, historyBytes));
    } catch (IOException | RuntimeException failure) {
      // A later checkpoint may have made a table garbage.
      LOG.debug("Cannot download the tables of {} in advance", spec.taskName(), failure);
      return previous;
    }
    CompletableFuture<Optional<DetachedRows>> loaded;
    try (KeyedStore store = backend.openStore(spec, previous.orElse(null))) {
      loaded = store.retainRows();
    } catch (IOException | RuntimeException failure) {
      LOG.debug("Cannot load the rows of {} in advance", spec.taskName(), failure);
      return Optional.empty();
    }
    return loaded.resultNow();
  }

  /** Downloads the tables of the rows, and returns the history that the store has capacity for. */
  private long measureHistoryBytes(StateBackend backend, StoreSpec spec) throws IOException {
    long startNanos = scheduler.getNanos();
    replaceTables(backend.warmTables(spec, MIN_HISTORY_BYTES));
    long nanos = Math.max(FAST_DOWNLOAD_NANOS, scheduler.getNanos() - startNanos);
    return Math.max(MIN_HISTORY_BYTES, MAX_HISTORY_BYTES * FAST_DOWNLOAD_NANOS / nanos);
  }

  private synchronized void replaceTables(@Nullable WarmedTables newTables) {
    if (tables != null) tables.close();
    tables = newTables;
    if (isClosed && newTables != null) replaceTables(null);
  }

  synchronized CompletableFuture<?> awaitRows() {
    return rows;
  }

  /** Passes the ownership of the rows to the caller, or returns null if they are not ready. */
  synchronized @Nullable DetachedRows takeRows() {
    if (!rows.isDone()) return null;
    DetachedRows taken = rows.resultNow().orElse(null);
    rows = createEmptyRows();
    return taken;
  }

  /** Unpins the tables, and frees the rows in the background once they are loaded. */
  synchronized void close() {
    isClosed = true;
    replaceTables(null);
    var _ = rows.thenAcceptAsync(loaded -> loaded.ifPresent(DetachedRows::close), executor);
    rows = createEmptyRows();
  }
}
