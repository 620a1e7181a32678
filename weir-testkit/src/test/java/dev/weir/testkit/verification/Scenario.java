package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One seed: one or two jobs run under faults and operations while the checkers observe every write.
 * Then the faults stop, all input must become visible, and nothing may be leaked.
 */
final class Scenario {
  /** The flag that tells a worker which {@link MonitoredJob} to build. */
  static final String JOB_FLAG = "job";

  /** The time in which a job must catch up after the last fault has ended. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  /** After that time, an overloaded job with a backlog must publish more input this often. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** A remote read takes 2 ms on average, so at this rate they take half of a task's time. */
  private static final Duration OVERLOAD_READ_PERIOD = Duration.ofMillis(4);

  /** What the loss of a process may add to the lag of P5. */
  private static final Duration RECOVERY_LAG = Duration.ofSeconds(3);

  private static final Duration LAG_SAMPLE_PERIOD = Duration.ofMillis(100);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);

  /** A large cluster is slow to simulate, so only one in this many seeds has one. */
  private static final int LARGE_CLUSTER_PERIOD = 100;

  /** This seed and all higher ones, up to the first table seed, have a large cluster. */
  private static final long FIRST_LARGE_CLUSTER_SEED = 1_000_000_000;

  /** One in this many seeds runs a {@link TableScenario}. It is coprime to the period above. */
  private static final int TABLE_PERIOD = 13;

  /** This seed and all higher ones, up to the first sink seed, run a {@link TableScenario}. */
  private static final long FIRST_TABLE_SEED = 2_000_000_000;

  /** This seed and all higher ones have three sinks, which are down in turn. */
  static final long FIRST_SINK_SEED = 3_000_000_000L;

  private final EventLoop loop;
  private final SeededRandom random;
  private final ScenarioSettings settings;
  private final SimulatedCluster cluster;
  private final PaymentInput input;
  private final Map<String, MonitoredJob> jobsByName = new TreeMap<>();
  private int completedJobCount;

  private Scenario(SimulatedCluster cluster, ScenarioSettings settings) {
    this.cluster = cluster;
    this.settings = settings;
    loop = cluster.getLoop();
    random = loop.getRandom();
    input = new PaymentInput(cluster, settings);
  }

  /** Runs {@code seed} and returns its trace, or throws {@link AssertionError}. */
  static Trace runSeed(long seed, boolean isTracePrinted) {
    EventLoop loop = new EventLoop(seed, isTracePrinted);
    ScenarioSettings settings = ScenarioSettings.drawSettings(loop.getRandom());
    if (seed % LARGE_CLUSTER_PERIOD == LARGE_CLUSTER_PERIOD - 1
        || (seed >= FIRST_LARGE_CLUSTER_SEED && seed < FIRST_TABLE_SEED)) {
      settings = settings.drawLargeCluster(loop.getRandom());
      loop.getTrace().countEvent("large cluster", settings.cluster());
    }
    boolean hasSeveralSinks = seed >= FIRST_SINK_SEED;
    if (hasSeveralSinks) settings = settings.drawSeveralSinks(loop.getRandom());
    loop.getTrace().logEvent("%s", settings);
    try (SimulatedCluster cluster = new SimulatedCluster(loop, settings.cluster())) {
      if (seed % 2 == 1) cluster.setMaxRereadBytes(0);
      boolean hasTables = seed % TABLE_PERIOD == TABLE_PERIOD - 1 || seed >= FIRST_TABLE_SEED;
      if (hasTables && !hasSeveralSinks) {
        loop.runScenario(new TableScenario(cluster, settings)::runPhases);
      } else {
        Scenario scenario = new Scenario(cluster, settings);
        loop.runScenario(() -> scenario.runPhases(hasSeveralSinks));
      }
    }
    return loop.getTrace();
  }

  private void runPhases(boolean hasSeveralSinks) {
    MonitoredJob firstJob = startJob("first", 0, null);
    if (hasSeveralSinks) addSinks(firstJob);
    if (settings.hasSecondJob()) {
      startJob(
          "second",
          random.nextLong(settings.duration().toNanos()),
          random.nextBoolean() ? firstJob : null);
    }
    cluster.startNodes(
        (_, arguments) -> jobsByName.get(arguments.getRequiredSetting(JOB_FLAG)).buildPipeline());
    if (settings.hasFaults()
        && settings.isSteady()
        && settings.isLightLiveLoad()
        && random.drawChance(0.25)) {
      checkLagThroughOneFault(firstJob);
    } else if (settings.hasFaults()) {
      startFaults();
    }
    if (settings.isUndisturbed()) checkLag(firstJob);

    // The operators' own deadlines end a run that makes no progress.
    loop.waitUntil(() -> completedJobCount == jobsByName.size(), Duration.ofDays(1));
    // Paused processes and late writes may still be pending.
    if (settings.hasFaults() && random.drawChance(0.25))
      loop.sleepFor(FaultInjector.getMaxFaultDuration().toNanos());
    checkLeaks(cluster, settings, jobsByName.values());
  }

  /** The lag checks watch the default sink, so only a scenario without them takes it down. */
  private void addSinks(MonitoredJob job) {
    job.addSink(cluster, ScenarioSettings.drawSink(random), "accounts");
    job.addSink(cluster, ScenarioSettings.drawSink(random), "branch-windows", "branches")
        .setCommitInterval(Duration.ofSeconds(random.drawElement(List.of(0, 2, 10))));
    boolean checksLag =
        settings.isSteady() && (!settings.hasFaults() || settings.isLightLiveLoad());
    job.setSinkLimits(
        checksLag || random.nextBoolean() ? Sinks.DEFAULT_MAX_BACKLOG : random.nextInt(2, 50),
        random.nextBoolean() ? Sinks.DEFAULT_MAX_COMBINED_ROWS : random.nextInt(1, 500));
    long durationNanos = settings.duration().toNanos();
    for (SimulatedSink sink : job.listSinks().stream().skip(checksLag ? 1 : 0).toList()) {
      long outageNanos = random.nextLong(durationNanos);
      Runnable outage =
          () -> {
            loop.getTrace().countEvent("sink outage", outageNanos);
            for (int index = 0; index < settings.cluster().workerCount(); index++)
              sink.getService().startOutage("worker" + index, outageNanos);
          };
      // A submission needs all sinks.
      loop.scheduleAction(
          random.nextLong(durationNanos),
          () -> {
            if (job.findLastCommit().isPresent()) outage.run();
          });
      loop.scheduleAction(random.nextLong(durationNanos), sink::abortNextRows);
    }
  }

  private MonitoredJob startJob(String name, long delayNanos, MonitoredJob parent) {
    MonitoredJob job = new MonitoredJob(name, cluster, settings, input.getSources(), parent);
    jobsByName.put(name, job);
    Operator operator = new Operator(cluster, settings, job);
    loop.scheduleAction(delayNanos, () -> superviseJob(job, operator));
    for (int count = settings.hasOperations() ? random.nextInt(1, 6) : 0; count > 0; count--) {
      loop.scheduleAction(random.nextLong(settings.duration().toNanos()), operator::runOperation);
    }
    return job;
  }

  private void startFaults() {
    FaultInjector injector = new FaultInjector(cluster);
    injector.startFaults(settings.duration());
    if (settings.cluster().workerCount() > settings.minWorkerCount() && random.drawChance(0.15)) {
      loop.scheduleAction(
          random.nextLong(settings.duration().toNanos()), injector::injectPermanentFault);
    }
    if (settings.cluster().coordinatorCount() > 1 && random.drawChance(0.05)) {
      loop.scheduleAction(
          random.nextLong(settings.duration().toNanos()), injector::cutOffCoordinator);
    }
  }

  private void superviseJob(MonitoredJob job, Operator operator) {
    Duration deadline =
        settings.duration().plus(FaultInjector.getMaxFaultDuration()).plus(PROGRESS_TIMEOUT);
    boolean isComplete = false;
    while (true) {
      loop.sleepFor(SUPERVISION_INTERVAL.toNanos());
      Optional<JobStatus> status = operator.superviseJob();
      if (isComplete) continue; // An operation that was slow to start may still stop the job.
      status.ifPresent(this::checkRecoveries);
      isComplete =
          loop.getNanos() > settings.duration().toNanos()
              && status
                  .filter(current -> job.isComplete(current, input.getEndOffsets()))
                  .isPresent();
      if (isComplete) completedJobCount++;
      if (isComplete || loop.getNanos() < deadline.toNanos()) continue;
      checkThat(
          settings.mayBeOverloaded() && isCatchingUp(job),
          "No progress after the faults stopped: %s",
          status);
    }
  }

  /** Returns whether more input becomes visible soon, with no recovery in between. Blocks. */
  private boolean isCatchingUp(MonitoredJob job) {
    if (job.findLastCommit().isEmpty()) return false;
    CommitRecord start = job.findLastCommit().orElseThrow();
    return loop.waitUntil(
            () -> !job.findLastCommit().orElseThrow().offsets().equals(start.offsets()),
            STALL_TIMEOUT)
        && job.findLastCommit().orElseThrow().epoch() == start.epoch();
  }

  private void checkRecoveries(JobStatus status) {
    checkThat(
        settings.hasFaults()
            || status.recoveries().stream().allMatch(JobStatus.RecoveryStatus::isPlanned),
        "The job recovered without a fault: %s",
        status.recoveries());
  }

  /** Checks P5: what is readable at any time is visible two checkpoint intervals later. */
  private void checkLag(MonitoredJob job) {
    loop.waitUntil(() -> job.findLastCommit().isPresent(), PROGRESS_TIMEOUT);
    Duration maxLag = Duration.ofMillis(2 * settings.checkpointIntervalMillis());
    while (loop.getNanos() < settings.duration().toNanos()) {
      Map<String, Long> offsets = input.getReadableOffsets();
      long previousReadCount = cluster.getStoredObjects().getRangeReadCount();
      loop.sleepFor(maxLag.toNanos());
      long readCount = cluster.getStoredObjects().getRangeReadCount() - previousReadCount;
      boolean isOverloaded =
          settings.mayBeOverloaded()
              || (settings.hasSmallMemory() && readCount >= maxLag.dividedBy(OVERLOAD_READ_PERIOD));
      checkThat(
          job.coversOffsets(offsets) || isOverloaded,
          "P5: the offsets %s are not visible after %s: %s",
          offsets,
          maxLag,
          job.findLastCommit());
      loop.getTrace().countEvent(isOverloaded ? "waived lag check" : "lag check", offsets);
    }
  }

  /** Checks that the loss of one process, if it can be replaced, adds little to the lag. */
  private void checkLagThroughOneFault(MonitoredJob job) {
    loop.waitUntil(() -> job.findLastCommit().isPresent(), PROGRESS_TIMEOUT);
    List<String> nodes = new ArrayList<>();
    if (settings.cluster().coordinatorCount() > 1)
      nodes.add("coordinator" + random.nextInt(settings.cluster().coordinatorCount()));
    if (settings.cluster().workerCount() > settings.minWorkerCount())
      nodes.add("worker" + random.nextInt(settings.cluster().workerCount()));
    if (nodes.isEmpty()) return;
    String node = random.drawElement(nodes);
    Duration downtime = FaultInjector.getMaxFaultDuration();
    Duration interval = Duration.ofMillis(settings.checkpointIntervalMillis());
    loop.sleepFor(random.nextLong(interval.toNanos()));
    long epoch = job.findLastCommit().orElseThrow().epoch();
    if (random.nextBoolean()) cluster.pauseNode(node, downtime);
    else cluster.crashNode(node, downtime.toNanos());

    LagMeter meter = new LagMeter(loop, input, job);
    Duration maxLag = interval.multipliedBy(2).plus(RECOVERY_LAG);
    for (long endNanos = loop.getNanos() + 2 * downtime.toNanos(); loop.getNanos() < endNanos; ) {
      Duration lag = meter.sampleLag();
      checkThat(
          lag.compareTo(maxLag) <= 0,
          "The lag is %s after the loss of %s, expected at most %s",
          lag,
          node,
          maxLag);
      loop.sleepFor(LAG_SAMPLE_PERIOD.toNanos());
    }
    if (job.findLastCommit().orElseThrow().epoch() > epoch)
      loop.getTrace().countEvent("lag check through a recovery", node);
  }

  /** Checks that earlier attempts have released their stores, and that garbage is collected. */
  static void checkLeaks(
      SimulatedCluster cluster, ScenarioSettings settings, Collection<MonitoredJob> jobs) {
    EventLoop loop = cluster.getLoop();
    checkThat(
        loop.waitUntil(() -> cluster.listStaleStores().isEmpty(), PROGRESS_TIMEOUT),
        "These stores were never closed: %s",
        cluster.listStaleStores());
    // An object that a stale worker writes after the last checkpoint of a job is never collected.
    if (settings.isBounded() && settings.hasFaults()) return;
    for (MonitoredJob job : jobs) {
      List<String> garbage = job.getStorageChecker().listGarbage();
      boolean isCollected =
          loop.waitUntil(
              () -> {
                // A savepoint that was being verified may have been recorded meanwhile.
                garbage.retainAll(job.getStorageChecker().listGarbage());
                return garbage.isEmpty();
              },
              PROGRESS_TIMEOUT);
      checkThat(isCollected, "These objects were never collected: %s", garbage);
    }
  }
}
