package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.Source;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is complete or absent, and needs nothing of the store that it came from. */
final class BackupTest {
  private static final String NAME = "nightly";
  private static final String PREFIX = JobRecord.getPrefix(SavepointOrigin.createBackupId(NAME));

  private interface Script {
    void runScript() throws IOException;
  }

  @TempDir Path directory;
  private ObjectStore target;
  private CountingCluster run;

  @BeforeEach
  void openTarget() throws IOException {
    target = new DirectoryObjectStore(directory);
  }

  @Test
  void anotherClusterContinuesAForkFromItsBackupAlone() throws IOException {
    runScript(
        () -> {
          run.addSink("fork");
          SavepointOrigin origin = new SavepointOrigin(JOB_NAME, run.stopJob(), false, false);
          run.submitJob("fork", Map.of("output", "fork"), origin);
          run.sleepFor(Duration.ofSeconds(10));
          JobRecord fork = run.readRecord("fork");
          assertThat(
                  GarbageFinder.readReferences(
                      run.cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(fork.id())),
                      fork.checkpoints().saved().manifestObject()))
              .anyMatch(name -> name.startsWith("/"));
          createBackup("fork", null, 3);
        });

    runScript(
        () -> {
          run.cancelJob();
          for (ObjectInfo object : target.listObjects(""))
            run.cluster
                .getStoredObjects()
                .putObject(object.name(), target.getObject(object.name()));
          SimulatedSink sink = run.addSink("restored");
          run.submitJob(
              "restored",
              Map.of("output", "restored"),
              new BackupSet(target, NAME).createSubmission(null).origin());
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          run.sleepFor(Duration.ofSeconds(30));

          assertThat(CountingCluster.readRows(sink, "counts"))
              .containsExactlyInAnyOrderElementsOf(
                  LongStream.range(KEY_COUNT, 2 * KEY_COUNT)
                      .mapToObj(number -> List.<Object>of(number, 2L))
                      .toList());
        });
  }

  @Test
  void copiesOnlyNewTablesAndKeepsTheLatestBackups() {
    runScript(
        () -> {
          BackupResult first = createBackup(JOB_NAME, null, 2);
          assertThat(first.copiedByteCount()).isPositive();
          run.sleepFor(Duration.ofSeconds(3));
          assertThat(createBackup(JOB_NAME, null, 2).copiedByteCount()).isZero();

          List<Long> checkpoints = new ArrayList<>();
          for (long round = 1; round <= 5; round++) {
            run.addNumbers(round * KEY_COUNT, (round + 1) * KEY_COUNT, Duration.ofSeconds(5));
            waitForRowCount((round + 1) * KEY_COUNT);
            checkpoints.add(createBackup(JOB_NAME, null, 2).checkpoint());
          }

          Set<String> expectedNames = new HashSet<>(verifyBackup(checkpoints.get(3)));
          expectedNames.addAll(verifyBackup(checkpoints.get(4)));
          assertThat(listNames("data/")).containsExactlyInAnyOrderElementsOf(expectedNames);
          assertThat(listNames("backups/")).hasSize(2);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker0", "coordinator0"})
  void continuesAfterACrashInItsMiddle(String nodeName) {
    runScript(
        () -> {
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofMillis(300));
          CompletableFuture<BackupResult> interrupted = startBackup(JOB_NAME);
          while (listNames("data/").isEmpty()) run.sleepFor(Duration.ofMillis(100));
          run.cluster.crashNode(nodeName, Duration.ofSeconds(1).toNanos());
          assertThatThrownBy(() -> verifyBackup(null)).hasMessageContaining("no complete backup");
          run.sleepFor(Duration.ofMinutes(1));

          if (nodeName.equals("worker0")) {
            assertThat(interrupted).isCompleted();
          } else {
            BackupResult repeated = createBackup(JOB_NAME, null, 3);
            assertThat(repeated.copiedByteCount()).isLessThan(repeated.stateByteCount());
          }
          verifyBackup(null);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "overwritten", "silently damaged"})
  void replacesACopyThatIs(String loss) {
    runScript(
        () -> {
          long savepoint = run.stopJob();
          createBackup(JOB_NAME, savepoint, 3);
          Path copy =
              directory
                  .resolve(PREFIX)
                  .resolve(
                      listNames("data/").stream()
                          .filter(name -> name.contains("-table-"))
                          .findFirst()
                          .orElseThrow());
          FileTime uploadTime = FileTime.fromMillis(0);
          if (loss.equals("deleted")) Files.delete(copy);
          else Files.write(copy, new byte[(int) Files.size(copy)]);
          if (loss.equals("silently damaged")) Files.setLastModifiedTime(copy, uploadTime);

          BackupResult repeated = createBackup(JOB_NAME, savepoint, 3);
          assertThat(repeated.copiedByteCount()).isPositive();
          assertThat(repeated.warnings()).anyMatch(warning -> warning.contains("had damaged"));
          verifyBackup(savepoint);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 300, 1000})
  void givesANameToOnlyOneOfTwoJobsWhoseFirstBackupsOverlap(int delayMillis) {
    runScript(
        () -> {
          startOtherJob();
          run.cluster.getService("objects").setReadDelay("worker0", Duration.ofMillis(300));
          CompletableFuture<BackupResult> first = startBackup(JOB_NAME);
          run.sleepFor(Duration.ofMillis(delayMillis));
          CompletableFuture<BackupResult> second = startBackup("other");
          run.waitForStatus(_ -> first.isDone() && second.isDone());

          assertThat(List.of(first, second))
              .filteredOn(CompletableFuture::isCompletedExceptionally)
              .singleElement()
              .satisfies(
                  refused ->
                      assertThat(refused.exceptionNow())
                          .hasMessageContaining("those of another job"));
          verifyBackup(null);
        });
  }

  @Test
  void keepsTheNameOfAJobWhoseManifestsAreDamaged() {
    runScript(
        () -> {
          createBackup(JOB_NAME, null, 3);
          for (String name : listNames("backups/"))
            Files.write(directory.resolve(PREFIX + name), new byte[10]);
          startOtherJob();

          assertThatThrownBy(() -> createBackup("other", null, 3))
              .hasMessageContaining("those of another job");
          verifyBackup(createBackup(JOB_NAME, null, 1).checkpoint());
        });
  }

  @Test
  void neverCreatesADirectoryAgainThatHadABackup(@TempDir Path unmountedDirectory) {
    runScript(
        () -> {
          createBackup(JOB_NAME, null, 3);
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(20));
          Files.move(directory, unmountedDirectory.resolve("volume"));

          assertThatThrownBy(() -> createBackup(JOB_NAME, null, 3))
              .hasMessageContaining("Mount its file system");
          assertThatThrownBy(
                  () ->
                      run.sendRequest(
                          control ->
                              control.createBackup(
                                  JOB_NAME,
                                  new BackupRequest(directory.toString(), "weekly", null, 3))))
              .hasMessageContaining("Mount its file system");
          assertThat(directory).doesNotExist();

          Files.createDirectories(directory.resolve(PREFIX));
          verifyBackup(createBackup(JOB_NAME, null, 3).checkpoint());
        });
  }

  @Test
  void backsUpStateWhoseInputIsLostAndKeepsEarlierBackups() {
    runScript(
        () -> {
          AtomicBoolean isLost = new AtomicBoolean();
          startJobWithSecondInput(
              "fingerprintPositions",
              (_, original) -> {
                if (isLost.get()) throw new JobHaltedException("The topic was deleted");
                return original.call();
              });
          long first = createBackup("other", null, 1).checkpoint();
          run.sleepFor(Duration.ofSeconds(3));
          isLost.set(true);
          BackupResult second = createBackup("other", null, 1);

          assertThat(second.warnings())
              .anyMatch(warning -> warning.contains("The topic was deleted"));
          verifyBackup(first);
          verifyBackup(second.checkpoint());
        });
  }

  private void startJobWithSecondInput(String methodName, CopyingCluster.Interceptor interceptor) {
    SimulatedSource<Long> source = run.cluster.addSource(false);
    source.addPartition(CountingCluster.listEntries(0, 10), 1, 10);
    run.sourcesByName.put(
        "second",
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class, source, methodName, interceptor));
    run.addSink("other");
    run.submitJob("other", Map.of("output", "other", "second-input", "second"), null);
    run.sleepFor(Duration.ofSeconds(5));
  }

  @Test
  void restoresOnlyTheRejectionsOfUnreadRecords() {
    runScript(
        () -> {
          run.addSink("other");
          JobSubmission current = run.sendRequest(control -> control.getSubmission(JOB_NAME));
          Map<String, Boolean> decisions = Map.of("0:5", true, "0:5000", false, "0:6000", true);
          JobSubmission submission =
              new JobSubmission(
                  "other",
                  new JobDefinition(JOB_NAME, null, Map.of("output", "other"), "/", Map.of()),
                  current.settings().withDecisions(decisions),
                  false,
                  null);
          run.sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
          run.sleepFor(Duration.ofSeconds(5));
          createBackup("other", null, 1);

          assertThat(
                  new BackupSet(target, NAME)
                      .createSubmission(null)
                      .settings()
                      .clockJumpDecisions())
              .isEqualTo(Map.of("0:5000", false));
        });
  }

  @Test
  void refusesStartFromSavepointThatOmitsTheRejectionOfAnUnreadRecord() {
    runScript(
        () -> {
          submitWithDecisions("other", Map.of("0:5", true, "0:5000", false), null);
          run.sleepFor(Duration.ofSeconds(5));
          long savepoint = run.sendRequest(control -> control.createSavepoint("other"));
          SavepointOrigin origin = new SavepointOrigin("other", savepoint, false, false);

          assertThatThrownBy(() -> submitWithDecisions("omitting", Map.of(), origin))
              .hasMessageContaining("Add --on-clock-jump 0:5000=reject");
          submitWithDecisions("rejecting", Map.of("00:5000", false), origin);
          submitWithDecisions("accepting", Map.of("0:5000", true), origin);
        });
  }

  private void submitWithDecisions(
      String name, Map<String, Boolean> decisions, SavepointOrigin origin) {
    run.addSink(name);
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition(JOB_NAME, null, Map.of("output", name), "/", Map.of()),
            new JobSettings(1, 1000, 1, decisions),
            false,
            origin);
    run.sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  @Test
  void refusesRequestsForTheTargetOfAHungBackupUntilItEnds() {
    runScript(
        () -> {
          AtomicBoolean isHung = new AtomicBoolean(true);
          startJobWithSecondInput(
              "fingerprintPositions",
              (_, original) -> {
                while (isHung.get()) run.sleepFor(Duration.ofSeconds(10));
                return original.call();
              });
          List<CompletableFuture<BackupResult>> requests =
              List.of(startBackup("other"), startBackup("other"));
          run.sleepFor(Duration.ofSeconds(310));

          assertThat(requests).allMatch(CompletableFuture::isCompletedExceptionally);
          assertThatThrownBy(() -> createBackup("other", null, 3))
              .hasMessageContaining("has made no progress");
          isHung.set(false);
          run.sleepFor(Duration.ofSeconds(20));
          verifyBackup(createBackup("other", null, 3).checkpoint());
        });
  }

  @Test
  void failedFirstBackupReservesNoName() {
    runScript(
        () -> {
          startOtherJob();
          run.cluster.crashNode("worker0", Duration.ofMinutes(1).toNanos());
          assertThatThrownBy(() -> createBackup(JOB_NAME, null, 3))
              .hasMessageContaining("No worker");
          run.sleepFor(Duration.ofMinutes(1));

          verifyBackup(createBackup("other", null, 3).checkpoint());
        });
  }

  @Test
  void reportsAHungBackupWhichBlocksNoOtherTarget(@TempDir Path otherDirectory) {
    runScript(
        () -> {
          AtomicBoolean isHung = new AtomicBoolean(true);
          startJobWithSecondInput(
              "fingerprintPositions",
              (_, original) -> {
                if (isHung.get()) run.sleepFor(Duration.ofHours(1));
                return original.call();
              });
          CompletableFuture<BackupResult> hung = startBackup("other");
          run.sleepFor(Duration.ofSeconds(70));
          isHung.set(false);
          run.sendRequest(
              control ->
                  control.createBackup(
                      "other", new BackupRequest(otherDirectory.toString(), NAME, null, 3)));

          JobStatus status = new ClusterClient(run.cluster).findJobStatus("other").orElseThrow();
          assertThat(hung).isNotDone();
          assertThat(status.isDegraded()).isTrue();
          assertThat(status.message()).contains("has made no progress");
        });
  }

  private void startOtherJob() {
    run.addSink("other");
    run.submitJob("other", Map.of("output", "other"), null);
    run.sleepFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<BackupResult> startBackup(String jobName) {
    return run.sendRequest(
            control ->
                CompletableFuture.completedFuture(
                    List.of(control.createBackup(jobName, createRequest(null, 3)))))
        .getFirst();
  }

  @Test
  void refusesDamagedStateAnEarlierCheckpointAndAnotherJob() {
    runScript(
        () -> {
          long savepoint = run.createSavepoint();
          run.sleepFor(Duration.ofSeconds(3));
          long latest = createBackup(JOB_NAME, null, 3).checkpoint();
          assertThatThrownBy(() -> createBackup(JOB_NAME, savepoint, 3))
              .hasMessageContaining("is later than");
          startOtherJob();
          assertThatThrownBy(() -> createBackup("other", null, 3))
              .hasMessageContaining("those of another job");

          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          waitForRowCount(2 * KEY_COUNT);
          run.stopJob();
          String jobPrefix = JobRecord.getPrefix(run.readRecord().id());
          for (ObjectInfo object :
              run.cluster.getStoredObjects().listObjects(jobPrefix + "data/")) {
            if (!object.name().contains("manifest"))
              run.cluster.getStoredObjects().invertRange(object.name(), 0, 1);
          }
          assertThatThrownBy(() -> createBackup(JOB_NAME, null, 3))
              .hasMessageContaining("is damaged");
          assertThat(new BackupSet(target, NAME).readManifest(null).checkpoint().checkpoint())
              .isEqualTo(latest);
          verifyBackup(latest);
        });
  }

  /** With this memory budget, the state has several tables. */
  private void runScript(Script script) {
    try (CountingCluster opened =
        new CountingCluster(new ClusterSettings(1, 1, 1, 256 << 10, 0, 256 << 10))) {
      run = opened;
      run.runScript(
          () -> {
            run.sleepFor(Duration.ofSeconds(5));
            try {
              script.runScript();
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          });
    }
  }

  private void waitForRowCount(long rowCount) {
    run.waitForStatus(_ -> CountingCluster.readRows(run.getSink(), "counts").size() == rowCount);
  }

  private BackupResult createBackup(String jobName, Long savepoint, int keptCount) {
    return run.sendRequest(
        control -> control.createBackup(jobName, createRequest(savepoint, keptCount)));
  }

  private BackupRequest createRequest(Long savepoint, int keptCount) {
    return new BackupRequest(directory.toString(), NAME, savepoint, keptCount);
  }

  /** Reads all of a backup, and returns the names of its objects below {@code data/}. */
  private Set<String> verifyBackup(Long checkpoint) throws IOException {
    ObjectStore objects = target.withPrefix(PREFIX);
    String manifestObject =
        new BackupSet(target, NAME).readManifest(checkpoint).checkpoint().manifestObject();
    for (StateHandle handle :
        CheckpointManifest.FORMAT.readDocument(objects, manifestObject).streamHandles().toList())
      assertThat(Snapshots.verifySnapshot(objects, handle))
          .anyMatch(state -> state.entryCount() == KEY_COUNT);
    return GarbageFinder.readReferences(objects, manifestObject);
  }

  private List<String> listNames(String prefix) throws IOException {
    return target.withPrefix(PREFIX).listObjects(prefix).stream().map(ObjectInfo::name).toList();
  }
}
