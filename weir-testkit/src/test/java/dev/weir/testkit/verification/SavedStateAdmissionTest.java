package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.ChangeStream;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Applies every change through every way to start from saved state. All ways must agree. */
final class SavedStateAdmissionTest {
  private static final String FIRST_JAR = "first";

  enum Start {
    RESUME,
    UPGRADE,
    SAVEPOINT,
    /** A job from a savepoint gets the change before its first checkpoint. */
    RESUME_OF_COPY,
    BACKUP,
    IMPORT
  }

  record Amount(long amount) {}

  record Total(long id, long total) {}

  @TempDir Path directory;
  private final AdmissionCluster run = new AdmissionCluster("old", "new");
  private final SimulatedSource<TableChange<Long, Amount>> changes = run.cluster.addSource(false);
  private final SimulatedSource<Long> times = run.cluster.addSource(false);
  private final Map<String, String> flags =
      new HashMap<>(Map.of("output", "old", "limit", "2", "input", "a://in?format=json"));
  private String jobName = "first";
  private SavepointOrigin origin;
  private CheckpointManifest exported;

  @ParameterizedTest
  @EnumSource
  void refusesEachChangeOfChangeStream(Start start) {
    run.runScript(
        this::buildChangeJob,
        () -> {
          run.addPartition(changes, createChanges(1, 2, 3, 4, 5));
          saveState(start);

          assertRefusal(start, createVersion("second", "limit", "2"), "--functions-unchanged");
          assertParameterRefusal(
              start, createVersion(FIRST_JAR, "limit", "3"), "--functions-unchanged");
          assertParameterRefusal(start, declareVersion("limit", null), "omits");
          assertParameterRefusal(start, declareVersion("default-scale", "10"), "omits --scale");
          if (start != Start.RESUME_OF_COPY)
            assertRefusal(start, declareVersion("input", "a://mirror"), "options [format]");
          assertRefusal(
              start,
              AdmissionCluster.createSubmission(jobName, null, flags, origin, 1),
              "omits --jar");
          assertRefusal(start, declareVersion("maximum", "true"), "aggregate amount=minimum");
          assertRefusal(start, declareVersion("second-output", "true"), "would lack the earlier");

          startVersion(start, declareVersion("limit", "2"));
          if (start == Start.IMPORT) return;
          run.addPartition(changes, createChanges(6));
          assertThat(run.readUpserts(flags.get("output"), "extremes"))
              .isEqualTo(Map.of(0L, 2L, 1L, 3L));
        });
  }

