package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job continues from a backup on an input with lower offsets. Records below 10 have one time. */
final class ReplacedOffsetsTest {
  private static final int GAP_COUNT = 50;

  @TempDir private Path directory;
  private final CopyingCluster run = new CopyingCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedRecordsPrecedeLaterOnesWithTheSameTime(boolean isInputReplaced) {
    SimulatedSource<Long> mirror = run.cluster.addSource(false);
    SimulatedSink restoredOutput = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    run.sinksByDirectory.put("/restored", restoredOutput);
    run.source =
        CopyingCluster.interceptMethod(
            Source.class, run.source, "fingerprintPositions", (_, _) -> List.of("fingerprint"));
    run.graph =
        pipeline ->
            pipeline
                .readSource(
                    "input", run.source, EventTime.fromClock(number -> number / 10, Duration.ZERO))
                .partitionByKey(_ -> 0L, Codecs.LONG, Codecs.LONG)
                .sortByTime("sort", number -> number / 10)
                .discardLateRecords()
                .mapRecords(CopyingCluster.Row::new)
                .writeAppends("rows", CopyingCluster.Row.class);
    run.runScript(
        () -> {
          List<LogEntry<Long>> entries =
              new ArrayList<>(Collections.nCopies(GAP_COUNT, new LogEntry.Gap<Long>()));
          entries.addAll(CountingCluster.listEntries(0, 5));
          run.input.addPartition(entries, 1, 1);
          mirror.addPartition(CountingCluster.listEntries(5, 11), 1, 1);
          run.submitJob(1);
          run.sleepFor(Duration.ofSeconds(5));
          run.sendRequest(
              control ->
                  control.createBackup(
                      CopyingCluster.JOB_NAME,
                      new BackupRequest(directory.toString(), "backup", null, 1)));

          run.source =
              CopyingCluster.<Source<Long>>interceptMethod(
                  Source.class,
                  mirror,
                  "translatePositions",
                  (_, _) -> List.of(new PartitionPosition(0, 0, false, "")));
          SavepointOrigin backup = copyBackupToStore();
          JobSubmission submission =
              new JobSubmission(
                  "restored",
                  new JobDefinition(CopyingCluster.JOB_NAME, null, Map.of(), "/restored", Map.of()),
                  CopyingCluster.createSubmission(1, Map.of()).settings(),
                  false,
                  new SavepointOrigin(
                      backup.jobName(), backup.checkpoint(), isInputReplaced, false));
          run.sendRequest(control -> control.submitJob(submission));
          run.sleepFor(Duration.ofSeconds(10));
        });
    assertThat(CountingCluster.readRows(restoredOutput, "rows"))
        .map(List::getFirst)
        .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
  }

  private SavepointOrigin copyBackupToStore() {
    try (ObjectStore target = new DirectoryObjectStore(directory)) {
      for (ObjectInfo object : target.listObjects(""))
        run.cluster.getStoredObjects().putObject(object.name(), target.getObject(object.name()));
      return new BackupSet(target, "backup").createSubmission(null).origin();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
