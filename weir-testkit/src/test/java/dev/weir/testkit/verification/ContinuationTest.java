package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that starts from saved state neither skips nor repeats rows. */
final class ContinuationTest {
  private static final Set<String> COMMIT_READS = Set.of("readLastCommit", "readFinalCommit");

  private final CountingCluster run = new CountingCluster(0);

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesContinuationWhereOnlyAFormerLocationOfTheOutputEnds(boolean isCurrentReachable) {
    run.runScript(
        () -> {
          SimulatedSink sink = run.getSink();
          long migration = run.stopJob();
          CommitRecord migrationCommit = sink.getPublications().getLast().commit();
          run.sinksByName.put("moved", sink);
          run.submitJob(JOB_NAME, Map.of("output", "moved"), null);
          run.waitForStatus(status -> status.publishedCheckpoint() > migration + 5);
          long last = run.stopJob();
          run.sinksByName.put(
              "main", replaceLastCommit(sink, "former", () -> Optional.of(migrationCommit)));
          if (!isCurrentReachable) {
            run.sinksByName.put(
                "moved",
                replaceLastCommit(
                    sink,
                    "unreachable",
                    () -> {
                      throw new IOException("Connection refused");
                    }));
          }
          String jobId = loseMetadata();
          run.addSink("new");
          Map<String, String> flags = Map.of("output", "new");

          assertThatThrownBy(() -> run.submitJob(JOB_NAME, flags, createOrigin(jobId, migration)))
              .hasMessageContaining(
                  isCurrentReachable ? "ends at checkpoint " + last : "Connection refused");
          if (isCurrentReachable) run.submitJob(JOB_NAME, flags, createOrigin(jobId, last));
        });
  }

