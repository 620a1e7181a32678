package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.TableSelection;
import dev.weir.runtime.collection.VerificationMark;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Table;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.MemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Savepoints of a state that is too large for an upgrade to read in full before its switch. */
final class IncrementalVerificationTest {
  private static final long DISK_BYTES = 16 << 20;

  private CountingCluster run;
  private MemoryObjectStore store;

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "worker", "coordinator", "rescale", "stop and resume"})
  void upgradeReadsNoVerifiedTableBeforeItsSwitchAfter(String change) {
    runScript(
        DISK_BYTES,
        table -> {
          upgradeJob(2);
          waitUntilConfirmed();
          run.sleepFor(Duration.ofSeconds(1));
          switch (change) {
            case "worker", "coordinator" ->
                run.cluster.crashNode(change + "0", Duration.ofSeconds(1).toNanos());
            case "rescale" -> upgradeJob(3);
            case "stop and resume" -> {
              run.stopJob();
              run.resumeJob();
            }
            default -> {}
          }
          run.sleepFor(Duration.ofSeconds(20));
          waitUntilConfirmed();
          assertThat(findLargestTable(JOB_NAME).getName()).isEqualTo(table.getName());

          assertThat(countReads(table, () -> upgradeJob(4))).isZero();
          assertThat(run.waitForStatus(_ -> true).unconfirmedSavepoints()).hasSize(1);
          assertThat(countReads(table, this::waitUntilConfirmed)).isPositive();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "stop", "cancel and stop"})
  void refusesSavepointOfSilentDamageWithoutALocalCopy(String request) {
    runScript(
        0,
        table -> {
          run.sleepFor(Duration.ofMinutes(3));
          long first = run.createSavepoint();
          damageSilently(table);

          assertThatThrownBy(() -> sendSavepointRequest(request))
              .hasMessageContaining(table.getObjectName());
          assertThat(run.waitForStatus(_ -> true).savepoints()).containsExactly(first);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "stop"})
  void repairsSilentDamageBeforeItConfirms(String request) {
    runScript(
        DISK_BYTES,
        table -> {
          run.sleepFor(Duration.ofMinutes(3));
          damageSilently(table);
          sendSavepointRequest(request);

          assertLatestSavepointIntact();
          assertThat(run.waitForStatus(_ -> true).unconfirmedSavepoints()).isEmpty();
        });
  }

  @Test
  void neverConfirmsUpgradeSavepointWithSilentDamage() {
    runScript(
        DISK_BYTES,
        table -> {
          run.sleepFor(Duration.ofMinutes(3));
          damageSilently(table);
          upgradeJob(2);
          long savepoint = run.waitForStatus(_ -> true).savepoints().getLast();
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofMinutes(2));

          JobStatus status = run.waitForStatus(JobStatus::isDegraded);
          assertThat(status.unconfirmedSavepoints()).containsExactly(savepoint);
          assertThat(status.message())
              .contains("Savepoint %d cannot be restored".formatted(savepoint));
          assertThat(findLargestTable(JOB_NAME).getName()).isNotEqualTo(table.getName());
          assertThatThrownBy(
                  () -> startOtherJob(new SavepointOrigin(JOB_NAME, savepoint, false, false)))
              .hasMessageContaining(table.getObjectName());
        });
  }

  @Test
  void showsProgressOfSavepoint() {
    runScript(
        DISK_BYTES,
        _ -> {
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofSeconds(1));
          var _ =
              run.sendRequest(
                  control ->
                      CompletableFuture.completedFuture(
                          List.of(control.createSavepoint(JOB_NAME))));

          run.waitForStatus(status -> status.message().contains("Workers have verified"));
          run.waitForStatus(
              status -> !status.savepoints().isEmpty() && !status.message().contains("verified"));
        });
  }

  private void waitUntilConfirmed() {
    run.waitForStatus(status -> status.unconfirmedSavepoints().isEmpty());
  }

  @Test
  void verifiesInTheBackgroundAndReadsEverythingAgainWithoutTheMark() {
    runScript(
        DISK_BYTES,
        table -> {
          assertThat(countReads(table, () -> run.sleepFor(Duration.ofMinutes(3)))).isPositive();
          assertThat(countReads(table, () -> upgradeJob(2))).isZero();

          waitUntilConfirmed();
          assertThat(store.listObjects(getPrefix(JOB_NAME) + "verified/"))
              .singleElement()
              .satisfies(mark -> store.invertContent(mark.name()));
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(countReads(table, () -> upgradeJob(3))).isPositive();
        });
  }

  @ParameterizedTest
  @CsvSource({"savepoint,delete", "savepoint,overwrite", "stop,overwrite", "upgrade,delete"})
  void repairsVerifiedTableThatIsLostLater(String request, String loss) {
    runScript(
        DISK_BYTES,
        table -> {
          run.sleepFor(Duration.ofMinutes(3));
          long first = run.createSavepoint();
          run.sendRequest(control -> control.deleteSavepoint(JOB_NAME, first).thenApply(_ -> true));
          loseTable(table, loss);
          sendSavepointRequest(request);

          assertLatestSavepointIntact();
        });
  }

  @ParameterizedTest
  @CsvSource({"savepoint,overwrite", "stop,delete", "upgrade,overwrite", "cancel and stop,delete"})
  void refusesEverySavepointOnceAVerifiedTableIsLostWithoutALocalCopy(String request, String loss) {
    runScript(
        0,
        table -> {
          run.createSavepoint();
          run.sleepFor(Duration.ofMinutes(3));
          loseTable(table, loss);

          assertThatThrownBy(() -> sendSavepointRequest(request))
              .hasMessageContaining(table.getObjectName());
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(20));
          assertThatThrownBy(run::createSavepoint).hasMessageContaining(table.getObjectName());
          assertThat(run.readRecord().checkpoints().savepoints()).hasSize(1);
        });
  }

  @Test
  void refusesSavepointOfSilentDamageThatATaskHasFound() {
    runScript(
        0,
        table -> {
          run.createSavepoint();
          damageSilently(table);
          run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          run.waitForStatus(status -> status.state() == JobState.HALTED);
          run.sleepFor(Duration.ofSeconds(1));
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(20));

          assertThatThrownBy(run::stopJob).hasMessageContaining(table.getObjectName());
        });
  }

  @Test
  void periodicPassRepairsSilentDamageWhenItRereadsThatTable() {
    runScript(
        DISK_BYTES,
        table -> {
          run.sleepFor(Duration.ofMinutes(3));
          damageSilently(table);
          scheduleReread(table);
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofMinutes(3));

          assertThat(findLargestTable(JOB_NAME).getName()).isNotEqualTo(table.getName());
        });
  }

  @Test
  void readsTheTablesOfACompactionThatWasRunningAtTheLastVerification() {
    // With this memory budget, tables are so small that a compaction takes several steps.
    runScript(
        new ClusterSettings(1, 1, 1, 256 << 10, DISK_BYTES, 256 << 10),
        _ -> {
          List<String> damagedNames = new ArrayList<>();
          store.setWriteObserver(
              name -> {
                if (!name.contains("-merge")) return;
                store.invertRangeSilently(name, 0, 1);
                damagedNames.add(name);
              });
          run.addRandomKeys(3 * KEY_COUNT, Duration.ofSeconds(20));
          for (int count = 0; count < 60; count++) {
            run.createSavepoint();
            assertLatestSavepointIntact();
            run.sleepFor(Duration.ofMillis(300));
          }
          assertThat(damagedNames).isNotEmpty();
        });
  }

  @Test
  void forkInheritsTheVerificationOfItsSavepoint() {
    runScript(
        DISK_BYTES,
        table -> {
          SavepointOrigin origin = new SavepointOrigin(JOB_NAME, run.stopJob(), false, false);
          startOtherJob(origin);

          assertThat(countReads(table, () -> upgradeJob("other", 2))).isZero();
          loseTable(table, "overwrite");
          assertThat(countReads(table, () -> upgradeJob("other", 3))).isPositive();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheCopyOfAnImportOnlyIfItIsIntact(boolean isDamaged) {
    runScript(
        DISK_BYTES,
        table -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          String importPrefix = JobRecord.getPrefix(origin.jobName());
          if (isDamaged) {
            store.invertRangeSilently(
                importPrefix + table.getObjectName(), table.getLocation().offset(), 1);
            assertThatThrownBy(() -> startOtherJob(origin))
                .hasMessageContaining("The copy of the saved state is damaged");
            assertThat(run.readRecord("other").configuration()).isNull();
            return;
          }
          startOtherJob(origin);

          assertThat(countReads("other", findLargestTable("other"), () -> upgradeJob("other", 2)))
              .isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "cut off", "crashing"})
  void otherWorkerReadsInsteadOfOneThatIs(String fault) {
    runScript(
        new ClusterSettings(1, 2, 1, 16 << 20, 0, 256 << 10),
        _ -> {
          run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
          run.cancelJob();
          if (fault.equals("cut off")) run.cluster.getService("objects").startReadOutage("worker0");
          else run.cluster.getService("objects").setReadDelay("worker0", Duration.ofHours(1));
          if (fault.equals("crashing"))
            run.loop.scheduleAction(
                Duration.ofMillis(500).toNanos(),
                () -> run.cluster.crashNode("worker0", Duration.ofHours(1).toNanos()));

          run.stopJob();
          assertLatestSavepointIntact();
        });
  }

  @Test
  void refusesSavepointOfAnEndedJobWithoutWorkers() {
    runScript(
        0,
        _ -> {
          run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
          run.cancelJob();
          run.cluster.crashNode("worker0", Duration.ofHours(1).toNanos());

          assertThatThrownBy(run::stopJob).hasMessageContaining("No worker is connected");
        });
  }

  private void runScript(long diskBudgetBytes, Consumer<Table> script) {
    runScript(new ClusterSettings(1, 1, 1, 16 << 20, diskBudgetBytes, 256 << 10), script);
  }

  /** {@code script} gets the job's largest table. */
  private void runScript(ClusterSettings settings, Consumer<Table> script) {
    try (CountingCluster opened = new CountingCluster(settings)) {
      run = opened;
      store = run.cluster.getStoredObjects();
      run.cluster.setMaxRereadBytes(0);
      run.runScript(
          () -> {
            run.sleepFor(Duration.ofSeconds(5));
            script.accept(findLargestTable(JOB_NAME));
          });
    }
  }

  private void sendSavepointRequest(String request) {
    if (request.startsWith("cancel")) {
      run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
      run.cancelJob();
    }
    switch (request) {
      case "savepoint" -> run.createSavepoint();
      case "upgrade" -> upgradeJob(2);
      default -> run.stopJob();
    }
  }

  private void upgradeJob(int parallelism) {
    upgradeJob(JOB_NAME, parallelism);
  }

  private void upgradeJob(String jobName, int parallelism) {
    JobSubmission current = run.sendRequest(control -> control.getSubmission(jobName));
    JobSubmission next =
        new JobSubmission(
            jobName,
            current.definition(),
            current.settings().withParallelism(parallelism),
            true,
            null);
    run.sendRequest(control -> control.upgradeJob(next).thenApply(_ -> true));
  }

  private void startOtherJob(SavepointOrigin origin) {
    run.addSink("other");
    run.submitJob("other", Map.of("output", "other"), origin);
    run.sleepFor(Duration.ofSeconds(10));
  }

  /** Changes the stored mark so that a periodic pass is due, and its part has {@code table}. */
  private void scheduleReread(Table table) {
    String name = store.listObjects(getPrefix(JOB_NAME) + "verified/").getLast().name();
    try {
      VerificationMark mark = VerificationMark.FORMAT.readDocument(store, name);
      int index = Math.floorMod(table.getName().hashCode(), TableSelection.REREAD_PART_COUNT);
      long epochMillis = mark.rereadEpochMillis() - Duration.ofHours(1).toMillis();
      do {
        mark = mark.countReread(epochMillis);
      } while (mark.rereadCount() % TableSelection.REREAD_PART_COUNT != index);
      store.replaceContent(name, VerificationMark.FORMAT.encodeDocument(mark));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void loseTable(Table table, String loss) {
    String name = getPrefix(JOB_NAME) + table.getObjectName();
    if (loss.equals("delete")) store.deleteObjects(List.of(name));
    else store.invertRange(name, table.getLocation().offset(), 1);
  }

  private void damageSilently(Table table) {
    store.invertRangeSilently(
        getPrefix(JOB_NAME) + table.getObjectName(), table.getLocation().offset(), 1);
  }

  private long countReads(Table table, Runnable action) {
    return countReads(JOB_NAME, table, action);
  }

  private long countReads(String jobName, Table table, Runnable action) {
    List<String> readNames = new ArrayList<>();
    store.setRangeReadObserver(
        (name, offset) -> {
          if (offset == table.getLocation().offset()) readNames.add(name);
        });
    action.run();
    return readNames.stream().filter((getPrefix(jobName) + table.getObjectName())::equals).count();
  }

  private void assertLatestSavepointIntact() {
    ObjectStore objects = store.withPrefix(getPrefix(JOB_NAME));
    try {
      for (StateHandle handle :
          listHandles(objects, run.readRecord().checkpoints().savepoints().getLast()))
        assertThat(Snapshots.verifySnapshot(objects, handle)).isNotEmpty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Table findLargestTable(String jobName) {
    ObjectStore objects = store.withPrefix(getPrefix(jobName));
    try {
      StateHandle handle =
          listHandles(objects, run.readRecord(jobName).checkpoints().saved()).getFirst();
      return RunSet.listTables(SnapshotRoot.loadRoot(objects, handle).runs()).stream()
          .max(Comparator.comparingInt(Table::getByteCount))
          .orElseThrow();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<StateHandle> listHandles(ObjectStore objects, CheckpointRef checkpoint)
      throws IOException {
    return CheckpointManifest.FORMAT
        .readDocument(objects, checkpoint.manifestObject())
        .streamHandles()
        .toList();
  }

  private String getPrefix(String jobName) {
    return JobRecord.getPrefix(run.readRecord(jobName).id());
  }
}
