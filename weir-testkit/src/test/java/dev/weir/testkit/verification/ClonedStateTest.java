package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two clusters continue one job from copies of its state, and write one output. */
final class ClonedStateTest {
  private static final String JOB_NAME = "ledger";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final List<SimulatedCluster> clusters = new ArrayList<>();
  private EventLoop loop;
  private ScenarioSettings settings;
  private PaymentInput input;
  private SimulatedSink sink;

  static LongStream generateSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void oneCopyContinuesTheOutputAndTheOtherHalts(long seed) {
    loop = new EventLoop(seed, false);
    do {
      settings = ScenarioSettings.drawSettings(loop.getRandom());
    } while (settings.isBounded() || settings.hasClockJumps() || settings.mayBeOverloaded());
    clusters.add(new SimulatedCluster(loop, settings.cluster()));
    try {
      loop.runScenario(this::runCopies);
    } finally {
      clusters.forEach(SimulatedCluster::close);
    }
  }

  private void runCopies() {
    SimulatedCluster original = clusters.getFirst();
    input = new PaymentInput(original, settings);
    sink = original.addSink(settings.sink());
    OutputChecker checker = new OutputChecker(new LedgerModel(input.getSources(), settings.job()));
    sink.setPublicationObserver(checker::checkPublication);
    startCluster(original);
    submitJob(original);
    loop.sleepFor(loop.getRandom().nextLong(settings.duration().toNanos() / 2));

    original.stopNodes();
    boolean sharesObjects = loop.getRandom().nextBoolean();
    List<SimulatedCluster> copies =
        List.of(original.createCopy(sharesObjects), original.createCopy(sharesObjects));
    clusters.addAll(copies);
    // Both copies save checkpoints with the same numbers before either can publish one.
    sink.setRefusesCommits(true);
    copies.forEach(this::startCluster);
    loop.sleepFor(Duration.ofSeconds(loop.getRandom().nextInt(5, 15)).toNanos());
    sink.setRefusesCommits(false);
    if (settings.hasFaults()) new FaultInjector(copies.getFirst()).startFaults(settings.duration());
    loop.sleepFor(settings.duration().plus(FaultInjector.getMaxFaultDuration()).toNanos());

    waitUntil(
        () ->
            clusters.stream()
                .flatMap(cluster -> findStatus(cluster).stream())
                .map(JobStatus::state)
                .sorted()
                .toList()
                .equals(List.of(JobState.RUNNING, JobState.HALTED)));
    waitUntil(() -> getLastCommit().offsets().equals(input.getEndOffsets()));
  }

  private void startCluster(SimulatedCluster cluster) {
    cluster.startNodes((_, _) -> LedgerJob.buildPipeline(settings.job(), input.getSources(), sink));
  }

  private void submitJob(SimulatedCluster cluster) {
    JobSubmission submission =
        new JobSubmission(
            JOB_NAME,
            new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
            new JobSettings(
                settings.parallelism(), settings.checkpointIntervalMillis(), 1, Map.of()),
            false,
            null);
    ClusterClient client = new ClusterClient(cluster);
    waitUntil(
        () ->
            client
                .sendRequest(control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT)
                .isPresent());
  }

  private CommitRecord getLastCommit() {
    waitUntil(() -> !sink.getPublications().isEmpty());
    return sink.getPublications().getLast().commit();
  }

  private static Optional<JobStatus> findStatus(SimulatedCluster cluster) {
    return new ClusterClient(cluster).findJobStatus(JOB_NAME);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(loop.waitUntil(condition, TIMEOUT))
        .as(
            () ->
                clusters.stream()
                    .map(
                        cluster ->
                            findStatus(cluster).map(job -> job.state() + " " + job.message()))
                    .toList()
                    .toString())
        .isTrue();
  }
}
