package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.LeaderRecord;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.StateHandle;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks P1, the order of save and publication of P2, and fencing. It sees only what crosses a
 * process boundary: frames, metadata writes and sink commits.
 */
final class ProtocolChecker {
  static final int MAX_UNPUBLISHED_COUNT = 2;
  private static final byte[] DEPLOY =
      (MessageCodec.VERSION_PREFIX + "Deploy\n").getBytes(StandardCharsets.UTF_8);
  private static final byte[] TRIGGER =
      (MessageCodec.VERSION_PREFIX + "Trigger\n").getBytes(StandardCharsets.UTF_8);
  private static final byte[] ACKNOWLEDGED =
      (MessageCodec.VERSION_PREFIX + "Acknowledged\n").getBytes(StandardCharsets.UTF_8);

  /** One epoch, from the metadata write that began it. */
  private static final class Attempt {
    long startNanos;
    CheckpointManifest restorePoint;
    Placement placement;
    Map<String, Long> lastOffsets;
    final Map<Long, Set<String>> acknowledgingNodesByCheckpoint = new HashMap<>();
  }

  private final EventLoop loop;
  private final String jobKey;
  private final StorageChecker storage;
  private final List<CommitRecord> savedCommits = new ArrayList<>();
  private final Map<Long, SimulatedProcess> leadersByTerm = new HashMap<>();
  private final Map<Long, Attempt> attemptsByEpoch = new HashMap<>();
  private final Map<Long, Long> epochsByCheckpoint = new HashMap<>();

  /** The saved checkpoints that the sink does not have, oldest first. */
  private final Queue<CheckpointManifest> unpublished = new ArrayDeque<>();

  private final Set<Long> lastCheckpoints = new HashSet<>();

  /** Checks the publications instead of this class, if the job has several sinks. */
  private SinksChecker sinksChecker;

  private JobRecord job;
  private long publishedCheckpoint;
  private long originCheckpoint;

  ProtocolChecker(SimulatedCluster cluster, String jobName, StorageChecker storage) {
    jobKey = JobRecord.getKey(jobName);
    loop = cluster.getLoop();
    this.storage = storage;
    cluster.getMetadata().addWriteObserver(this::checkMetadataWrite);
    cluster.addFrameObserver(
        (sender, frame) -> {
          try {
            checkFrame(sender, frame);
          } catch (AssertionError failure) {
            loop.failSimulation(failure); // The sender might catch it.
          }
        });
  }

  void setSinksChecker(SinksChecker checker) {
    sinksChecker = checker;
  }

  List<CommitRecord> getSavedCommits() {
    return savedCommits;
  }

  /** Returns the name of the latest attempt's primary, which must have been deployed. */
  String getPrimaryName() {
    return getPlacement().workers().getFirst().name();
  }

  /** Returns the placement of the latest attempt, which must have been deployed. */
  Placement getPlacement() {
    return attemptsByEpoch.get(job.epoch()).placement;
  }

  /** Returns the savepoint of another job from which this one started, or 0. */
  long getOriginCheckpoint() {
    return originCheckpoint;
  }

  private void checkMetadataWrite(SimulatedProcess writer, String key, byte[] value) {
    try {
      if (key.equals(LeaderRecord.KEY)) {
        long term = LeaderRecord.FORMAT.decodeDocument(key, value).term();
        SimulatedProcess leader = leadersByTerm.computeIfAbsent(term, _ -> writer);
        checkThat(leader.equals(writer), "Fencing: %s and %s lead term %d", leader, writer, term);
      } else if (key.equals(jobKey)) {
        JobRecord next = JobRecord.FORMAT.decodeDocument(key, value);
        checkThat(
            writer.equals(leadersByTerm.get(next.term())),
            "Fencing: %s wrote the job's record in term %d, which it does not lead",
            writer,
            next.term());
        storage.checkRecord(next);
        if (job != null) checkTransition(job, next);
        if (job == null || next.epoch() > job.epoch()) beginAttempt(next);
        job = next;
      }
    } catch (IOException exception) {
      throw new AssertionError("Cannot decode the metadata of " + key, exception);
    }
  }