  @Test
  void continuesAnAddedSourceAtTheOffsetThatAResumeHasSaved() {
    run.runScript(
        () -> {
          SimulatedSource<Long> second = run.cluster.addSource(false);
          second.addPartition(CountingCluster.listEntries(0, 300), 1, 1);
          long savepoint = run.stopJob();
          run.sourcesByName.put("second", replaceStartOffset(second, 100));
          run.submitJob(JOB_NAME, Map.of("second-input", "second"), null, /* minWorkerCount= */ 2);
          String jobId = loseMetadata();
          run.sourcesByName.put("second", replaceStartOffset(second, 200));
          SimulatedSink sink = run.addSink("new");

          run.submitJob(
              JOB_NAME,
              Map.of("second-input", "second", "output", "new"),
              createOrigin(jobId, savepoint));
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(CountingCluster.readRows(sink, "second-rows").stream().map(List::getFirst))
              .containsExactlyElementsOf(LongStream.range(100, 300).boxed().toList());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesFromThePublishedOneOfTwoCheckpointsWithOneNumber(boolean ignoresOldOutput) {
    run.runScript(
        () -> {
          long savepoint = run.stopJob();
          CheckpointRef published = run.readRecord().checkpoints().published();
          String jobId = loseMetadata();
          storeManifestOfCopy(jobId, published);
          run.addSink("new");
          Runnable submission =
              () ->
                  run.submitJob(
                      JOB_NAME,
                      Map.of("output", "new"),
                      new SavepointOrigin(jobId, savepoint, false, ignoresOldOutput),
                      // The job waits, so no checkpoint replaces its restore point.
                      /* minWorkerCount= */ 2);

          if (ignoresOldOutput) {
            assertThatThrownBy(submission::run).hasMessageContaining(published.manifestObject());
          } else {
            submission.run();
            assertThat(run.readRecord().checkpoints().saved().checkpointId())
                .isEqualTo(published.checkpointId());
          }
        });
  }

  @Test
  void acceptsRepeatedSubmissionOnlyWithTheSameOrigin() {
    run.runScript(
        () -> {
          SavepointOrigin first = createOrigin(JOB_NAME, run.createSavepoint());
          SavepointOrigin second = createOrigin(JOB_NAME, run.createSavepoint());
          run.addSink("trial");
          Map<String, String> flags = Map.of("output", "trial");
          run.submitJob("trial", flags, second);
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(30));

          run.submitJob("trial", flags, second);
          for (SavepointOrigin other :
              List.of(first, new SavepointOrigin(JOB_NAME, second.checkpoint(), true, false))) {
            assertThatThrownBy(() -> run.submitJob("trial", flags, other))
                .hasMessageContaining("has its own state");
          }
          assertThatThrownBy(() -> run.submitJob(JOB_NAME, Map.of(), first))
              .hasMessageContaining("has its own state");
        });
  }

  @Test
  void readsNoOutputOfARunningJobThatIsNamedByItsId() {
    run.runScript(
        () -> {
          long savepoint = run.createSavepoint();
          String jobId = run.readRecord().id();
          run.addSink("copy");
          Map<String, String> flags = Map.of("output", "copy");

          assertThatThrownBy(() -> run.submitJob("copy", flags, createOrigin(jobId, savepoint)))
              .hasMessageContaining("is running");
          run.submitJob("copy", flags, new SavepointOrigin(jobId, savepoint, false, true));
        });
  }

  /** Before manifest version 3, neither a checkpoint nor a commit record had an id. */
  @Test
  void comparesOffsetsOfCheckpointsWithoutIds() {
    run.runScript(
        () -> {
          SimulatedSink sink = run.getSink();
          run.stopJob();
          CommitRecord last = sink.getPublications().getLast().commit();
          removeCheckpointId();
          CommitRecord commitOfCopy =
              new CommitRecord(
                  last.checkpoint(),
                  Map.of("0", last.offsets().get("0") + 1),
                  List.of(),
                  last.jobId(),
                  last.epoch());
          run.sinksByName.put(
              "main", replaceLastCommit(sink, "copy", () -> Optional.of(commitOfCopy)));

          assertThatThrownBy(run::resumeJob).hasMessageContaining("written by a copy");
        });
  }

  private void removeCheckpointId() {
    JobRecord record = run.readRecord();
    CheckpointRef saved = record.checkpoints().saved();
    CheckpointRef ref =
        new CheckpointRef(
            saved.checkpoint(), null, saved.manifestObject(), saved.triggerEpochMillis());
    CheckpointLog log =
        new CheckpointLog(
            record.checkpoints().nextCheckpoint(),
            ref,
            List.of(),
            ref,
            record.checkpoints().savepoints(),
            Map.of(Sinks.DEFAULT_NAME, new SinkPosition(ref, 0, null)));
    SimulatedCluster copy = run.createCopy();
    Map<String, MetadataStore.Entry> entries = new HashMap<>(copy.getMetadata().createBackup());
    entries.put(
        JobRecord.getKey(JOB_NAME),
        new MetadataStore.Entry(JobRecord.FORMAT.encodeDocument(record.withCheckpoints(log)), 1));
    copy.getMetadata().restoreBackup(entries);
    run.switchCluster(copy);
  }

  /** Stores another manifest with the number of {@code ref}, whose name precedes that of it. */
  private void storeManifestOfCopy(String jobId, CheckpointRef ref) {
    ObjectStore objects = run.cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(jobId));
    try {
      byte[] bytes = objects.getObject(ref.manifestObject());
      CheckpointManifest manifest = CheckpointManifest.FORMAT.decodeDocument("", bytes);
      objects.putObject(
          ObjectNames.createName(ref.checkpoint(), 0, "manifest-copy"),
          CheckpointManifest.FORMAT.encodeDocument(
              new CheckpointManifest(
                  jobId,
                  ref.checkpoint(),
                  "copy",
                  manifest.shape(),
                  manifest.sources(),
                  manifest.operators(),
                  manifest.output())));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Switches to a cluster that has only the snapshot store, and returns the id of the job. */
  private String loseMetadata() {
    String jobId = run.readRecord().id();
    SimulatedCluster next = run.createCopy();
    next.getMetadata().restoreBackup(Map.of());
    run.switchCluster(next);
    return jobId;
  }

  @Test
  void startsFromTheManifestOfAnImportWhoseTablesARivalBuildHasLeft() {
    run.runScript(
        () -> {
          SavepointOrigin origin = run.storeAsImport("history", run.stopJob());
          ObjectStore objects =
              run.cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(origin.jobName()));
          try {
            CheckpointManifest manifest =
                CheckpointManifest.FORMAT.readDocument(
                    objects, run.readRecord().checkpoints().saved().manifestObject());
            StateHandle lost =
                new StateHandle(
                    KeyGroups.getRange(0, 1), "data/000000000001-e0-lost", 0, 100, 100, 0, 0);
            CheckpointManifest rival =
                manifest.withState(
                    manifest.sources(),
                    List.of(manifest.operators().getFirst().withHandles(List.of(lost))));
            objects.putObject(
                "data/000000000001-e0-manifest-rival",
                CheckpointManifest.FORMAT.encodeDocument(rival));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
          SimulatedSink sink = run.addSink("child");
          run.submitJob("child", Map.of("output", "child"), origin);
          run.addNumbers(KEY_COUNT, KEY_COUNT + 1, Duration.ofMillis(1));
          run.sleepFor(Duration.ofSeconds(30));

          assertThat(CountingCluster.readRows(sink, "counts"))
              .containsExactly(List.of((long) KEY_COUNT, 2L));
        });
  }

  private static SavepointOrigin createOrigin(String job, long checkpoint) {
    return new SavepointOrigin(job, checkpoint, false, false);
  }

  private static Sink replaceLastCommit(
      Sink sink, String location, Callable<Optional<CommitRecord>> commit) {
    return (Sink)
        Proxy.newProxyInstance(
            Sink.class.getClassLoader(),
            new Class<?>[] {Sink.class},
            (_, method, arguments) -> {
              if (method.getName().equals("describeLocation")) return location;
              return COMMIT_READS.contains(method.getName())
                  ? commit.call()
                  : method.invoke(sink, arguments);
            });
  }

  @SuppressWarnings("unchecked")
  private static Source<Long> replaceStartOffset(Source<Long> source, long offset) {
    return (Source<Long>)
        Proxy.newProxyInstance(
            Source.class.getClassLoader(),
            new Class<?>[] {Source.class},
            (_, method, arguments) -> {
              if (method.getName().equals("discoverPartitions")
                  && ((List<?>) arguments[0]).isEmpty())
                return List.of(new PartitionPosition(0, offset, false, ""));
              try {
                return method.invoke(source, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }
}
