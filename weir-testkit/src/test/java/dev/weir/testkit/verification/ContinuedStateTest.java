package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.api.Aggregates;
import dev.weir.api.DistinctValues;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.read.StateRead;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.Source;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.read.ReadCall;
import dev.weir.runtime.read.ReadResult;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ReadClient;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that Weir accepts continue the saved state with the right results. */
final class ContinuedStateTest {
  private static final Duration RETENTION = Duration.ofDays(1);

  enum OldChannel {
    WEB,
    SHOP
  }

  enum NewChannel {
    APP,
    SHOP,
    WEB
  }

  record Amount(long amount) {}

  record Count(String channel, long count) {}

  private final AdmissionCluster run = new AdmissionCluster("main", "other");
  private final SimulatedSource<Long> numbers = run.cluster.addSource(false);
  private final SimulatedSource<String> channels = run.cluster.addSource(false);
  private final SimulatedSource<TableChange<Long, Amount>> bounded = run.cluster.addSource(true);
  private final SimulatedSource<TableChange<Long, Amount>> unbounded = run.cluster.addSource(false);

  @Test
  void readSeesKeyThatFunctionHasNotMigrated() {
    run.runScript(
        this::buildMigratingJob,
        () -> {
          run.addPartition(numbers, List.of(7L));
          run.submitJob(createVersion("old"));
          run.upgradeJob(createVersion("new"));

          assertThat(readKey(7)).contains("\"value\":[700,700]");
        });
  }

  @Test
  void readWaitsWhilePublishedStateBelongsToDroppedFunction() {
    run.runScript(
        this::buildReplacingJob,
        () -> {
          run.addPartition(numbers, List.of(7L));
          run.submitJob(createVersion("old"));
          run.stopJob("job");
          run.getSink("main").setRefusesCommits(true);
          run.submitJob(createVersion("none").withDroppedNames(List.of("sum")));
          run.cancelJob("job");
          run.submitJob(createVersion("new"));

          assertThat(sendRead(7)).isNotInstanceOf(ReadResult.Answer.class);
          run.getSink("main").setRefusesCommits(false);
          for (int count = 0; count < 6; count++) run.waitForOutput();
          assertThat(readKey(7)).contains("\"value\":null");
        });
  }

  @Test
  void continuesDistinctCountWithNewEnumConstants() {
    run.runScript(
        this::buildDistinctJob,
        () -> {
          run.addPartition(channels, List.of("WEB", "SHOP"));
          run.submitJob(createVersion("old"));
          run.upgradeJob(createVersion("new"));
          run.addPartition(channels, List.of("WEB", "APP"));

          assertThat(run.readUpserts("main", "counts"))
              .isEqualTo(Map.of("WEB", 1L, "SHOP", 1L, "APP", 1L));
        });
  }