  private void checkTransition(JobRecord previous, JobRecord next) {
    checkThat(
        next.id().equals(previous.id())
            && next.term() >= previous.term()
            && next.epoch() >= previous.epoch(),
        "Fencing: %s replaced %s",
        next,
        previous);
    checkSpec(previous, next);
    CheckpointRef before = previous.checkpoints().saved();
    CheckpointRef after = next.checkpoints().saved();
    if (before == null && after != null) originCheckpoint = after.checkpoint();
    if (before != null && !before.equals(after)) {
      checkThat(
          after != null && after.checkpoint() >= before.checkpoint(),
          "P1: %s replaced %s",
          after,
          before);
      CheckpointManifest manifest = storage.readManifest(next, after);
      if (after.checkpoint() > before.checkpoint()) checkSave(previous.epoch(), manifest);
      else checkRestorePoint(storage.readManifest(previous, before), manifest);
    }
    if (sinksChecker != null) {
      sinksChecker.checkRecord(next);
      return;
    }
    checkThat(
        next.checkpoints().getPublishedNumber() <= publishedCheckpoint,
        "P2: %s is recorded as published, but the sink has checkpoint %d",
        next.checkpoints().published(),
        publishedCheckpoint);
  }

  /** Checks that only a command that is applied in this write changes or restarts the job. */
  private static void checkSpec(JobRecord previous, JobRecord next) {
    JobSpec before = previous.spec();
    JobSpec after = next.spec();
    boolean isReplaced = after.generation() == before.generation() + 1;
    boolean isEnd =
        after.action() == JobSpec.Action.STOP || after.action() == JobSpec.Action.CANCEL;
    checkThat(
        isReplaced
            ? isEnd || !before.isPending()
            : after.generation() == before.generation()
                && (before.isPending() || after.equals(before)),
        "Commands: %s replaced %s",
        after,
        before);
    boolean isApplied =
        (isReplaced || before.isPending()) && JobSpec.Outcome.APPLIED.equals(after.outcome());
    boolean isStarted = next.goal().state().isActive() && !previous.goal().state().isActive();
    checkThat(
        (isApplied && !isEnd)
            || (!isStarted && Objects.equals(previous.configuration(), next.configuration())),
        "Commands: %s replaced %s without a command",
        next,
        previous);
  }

  private void checkSave(long epoch, CheckpointManifest manifest) {
    long checkpoint = manifest.checkpoint();
    Attempt attempt = attemptsByEpoch.get(epoch);
    Set<String> nodes = attempt.acknowledgingNodesByCheckpoint.getOrDefault(checkpoint, Set.of());
    checkThat(
        attempt.placement != null && nodes.size() == attempt.placement.workers().size(),
        "P1: checkpoint %d was saved in epoch %d with acknowledgements of %s, expected %s",
        checkpoint,
        epoch,
        nodes,
        attempt.placement);
    // Only the last checkpoint may exceed a full backlog, so the engine's flag must be true. A job
    // saves on without input while a handover waits for other jobs.
    CommitRecord commit = manifest.createCommitRecord(epoch);
    checkThat(
        attempt.lastOffsets == null || attempt.lastOffsets.equals(commit.offsets()),
        "P4: checkpoint %d has read input after the last one of epoch %d",
        checkpoint,
        epoch);
    boolean isExempt = attempt.lastOffsets == null && lastCheckpoints.contains(checkpoint);
    if (isExempt) attempt.lastOffsets = commit.offsets();
    savedCommits.add(commit);
    if (sinksChecker != null) {
      sinksChecker.checkSave(manifest, isExempt);
      return;
    }
    unpublished.add(manifest);
    checkThat(
        unpublished.size() <= MAX_UNPUBLISHED_COUNT,
        "P4: %d checkpoints are unpublished",
        unpublished.size());
  }

  /** Checks that a manifest that replaces the saved one only adds partitions. */
  private static void checkRestorePoint(CheckpointManifest before, CheckpointManifest after) {
    checkThat(
        listPartitions(after.sources()).containsAll(listPartitions(before.sources()))
            && after.streamHandles().toList().equals(before.streamHandles().toList()),
        "P1: %s replaced the saved %s",
        after,
        before);
  }

  private void beginAttempt(JobRecord record) {
    Attempt attempt = new Attempt();
    attempt.startNanos = loop.getNanos();
    CheckpointRef saved = record.checkpoints().saved();
    attempt.restorePoint = saved == null ? null : storage.readManifest(record, saved);
    attemptsByEpoch.put(record.epoch(), attempt);
  }

