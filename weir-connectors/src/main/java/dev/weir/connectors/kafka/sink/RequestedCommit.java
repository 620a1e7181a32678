package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.kafka.sink.inspection.OutputState;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The last checkpoint for which a session has requested a commit, after Kafka had confirmed its
 * commit record. It outlives the sessions of one sink, so it shows the loss of a whole commit, of
 * which Kafka has no trace. Thread-safe.
 */
final class RequestedCommit {
  private final AtomicReference<@Nullable CommitRecord> last = new AtomicReference<>();

  void recordRequest(CommitRecord commit) {
    last.set(commit);
  }

  /** Throws if {@code state} lacks the confirmed record of {@code commit}. A resume continues. */
  void checkRecordExists(CommitRecord commit, OutputState state) {
    CommitRecord requested = last.get();
    if (requested == null
        || requested.checkpoint() != commit.checkpoint()
        || !requested.jobId().equals(commit.jobId())
        || state.hasCommitRecord(requested)) return;
    last.set(null);
    throw new JobHaltedException(
        "Kafka has lost the confirmed commit record of checkpoint %d after its commit was requested, so consumers may have read its rows. A resume writes the rows again that Kafka has lost or aborted."
            .formatted(commit.checkpoint()));
  }
}
