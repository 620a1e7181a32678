package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Workers have no disk cache here, so a job that lacks an object cannot be resumed. */
final class JobDeletionTest {
  private static final Duration DELAY = Duration.ofMinutes(1);

  private final CountingCluster run = new CountingCluster(0);

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @Test
  void deletesObjectsAndFreesName() {
    run.runScript(
        () -> {
          String id = getId(JOB_NAME);
          assertThatThrownBy(() -> deleteJob(JOB_NAME)).hasMessageContaining("has not ended");
          restartNode("worker0");
          run.stopJob();
          assertThat(findStatus(JOB_NAME).orElseThrow().recoveries()).isNotEmpty();
          RequestTag tag = new RequestTag("delete");
          run.sendRequest(control -> control.deleteJob(JOB_NAME, tag).thenApply(_ -> true));

          assertThat(listObjects(id)).isEmpty();
          assertThat(findStatus(JOB_NAME)).isEmpty();
          assertThatThrownBy(() -> deleteJob(JOB_NAME)).hasMessageContaining("There is no job");
          SimulatedSink sink = run.addSink("second");
          run.submitJob(JOB_NAME, Map.of("output", "second"), null);
          run.waitForRows(sink, KEY_COUNT);
          assertThat(getId(JOB_NAME)).isNotEqualTo(id);
          run.stopJob();
          restartNode("coordinator0");
          run.sendRequest(control -> control.deleteJob(JOB_NAME, tag).thenApply(_ -> true));
          assertThat(findStatus(JOB_NAME).orElseThrow().recoveries()).isEmpty();
        });
  }

  @Test
  void fencesPublisherOfDeletedJobWhoseSuccessorHasTheSameEpoch() {
    run.runScript(
        () -> {
          List<SessionContext> contexts = new ArrayList<>();
          run.sinksByName.put(
              "observed",
              CopyingCluster.<Sink>interceptMethod(
                  Sink.class,
                  run.addSink("observed"),
                  "openSession",
                  (arguments, original) -> {
                    contexts.add((SessionContext) arguments[0]);
                    return original.call();
                  }));
          run.submitJob("other", Map.of("output", "observed"), null);
          run.sleepFor(Duration.ofSeconds(5));
          stopJob("other");
          deleteJob("other");
          List<Throwable> failures = new ArrayList<>();
          run.sinksByName.put(
              "second",
              CopyingCluster.<Sink>interceptMethod(
                  Sink.class,
                  run.addSink("second"),
                  "openSession",
                  (_, original) -> {
                    failures.add(catchThrowable(contexts.getLast()::checkEpoch));
                    return original.call();
                  }));
          run.submitJob("other", Map.of("output", "second"), null);
          run.sleepFor(Duration.ofSeconds(5));

          assertThat(run.readRecord("other").epoch()).isEqualTo(contexts.getLast().getEpoch());
          assertThat(failures).isNotEmpty().allMatch(FencedException.class::isInstance);
        });
  }

