package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.api.source.Source;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSink;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An input or output hangs, fails or is not mounted, on one worker or on all. */
final class HungResourceTest {
  private static final Duration PERMANENT = Duration.ofDays(1);
  private static final List<String> WORKERS = List.of("worker0", "worker1");
  private static final int ROW_COUNT = 1000;

  enum Fault {
    HANG,
    FAILURE,
    ABSENCE
  }

  private final CopyingCluster run = new CopyingCluster(WORKERS.size());
  private final Set<String> faultyWorkers = new HashSet<>();

  @ParameterizedTest
  @CsvSource({
    "source,HANG",
    "source,FAILURE",
    "source,ABSENCE",
    "sink,HANG",
    "sink,FAILURE",
    "sink,ABSENCE"
  })
  void movesTasksOffTheOnlyWorkerWithAFault(String server, Fault fault) {
    injectFault(server, fault);
    run.runScript(
        () -> {
          String worker = startJob();
          faultyWorkers.add(worker);
          run.sleepFor(Duration.ofSeconds(40));

          assertThat(listTaskOwners()).hasSize(1).doesNotContain(worker);
          assertThat(run.getStatus().lagMillis()).isLessThan(5000);
          assertThat(run.getStatus().recoveries()).hasSize(1);
          assertThat(run.getStatus().recoveries().getFirst().cause()).contains("the " + server);
          run.waitForRows(ROW_COUNT);
        });
  }

