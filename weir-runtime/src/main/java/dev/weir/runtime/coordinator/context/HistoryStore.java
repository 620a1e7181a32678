package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one document of the status in the metadata store, for the next leader. Runs in the leader's
 * event loop.
 *
 * <p>Invariant: the document has its own key, and only a shutdown waits for a read or a write of
 * it. It is written only after it was loaded, and never over that of a later term.
 */
public final class HistoryStore<T extends HistoryStore.Document> {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryStore.class);
  private static final int RETRY_TICKS = Timeouts.countTicks(Duration.ofSeconds(1));

  /** A document that names the term of its writer. */
  public interface Document {
    long term();
  }

  private final LeaderContext leader;
  private final String key;
  private final DocumentFormat<T> format;
  private final Consumer<T> loadHandler;
  private final Supplier<T> documentBuilder;
  private CompletableFuture<Void> flushed = CompletableFuture.completedFuture(null);
  private boolean isLoaded;
  private boolean isChanged;
  private boolean isBusy;
  private int delayTickCount;

  public HistoryStore(
      LeaderContext leader,
      String key,
      DocumentFormat<T> format,
      Consumer<T> loadHandler,
      Supplier<T> documentBuilder) {
    this.leader = leader;
    this.key = key;
    this.format = format;
    this.loadHandler = loadHandler;
    this.documentBuilder = documentBuilder;
  }

  public boolean isLoaded() {
    return isLoaded;
  }

  public void markChanged() {
    isChanged = true;
  }

  /** Starts the read or the write that is due, if any. */
  public void handleTick() {
    delayTickCount = Math.max(0, delayTickCount - 1);
    startRequest();
  }

  /** Stores all changes without waiting for a tick, and completes when they are durable. */
  public CompletableFuture<Void> flushChanges() {
    if (flushed.isDone()) flushed = new CompletableFuture<>();
    CompletableFuture<Void> result = flushed;
    startRequest();
    return result;
  }

  private void startRequest() {
    if (isBusy || delayTickCount > 0) return;
    if (!isLoaded) {
      isBusy = true;
      leader
          .loop()
          .runBlocking(
              () -> leader.platform().metadata().readEntry(key).flatMap(this::decodeEntry),
              stored -> {
                isBusy = false;
                isLoaded = true;
                stored.ifPresent(loadHandler);
                if (!flushed.isDone()) startRequest();
              },
              _ -> scheduleRetry());
    } else if (isChanged) {
      isBusy = true;
      isChanged = false;
      T document = documentBuilder.get();
      leader
          .loop()
          .runBlocking(
              () -> writeDocument(document),
              isWritten -> {
                isBusy = false;
                isChanged |= !isWritten;
                if (!flushed.isDone()) startRequest();
              },
              _ -> {
                isChanged = true;
                scheduleRetry();
              });
    } else {
      flushed.complete(null);
    }
  }

  private void scheduleRetry() {
    isBusy = false;
    delayTickCount = RETRY_TICKS;
  }

  /** Returns false if the write must be repeated. */
  private boolean writeDocument(T document) throws IOException {
    MetadataStore metadata = leader.platform().metadata();
    Optional<MetadataStore.Entry> entry = metadata.readEntry(key);
    return entry
            .flatMap(this::decodeEntry)
            .filter(stored -> stored.term() > document.term())
            .isPresent()
        || metadata.compareAndSet(
            key,
            entry.map(MetadataStore.Entry::version).orElse(MetadataStore.ABSENT),
            format.encodeDocument(document));
  }

  /** No result depends on a history, so one that cannot be read is replaced. */
  private Optional<T> decodeEntry(MetadataStore.Entry entry) {
    try {
      return Optional.of(format.decodeDocument(key, entry.value()));
    } catch (CorruptObjectException exception) {
      LOG.warn("The history starts anew: {}", exception.getMessage());
      return Optional.empty();
    }
  }
}
