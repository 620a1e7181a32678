package dev.weir.runtime.coordinator.context;

import dev.weir.api.ConfigurationException;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.protocol.StaleWriteCounter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Applies changes to one job's record, in order, each as one compare-and-swap. Runs in the leader's
 * event loop.
 *
 * <p>Invariant: {@link #getRecord} is durable. Once this term has claimed the record, only a later
 * term writes it too, so a conflict ends the term. A write of unknown outcome is resolved by
 * reading it back.
 */
public final class JobRecordStore {
  private record Versioned(JobRecord record, long version) {}

  private record Change(UnaryOperator<JobRecord> transition, Runnable completionHandler) {}

  private final LeaderContext context;
  private final Retrier retrier;
  private final Queue<Change> changes = new ArrayDeque<>();
  private Versioned current;
  private Consumer<JobRecord> changeListener = _ -> {};

  private JobRecordStore(LeaderContext context, Retrier retrier, Versioned claimed) {
    this.context = context;
    this.retrier = retrier;
    current = claimed;
  }

  /**
   * Writes this term into the job's record, which fences earlier leaders, and creates the record if
   * there is none. Returns nothing if a later term has claimed it. Blocks.
   */
  public static Optional<JobRecordStore> claimJob(
      LeaderContext context, Retrier retrier, String jobName) throws IOException {
    MetadataStore metadata = context.platform().metadata();
    String key = JobRecord.getKey(jobName);
    while (true) {
      Optional<MetadataStore.Entry> entry = metadata.readEntry(key);
      JobRecord record =
          entry.isPresent()
              ? JobRecord.FORMAT.decodeDocument(key, entry.get().value())
              : JobRecord.createEmpty(jobName, context.platform().scheduler().createUniqueId(), 0);
      long version = entry.map(MetadataStore.Entry::version).orElse(MetadataStore.ABSENT);
      if (record.term() > context.term()) return Optional.empty();
      if (record.term() == context.term())
        return Optional.of(new JobRecordStore(context, retrier, new Versioned(record, version)));
      metadata.compareAndSet(
          key, version, JobRecord.FORMAT.encodeDocument(record.withTerm(context.term())));
    }
  }

  public JobRecord getRecord() {
    return current.record();
  }

  /** {@code listener} gets the previous record after each write, before the write's own handler. */
  public void setChangeListener(Consumer<JobRecord> listener) {
    changeListener = listener;
  }

  public boolean hasPendingChanges() {
    return !changes.isEmpty();
  }

  /**
   * Applies {@code transition} to the record that all earlier changes have left, and calls {@code
   * completionHandler} once it is durable.
   */
  public void updateRecord(UnaryOperator<JobRecord> transition, Runnable completionHandler) {
    changes.add(new Change(transition, completionHandler));
    if (changes.size() == 1) writeNextChange();
  }

  /**
   * If {@code transition} throws a refusal, the record is written unchanged, and the future fails.
   */
  public CompletableFuture<Void> updateRecord(UnaryOperator<JobRecord> transition) {
    CompletableFuture<Void> decision = new CompletableFuture<>();
    CompletableFuture<Void> write = new CompletableFuture<>();
    updateRecord(
        record -> {
          try {
            JobRecord next = transition.apply(record);
            decision.complete(null);
            return next;
          } catch (RequestException | ConfigurationException refusal) {
            decision.completeExceptionally(refusal);
            return record;
          }
        },
        () -> write.complete(null));
    return write.thenCompose(_ -> decision);
  }

  private void writeNextChange() {
    Versioned previous = current;
    Versioned next =
        new Versioned(
            changes.element().transition().apply(previous.record()), previous.version() + 1);
    context
        .loop()
        .runBlocking(
            () ->
                retrier.callUntilSuccess(
                    "use the metadata store", () -> writeOrCountRefusal(previous, next)),
            isWritten -> {
              if (!isWritten) {
                context.fenceHandler().run();
                return;
              }
              current = next;
              Change change = changes.remove();
              if (!changes.isEmpty()) writeNextChange();
              changeListener.accept(previous.record());
              change.completionHandler().run();
            },
            failure -> {
              throw new IllegalStateException(
                  "Cannot write the record of job " + previous.record().name(), failure);
            });
  }

  /**
   * Returns whether {@code next} is stored, by this call or by an earlier one whose reply was lost.
   */
  private boolean writeRecord(Versioned previous, Versioned next) throws IOException {
    String key = JobRecord.getKey(next.record().name());
    byte[] bytes = JobRecord.FORMAT.encodeDocument(next.record());
    MetadataStore metadata = context.platform().metadata();
    return metadata.compareAndSet(key, previous.version(), bytes)
        || metadata
            .readEntry(key)
            .filter(
                entry -> entry.version() == next.version() && Arrays.equals(entry.value(), bytes))
            .isPresent();
  }

  /** Counts here because the election may end the term, and its event loop, before the reply. */
  private boolean writeOrCountRefusal(Versioned previous, Versioned next) throws IOException {
    if (writeRecord(previous, next)) return true;
    context.staleWrites().countRefusal(StaleWriteCounter.Boundary.METADATA);
    return false;
  }
}