  @ParameterizedTest
  @CsvSource({"source,HANG", "sink,HANG", "sink,FAILURE"})
  void waitsWithoutRecoveryWhileAllWorkersHaveAFault(String server, Fault fault) {
    injectFault(server, fault);
    run.runScript(
        () -> {
          startJob();
          faultyWorkers.addAll(WORKERS);
          run.sleepFor(Duration.ofMinutes(5));
          assertThat(run.getStatus().message())
              .contains(fault == Fault.HANG ? "no response from the " + server : "is unreachable");

          faultyWorkers.clear();
          run.waitForRows(ROW_COUNT);
          run.waitForStatus(status -> !status.isDegraded());
          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "sink"})
  void haltsIfNoWorkerHasTheDirectory(String server) {
    injectFault(server, Fault.ABSENCE);
    run.runScript(
        () -> {
          startJob();
          faultyWorkers.addAll(WORKERS);

          assertThat(run.waitForStatus(status -> status.state() == JobState.HALTED).message())
              .contains("is absent");
        });
  }

  /** A function that blocks stands for a read of the cache. Alone, it shows no fault. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesBlockedTaskOnlyIfItsDiskHangs(boolean isDiskHung) {
    run.recordObserver =
        _ -> {
          while (isOnFaultyWorker()) run.sleepFor(Duration.ofSeconds(1));
        };
    run.runScript(
        () -> {
          String worker = startJob();
          faultyWorkers.add(worker);
          if (isDiskHung) run.cluster.hangDisk(worker);
          run.sleepFor(Duration.ofSeconds(40));

          assertThat(run.getStatus().recoveries())
              .hasSize(isDiskHung ? 1 : 0)
              .allMatch(recovery -> recovery.cause().endsWith("its local disk"));
          if (!isDiskHung) faultyWorkers.clear();
          run.waitForRows(ROW_COUNT);
        });
  }

  /** The failure of the early opening is no answer to the transaction that is queued behind it. */
  @Test
  void movesTasksOffWorkerWhoseSinkHangsAfterAFailedOpening() {
    injectFault("sink", Fault.HANG);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    run.sink =
        CopyingCluster.interceptMethod(
            Sink.class,
            run.sink,
            "openSession",
            (_, open) -> {
              if (!isFirst.getAndSet(false)) return open.call();
              run.sleepFor(Duration.ofSeconds(3));
              faultyWorkers.add(run.loop.getCurrentProcess().getNodeName());
              throw new IOException("The server is unreachable");
            });
    run.runScript(
        () -> {
          run.addNumbers(ROW_COUNT, Duration.ofSeconds(10));
          run.submitJob(1);
          run.waitForRows(ROW_COUNT);
        });
  }

  @Test
  void keepsEpochWhileAStopWaitsForASlowDiscoveryOfPartitions() {
    AtomicBoolean isSlow = new AtomicBoolean();
    run.hasEventTime = true;
    run.source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, discover) -> {
              if (isSlow.get()) run.sleepFor(Duration.ofSeconds(20));
              return discover.call();
            });
    run.source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class,
            run.source,
            "checkReachable",
            (_, check) -> {
              run.sleepFor(Duration.ofSeconds(20));
              return check.call();
            });
    run.runScript(
        () -> {
          startJob();
          isSlow.set(true);
          run.sleepFor(Duration.ofSeconds(2));
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));

          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker0", "worker1"})
  void acceptsSubmissionWhileOneWorkerLacksTheInput(String worker) {
    injectFault("source", Fault.ABSENCE);
    faultyWorkers.add(worker);
    run.runScript(
        () -> {
          run.addNumbers(ROW_COUNT, Duration.ofSeconds(1));
          run.submitJob(2);
          run.waitForRows(ROW_COUNT);
        });
  }

  @Test
  void keepsWorkerWhoseCommitsAreLong() {
    run.sink =
        CopyingCluster.interceptMethod(
            Sink.class,
            run.sink,
            "openSession",
            (_, open) ->
                CopyingCluster.interceptMethod(
                    SinkSession.class,
                    (SinkSession) open.call(),
                    "beginTransaction",
                    (_, begin) ->
                        CopyingCluster.interceptMethod(
                            SinkTransaction.class,
                            (SinkTransaction) begin.call(),
                            "commitTransaction",
                            (_, commit) -> {
                              run.sleepFor(Duration.ofSeconds(50));
                              return commit.call();
                            })));
    run.runScript(
        () -> {
          startJob();
          CompletableFuture<Long> savepoint =
              run.getLeader().createSavepoint(CopyingCluster.JOB_NAME);
          run.sleepFor(Duration.ofMinutes(5));

          assertThat(savepoint).isCompleted();
          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"HANG", "FAILURE"})
  void refusesSavepointAndUpgradeWhileTheOnlySinkIsDown(Fault fault) {
    injectFault("sink", fault);
    run.runScript(
        () -> {
          startJob();
          faultyWorkers.addAll(WORKERS);
          run.sleepFor(Duration.ofSeconds(15));
          List<CompletableFuture<?>> requests =
              List.of(
                  run.getLeader().createSavepoint(CopyingCluster.JOB_NAME),
                  run.getLeader().upgradeJob(CopyingCluster.createSubmission(2, Map.of())));
          run.sleepFor(Duration.ofSeconds(33));

          for (CompletableFuture<?> request : requests) {
            assertThat(request).isCompletedExceptionally();
            assertThatThrownBy(request::join).hasMessageContaining("Repeat the command");
          }
          faultyWorkers.clear();
          run.waitForRows(ROW_COUNT);
          assertThat(run.getStatus().savepoints()).isEmpty();
          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  @Test
  void runsEachJobOnTheWorkerThatReachesItsSink() {
    SimulatedSink secondSink = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    run.sinksByDirectory.put("/second", secondSink);
    run.runScript(
        () -> {
          String worker = startJob();
          run.output.getService().startOutage(worker, PERMANENT.toNanos());
          run.sleepFor(Duration.ofSeconds(30));
          String other = listTaskOwners().getFirst();
          JobSubmission second =
              new JobSubmission(
                  "second",
                  new JobDefinition("second", null, Map.of(), "/second", Map.of()),
                  new JobSettings(1, 1000, 1, Map.of()),
                  false,
                  null);
          run.sendRequest(control -> control.submitJob(second));
          secondSink.getService().startOutage(other, PERMANENT.toNanos());

          run.sleepFor(Duration.ofMinutes(2));
          run.waitForRows(ROW_COUNT);
          assertThat(CountingCluster.readRows(secondSink, "rows")).hasSize(ROW_COUNT);
        });
  }

  /** A cut that has ended causes no change of leader, because no standby would reach more. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesLeaderThatReachesOnlyAWorkerWithoutTheStore(boolean isCutPermanent) {
    run.runScript(
        () -> {
          startJob();
          String leader = run.getLeaderName();
          Duration cut = isCutPermanent ? PERMANENT : Duration.ofSeconds(10);
          run.cluster.cutRoute(leader, "worker1", cut.toNanos());
          run.cluster.cutRoute("worker1", leader, cut.toNanos());
          run.sleepFor(Duration.ofSeconds(30));
          for (String worker : isCutPermanent ? List.of("worker0") : WORKERS)
            run.cluster.getService("objects").startOutage(worker, PERMANENT.toNanos());
          run.sleepFor(Duration.ofMinutes(3));

          assertThat(run.getLeaderName().equals(leader)).isEqualTo(!isCutPermanent);
          if (isCutPermanent) run.waitForRows(ROW_COUNT);
        });
  }

  /** A new partition retires the next attempt while the one before a rescale still publishes. */
  @Test
  void closesSessionOfRetiredAttemptThatAPreparationEnds() {
    Set<SinkSession> openSessions = new HashSet<>();
    AtomicBoolean isSlow = new AtomicBoolean();
    run.sink =
        CopyingCluster.interceptMethod(
            Sink.class,
            run.sink,
            "openSession",
            (_, open) -> {
              SinkSession session = (SinkSession) open.call();
              openSessions.add(session);
              SinkSession tracked =
                  CopyingCluster.interceptMethod(
                      SinkSession.class, session, "close", (_, _) -> openSessions.remove(session));
              return CopyingCluster.interceptMethod(
                  SinkSession.class,
                  tracked,
                  "beginTransaction",
                  (_, begin) -> {
                    Object transaction = begin.call();
                    if (isSlow.get()) run.sleepFor(Duration.ofSeconds(8));
                    return transaction;
                  });
            });
    run.runScript(
        () -> {
          startJob();
          isSlow.set(true);
          run.sendRequest(control -> control.rescaleJob(CopyingCluster.JOB_NAME, 2));
          run.input.addPartition(List.of(), 1, 1);
          isSlow.set(false);
          run.waitForRows(ROW_COUNT);

          assertThat(openSessions).hasSize(1);
        });
  }

  /** Returns the worker that has the only task. */
  private String startJob() {
    run.addNumbers(ROW_COUNT, Duration.ofMinutes(1));
    run.submitJob(1);
    JobStatus status = run.waitForStatus(current -> current.publishedCheckpoint() > 1);
    assertThat(status.recoveries()).isEmpty();
    return listTaskOwners().getFirst();
  }

  private List<String> listTaskOwners() {
    return run.client.findStatus().orElseThrow().workers().stream()
        .filter(worker -> worker.taskCount() > 0)
        .map(WorkerStatus::name)
        .toList();
  }

  @SuppressWarnings("unchecked")
  private void injectFault(String server, Fault fault) {
    if (server.equals("sink")) run.sink = (Sink) createFaultyProxy(Sink.class, run.sink, fault);
    else run.source = (Source<Long>) createFaultyProxy(Source.class, run.source, fault);
  }

  /** Affects each method that declares an I/O failure, also in sessions and transactions. */
  private Object createFaultyProxy(Class<?> type, Object target, Fault fault) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (_, method, arguments) -> {
          if (Arrays.asList(method.getExceptionTypes()).contains(IOException.class))
            applyFault(fault);
          try {
            Object result = method.invoke(target, arguments);
            return result instanceof SinkSession || result instanceof SinkTransaction
                ? createFaultyProxy(method.getReturnType(), result, fault)
                : result;
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        });
  }

  private boolean isOnFaultyWorker() {
    return faultyWorkers.contains(run.loop.getCurrentProcess().getNodeName());
  }

  private void applyFault(Fault fault) throws IOException {
    while (isOnFaultyWorker()) {
      switch (fault) {
        case HANG -> run.sleepFor(Duration.ofSeconds(1));
        case FAILURE -> throw new IOException("The server is unreachable");
        case ABSENCE ->
            throw new JobHaltedException("The directory is absent", new NoSuchFileException("/"));
      }
    }
  }
}
