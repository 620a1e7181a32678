package dev.weir.runtime.publish;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks that an output and a job's state belong together: the output's last commit must be exactly
 * the last published checkpoint or the end of its next transaction.
 */
public final class OutputCheck {
  private OutputCheck() {}

  /**
   * Detects a metadata store that has lost writes, or that is a copy of another. An output that
   * appears to be behind passes, because a read that fences no writer may be stale. Blocks.
   *
   * @throws JobHaltedException if the output has a commit that {@code position} does not account
   *     for
   */
  public static Optional<CommitRecord> checkNotAhead(Sink sink, String jobId, SinkPosition position)
      throws IOException {
    Optional<CommitRecord> lastCommit = sink.readLastCommit();
    if (lastCommit.isPresent() && lastCommit.get().checkpoint() >= position.getPublishedNumber()) {
      checkLastCommit(sink, lastCommit, jobId, position);
    }
    return lastCommit;
  }

  /**
   * Returns the number of the last checkpoint in the output, or 0.
   *
   * @throws JobHaltedException if the output has another job's commit, or any other checkpoint
   */
  public static long checkLastCommit(
      Sink sink, Optional<CommitRecord> lastCommit, String jobId, SinkPosition position) {
    String output = sink.describeLocation();
    long published = position.getPublishedNumber();
    if (lastCommit.isEmpty()) {
      if (published == 0) return 0;
      throw createBehindFailure(output, "no commit record", published);
    }
    CommitRecord commit = lastCommit.get();
    if (!commit.jobId().equals(jobId)) {
      throw new JobHaltedException(
          "The output %s belongs to another job (id %s, expected %s). Use a new output, or the state of that job."
              .formatted(output, commit.jobId(), jobId));
    }
    if (commit.checkpoint() < published)
      throw createBehindFailure(output, "checkpoint " + commit.checkpoint(), published);
    CheckpointRef expected =
        position
            .findOutputEnd(commit.checkpoint())
            .orElseThrow(
                () ->
                    new JobHaltedException(
                        "The output %s is ahead of the state: it has checkpoint %d, and the state has published %d. Use the job's latest state, or a new output and state. The output of a removed sink cannot be used again."
                            .formatted(output, commit.checkpoint(), published)));
    if (!Objects.equals(commit.checkpointId(), expected.checkpointId())) {
      throw new JobHaltedException(
          "The output %s was written by a copy of this state: its checkpoint %d has checkpoint_id=%s, expected %s. Continue with that copy, or use a new output and state."
              .formatted(
                  output, commit.checkpoint(), commit.checkpointId(), expected.checkpointId()));
    }
    return commit.checkpoint();
  }

  /**
   * Completes the check of a commit record that has no {@code checkpoint_id}, as before manifest
   * version 3. Only its offsets show whether a copy of the state has written it. Blocks.
   *
   * @param objects the store below the job's prefix
   */
  public static void checkOffsets(
      NamedSink sink, Optional<CommitRecord> lastCommit, ObjectStore objects, CheckpointLog log)
      throws IOException {
    CommitRecord commit = lastCommit.filter(last -> last.checkpointId() == null).orElse(null);
    // The store keeps no manifest that all sinks have, but for the latest.
    if (commit == null || commit.checkpoint() < log.getPublishedNumber()) return;
    CheckpointRef ref =
        log.getPosition(sink.name()).findOutputEnd(commit.checkpoint()).orElse(null);
    if (ref == null) return;
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, ref.manifestObject());
    if (hasSameOffsets(commit, manifest)) return;
    throw new JobHaltedException(
        "The output %s was written by a copy of this state: its checkpoint %d has the offsets %s, expected %s. Continue with that copy, or use a new output and state."
            .formatted(
                sink.sink().describeLocation(),
                commit.checkpoint(),
                commit.offsets(),
                manifest.createCommitRecord(commit.epoch()).offsets()));
  }

  /** A restore point may have more partitions than the commit record of its checkpoint. */
  public static boolean hasSameOffsets(CommitRecord commit, CheckpointManifest manifest) {
    return manifest
        .createCommitRecord(commit.epoch())
        .offsets()
        .entrySet()
        .containsAll(commit.offsets().entrySet());
  }

  private static JobHaltedException createBehindFailure(
      String output, String content, long published) {
    return new JobHaltedException(
        "The output %s is behind the state: it has %s, and the state has published checkpoint %d. It is another output, or it has lost data."
            .formatted(output, content, published));
  }
}
