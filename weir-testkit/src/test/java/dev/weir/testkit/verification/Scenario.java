package dev.weir.testkit.verification;

import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.simulation.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One seed: the {@link LedgerJob} runs under faults and operations while the checkers observe every
 * write to the sink, the metadata store and the snapshot store. Then the faults stop, and all input
 * must become visible.
 */
final class Scenario {
  /** The time in which the job must catch up after the last fault has ended. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);
  private static final String JOB_NAME = "ledger";

  private final EventLoop loop;
  private final SeededRandom random;
  private final ScenarioSettings settings;
  private final SimulatedCluster cluster;
  private final List<SimulatedSource<Payment>> sources = new ArrayList<>();
  private final SimulatedSink sink;
  private final Operator operator;
  private final ProtocolChecker protocolChecker;

  private Scenario(SimulatedCluster cluster, ScenarioSettings settings) {
    this.cluster = cluster;
    this.settings = settings;
    loop = cluster.getLoop();
    random = loop.getRandom();
    while (sources.size() < settings.sourceCount())
      sources.add(cluster.addSource(settings.isBounded()));
    sink = cluster.addSink(settings.sink());
    JobSettings jobSettings =
        new JobSettings(
            settings.parallelism(),
            settings.checkpointIntervalMillis(),
            settings.minWorkerCount(),
            Map.of());
    JobDefinition definition = new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of());
    operator =
        new Operator(
            cluster, settings, new JobSubmission(JOB_NAME, definition, jobSettings, false, null));
    protocolChecker = new ProtocolChecker(cluster);
    OutputChecker outputChecker =
        new OutputChecker(new LedgerModel(sources, settings.job().hasBypass()));
    sink.setTransactionObserver(protocolChecker::checkTransaction);
    sink.setPublicationObserver(
        publication -> {
          protocolChecker.checkPublication(publication);
          outputChecker.checkPublication(publication);
        });
  }

  /** Runs {@code seed} and returns its trace, or throws {@link AssertionError}. */
  static Trace runSeed(long seed, boolean isTracePrinted) {
    EventLoop loop = new EventLoop(seed, isTracePrinted);
    ScenarioSettings settings = ScenarioSettings.drawSettings(loop.getRandom());
    loop.getTrace().logEvent("%s", settings);
    try (SimulatedCluster cluster = new SimulatedCluster(loop, settings.cluster())) {
      loop.runScenario(new Scenario(cluster, settings)::runPhases);
    }
    return loop.getTrace();
  }

  private void runPhases() {
    long durationNanos = settings.duration().toNanos();
    scheduleInput(durationNanos);
    cluster.startNodes((_, _) -> LedgerJob.buildPipeline(settings.job(), sources, sink));
    if (settings.hasFaults()) new FaultInjector(cluster).startFaults(settings.duration());
    for (int count = settings.hasOperations() ? random.nextInt(1, 6) : 0; count > 0; count--) {
      loop.scheduleAction(random.nextLong(durationNanos), operator::runOperation);
    }

    long deadlineNanos =
        durationNanos + FaultInjector.getMaxFaultDuration().plus(PROGRESS_TIMEOUT).toNanos();
    while (true) {
      loop.sleepFor(SUPERVISION_INTERVAL.toNanos());
      Optional<JobStatus> status = operator.superviseJob();
      if (loop.getNanos() > durationNanos && status.filter(this::isComplete).isPresent()) {
        checkRecoveries(status.get());
        return;
      }
      Checks.checkThat(
          loop.getNanos() < deadlineNanos, "No progress after the faults stopped: %s", status);
    }
  }

  private void scheduleInput(long durationNanos) {
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      for (int count = 0; count < settings.partitionCount(); count++)
        addPartition(sourceIndex, durationNanos);
    }
    for (int count = 0; count < settings.addedPartitionCount(); count++) {
      long delayNanos = random.nextLong(durationNanos);
      int sourceIndex = random.nextInt(sources.size());
      loop.scheduleAction(
          delayNanos,
          () -> {
            loop.getTrace().countEvent("new partition", sourceIndex);
            addPartition(sourceIndex, durationNanos - delayNanos);
          });
    }
  }

  private void addPartition(int sourceIndex, long durationNanos) {
    SimulatedSource<Payment> source = sources.get(sourceIndex);
    int logIndex = Payment.getLogIndex(sourceIndex, source.getPartitionCount());
    int entryCount = random.drawChance(0.03) ? 0 : settings.entryCount();
    source.addPartition(
        PaymentGenerator.generateEntries(random, logIndex, entryCount, settings.accountCount()),
        random.drawChance(0.2) ? random.nextLong(durationNanos + 1) : durationNanos,
        random.nextInt(2, 20));
  }

  /** Returns whether the visible output covers all input, and the job is in its expected state. */
  private boolean isComplete(JobStatus status) {
    if (sink.getPublications().isEmpty()) return false;
    CommitRecord commit = sink.getPublications().getLast().commit();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      SimulatedSource<Payment> source = sources.get(sourceIndex);
      for (int partition = 0; partition < source.getPartitionCount(); partition++) {
        long offset =
            commit.offsets().getOrDefault(LedgerModel.getOffsetKey(sourceIndex, partition), -1L);
        if (offset != source.getEntries(partition).size()) return false;
      }
    }
    return settings.isBounded()
        ? status.state() == JobState.FINISHED
            && commit.finished().size() == settings.partitionCount()
        : status.state() == JobState.RUNNING;
  }

  private void checkRecoveries(JobStatus status) {
    Checks.checkThat(
        settings.hasFaults()
            || status.recoveries().stream().allMatch(JobStatus.RecoveryStatus::isPlanned),
        "The job recovered without a fault: %s",
        status.recoveries());
  }
}
