package dev.weir.runtime.publish;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Completes the output of a job of which only the snapshot store remains.
 *
 * <p>Invariant: {@link #completeOutput} writes only rows of the checkpoint whose commit record is
 * the output's last, and only those that the sink finds missing. It adds no commit record.
 */
public final class OutputRepair {
  /** The job record is lost, so a commit record supplies the epoch. */
  public record RepairContext(CommitRecord commit, List<OutputSchema<?>> streams)
      implements SessionContext {
    @Override
    public String getJobId() {
      return commit.jobId();
    }

    @Override
    public long getEpoch() {
      return commit.epoch();
    }

    @Override
    public List<OutputSchema<?>> getStreams() {
      return streams;
    }

    @Override
    public void checkEpoch() {}
  }

  private OutputRepair() {}

  /**
   * Returns {@link Sink#readFinalCommit} for {@code manifest}'s job. If the sink has exposed only a
   * part of that manifest's checkpoint, it first publishes the rest from {@code objects}, unless
   * the job combines checkpoints: only its lost record knew their range. Blocks.
   */
  public static Optional<CommitRecord> completeOutput(
      NamedSink output, CheckpointManifest manifest, ObjectStore objects) throws IOException {
    Sink sink = output.sink();
    List<OutputSchema<?>> streams = output.streams();
    String ownerId = output.getOwnerId(manifest.jobId());
    try {
      return sink.readFinalCommit(ownerId, streams);
    } catch (JobHaltedException incomplete) {
      if (manifest.shape().getOutput().combinesCheckpoints()) throw incomplete;
      CommitRecord last =
          sink.readLastCommit()
              .filter(commit -> commit.jobId().equals(ownerId))
              .filter(commit -> commit.checkpoint() == manifest.checkpoint())
              .filter(commit -> Objects.equals(commit.checkpointId(), manifest.checkpointId()))
              .filter(commit -> OutputCheck.hasSameOffsets(commit, manifest))
              .orElseThrow(() -> incomplete);
      try (SinkSession session = sink.openSession(new RepairContext(last, streams))) {
        if (session.getLastCommit().equals(Optional.of(last)) && session.isLastCommitPartial()) {
          publishRows(session, last, manifest.output(), objects, (_, chunks) -> chunks);
        }
      }
      return sink.readFinalCommit(ownerId, streams);
    }
  }

  /** Commits one transaction. {@code converter} turns staged chunks into those of the sink. */
  public static void publishRows(
      SinkSession session,
      CommitRecord commit,
      List<StagedPart> parts,
      ObjectStore objects,
      BiFunction<Shard, ChunkIterator, ChunkIterator> converter)
      throws IOException {
    Map<Shard, Long> rowCounts = new LinkedHashMap<>();
    parts.forEach(part -> rowCounts.merge(part.shard(), part.rowCount(), Long::sum));
    try (SinkTransaction transaction = session.beginTransaction(commit, rowCounts)) {
      for (var shard :
          parts.stream().collect(Collectors.groupingBy(StagedPart::shard)).entrySet()) {
        transaction.writeShard(
            shard.getKey(),
            converter.apply(
                shard.getKey(),
                StagedOutput.iterateChunks(
                    shard.getValue(), part -> StagedOutput.readPart(objects, part))));
      }
      transaction.commitTransaction();
    }
  }
}
