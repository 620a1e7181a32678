package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.RemoteService;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All workers copy the state from which a job starts, in parts that a cancel ends. */
final class OriginCopyTest {
  private static final int WORKER_COUNT = 4;
  private static final String FORK_NAME = "fork";

  /** The time for which each object occupies a worker. */
  private static final Duration COPY_TIME = Duration.ofSeconds(20);

  private final CountingCluster run =
      new CountingCluster(new ClusterSettings(2, WORKER_COUNT, 1, 256 << 10, 0, 256 << 10));
  private SimulatedSink sink;
  private CompletableFuture<?> submission;

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @Test
  void copiesThroughAllWorkersAtOnce() {
    runCopy(
        () -> {
          run.sleepFor(COPY_TIME.dividedBy(2));
          assertThat(listCopies()).hasSize(WORKER_COUNT);
          assertThat(new ClusterClient(run.cluster).findStatus().orElseThrow().submissions())
              .hasEntrySatisfying(FORK_NAME, wait -> assertThat(wait).contains("have copied"));
          setCopyTime(Duration.ZERO);
          assertExactContinuation();
          assertThat(submission).isCompleted();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesBesideTwoWorkersThatLackTheStore(boolean isOnlyWriteFailing) {
    runCopy(
        () -> {
          setCopyTime(Duration.ZERO);
          RemoteService store = run.cluster.getService("objects");
          for (String worker : List.of("worker0", "worker1")) {
            if (isOnlyWriteFailing) store.startWriteOutage(worker);
            else store.startOutage(worker, Duration.ofHours(1).toNanos());
          }
          run.sleepFor(COPY_TIME.plusSeconds(30));
          assertThat(submission).isCompleted();
          assertExactContinuation();
        });
  }

  @Test
  void repeatsFailedCopiesUnderNewNames() {
    runCopy(
        () -> {
          setCopyTime(Duration.ZERO);
          RemoteService store = run.cluster.getService("objects");
          for (int index = 0; index < WORKER_COUNT; index++)
            store.startWriteOutage("worker" + index);
          run.sleepFor(COPY_TIME.plusSeconds(5));
          for (int index = 0; index < WORKER_COUNT; index++) store.endOutage("worker" + index);
          run.waitForStatus(_ -> submission.isDone());
          assertThat(listCopies()).anyMatch(name -> name.contains("-try"));
          assertExactContinuation();
        });
  }

  @Test
  void endsAtACancelAndLeavesNothing() {
    runCopy(
        () -> {
          run.sleepFor(COPY_TIME.dividedBy(2));
          run.sendRequest(control -> control.cancelJob(FORK_NAME).thenApply(_ -> true));
          run.sleepFor(COPY_TIME.multipliedBy(2));
          for (int second = 0; second < 600; second++) {
            assertThat(listCopies()).isEmpty();
            run.sleepFor(Duration.ofSeconds(1));
          }
          assertThat(submission).isCompletedExceptionally();
        });
  }

  @Test
  void keepsTheFinishedCopiesThroughALossOfTheLeader() {
    runCopy(
        () -> {
          run.sleepFor(COPY_TIME.dividedBy(2));
          List<String> finishedNames = listCopies();
          setCopyTime(Duration.ZERO);
          for (String coordinator : List.of("coordinator0", "coordinator1"))
            run.cluster.crashNode(coordinator, Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofMinutes(1));
          // The collector has deleted each copy that the job does not read.
          assertThat(listCopies()).containsAll(finishedNames);
          assertExactContinuation();
        });
  }

  /** Runs {@code script} once the first table of an import has been copied. */
  private void runCopy(Runnable script) {
    run.runScript(
        () -> {
          run.sendRequest(
              control -> control.rescaleJob(CountingCluster.JOB_NAME, 16).thenApply(_ -> true));
          for (long round = 1; round <= 3; round++) {
            run.addNumbers(round * KEY_COUNT, (round + 1) * KEY_COUNT, Duration.ofMillis(1));
            run.sleepFor(Duration.ofSeconds(5));
          }
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          sink = run.addSink(FORK_NAME);
          setCopyTime(COPY_TIME);
          JobSubmission request =
              new JobSubmission(
                  FORK_NAME,
                  new JobDefinition(
                      CountingCluster.JOB_NAME, null, Map.of("output", FORK_NAME), "/", Map.of()),
                  new JobSettings(1, 1000, 1, Map.of()),
                  false,
                  origin);
          submission =
              run.sendRequest(
                      control ->
                          CompletableFuture.completedFuture(List.of(control.submitJob(request))))
                  .getFirst();
          run.sleepFor(Duration.ofSeconds(1));
          run.waitForStatus(_ -> !listCopies().isEmpty());
          script.run();
        });
  }

  private void setCopyTime(Duration duration) {
    for (int index = 0; index < WORKER_COUNT; index++)
      run.cluster.getService("objects").setReadDelay("worker" + index, duration);
  }

  private List<String> listCopies() {
    return run
        .cluster
        .getStoredObjects()
        .listObjects(JobRecord.getPrefix(run.readRecord(FORK_NAME).id()))
        .stream()
        .map(ObjectInfo::name)
        .filter(name -> name.contains("-copy-"))
        .toList();
  }

  private void assertExactContinuation() {
    run.addNumbers(4 * KEY_COUNT, 5 * KEY_COUNT, Duration.ofMillis(1));
    run.waitForStatus(_ -> CountingCluster.readRows(sink, "counts").size() >= KEY_COUNT);
    assertThat(CountingCluster.readRows(sink, "counts"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(4 * KEY_COUNT, 5 * KEY_COUNT)
                .mapToObj(number -> List.<Object>of(number, 5L))
                .toList());
  }
}
