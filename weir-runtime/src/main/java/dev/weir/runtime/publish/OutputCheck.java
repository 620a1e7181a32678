package dev.weir.runtime.publish;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.CheckpointLog;
import java.io.IOException;
import java.util.Optional;

/** Checks that an output and a job's state belong together. */
public final class OutputCheck {
  private OutputCheck() {}

  /**
   * Detects a metadata store that has lost writes. An output that appears to be behind passes,
   * because a read that fences no writer may be stale. Blocks.
   *
   * @throws JobHaltedException if the output has a commit that {@code log} does not account for
   */
  public static Optional<CommitRecord> checkNotAhead(Sink sink, String jobId, CheckpointLog log)
      throws IOException {
    Optional<CommitRecord> lastCommit = sink.readLastCommit();
    if (lastCommit.isPresent() && lastCommit.get().checkpoint() > log.getPublishedNumber()) {
      checkLastCommit(sink, lastCommit, jobId, log.getPublishedNumber(), log.getPublishingNumber());
    }
    return lastCommit;
  }

  /**
   * Returns the last checkpoint in the output, or 0.
   *
   * @param published the last checkpoint that the job knows to be published, or 0
   * @param next the saved checkpoint that follows it, which may be published too; {@code published}
   *     if there is none
   * @throws JobHaltedException if the output has another job's commit, or any other checkpoint
   */
  public static long checkLastCommit(
      Sink sink, Optional<CommitRecord> lastCommit, String jobId, long published, long next) {
    if (lastCommit.isPresent() && !lastCommit.get().jobId().equals(jobId)) {
      throw new JobHaltedException(
          "The output %s belongs to another job (id %s, expected %s). Use a new output, or the state of that job."
              .formatted(sink.describeLocation(), lastCommit.get().jobId(), jobId));
    }
    long last = lastCommit.map(CommitRecord::checkpoint).orElse(0L);
    if (last == published || last == next) return last;
    throw new JobHaltedException(
        last > published
            ? "The output %s is ahead of the state: it has checkpoint %d, and the state has published %d. Use the job's latest state, or a new output and state."
                .formatted(sink.describeLocation(), last, published)
            : "The output %s is behind the state: it has %s, and the state has published checkpoint %d. It is another output, or it has lost data."
                .formatted(
                    sink.describeLocation(),
                    last == 0 ? "no commit record" : "checkpoint " + last,
                    published));
  }
}
