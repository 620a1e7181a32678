package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.coordinator.attempt.DeploymentBuilder;
import dev.weir.runtime.coordinator.membership.TaskPlacer;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a standby read each active job and build its deployments, as a new leader does, so that a
 * takeover finds that code compiled and the connections to the stores open. It changes no job. See
 * journal/failure-detection.md.
 */
final class StandbyWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyWarmUp.class);
  private static final Duration SHORT_PERIOD = Duration.ofSeconds(1);
  private static final Duration LONG_PERIOD = Duration.ofSeconds(20);

  /** The number of rounds with an active job after which the JIT has compiled their code. */
  private static final int SHORT_PERIOD_COUNT = 10;

  private static final int UPLOAD_COUNT = 2;
  private static final String UPLOAD_PREFIX = "warm-up/";

  private final Platform platform;
  private final EventLoop loop;
  private final BooleanSupplier isStandby;
  private int roundCount;

  /** Used by one round at a time, on the blocking executor. */
  private int uploadCount;

  /** {@code isStandby} is called in {@code loop}. */
  StandbyWarmUp(Platform platform, EventLoop loop, BooleanSupplier isStandby) {
    this.platform = platform;
    this.loop = loop;
    this.isStandby = isStandby;
  }

  void scheduleRound() {
    loop.scheduleEvent(
        roundCount < SHORT_PERIOD_COUNT ? SHORT_PERIOD : LONG_PERIOD, this::runRound);
  }

  private void runRound() {
    if (!isStandby.getAsBoolean()) {
      scheduleRound();
      return;
    }
    loop.runBlocking(
        this::loadJobs,
        hasActiveJob -> {
          if (hasActiveJob) roundCount = Math.min(roundCount + 1, SHORT_PERIOD_COUNT);
          scheduleRound();
        },
        failure -> {
          LOG.debug("Cannot load the jobs in advance", failure);
          scheduleRound();
        });
  }

  /** Returns whether there is an active job. */
  private boolean loadJobs() throws IOException {
    boolean hasActiveJob = false;
    for (String name : platform.metadata().listChildren(JobRecord.PARENT_KEY)) {
      Optional<MetadataStore.Entry> entry = platform.metadata().readEntry(JobRecord.getKey(name));
      if (entry.isEmpty()) continue;
      JobRecord record = JobRecord.FORMAT.decodeDocument(name, entry.get().value());
      if (!record.needsAttempt()) continue;
      hasActiveJob = true;
      buildDeployments(record);
    }
    return hasActiveJob;
  }

  private void buildDeployments(JobRecord record) throws IOException {
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(
            platform.objects().withPrefix(JobRecord.getPrefix(record.id())),
            Objects.requireNonNull(record.checkpoints().saved()).manifestObject());
    int parallelism = Objects.requireNonNull(record.configuration()).settings().parallelism();
    List<WorkerAddress> workers =
        IntStream.range(0, Math.max(1, record.workerCount()))
            .mapToObj(index -> new WorkerAddress("worker" + index, record.id(), ""))
            .toList();
    Placement first = TaskPlacer.placeTasks(parallelism, workers, _ -> List.of());
    Placement placement =
        TaskPlacer.placeTasks(
            parallelism,
            workers,
            worker ->
                CachedRange.updateRanges(List.of(), first, first.workers().indexOf(worker), 1));
    for (int index = 0; index < placement.workers().size(); index++) {
      var _ =
          MessageCodec.COMMANDS.decodeMessage(
              MessageCodec.COMMANDS.encodeMessage(
                  DeploymentBuilder.buildDeployment(record, placement, manifest, index)));
    }
    byte[] manifestBytes = CheckpointManifest.FORMAT.encodeDocument(manifest);
    if (uploadCount < UPLOAD_COUNT) uploadAndDelete(manifestBytes);
    var _ = JobRecord.FORMAT.encodeDocument(record);
  }

  /** The first upload of a process takes ten times as long as a later one. */
  private void uploadAndDelete(byte[] bytes) throws IOException {
    uploadCount++;
    UploadNames names = new UploadNames(UPLOAD_PREFIX + platform.scheduler().createUniqueId());
    var _ = platform.objects().uploadObject(names, bytes);
    // The listing also finds what a hedged request or an earlier process has left.
    platform
        .objects()
        .deleteObjects(
            platform.objects().listObjects(UPLOAD_PREFIX).stream().map(ObjectInfo::name).toList());
  }
}