  @ParameterizedTest
  @EnumSource
  void refusesEachChangeOfTimedOperators(Start start) {
    run.runScript(
        this::buildGroupJob,
        () -> {
          run.addPartition(times, List.of(1L, 2L, 3L, 1000L));
          saveState(start);

          assertRefusal(start, createVersion("second", "limit", "2"), "start selector");
          assertParameterRefusal(start, createVersion(FIRST_JAR, "limit", "3"), "start selector");
          assertRefusal(start, declareVersion("retention", "2"), "retention=1ms");
          if (start != Start.IMPORT && flags.get("output").equals("new"))
            assertRefusal(start, declareVersion("limit", "2"), "--drop-saved stream:totals");

          startVersion(
              start, declareVersion("limit", "2").withDroppedNames(List.of("stream:totals")));
          if (start != Start.IMPORT)
            assertThat(run.readUpserts(flags.get("output"), "totals")).isEqualTo(Map.of(0L, 3L));
        });
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RESUME_OF_COPY")
  void resetsParameterThatCommandUnsets(Start start) {
    run.runScript(
        this::buildChangeJob,
        () -> {
          run.addPartition(changes, createChanges(2, 3));
          saveState(start);

          startVersion(
              start, declareVersion("limit", null).withDroppedNames(List.of("flag:limit")));
          if (start == Start.IMPORT) return;
          run.addPartition(changes, createChanges(1));
          assertThat(run.readUpserts(flags.get("output"), "extremes")).containsEntry(1L, 1L);
        });
  }

  @Test
  void refusesUnknownSettingsOfEarlierReleaseUntilTheyAreDeclared() {
    run.runScript(
        this::buildGroupJob,
        () -> {
          run.addPartition(times, List.of(1L, 2L, 3L, 1000L));
          saveState(Start.IMPORT);
          String json =
              new String(RecordJson.encodeRecord(exported), UTF_8)
                  .replace("{\"retention\":\"1ms\"}", "null");
          assertThatCode(
                  () ->
                      exported =
                          RecordJson.decodeRecord(
                              ("\n" + json).getBytes(UTF_8), "", CheckpointManifest.class))
              .doesNotThrowAnyException();

          assertRefusal(
              Start.IMPORT, createVersion(FIRST_JAR, "retention", "2"), "without its settings");
          startVersion(Start.IMPORT, declareVersion("retention", "1"));
        });
  }

  private void assertRefusal(Start start, JobSubmission version, String expectedCause) {
    assertThatThrownBy(() -> startVersion(start, version)).hasMessageContaining(expectedCause);
  }

  /** A job that was cancelled may change no parameter at all. */
  private void assertParameterRefusal(Start start, JobSubmission version, String expectedCause) {
    assertRefusal(
        start, version, start == Start.RESUME_OF_COPY ? "only through a savepoint" : expectedCause);
  }

  private void saveState(Start start) {
    run.submitJob(createVersion(FIRST_JAR, "limit", "2"));
    if (start == Start.UPGRADE) return;
    long savepoint = run.stopJob(jobName);
    if (start == Start.RESUME) return;
    origin =
        start == Start.BACKUP || start == Start.IMPORT
            ? createBackup(savepoint)
            : new SavepointOrigin(jobName, savepoint, false, false);
    jobName = "copy";
    flags.put("output", "new");
    if (start != Start.RESUME_OF_COPY) return;
    run.submitJob(
        AdmissionCluster.createSubmission(jobName, storeJar(FIRST_JAR), flags, origin, 3)
            .withDroppedNames(List.of("stream:totals")));
    run.cancelJob(jobName);
    origin = null;
  }

  private SavepointOrigin createBackup(long savepoint) {
    run.sendRequest(
        control ->
            control.createBackup(
                jobName, new BackupRequest(directory.toString(), "nightly", savepoint, 1)));
    try (ObjectStore target = new DirectoryObjectStore(directory)) {
      for (ObjectInfo object : target.listObjects("jobs/"))
        run.cluster.getStoredObjects().putObject(object.name(), target.getObject(object.name()));
      BackupSet backups = new BackupSet(target, "nightly");
      SavepointOrigin backup = backups.createSubmission(null).origin();
      exported =
          CheckpointManifest.FORMAT.readDocument(
              target.withPrefix(JobRecord.getPrefix(backup.jobName())),
              backups.readManifest(null).checkpoint().manifestObject());
      return backup;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void startVersion(Start start, JobSubmission version) {
    switch (start) {
      case UPGRADE -> run.upgradeJob(version);
      case IMPORT -> importState(version);
      default -> run.submitJob(version);
    }
  }

  private void importState(JobSubmission version) {
    JobArguments arguments = version.definition().createArguments();
    Pipeline pipeline =
        changes.getPartitionCount() > 0 ? buildChangeJob(arguments) : buildGroupJob(arguments);
    String jarObject = Objects.requireNonNullElse(version.definition().jarObject(), "");
    CheckpointManifest restored = exported.withMirrorSources(exported.sources());
    CheckpointManifest template =
        ImportManifests.continueExport(
            new JobVersion("job", jarObject, new ExecutionPlan(pipeline.buildGraph()), arguments),
            restored,
            new DroppedNames(version.droppedNames()),
            version.areFunctionsUnchanged());
    assertThat(template.shape().jarObject()).isEqualTo(jarObject);
    assertThat(template.shape().getOffsetBase())
        .isPositive()
        .isEqualTo(restored.shape().getOffsetBase());
  }

  private JobSubmission declareVersion(String flag, String value) {
    return createVersion("second", flag, value).withFunctionsUnchanged(true);
  }

  /** A null {@code value} omits the flag. */
  private JobSubmission createVersion(String jarContent, String flag, String value) {
    Map<String, String> newFlags = new HashMap<>(flags);
    newFlags.compute(flag, (_, _) -> value);
    return AdmissionCluster.createSubmission(jobName, storeJar(jarContent), newFlags, origin, 1);
  }

  private String storeJar(String content) {
    byte[] bytes = content.getBytes(UTF_8);
    String name = "jars/" + ContentObjects.computeDigest(bytes) + ".jar";
    try {
      ContentObjects.storeContent(
          run.cluster.getStoredObjects(), name, bytes, () -> "copy", _ -> true);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return name;
  }

  private static void saveInputOptions(JobArguments arguments) {
    arguments.saveInputOptions(
        "input", arguments.getRequiredSetting("input").contains("?") ? "format=json" : "");
  }

  /** The settings stand for the code of another jar. */
  private Pipeline buildChangeJob(JobArguments arguments) {
    long limit = arguments.getLong("limit", 0);
    saveInputOptions(arguments);
    long scale =
        arguments.getLong("scale", arguments.getSetting("default-scale", "1", Long::valueOf));
    Pipeline pipeline = new Pipeline(run.getSink(arguments.getRequiredSetting("output")));
    ChangeStream<Long, Amount> rows =
        pipeline
            .readChanges("amounts", changes, Long.class, Amount.class)
            .filterRows(row -> row.amount() >= limit);
    var groups = rows.groupRows(row -> row.amount() % 2, Long.class);
    var extreme =
        arguments.findSetting("maximum").isPresent()
            ? groups.declareMaximum("amount", Amount::amount, Long.class)
            : groups.declareMinimum("amount", Amount::amount, Long.class);
    groups
        .aggregateRows(
            "extreme", Amount.class, group -> new Amount(scale * group.getValue(extreme)))
        .writeChanges("extremes", "parity");
    if (arguments.findSetting("second-output").isPresent()) rows.writeChanges("rows", "id");
    return pipeline;
  }

  private Pipeline buildGroupJob(JobArguments arguments) {
    long startOffset = arguments.getLong("limit", 0);
    saveInputOptions(arguments);
    Duration retention = Duration.ofMillis(arguments.getSetting("retention", "1", Long::valueOf));
    Pipeline pipeline = new Pipeline(run.getSink(arguments.getRequiredSetting("output")));
    pipeline
        .readSource("times", times, EventTime.<Long>fromClock(time -> time, Duration.ZERO))
        .partitionByKey(time -> time, Long.class, Long.class)
        .deduplicateRecords("unique", time -> time, retention)
        .discardLateRecords()
        .partitionByKey(_ -> 0L, Long.class, Long.class)
        .groupUntil(day -> day + startOffset, Duration.ofDays(1))
        .aggregateRecords("count", Aggregates.countRecords(), Total::new)
        .discardLateRecords()
        .writeUpserts("totals", Total.class, "id");
    return pipeline;
  }

  /** The amount of each key equals the key. */
  private static List<TableChange<Long, Amount>> createChanges(long... keys) {
    return LongStream.of(keys).mapToObj(key -> new TableChange<>(key, new Amount(key))).toList();
  }
}
