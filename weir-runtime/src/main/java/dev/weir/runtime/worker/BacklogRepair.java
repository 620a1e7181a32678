package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.publish.OutputRepair;
import dev.weir.runtime.staging.StagedRowConverter;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the backlog of one sink of a job, of which only the snapshot store remains. Blocks.
 *
 * <p>Invariant: it publishes only the {@link CheckpointManifest#predecessors} of {@code target},
 * and {@code target} itself, in order, and only if they continue the output's last commit. Each is
 * one transaction, so a repetition continues an interrupted repair.
 *
 * @param end the output's last commit record
 * @param target a checkpoint that another sink has published, which proves that it was saved
 */
record BacklogRepair(
    NamedSink output,
    ClassLoader classLoader,
    @Nullable CommitRecord end,
    CheckpointManifest target,
    ObjectStore objects) {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogRepair.class);

  private static final long MAX_EPOCH_STEP = 1 << 20;

  long getEndCheckpoint() {
    return end == null ? 0 : end.checkpoint();
  }

  /** The sink may have seen epochs after {@code knownEpoch}, which only the lost record had. */
  void publishBacklog(long knownEpoch) throws IOException {
    List<CheckpointRef> predecessors = listPredecessors();
    LOG.info(
        "Publishing {} checkpoints of job {} to {}",
        predecessors.size() + 1,
        target.jobId(),
        output.sink().describeLocation());
    long minEpoch = Math.max(knownEpoch, end == null ? 0 : end.epoch());
    for (long step = 1; ; step *= 2) {
      long epoch = minEpoch + step;
      try {
        JobScheduler.callWithClassLoader(classLoader, () -> publishInEpoch(predecessors, epoch));
        return;
      } catch (FencedException refusal) {
        if (step == MAX_EPOCH_STEP) throw refusal;
      }
    }
  }

  /** Returns the checkpoints after {@link #end} and before {@link #target}, oldest first. */
  private List<CheckpointRef> listPredecessors() throws IOException {
    List<CheckpointRef> refs = new ArrayList<>();
    for (CheckpointManifest manifest = target; ; manifest = readManifest(refs.getLast())) {
      Map<String, CheckpointRef> predecessors = manifest.predecessors();
      if (predecessors == null)
        throw createRefusal("checkpoint %d names no predecessor".formatted(manifest.checkpoint()));
      CheckpointRef previous = predecessors.get(output.name());
      if (previous == null || previous.checkpoint() <= getEndCheckpoint()) {
        if (isEnd(previous)) return refs.reversed();
        throw createRefusal("a copy of that job's state has written it");
      }
      refs.add(previous);
    }
  }

  private boolean isEnd(@Nullable CheckpointRef ref) {
    if (ref == null || end == null) return ref == null && end == null;
    return ref.checkpoint() == end.checkpoint()
        && Objects.equals(ref.checkpointId(), end.checkpointId());
  }

  private CheckpointManifest readManifest(CheckpointRef ref) throws IOException {
    try {
      return CheckpointManifest.FORMAT.readDocument(objects, ref.manifestObject());
    } catch (ObjectNotFoundException _) {
      throw createRefusal(
          "the snapshot store no longer has checkpoint %d, so the output or the store has lost data"
              .formatted(ref.checkpoint()));
    }
  }

  private boolean publishInEpoch(List<CheckpointRef> predecessors, long epoch) throws IOException {
    try (SinkSession session =
        output
            .sink()
            .openSession(
                new OutputRepair.RepairContext(
                    target.createCommitRecord(epoch, output.name()), output.streams()))) {
      if (!session.getLastCommit().equals(Optional.ofNullable(end))
          || session.isLastCommitPartial())
        throw new ConfigurationException(
            "Another process is writing to the output %s. End all processes of the old cluster, and repeat the submission."
                .formatted(output.sink().describeLocation()));
      for (CheckpointRef ref : predecessors) publishCheckpoint(session, readManifest(ref), epoch);
      publishCheckpoint(session, target, epoch);
    }
    return true;
  }

  private void publishCheckpoint(SinkSession session, CheckpointManifest manifest, long epoch)
      throws IOException {
    List<StagedPart> parts =
        manifest.output().stream()
            .filter(part -> output.listStreamNames().contains(part.shard().stream()))
            .map(part -> part.withShard(manifest.shape().getSinkShard(part.shard())))
            .toList();
    OutputRepair.publishRows(
        session,
        manifest.createCommitRecord(epoch, output.name()),
        parts,
        objects,
        (shard, chunks) -> convertChunks(shard, manifest.checkpoint(), chunks));
  }

  private ChunkIterator convertChunks(Shard shard, long checkpoint, ChunkIterator chunks) {
    OutputSchema<?> stream =
        output.streams().stream()
            .filter(other -> other.name().equals(shard.stream()))
            .findFirst()
            .orElseThrow();
    return StagedRowConverter.convertChunks(output.sink(), stream, checkpoint, chunks);
  }

  private ConfigurationException createRefusal(String cause) {
    return new ConfigurationException(
        "The output %s ends at checkpoint %d, and cannot be completed up to checkpoint %d: %s. Add --ignore-old-output to start without those rows."
            .formatted(
                output.sink().describeLocation(), getEndCheckpoint(), target.checkpoint(), cause));
  }
}
