package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Table;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A savepoint never changes, and is confirmed only if all its objects are intact in the store. */
final class SavedStateTest {
  private static final long DISK_BYTES = 16 << 20;

  private CountingCluster run;

  @Test
  void keepsSavepointWhenAnotherVersionStopsBeforeItsFirstCheckpoint() {
    runScript(
        0,
        _ -> {
          long savepoint = run.stopJob();
          List<CheckpointRef> savepoints = run.readRecord().checkpoints().savepoints();
          run.submitJob(JOB_NAME, Map.of(), null, /* minWorkerCount= */ 2);
          run.cancelJob();

          assertThat(run.stopJob()).isEqualTo(savepoint);
          assertThat(run.createSavepoint()).isEqualTo(savepoint);
          assertThat(run.readRecord().checkpoints().savepoints()).isEqualTo(savepoints);
        });
  }

  @Test
  void copyOfMetadataDeletesNothingAfterTheOriginalHasContinued() {
    runScript(
        0,
        objects -> {
          long savepoint = run.stopJob();
          SimulatedCluster copy = run.createCopy();
          run.resumeJob();
          run.waitForStatus(status -> status.publishedCheckpoint() > savepoint + 10);
          run.stopJob();
          run.sleepFor(Duration.ofSeconds(10));
          List<ObjectInfo> originalObjects = listObjects(objects);
          run.switchCluster(copy);

          assertThatThrownBy(run::resumeJob).hasMessageContaining("snapshot store is ahead");
          run.sendRequest(
              control -> control.deleteSavepoint(JOB_NAME, savepoint).thenApply(_ -> true));
          run.sleepFor(Duration.ofMinutes(1));
          assertThat(listObjects(objects)).isEqualTo(originalObjects);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadsLostObjectsAgainFromLocalCopies(boolean takesSavepoint) {
    runScript(
        DISK_BYTES,
        objects -> {
          deleteObjects(objects, listObjects(objects).stream().map(ObjectInfo::name).toList());
          if (takesSavepoint) {
            run.stopJob();
          } else {
            run.sleepFor(Duration.ofMinutes(1));
            run.cancelJob();
          }

          run.switchCluster(run.createCopy());
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          run.resumeJob();
          run.waitForRows(run.getSink(), 2 * KEY_COUNT);
        });
  }

  @Test
  void countsVerificationOfSuspectTablesAsCheckpointProgress() {
    runScript(
        DISK_BYTES,
        _ -> {
          run.addNumbers(KEY_COUNT, KEY_COUNT + 10, Duration.ofMillis(1));
          run.waitForRows(run.getSink(), KEY_COUNT + 10);
          long epoch = run.readRecord().epoch();
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofMinutes(6));
          run.cluster.getStoredObjects().setReturnsEmptyListings(true);
          run.sleepFor(Duration.ofMinutes(1));
          run.cluster.getStoredObjects().setReturnsEmptyListings(false);
          long published = run.readRecord().checkpoints().getPublishedNumber();

          run.sleepFor(Duration.ofSeconds(630));
          assertThat(run.readRecord().checkpoints().getPublishedNumber()).isEqualTo(published);
          assertThat(run.readRecord().epoch()).isEqualTo(epoch);
          run.waitForStatus(status -> status.publishedCheckpoint() > published);
        });
  }

  @Test
  void refusesSavepointAndHaltsIfLostTableHasNoLocalCopy() {
    runScript(
        0,
        objects -> {
          String name = findLargestTable(objects).getObjectName();
          deleteObjects(objects, List.of(name));

          assertThatThrownBy(run::createSavepoint).hasMessageContaining(name);
          assertThat(waitForHalt().message()).contains(name);
          assertThatThrownBy(run::stopJob).isInstanceOf(RuntimeException.class);
          assertThat(run.readRecord().checkpoints().savepoints()).isEmpty();
        });
  }

  @Test
  void refusesSavepointOfCancelledJobThatHasLostATable() {
    runScript(
        0,
        objects -> {
          run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
          run.cancelJob();
          String name = findLargestTable(objects).getObjectName();
          deleteObjects(objects, List.of(name));

          assertThatThrownBy(run::stopJob).hasMessageContaining(name);
          assertThat(run.readRecord().checkpoints().savepoints()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "stop", "upgrade"})
  void repairsUnreadDamagedTableBeforeASavepointIsConfirmed(String request) {
    runScript(
        DISK_BYTES,
        objects -> {
          damageLargestTable(objects);
          long epoch = run.readRecord().epoch();
          sendSavepointRequest(request);

          assertSavepointIntact(objects);
          if (!request.equals("upgrade")) assertThat(run.readRecord().epoch()).isEqualTo(epoch);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "stop", "upgrade", "cancel and stop"})
  void refusesSavepointIfUnreadDamagedTableHasNoLocalCopy(String request) {
    runScript(
        0,
        objects -> {
          String name = damageLargestTable(objects);

          assertThatThrownBy(() -> sendSavepointRequest(request))
              .hasMessageContainingAll(name, "is damaged");
          assertThat(run.readRecord().checkpoints().savepoints()).isEmpty();
        });
  }

  @Test
  void stopReadsTheTablesThatItsFirstPassHasLeft() {
    runScript(
        DISK_BYTES,
        objects -> {
          long epoch = run.readRecord().epoch();
          damageLargestTable(objects);
          String manifest = run.readRecord().checkpoints().saved().manifestObject();
          run.cluster.getStoredObjects().invertContent(getJobPrefix() + manifest);
          run.stopJob();

          assertSavepointIntact(objects);
          assertThat(run.readRecord().epoch()).isGreaterThan(epoch);
        });
  }

  /** Each running request holds a table in the worker's heap. */
  @Test
  void workerVerifiesAtMostFourPartsAtOnce() {
    runScript(
        DISK_BYTES,
        _ -> {
          rescaleJob(128); // A request checks up to 8 snapshots.
          List<Integer> runningCounts = observeRunningChecks();
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(1));
          List<CompletableFuture<Long>> requests =
              run.sendRequest(
                  control ->
                      CompletableFuture.completedFuture(
                          List.of(control.createSavepoint(JOB_NAME), control.stopJob(JOB_NAME))));
          run.loop.waitUntil(requests.getLast()::isDone, Duration.ofMinutes(10));

          assertThat(requests.getLast()).isCompleted();
          assertThat(runningCounts).hasSizeGreaterThanOrEqualTo(16);
          assertThat(Collections.max(runningCounts)).isEqualTo(4);
        });
  }

  @Test
  void largeClusterBeginsWithFourChecksBesideRunningJob() {
    runScript(
        new CountingCluster(new ClusterSettings(1, 10, 1, 16 << 20, DISK_BYTES, 256 << 10)),
        _ -> {
          rescaleJob(64);
          List<Integer> runningCounts = observeRunningChecks();

          run.sendRequest(control -> control.createSavepoint(JOB_NAME));

          assertThat(runningCounts).hasSizeGreaterThanOrEqualTo(10);
          assertThat(Collections.max(runningCounts)).isEqualTo(4);
        });
  }

  /** The workers could take 28 of the requests, none of which ends in time. */
  @Test
  void slowStoreGetsAtMost24ChecksBesideRunningJob() {
    runScript(
        new CountingCluster(new ClusterSettings(1, 7, 1, 16 << 20, DISK_BYTES, 256 << 10)),
        _ -> {
          rescaleJob(224);
          List<Integer> runningCounts = observeRunningChecks();
          for (int index = 0; index < 7; index++)
            run.cluster.getService("objects").setReadDelay("worker" + index, Duration.ofHours(1));

          var _ = startStop();
          run.loop.waitUntil(() -> runningCounts.size() >= 24, Duration.ofMinutes(3));
          run.sleepFor(Duration.ofSeconds(16));

          assertThat(Collections.max(runningCounts)).isEqualTo(24);
        });
  }

  /** Returns a list that gets the number of running checks whenever one starts. */
  private List<Integer> observeRunningChecks() {
    AtomicInteger runningCount = new AtomicInteger();
    List<Integer> runningCounts = new ArrayList<>();
    run.cluster.addFrameObserver(
        (_, frame) -> {
          String text = new String(frame, StandardCharsets.ISO_8859_1);
          if (text.startsWith(MessageCodec.VERSION_PREFIX + "CheckTables\n"))
            runningCounts.add(runningCount.incrementAndGet());
          if (text.startsWith(MessageCodec.VERSION_PREFIX + "TablesChecked\n"))
            runningCount.decrementAndGet();
        });
    return runningCounts;
  }

  private void rescaleJob(int parallelism) {
    run.sendRequest(control -> control.rescaleJob(JOB_NAME, parallelism).thenApply(_ -> true));
    run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
    run.waitForStatus(
        _ -> CountingCluster.readRows(run.getSink(), "counts").size() == 2 * KEY_COUNT);
  }

  /** The checkpoint timeout is 10 minutes. Several short reads exceed it, or one long read. */
  @ParameterizedTest
  @CsvSource({"40, 4", "1, 12"})
  void stopContinuesBeyondTheCheckpointTimeoutDuringVerification(
      int parallelism, int readDelayMinutes) {
    runScript(
        DISK_BYTES,
        objects -> {
          if (parallelism > 1) rescaleJob(parallelism);
          long epoch = run.readRecord().epoch();
          // The first pass fails on the manifest, which leaves all tables to the last checkpoint.
          String manifest = run.readRecord().checkpoints().saved().manifestObject();
          run.cluster.getStoredObjects().invertContent(getJobPrefix() + manifest);
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(7));
          CompletableFuture<Long> stop = startStop();
          run.waitForStatus(
              status -> status.message().contains("waits until the workers have verified"));
          run.cluster
              .getService("objects")
              .setReadDelay("worker0", Duration.ofMinutes(readDelayMinutes));
          run.sleepFor(Duration.ofMinutes(11));

          assertThat(run.readRecord().epoch()).isEqualTo(epoch);
          assertThat(stop).isNotDone();
          assertThat(run.loop.waitUntil(stop::isDone, Duration.ofHours(1))).isTrue();
          assertThat(stop).isCompleted();
          assertThat(run.readRecord().epoch()).isEqualTo(epoch);
          assertSavepointIntact(objects);
        });
  }

  @Test
  void stopVerifiesTheLastStateWhileTheLeaderChecksItsOutput() {
    runScript(
        DISK_BYTES,
        _ -> {
          run.addNumbers(KEY_COUNT, 10 * KEY_COUNT, Duration.ofSeconds(30));
          run.waitForStatus(status -> status.consumedOffsetCount() > 2 * KEY_COUNT);
          run.cluster.getService("objects").setReadDelay("coordinator0", Duration.ofSeconds(1));
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofMillis(50));
          AtomicLong acknowledgedNanos = new AtomicLong();
          AtomicLong checkDelayNanos = new AtomicLong();
          AtomicLong saveDelayNanos = new AtomicLong();
          run.cluster.addObserver(
              step -> {
                long nanos = run.loop.getNanos();
                if (step == ProtocolStep.CHECKPOINT_ACKNOWLEDGED) acknowledgedNanos.set(nanos);
                if (step == ProtocolStep.CHECKPOINT_SAVED)
                  saveDelayNanos.set(nanos - acknowledgedNanos.get());
              });
          run.cluster.addFrameObserver(
              (_, frame) -> {
                if (new String(frame, StandardCharsets.ISO_8859_1)
                    .startsWith(MessageCodec.VERSION_PREFIX + "CheckTables\n"))
                  checkDelayNanos.set(run.loop.getNanos() - acknowledgedNanos.get());
              });

          run.stopJob();

          assertThat(Duration.ofNanos(saveDelayNanos.get())).isGreaterThan(Duration.ofSeconds(1));
          assertThat(Duration.ofNanos(checkDelayNanos.get())).isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void publishesWhileASavepointIsVerified() {
    runScript(
        DISK_BYTES,
        objects -> {
          run.addNumbers(KEY_COUNT, 10 * KEY_COUNT, Duration.ofMinutes(2));
          run.waitForStatus(status -> status.consumedOffsetCount() > 2 * KEY_COUNT);
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(10));
          long savepoint = run.createSavepoint();

          assertThat(run.readRecord().checkpoints().getPublishedNumber())
              .isGreaterThan(savepoint + 15);
          assertSavepointIntact(objects);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesStopOfJobThatIsResumedWhileItsStateIsRead(boolean isCancelledFirst) {
    runScript(
        DISK_BYTES,
        _ -> {
          run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
          if (isCancelledFirst) run.cancelJob();
          var store = run.cluster.getService("objects");
          store.setReadDelay("worker0", Duration.ofMinutes(1));
          CompletableFuture<Long> stop = startStop();
          run.sleepFor(Duration.ofMillis(100));
          store.setReadDelay("worker0", Duration.ZERO);
          run.cancelJob();
          run.resumeJob();
          run.sleepFor(Duration.ofMinutes(2));

          assertThat(run.readRecord().goal().state().isActive()).isTrue();
          assertThatThrownBy(() -> stop.getNow(0L)).hasMessageContaining("withdrawn");
        });
  }

  private CompletableFuture<Long> startStop() {
    return run.sendRequest(
            control -> CompletableFuture.completedFuture(List.of(control.stopJob(JOB_NAME))))
        .getFirst();
  }

  private void sendSavepointRequest(String request) {
    if (request.startsWith("cancel")) {
      run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
      run.cancelJob();
    }
    switch (request) {
      case "savepoint" -> run.createSavepoint();
      case "upgrade" -> {
        JobSubmission current = run.sendRequest(control -> control.getSubmission(JOB_NAME));
        JobSubmission next =
            new JobSubmission(
                JOB_NAME, current.definition(), current.settings().withParallelism(2), true, null);
        run.sendRequest(control -> control.upgradeJob(next).thenApply(_ -> true));
      }
      default -> run.stopJob();
    }
  }

  private String damageLargestTable(ObjectStore objects) {
    Table table = findLargestTable(objects);
    run.cluster
        .getStoredObjects()
        .invertRange(
            getJobPrefix() + table.getObjectName(),
            table.getLocation().offset() + table.getByteCount() / 2,
            1);
    return table.getObjectName();
  }

  private void assertSavepointIntact(ObjectStore objects) {
    List<CheckpointRef> savepoints = run.readRecord().checkpoints().savepoints();
    assertThat(savepoints).hasSize(1);
    try {
      CheckpointManifest manifest =
          CheckpointManifest.FORMAT.readDocument(objects, savepoints.getFirst().manifestObject());
      for (StateHandle handle : manifest.streamHandles().toList())
        assertThat(Snapshots.verifySnapshot(objects, handle)).isNotEmpty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Test
  void haltsWhenACompactionFindsADamagedTable() {
    runScript(
        0,
        objects -> {
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMinutes(3));
          run.waitForStatus(status -> status.consumedOffsetCount() > KEY_COUNT + 50);
          run.sleepFor(Duration.ofMillis(500));
          List<String> names =
              listObjects(objects).stream()
                  .map(ObjectInfo::name)
                  .filter(name -> name.contains("-bundle-"))
                  .toList();
          names.forEach(
              name -> run.cluster.getStoredObjects().invertContent(getJobPrefix() + name));

          assertThat(waitForHalt().message())
              .contains("is damaged")
              .containsAnyOf(names.toArray(String[]::new));
        });
  }

  @Test
  void recoversIfTableOfAnUnfinishedCompactionIsLostWithoutALocalCopy() {
    // With this memory budget, tables are so small that a compaction takes several steps.
    runScript(
        new CountingCluster(256 << 10, 0),
        objects -> {
          Supplier<Optional<String>> compactedName =
              () ->
                  listObjects(objects).stream()
                      .map(ObjectInfo::name)
                      .filter(name -> name.contains("-merge"))
                      .findFirst();
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofSeconds(55));
          run.loop.waitUntil(() -> compactedName.get().isPresent(), Duration.ofMinutes(1));
          String name = compactedName.get().orElseThrow();
          deleteObjects(objects, List.of(name));
          // The next step waits for its read, while a failed deletion causes a listing.
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(8));
          run.cluster.getStoredObjects().setRefusesDeletions(true);
          run.sleepFor(Duration.ofSeconds(3));
          run.cluster.getStoredObjects().setRefusesDeletions(false);
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ZERO);

          run.waitForRows(run.getSink(), 2 * KEY_COUNT);
          assertThat(run.waitForStatus(_ -> true).recoveries())
              .filteredOn(recovery -> !recovery.isPlanned())
              .singleElement()
              .matches(recovery -> recovery.cause().contains(name));
          run.stopJob();
          assertSavepointIntact(objects);
        });
  }

  @Test
  void collectsLaterObjectsAndReportsADamagedSavepoint() {
    runScript(
        0,
        objects -> {
          long savepoint = run.createSavepoint();
          String name = run.readRecord().checkpoints().savepoints().getFirst().manifestObject();
          String tableName = findLargestTable(objects).getObjectName();
          run.waitForStatus(status -> status.publishedCheckpoint() > savepoint + 2);
          run.cluster.getStoredObjects().invertContent(getJobPrefix() + name);
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());

          JobStatus status =
              run.waitForStatus(current -> current.publishedCheckpoint() > savepoint + 100);
          assertThat(status.garbageCollectionFailure()).contains(name);
          assertThat(listObjects(objects))
              .extracting(ObjectInfo::name)
              .contains(name, tableName)
              .hasSizeLessThan(10);
        });
  }

  @Test
  void deletesTheObjectsOfAnAttemptThatEndsBeforeItsAcknowledgement() {
    runScript(
        0,
        objects -> {
          run.stopJob();
          run.sleepFor(Duration.ofSeconds(5));
          List<ObjectInfo> savedObjects = listObjects(objects);
          run.burstRowCount = 50_000;
          run.addNumbers(KEY_COUNT, KEY_COUNT + 1, Duration.ofMillis(1));
          run.resumeJob();

          assertThat(waitForHalt().message()).contains("after the burst");
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(listObjects(objects))
              .extracting(ObjectInfo::name)
              .noneMatch(name -> name.contains("spilled"));
          assertThat(listObjects(objects)).containsAll(savedObjects);
        });
  }

  private void runScript(long diskBudgetBytes, Consumer<ObjectStore> script) {
    runScript(new CountingCluster(diskBudgetBytes), script);
  }

  private void runScript(CountingCluster opened, Consumer<ObjectStore> script) {
    try (opened) {
      run = opened;
      run.runScript(
          () -> {
            run.sleepFor(Duration.ofSeconds(5));
            script.accept(run.cluster.getStoredObjects().withPrefix(getJobPrefix()));
          });
    }
  }

  private String getJobPrefix() {
    return JobRecord.getPrefix(run.readRecord().id());
  }

  private JobStatus waitForHalt() {
    return run.waitForStatus(status -> status.state() == JobState.HALTED);
  }

  private Table findLargestTable(ObjectStore objects) {
    try {
      CheckpointManifest manifest =
          CheckpointManifest.FORMAT.readDocument(
              objects, run.readRecord().checkpoints().saved().manifestObject());
      SnapshotRoot root =
          SnapshotRoot.loadRoot(objects, manifest.streamHandles().findFirst().orElseThrow());
      return RunSet.listTables(root.runs()).stream()
          .max(Comparator.comparingInt(Table::getByteCount))
          .orElseThrow();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<ObjectInfo> listObjects(ObjectStore objects) {
    try {
      return objects.listObjects("data/");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void deleteObjects(ObjectStore objects, List<String> names) {
    try {
      objects.deleteObjects(names);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