  @Test
  void continuesChangeStreamThatIsNoLongerBounded() {
    run.runScript(
        this::buildChangeJob,
        () -> {
          run.addPartition(numbers, List.of(1L));
          run.addPartition(bounded, List.of(createChange(10)));
          run.addPartition(unbounded, List.of(createChange(10), createChange(11)));
          run.submitJob(createVersion("old"));
          run.upgradeJob(createVersion("new"));
          assertThat(run.readUpserts("main", "rows")).isEqualTo(Map.of(1L, 11L));

          run.stopJob("job");
          run.submitJob(createVersion("new"));
          assertThat(run.client.findJobStatus("job").orElseThrow().state())
              .isEqualTo(JobState.RUNNING);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "moved"})
  void refusesChangeThatFinishedJobCannotApply(String version) {
    run.runScript(
        arguments -> buildBoundedJob(arguments.getRequiredSetting("version")),
        () -> {
          run.addPartition(bounded, List.of(createChange(10)));
          run.addPartition(unbounded, List.of(createChange(10)));
          run.submitJob(createVersion("old"));

          assertThatThrownBy(() -> run.submitJob(createVersion(version)))
              .hasMessageContaining("The job has finished");
          run.submitJob(createVersion("same"));
        });
  }

  /** An earlier release had neither the state "history" nor a declaration of memory. */
  @Test
  void preparesRunningJobOfEarlierReleaseOnce() {
    run.runScript(
        this::buildMigratingJob,
        () -> {
          run.addPartition(numbers, List.of(7L));
          run.submitJob(createVersion("old"));
          for (String node : List.of("coordinator0", "worker0", "worker1"))
            run.cluster.restartNode(node, Duration.ofSeconds(2));
          assertThatCode(this::downgradeJob).doesNotThrowAnyException();
          for (int count = 0; count < 3; count++) run.waitForOutput();

          JobRecord record = readRecord();
          assertThat(readManifest(record).shape().operators().get("sum").states())
              .containsOnlyKeys("total", "history");
          run.submitJob(createVersion("old"));
          run.upgradeJob(createVersion("old"));
          assertThat(readRecord().epoch()).isEqualTo(record.epoch());
        });
  }

  private Pipeline buildReader(JobArguments arguments) {
    String location = arguments.getRequiredSetting("input");
    arguments.saveInputOptions("input", location.contains("format") ? "format=json" : "");
    var _ = arguments.getString("receipt.format", location.contains("three") ? "b" : "a");
    if (location.contains("format"))
      arguments.getString("t.format", location.contains("avro") ? "avro" : "json");
    String output = arguments.getRequiredSetting("output");
    Pipeline pipeline = new Pipeline(run.getSink(output));
    pipeline
        .readSource("numbers", numbers)
        .mapRecords(Amount::new)
        .writeAppends("log", Amount.class);
    return pipeline;
  }

  @Test
  void refusesLocationThatOmitsOptionOfEarlierRelease() {
    run.runScript(
        this::buildReader,
        () -> {
          run.addPartition(numbers, List.of(7L));
          run.submitJob(createReader("job", "a://one/t?group=g&units=u", null));
          SavepointOrigin origin = new SavepointOrigin("job", run.stopJob("job"), false, false);
          assertThatCode(this::removeOptionNames).doesNotThrowAnyException();
          assertThatThrownBy(() -> run.submitJob(createReader("copy", "a://one/t", origin)))
              .hasMessageContaining("options [units]");

          run.submitJob(createReader("copy", "a://one/t?units=u", origin));
        });
  }

  private void removeOptionNames() throws IOException {
    editShapes(
        shape -> {
          shape.remove("jarObject");
          shape
              .withObjectProperty("parameterTexts")
              .remove(JobArguments.INPUT_OPTION_NAMES_PREFIX + "input");
        });
  }

  @Test
  void refusesLocationThatOmitsOptionOfInput() {
    run.runScript(
        this::buildReader,
        () -> {
          run.addPartition(numbers, List.of(7L));
          run.submitJob(
              createReader("job", "a://one/t?start=latest&format=json&group=g&units=u", null));
          assertThatThrownBy(
                  () -> run.upgradeJob(createReader("job", "a://two/t?format=json&units=u", null)))
              .hasMessageContaining("--input with the options [group]");
          assertThatThrownBy(
                  () ->
                      run.upgradeJob(
                          createReader("job", "a://three/t?format=json&group=g&units=u", null)))
              .hasMessageContaining("omits --receipt.format");
          run.upgradeJob(createReader("job", "a://one/t?format=avro&group=g&units=u", null));
          SavepointOrigin origin = new SavepointOrigin("job", run.stopJob("job"), false, false);
          JobSubmission copy = createReader("copy", "a://two/mirror.t", origin);
          assertThatThrownBy(() -> run.submitJob(copy))
              .hasMessageContaining("options [format, units]");

          run.submitJob(copy.withDroppedNames(List.of("flag:input")));
        });
  }

  private static JobSubmission createReader(String name, String input, SavepointOrigin origin) {
    Map<String, String> flags = Map.of("input", input, "output", origin == null ? "main" : "other");
    return AdmissionCluster.createSubmission(name, null, flags, origin, 1);
  }

  private static JobSubmission createVersion(String version) {
    return AdmissionCluster.createSubmission("job", null, Map.of("version", version), null, 1);
  }

  private static boolean isOld(JobArguments arguments) {
    return arguments.getRequiredSetting("version").equals("old");
  }

  private static TableChange<Long, Amount> createChange(long amount) {
    return new TableChange<>(1L, new Amount(amount));
  }

  private ReadResult sendRead(long key) {
    ReadCall call = new ReadCall("job", "sum", Long.toString(key), null, 0, null);
    return new ReadClient(run.cluster).readState("worker0", call).orElseThrow();
  }

  private String readKey(long key) {
    ReadResult result = sendRead(key);
    assertThat(result).isInstanceOf(ReadResult.Answer.class);
    return new String(((ReadResult.Answer) result).json(), UTF_8);
  }

  private JobRecord readRecord() {
    String key = JobRecord.getKey("job");
    try {
      return JobRecord.FORMAT.decodeDocument(
          key, run.cluster.getMetadata().createBackup().get(key).value());
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private CheckpointManifest readManifest(JobRecord record) {
    try {
      return CheckpointManifest.FORMAT.readDocument(
          run.cluster.getStoredObjects(),
          JobRecord.getPrefix(record.id()) + record.checkpoints().saved().manifestObject());
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private void editShapes(Consumer<ObjectNode> edit) throws IOException {
    var store = run.cluster.getStoredObjects();
    for (ObjectInfo object : store.listObjects("")) {
      if (!object.name().contains("manifest")) continue;
      JsonNode json = encodeTree(CheckpointManifest.FORMAT.readDocument(store, object.name()));
      edit.accept((ObjectNode) json.at("/shape"));
      store.replaceContent(
          object.name(),
          CheckpointManifest.FORMAT.encodeDocument(decodeTree(json, CheckpointManifest.class)));
    }
  }

  private void downgradeJob() throws IOException {
    editShapes(
        shape -> {
          shape.remove("jarObject");
          ((ObjectNode) shape.at("/operators/sum")).remove("settings");
          ((ObjectNode) shape.at("/operators/sum/states")).remove("history");
        });
    JsonNode json = encodeTree(readRecord());
    ((ObjectNode) json.at("/configuration/settings")).put("jobMemoryBytes", 0);
    var entries = new HashMap<>(run.cluster.getMetadata().createBackup());
    entries.computeIfPresent(
        JobRecord.getKey("job"),
        (_, entry) ->
            new MetadataStore.Entry(
                JobRecord.FORMAT.encodeDocument(decodeTree(json, JobRecord.class)),
                entry.version()));
    run.cluster.getMetadata().restoreBackup(entries);
  }

  private static JsonNode encodeTree(Object record) throws IOException {
    return new ObjectMapper().readTree(RecordJson.encodeRecord(record));
  }

  private static <T> T decodeTree(JsonNode json, Class<T> type) {
    try {
      return RecordJson.decodeRecord(("\n" + json).getBytes(UTF_8), "", type);
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  /** The new version multiplies both states by 100, and only its function says so. */
  private Pipeline buildMigratingJob(JobArguments arguments) {
    String suffix = isOld(arguments) ? "" : "-cents";
    Pipeline pipeline = new Pipeline(run.getSink("main"));
    pipeline
        .readSource("numbers", numbers)
        .partitionByKey(number -> number, Long.class, Long.class)
        .declareRead("sum", registry -> createRead(registry, suffix))
        .applyFunction("sum", registry -> createFunction(registry, suffix))
        .writeAppends("log", new RowFormat<Long>().withLong("number", number -> number));
    return pipeline;
  }

  private static StateRead<Long> createRead(StateRegistry registry, String suffix) {
    ValueState<Long> total = registry.declareValueState("total" + suffix, Long.class);
    TimeMapState<Long> history =
        registry.declareTimeMapState("history" + suffix, Codecs.LONG, RETENTION);
    return _ -> Arrays.asList(total.getValue(), history.getValue(1));
  }

  private static KeyedFunction<Long, Long, Long> createFunction(
      StateRegistry registry, String suffix) {
    ValueState<Long> total = registry.declareValueState("total" + suffix, Long.class);
    TimeMapState<Long> history =
        registry.declareTimeMapState("history" + suffix, Codecs.LONG, RETENTION);
    if (!suffix.isEmpty()) {
      registry.migrateValueState("total", Codecs.LONG, old -> total.setValue(100 * old));
      var _ =
          registry.migrateTimeMapState(
              "history", Codecs.LONG, RETENTION, old -> 100 * old, history);
    }
    return (number, context) -> {
      total.setValue(number);
      history.putValue(1, number);
      context.emitRecord(number);
    };
  }

  /** The new version stores a double under the names of the old version's long. */
  private Pipeline buildReplacingJob(JobArguments arguments) {
    String version = arguments.getRequiredSetting("version");
    Pipeline pipeline = new Pipeline(run.getSink("main"));
    var stream = pipeline.readSource("numbers", numbers);
    stream.mapRecords(Amount::new).writeAppends("log", Amount.class);
    var keyed = stream.partitionByKey(number -> number, Long.class, Long.class);
    if (version.equals("old")) addReadFunction(keyed, Long.class, 7L);
    if (version.equals("new")) addReadFunction(keyed, Double.class, 7.0);
    return pipeline;
  }

  private static <V> void addReadFunction(KeyedStream<Long, Long> keyed, Class<V> type, V value) {
    keyed
        .declareRead(
            "sum",
            registry -> {
              ValueState<V> state = registry.declareValueState("total", type);
              return _ -> state.getValue();
            })
        .<Long>applyFunction(
            "sum",
            registry -> {
              ValueState<V> state = registry.declareValueState("total", type);
              return (_, _) -> state.setValue(value);
            });
  }

  private Pipeline buildDistinctJob(JobArguments arguments) {
    return isOld(arguments)
        ? buildDistinctJob(OldChannel.class)
        : buildDistinctJob(NewChannel.class);
  }

  private <E extends Enum<E>> Pipeline buildDistinctJob(Class<E> type) {
    Pipeline pipeline = new Pipeline(run.getSink("main"));
    pipeline
        .readSource("channels", channels)
        .mapRecords(name -> Enum.valueOf(type, name))
        .partitionByKey(channel -> channel, type, type)
        .groupUnbounded()
        .aggregateRecords(
            "counts",
            Aggregates.countRecords(),
            List.of(DistinctValues.<E, E>fromSelector(channel -> channel, type)),
            (channel, _, distinctCounts) -> new Count(channel.name(), distinctCounts.getFirst()))
        .writeUpsertsByDerivedKey("counts", RowFormat.forRecord(Count.class), "channel");
    return pipeline;
  }

  /** The endless source keeps the job running. */
  private Pipeline buildChangeJob(JobArguments arguments) {
    Pipeline pipeline = buildBoundedJob(arguments.getRequiredSetting("version"));
    pipeline
        .readSource("numbers", numbers)
        .mapRecords(Amount::new)
        .writeAppends("log", Amount.class);
    return pipeline;
  }

  private Pipeline buildBoundedJob(String version) {
    Sinks sinks = new Sinks(run.getSink("main"));
    Pipeline pipeline =
        new Pipeline(
            version.equals("moved") ? sinks.withSink("copy", run.getSink("other")) : sinks);
    Source<TableChange<Long, Amount>> source = version.equals("new") ? unbounded : bounded;
    var rows = pipeline.readChanges("amounts", source, Long.class, Amount.class);
    rows.writeChanges("rows", "id");
    rows.writeChanges("copy", "id");
    return pipeline;
  }
}