  private void checkFrame(SimulatedProcess sender, byte[] frame) {
    if (hasPrefix(frame, DEPLOY)) {
      Command.Deploy deployment = (Command.Deploy) MessageCodec.COMMANDS.decodeMessage(frame);
      if (isOwnAttempt(deployment.attempt())) checkDeployment(deployment);
    } else if (hasPrefix(frame, TRIGGER)) {
      Command.Trigger trigger = (Command.Trigger) MessageCodec.COMMANDS.decodeMessage(frame);
      if (!isOwnAttempt(trigger.attempt())) return;
      if (trigger.isLast()) lastCheckpoints.add(trigger.checkpoint());
      long epoch = trigger.attempt().epoch();
      long firstEpoch = epochsByCheckpoint.computeIfAbsent(trigger.checkpoint(), _ -> epoch);
      checkThat(
          firstEpoch == epoch, "Fencing: %s reuses a number of epoch %d", trigger, firstEpoch);
    } else if (hasPrefix(frame, ACKNOWLEDGED)) {
      Report.Acknowledged report = (Report.Acknowledged) MessageCodec.REPORTS.decodeMessage(frame);
      if (!isOwnAttempt(report.attempt())) return;
      attemptsByEpoch
          .get(report.attempt().epoch())
          .acknowledgingNodesByCheckpoint
          .computeIfAbsent(report.checkpoint(), _ -> new TreeSet<>())
          .add(sender.getNodeName());
    }
  }

  private boolean isOwnAttempt(AttemptId attempt) {
    return job != null && job.id().equals(attempt.jobId());
  }

  private void checkDeployment(Command.Deploy deployment) {
    Attempt attempt = attemptsByEpoch.get(deployment.attempt().epoch());
    checkThat(
        attempt != null,
        "Fencing: %s is deployed before its epoch is durable",
        deployment.attempt());
    if (attempt.placement == null) attempt.placement = deployment.placement();
    checkThat(
        attempt.placement.equals(deployment.placement()),
        "Fencing: %s has two placements",
        deployment.attempt());
    List<StateHandle> handles =
        deployment.operators().stream().flatMap(operator -> operator.handles().stream()).toList();
    checkThat(
        listPartitions(attempt.restorePoint.sources())
                .containsAll(listPartitions(deployment.sources()))
            && attempt.restorePoint.streamHandles().toList().containsAll(handles),
        "P1: %s does not start from the latest saved checkpoint, %s",
        deployment,
        attempt.restorePoint);
  }

  void checkPublication(Publication publication) {
    CommitRecord commit = publication.commit();
    CheckpointManifest expected = unpublished.poll();
    checkThat(
        expected != null && expected.createCommitRecord(commit.epoch()).equals(commit),
        "P2: %s is visible, but the next saved checkpoint is %s",
        commit,
        expected == null ? "none" : expected.checkpoint());
    publishedCheckpoint = commit.checkpoint();
  }

  /** A transaction may begin before its checkpoint is saved, but it gets no row until then. */
  void checkWrite(CommitRecord commit) {
    checkThat(
        commit.checkpoint() <= publishedCheckpoint
            || unpublished.stream()
                .anyMatch(saved -> saved.createCommitRecord(commit.epoch()).equals(commit)),
        "P2: rows of %s were sent to the sink before the checkpoint was saved",
        commit);
  }

  /** Checks that a session that has fenced a later epoch's session writes nothing. */
  void checkTransaction(CommitRecord commit, long sessionOpenNanos) {
    Attempt successor = attemptsByEpoch.get(commit.epoch() + 1);
    checkThat(
        successor == null || successor.startNanos >= sessionOpenNanos,
        "Fencing: %s was begun by a session that opened after its epoch had ended",
        commit);
  }

  private static List<Map.Entry<String, PartitionState>> listPartitions(
      List<SourceSnapshot> sources) {
    return sources.stream()
        .flatMap(
            source ->
                source.partitions().stream().map(partition -> Map.entry(source.name(), partition)))
        .toList();
  }

  private static boolean hasPrefix(byte[] frame, byte[] prefix) {
    return frame.length >= prefix.length
        && Arrays.equals(frame, 0, prefix.length, prefix, 0, prefix.length);
  }
}