  @Test
  void deletesJobThatSharesTheTablesOfAnImport() {
    run.runScript(
        () -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          run.shareImport(origin);
          run.addSink("child");
          run.submitJob("child", Map.of("output", "child"), origin);
          String id = getId("child");
          stopJob("child");
          deleteJob("child");

          assertThat(listObjects(id)).isEmpty();
          assertThat(run.readRecord("child").isDeleted()).isFalse();
        });
  }

  @Test
  void copiesASharedImportSoThatItCanBeDeleted() {
    run.runScript(
        () -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          run.shareImport(origin);
          SimulatedSink sink = run.addSink("child");
          run.submitJob("child", Map.of("output", "child"), origin);
          while (findStatus("child").orElseThrow().message().contains("so delete none"))
            run.sleepFor(Duration.ofMillis(1));
          assertThat(findStatus("child").orElseThrow().message())
              .contains("Keep jobs/_import-history/");
          run.sleepFor(DELAY);
          stopJob("child");

          assertThat(findStatus("child").orElseThrow().message()).doesNotContain("_import-");
          run.cluster.getStoredObjects().deleteObjects(listObjects(origin.jobName()));
          checkContinuation("child", sink);
        });
  }

  @Test
  void namesTheImportThatAForkOfADeletedJobReads() {
    run.runScript(
        () -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          run.shareImport(origin);
          run.addSink("child");
          run.submitJob("child", Map.of("output", "child"), origin, 2);
          run.sendRequest(control -> control.cancelJob("child").thenApply(_ -> true));
          run.addSink("fork");
          run.submitJob(
              "fork",
              Map.of("output", "fork"),
              new SavepointOrigin("child", stopJob("child"), false, false),
              2);
          assertThat(findStatus("fork").orElseThrow().message()).contains("so delete none");
          run.sendRequest(control -> control.cancelJob("fork").thenApply(_ -> true));
          stopJob("fork");
          run.submitJob("fork", Map.of("output", "fork"), null);
          deleteJob("child");
          restartNode("coordinator0");

          assertThat(findStatus("fork").orElseThrow().message())
              .contains("Keep jobs/_import-history/");
        });
  }

  @Test
  void deletesStateThatWasCopiedForACancelledSubmission() {
    run.runScript(
        () -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          run.addSink("child");
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(3));
          JobSubmission submission =
              new JobSubmission(
                  "child",
                  new JobDefinition(JOB_NAME, null, Map.of("output", "child"), "/", Map.of()),
                  new JobSettings(1, 1000, 1, Map.of()),
                  true,
                  origin);
          run.sendRequest(
              control -> CompletableFuture.completedFuture(List.of(control.submitJob(submission))));
          run.sleepFor(Duration.ofSeconds(1));
          run.sendRequest(control -> control.cancelJob("child").thenApply(_ -> true));
          String id = run.readRecord("child").id();

          List<String> earlierNames = listObjects(id);
          assertThat(
                  run.loop.waitUntil(
                      () ->
                          listObjects(id).stream()
                              .anyMatch(
                                  name -> name.contains("-copy-") && !earlierNames.contains(name)),
                      DELAY))
              .isTrue();
          run.sleepFor(DELAY.multipliedBy(2));
          assertThat(listObjects(id)).isEmpty();
        });
  }

  @Test
  void deletesCachedFilesOfAWorkerThatWasDownAtTheDeletion() {
    try (CountingCluster cached = new CountingCluster(16 << 20)) {
      cached.runScript(
          () -> {
            cached.stopJob();
            cached.sleepFor(DELAY);
            assertThat(getCachedBytes(cached)).isPositive();
            cached.cluster.restartNode("worker0", Duration.ofSeconds(20));
            cached.sendRequest(
                control -> control.deleteJob(JOB_NAME, RequestTag.NONE).thenApply(_ -> true));
            cached.sleepFor(DELAY);

            assertThat(getCachedBytes(cached)).isZero();
          });
    }
  }

  private static long getCachedBytes(CountingCluster cached) {
    return new ClusterClient(cached.cluster)
        .findStatus()
        .orElseThrow()
        .workers()
        .getFirst()
        .usage()
        .state()
        .diskCacheBytes();
  }

  @Test
  void refusesSavepointThatIsVerifiedAfterDeletion() {
    run.runScript(
        () -> {
          String id = getId(JOB_NAME);
          run.cancelJob();
          List<CompletableFuture<?>> results =
              run.sendRequest(
                  control ->
                      CompletableFuture.completedFuture(
                          List.<CompletableFuture<?>>of(
                              control.createSavepoint(JOB_NAME),
                              control.deleteJob(JOB_NAME, RequestTag.NONE))));
          run.sleepFor(DELAY);

          assertThat(results.getFirst().exceptionNow()).hasMessageContaining("is deleted");
          assertThat(listObjects(id)).isEmpty();
          assertThat(run.readRecord().checkpoints().savepoints()).isEmpty();
        });
  }

  @Test
  void completesDeletionAfterFailover() {
    run.runScript(
        () -> {
          String id = getId(JOB_NAME);
          run.cancelJob();
          run.sendRequest(
              control ->
                  CompletableFuture.completedFuture(
                      List.of(control.deleteJob(JOB_NAME, RequestTag.NONE))));
          assertThat(run.loop.waitUntil(() -> run.readRecord().isDeleted(), DELAY)).isTrue();
          run.cluster.crashNode("coordinator0", DELAY.toNanos());
          run.sleepFor(DELAY.dividedBy(2));
          assertThat(listObjects(id)).isNotEmpty();
          run.sleepFor(DELAY);

          assertThat(listObjects(id)).isEmpty();
          assertThat(run.readRecord().isDeleted()).isFalse();
        });
  }

  @Test
  void keepsObjectsThatDescendantReadsThroughDeletedFork() {
    run.runScript(
        () -> {
          String id = getId(JOB_NAME);
          startFork("child", JOB_NAME);
          String childId = getId("child");
          SimulatedSink sink = startFork("grandchild", "child");
          stopJob("grandchild");
          deleteJob("child");
          deleteJob(JOB_NAME);
          restartNode("coordinator0");

          assertThat(listObjects(id)).isNotEmpty().noneMatch(name -> name.contains("definitions/"));
          assertThatThrownBy(run::resumeJob).hasMessageContainingAll("is deleted", "child");
          checkContinuation("grandchild", sink);
          stopJob("grandchild");
          deleteJob("grandchild");
          run.sleepFor(DELAY);
          assertThat(listObjects(id)).isEmpty();
          assertThat(listObjects(childId)).isEmpty();
          assertThat(run.readRecord().isDeleted()).isFalse();
        });
  }

  @Test
  void keepsObjectsOfForkThatOnlyAnotherClusterKnows() {
    run.runScript(
        () -> {
          run.stopJob();
          SimulatedCluster backup = run.createCopy();
          SimulatedSink sink = startFork("child", JOB_NAME);
          stopJob("child");
          SimulatedCluster current = run.createCopy();
          run.switchCluster(backup);
          deleteJob(JOB_NAME);

          run.switchCluster(current);
          checkContinuation("child", sink);
        });
  }

  @Test
  void refusesDeletionOfJobThatAnotherClusterHasContinued() {
    run.runScript(
        () -> {
          run.stopJob();
          SimulatedCluster backup = run.createCopy();
          run.resumeJob();
          run.sleepFor(Duration.ofSeconds(10));
          run.switchCluster(backup);

          assertThatThrownBy(() -> deleteJob(JOB_NAME)).hasMessageContaining("is ahead");
          assertThat(findStatus(JOB_NAME).orElseThrow().state()).isEqualTo(JobState.STOPPED);
        });
  }

  /** Stops {@code parentName}, and returns the output of its fork. */
  private SimulatedSink startFork(String name, String parentName) {
    SimulatedSink sink = run.addSink(name);
    run.submitJob(
        name,
        Map.of("output", name),
        new SavepointOrigin(parentName, stopJob(parentName), false, false));
    run.sleepFor(Duration.ofSeconds(5));
    return sink;
  }

  /** Checks that the stopped job {@code name} continues the count of each key. */
  private void checkContinuation(String name, SimulatedSink sink) {
    restartNode("worker0");
    run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
    run.submitJob(name, Map.of("output", name), null);
    run.sleepFor(DELAY);
    assertThat(CountingCluster.readRows(sink, "counts"))
        .isEqualTo(
            LongStream.range(KEY_COUNT, 2 * KEY_COUNT)
                .mapToObj(number -> List.of(number, 2L))
                .toList());
  }

  private void restartNode(String name) {
    run.cluster.crashNode(name, Duration.ofSeconds(1).toNanos());
    run.sleepFor(DELAY);
  }

  private long stopJob(String name) {
    return run.sendRequest(control -> control.stopJob(name));
  }

  private void deleteJob(String name) {
    run.sendRequest(control -> control.deleteJob(name, RequestTag.NONE).thenApply(_ -> true));
  }

  private Optional<JobStatus> findStatus(String name) {
    return new ClusterClient(run.cluster).findJobStatus(name);
  }

  private String getId(String name) {
    return findStatus(name).orElseThrow().id();
  }

  private List<String> listObjects(String jobId) {
    return run.cluster.getStoredObjects().listObjects(JobRecord.getPrefix(jobId)).stream()
        .map(ObjectInfo::name)
        .toList();
  }
}
