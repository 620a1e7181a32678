package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.TableChange;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One seed with reference tables: a {@link LookupJob} runs under faults, stops and rescales while
 * its tables change, and a {@link TableChecker} observes every publication.
 */
final class TableScenario {
  private static final String JOB_NAME = "lookup";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  private final SimulatedCluster cluster;
  private final ScenarioSettings settings;
  private final EventLoop loop;
  private final SeededRandom random;
  private final ClusterClient client;
  private final LookupJob job;
  private final TableChecker checker;

  TableScenario(SimulatedCluster cluster, ScenarioSettings settings) {
    this.cluster = cluster;
    this.settings = settings;
    loop = cluster.getLoop();
    random = loop.getRandom();
    client = new ClusterClient(cluster);
    SimulatedSink sink = cluster.addSink(settings.sink());
    job =
        new LookupJob(
            createStream(),
            createTable(settings.accountCount()),
            createTable(LookupJob.BROADCAST_KEY_COUNT),
            sink,
            /* hasReadOnlyCallback= */ random.nextBoolean());
    checker = new TableChecker(job, loop.getTrace());
    sink.setPublicationObserver(checker::checkPublication);
  }

  private SimulatedSource<LookupJob.Event> createStream() {
    SimulatedSource<LookupJob.Event> source = cluster.addSource(settings.isBounded());
    int entryCount = Math.min(settings.entryCount(), 400);
    for (int partition = 0; partition < settings.partitionCount(); partition++) {
      List<LogEntry<LookupJob.Event>> entries = new ArrayList<>();
      for (long time = 0; time < entryCount; time++) {
        long id = time * settings.partitionCount() + partition;
        entries.add(
            new LogEntry.Valid<>(
                new LookupJob.Event(id, random.nextLong(settings.accountCount()), time)));
      }
      source.addPartition(entries, settings.duration().toNanos(), random.nextInt(5, 40));
    }
    return source;
  }

  /** Each change has a new value, and gaps stand for compacted records. */
  private SimulatedSource<TableChange<Long, Long>> createTable(int keyCount) {
    SimulatedSource<TableChange<Long, Long>> source = cluster.addSource(random.drawChance(0.15));
    int partitionCount = random.nextInt(1, 4);
    // Only frequent changes arrive while a task runs its read-only callbacks.
    int maxBurstCount = random.drawChance(0.2) ? 1500 : 40;
    for (int partition = 0; partition < partitionCount; partition++) {
      List<LogEntry<TableChange<Long, Long>>> entries = new ArrayList<>();
      for (int count = random.nextInt(Math.max(300, maxBurstCount)); count > 0; count--) {
        long key = random.nextLong(keyCount);
        entries.add(
            key % partitionCount != partition
                ? new LogEntry.Gap<>()
                : new LogEntry.Valid<>(
                    random.drawChance(0.2)
                        ? TableChange.<Long, Long>createDeletion(key)
                        : new TableChange<>(key, random.nextLong(1L << 40))));
      }
      source.addPartition(entries, settings.duration().toNanos(), random.nextInt(2, maxBurstCount));
    }
    return source;
  }

  void runPhases() {
    cluster.startNodes((_, _) -> job.buildPipeline());
    if (settings.hasFaults()) new FaultInjector(cluster).startFaults(settings.duration());
    long durationNanos = settings.duration().toNanos();
    for (int count = random.nextInt(4); count > 0; count--)
      loop.scheduleAction(random.nextLong(durationNanos), this::runOperation);
    loop.sleepFor(random.nextLong(durationNanos / 2));
    checker.recordBacklog();

    Duration deadline =
        settings.duration().plus(FaultInjector.getMaxFaultDuration()).plus(PROGRESS_TIMEOUT);
    while (true) {
      Optional<JobStatus> status = superviseJob();
      boolean hasExpectedState =
          !settings.isBounded() || status.map(JobStatus::state).orElse(null) == JobState.FINISHED;
      if (hasExpectedState && checker.isComplete()) break;
      checkThat(
          loop.getNanos() < deadline.toNanos(), "No progress after the faults stopped: %s", status);
      loop.sleepFor(Duration.ofSeconds(1).toNanos());
    }
    checker.checkTimers();
  }

  /** Returns the job's status, after which it submits the job if that is absent or has stopped. */
  private Optional<JobStatus> superviseJob() {
    Optional<JobStatus> status = client.findJobStatus(JOB_NAME);
    JobState state = status.map(JobStatus::state).orElse(JobState.STOPPED);
    checkThat(state != JobState.HALTED, "The job halted: %s", status);
    if (!state.isActive() && state != JobState.FINISHED) {
      JobSubmission submission =
          new JobSubmission(
              JOB_NAME,
              new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
              new JobSettings(drawParallelism(), settings.checkpointIntervalMillis(), 1, Map.of()),
              false,
              null);
      sendRequest("submission", control -> control.submitJob(submission));
    }
    return status;
  }

  private void runOperation() {
    int parallelism = drawParallelism();
    if (random.nextBoolean()) sendRequest("stop", control -> control.stopJob(JOB_NAME));
    else sendRequest("rescale", control -> control.rescaleJob(JOB_NAME, parallelism));
  }

  private int drawParallelism() {
    return random.nextInt(
        1, Math.max(ScenarioSettings.MAX_PARALLELISM, settings.parallelism()) + 1);
  }

  private void sendRequest(String kind, Function<ClusterControl, CompletableFuture<?>> request) {
    try {
      client
          .sendRequest(control -> request.apply(control).thenApply(_ -> kind), REQUEST_TIMEOUT)
          .ifPresent(_ -> loop.getTrace().countEvent("tables: completed " + kind, JOB_NAME));
    } catch (RequestException refusal) {
      loop.getTrace().countEvent("tables: refused " + kind, refusal.getMessage());
    }
  }
}
