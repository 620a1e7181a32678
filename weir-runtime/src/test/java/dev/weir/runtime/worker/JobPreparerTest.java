package dev.weir.runtime.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prepares a job whose manifest is of version 2, and whose checkpoint 1 is unpublished. */
final class JobPreparerTest {
  private static final String JOB_ID = "id";
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;
  private Platform platform;
  private ObjectStore jobObjects;
  private JobRecord record;
  private ObjectNode manifestJson;
  private Map<String, Boolean> decisions = Map.of();
  private int partitionCount = 1;

  /** The records of each partition, by offset: a clock value, {@code invalid} or {@code marker}. */
  private List<String> logEntries = List.of();

  private boolean allowsNewParameters;
  private boolean isSubmission = true;
  private boolean isBounded;
  private boolean hasForeignOutput;
  private int readerCount;
  private final List<Integer> readPartitions = new ArrayList<>();
  private final List<Exception> sourceFailures = new ArrayList<>();
  private long nowNanos;
  private long outageEndNanos;
  private long fetchEndNanos;

  @BeforeEach
  void saveOldCheckpoint() throws IOException {
    Scheduler scheduler =
        createStub(
            Scheduler.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "sleepFor" -> nowNanos += ((Duration) arguments[0]).toNanos();
                  case "getNanos" -> nowNanos;
                  case "getEpochMillis" -> nowNanos / 1_000_000;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    platform = new Platform(scheduler, null, null, new DirectoryObjectStore(directory), null);
    jobObjects = platform.objects().withPrefix(JobRecord.getPrefix(JOB_ID));
    record = JobRecord.createEmpty("job", JOB_ID, 1);
    CheckpointRef restorePoint = prepareJob(Map.of(), null);
    manifestJson =
        (ObjectNode)
            JSON.readTree(
                RecordJson.encodeRecord(
                    CheckpointManifest.FORMAT.readDocument(
                        jobObjects, restorePoint.manifestObject())));
    manifestJson.put("checkpoint", 1);
    for (String name :
        List.of("parameterTexts", "graph", "streamKeys", "earlierValueSchemas", "expiry")) {
      for (JsonNode parent : manifestJson.findParents(name)) ((ObjectNode) parent).remove(name);
    }
    record = record.withConfiguration(storeConfiguration(Map.of()));
    saveCheckpoint("data/old-manifest", decodeManifest());
  }

  @Test
  void removesUnreadSourceAlthoughThePreviousVersionIsLost() throws IOException {
    Map<String, String> flags = Map.of("second-source", "true");
    record = JobRecord.createEmpty("job", JOB_ID, 1);
    record =
        record
            .withCheckpoints(CheckpointLog.EMPTY.withRestorePoint(prepareJob(flags, null)))
            .withConfiguration(storeConfiguration(flags));
    deleteDefinitions();

    CheckpointManifest prepared =
        CheckpointManifest.FORMAT.readDocument(
            jobObjects, prepareJob(Map.of(), null).manifestObject());
    assertThat(prepared.replacedSources()).hasSize(1);
  }

  @Test
  void replacesLostVersionOfOldCheckpoint() throws IOException {
    manifestJson.withObject("/shape/parameterTexts").put("factors", "2,3");
    saveCheckpoint("data/without-stream-keys", decodeManifest());
    deleteDefinitions();

    assertThat(prepareJob(Map.of("note", "new"), null).checkpoint()).isEqualTo(1);
  }

  @Test
  void keepsDecisionsOfOldCheckpointWithReplacedSource() throws IOException {
    ((ObjectNode) manifestJson.at("/shape")).remove("clockJumpDecisions");
    ObjectNode second = ((ObjectNode) manifestJson.at("/sources/0")).deepCopy();
    manifestJson.withArray("/sources").add(second.put("name", "second"));
    saveCheckpoint("data/two-sources", decodeManifest());
    decisions = Map.of("second/0:0", false);
    record = record.withConfiguration(storeConfiguration(Map.of()));

    CheckpointManifest prepared =
        CheckpointManifest.FORMAT.readDocument(
            jobObjects, prepareJob(Map.of("note", "new"), null).manifestObject());
    assertThat(prepared.replacedSources().getFirst().clockJumpDecisions()).isEqualTo(decisions);
  }

  private void deleteDefinitions() throws IOException {
    jobObjects.deleteObjects(
        jobObjects.listObjects("").stream()
            .map(ObjectInfo::name)
            .filter(name -> name.startsWith(JobRecord.DEFINITION_PREFIX))
            .toList());
  }

  @Test
  void readsNoStateRootInATrial() throws IOException {
    StateHandle collectedHandle =
        new StateHandle(KeyGroups.getRange(0, 1), "data/collected", 0, 0, 1, 1, 1);
    ((ObjectNode) manifestJson.at("/operators/0"))
        .putArray("handles")
        .add(JSON.readTree(RecordJson.encodeRecord(collectedHandle)));

    assertThat(prepareJob(Map.of("note", "new"), decodeManifest()))
        .isEqualTo(record.checkpoints().saved());
  }

  @Test
  void takesTheSavedStreamKeysFromThePreviousCode() {
    assertThatThrownBy(() -> prepareJob(Map.of("stream-kind", "appends"), null))
        .hasMessageContaining("unpublished output");
    assertThatThrownBy(() -> prepareJob(Map.of("key-type", "text"), decodeManifest()))
        .hasMessageContaining("other partitions");
  }

  @Test
  void takesTheSavedParameterTextsFromThePreviousCode() throws IOException {
    assertThat(prepareJob(Map.of(), null).checkpoint()).isEqualTo(1);
    assertThat(prepareJob(Map.of("note", "new"), null).checkpoint()).isEqualTo(1);
    assertThatThrownBy(() -> prepareJob(Map.of("factors", "3,2"), null))
        .hasMessageContaining("--factors=3,2 differs");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesInputOptionsOnlyWithNewParameters(boolean isOldCheckpoint) throws IOException {
    if (!isOldCheckpoint) {
      saveCheckpoint(
          "data/prepared",
          CheckpointManifest.FORMAT.readDocument(
              jobObjects, prepareJob(Map.of(), null).manifestObject()));
    }
    Map<String, String> flags = Map.of("input-options", "format=json");
    assertThatThrownBy(() -> prepareJob(flags, null))
        .hasMessageContaining(
            "options of --input, format=json, differ from the saved value (none)");
    assertThat(prepareJob(Map.of("added-options", "format=json"), null).checkpoint()).isEqualTo(1);

    allowsNewParameters = true;
    assertThat(prepareJob(flags, null).checkpoint()).isEqualTo(1);
  }

  @Test
  void returnsToTheParametersOfOldCheckpoint() throws IOException {
    Map<String, String> flags = Map.of("divisor", "0");
    allowsNewParameters = true;
    CheckpointRef restorePoint = prepareJob(flags, null);
    record =
        record
            .withConfiguration(storeConfiguration(flags))
            .withCheckpoints(record.checkpoints().withRestorePoint(restorePoint));
    allowsNewParameters = false;

    assertThat(prepareJob(Map.of("divisor", "1"), null).checkpoint()).isEqualTo(1);
    assertThatThrownBy(() -> prepareJob(Map.of("factors", "3,2"), null))
        .hasMessageContaining("differs from the saved value");
    assertThatThrownBy(() -> prepareJob(Map.of("divisor", "2"), null))
        .hasMessageContaining("--divisor=2 differs");
  }

  @Test
  void waitsForTheInputWithoutLimitOnlyIfTheJobWasInterrupted() throws IOException {
    outageEndNanos = Duration.ofMinutes(3).toNanos();
    record = record.withGoal(new JobRecord.Goal(JobState.CANCELLED, "", false));
    assertThatThrownBy(() -> prepareJob(Map.of(), null)).hasMessageContaining("The broker is down");

    record = record.withGoal(JobRecord.Goal.RUN);
    assertThat(prepareJob(Map.of(), null).checkpoint()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 1_000, 864_000_000})
  void oldClockOfSingleRecordBecomesFirstValueAtTheJobWatermark(long clock) throws IOException {
    saveOldPartitions(20_000, 9, 5, clock, 2);

    List<PartitionState> partitions = listPreparedPartitions();
    assertThat(partitions.getFirst().clock()).isEqualTo(9);
    assertThat(partitions.getLast())
        .extracting(PartitionState::clock, PartitionState::watermark, PartitionState::firstValues)
        .containsExactly(EventTime.NO_CLOCK, 5L, List.of(clock));
  }

  @Test
  void migrationKeepsTheExpiryLimitOfTheJob() throws IOException {
    saveOldPartitions(20_000, 9, 5, 1_000, 2);
    ((ObjectNode) manifestJson.at("/sources/0/partitions/0")).put("expiryLimit", 3);
    ((ObjectNode) manifestJson.at("/sources/0/partitions/1")).put("expiryLimit", 998);
    saveCheckpoint("data/expiry-limits", decodeManifest());

    assertThat(listPreparedPartitions())
        .extracting(PartitionState::expiryLimit)
        .containsExactly(3L, 3L);
  }

  /** Two offsets have been read, and the clock is 9. */
  @ParameterizedTest
  @CsvSource({
    "9 marker 1, true",
    "invalid 9 1, true",
    "9 invalid unreadable, true",
    "9 1 1, false",
    "9 9, false",
    "1 9, false",
    "1 marker, false",
    "expired 9 9, false",
    "unreadable 9 1 10, false"
  })
  void readsOldPartitionAgainToFindItsOnlyClockValue(String log, boolean isFirstValue)
      throws IOException {
    logEntries = List.of(log.split(" "));
    saveOldPartitions(2, 9, 9, 9, 1);

    assertThat(listPreparedPartitions().getFirst().clock())
        .isEqualTo(isFirstValue ? EventTime.NO_CLOCK : 9);
  }

  @ParameterizedTest
  @CsvSource({"expired 9, true", "expired 9 1 2 9, false", "unreadable 9 8, false"})
  void haltsAtUnreadableOldClockUntilItIsDecided(String log, boolean isAccepted)
      throws IOException {
    logEntries = List.of(log.split(" "));
    saveOldPartitions(2, 9, 9, 9, 1);
    assertThatThrownBy(this::listPreparedPartitions)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("0:1=accept", "0:1=reject");

    decisions = Map.of("0:1", isAccepted);
    assertThat(listPreparedPartitions().getFirst().clock())
        .isEqualTo(isAccepted ? 9 : EventTime.NO_CLOCK);
  }

  @Test
  void findsOnlyClockValueOfLongOldPartition() throws IOException {
    logEntries = createLongLog("invalid", "9");
    saveOldPartitions(logEntries.size(), 9, 9, 9, 1);

    assertThat(listPreparedPartitions().getFirst().firstValues()).containsExactly(9L);
  }

  @ParameterizedTest
  @CsvSource({"9 1 9, false", "9 1 2, true", "9, true"})
  void haltsAtUnreadableClockOfLongOldPartitionUnlessNextRecordReachesIt(
      String values, boolean isHalted) throws IOException {
    String[] lastEntries = values.split(" ", -1);
    long clock = Long.parseLong(lastEntries[0]);
    logEntries = createLongLog("expired", lastEntries);
    saveOldPartitions(logEntries.size() - lastEntries.length + 1, clock, clock, clock, 1);

    if (isHalted)
      assertThatThrownBy(this::listPreparedPartitions).hasMessageContaining("0:10001=reject");
    else assertThat(listPreparedPartitions().getFirst().clock()).isEqualTo(clock);
  }

  private static List<String> createLongLog(String leadingEntry, String... lastEntries) {
    List<String> entries = new ArrayList<>(Collections.nCopies(10_001, leadingEntry));
    Collections.addAll(entries, lastEntries);
    return entries;
  }

  @Test
  void asksNoDecisionOnTheLowestUnreadableClock() throws IOException {
    logEntries = List.of("expired", "9");
    savePartitionsWithTwoOffsets(10);

    assertThatThrownBy(this::listPreparedPartitions)
        .hasMessageContainingAll("The schema is deleted", "1:1", "2:1")
        .hasMessageNotContaining("0:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 45})
  void waitsForSlowFetchOfOldPartition(int delaySeconds) throws IOException {
    logEntries = List.of("invalid", "9");
    saveOldPartitions(2, 9, 9, 9, 1);
    fetchEndNanos = Duration.ofSeconds(delaySeconds).toNanos();

    assertThat(listPreparedPartitions().getFirst().firstValues()).containsExactly(9L);
  }

  @Test
  void readsAllOldPartitionsWithOneReader() throws IOException {
    logEntries = List.of("invalid", "9");
    savePartitionsWithTwoOffsets(9);

    assertThat(listPreparedPartitions())
        .extracting(PartitionState::firstValues)
        .containsOnly(List.of(9L));
    assertThat(readerCount).isOne();
    assertThat(readPartitions).containsExactly(0, 1, 2, 0, 1, 2);
  }

  @Test
  void failedSearchDoesNotHaltRunningJobWhoseSourceRefusesDiscovery() throws IOException {
    logEntries = List.of("9", "9");
    savePartitionsWithTwoOffsets(9);
    isSubmission = false;
    isBounded = true;
    sourceFailures.add(new IOException("The added file is unreadable"));
    sourceFailures.add(new JobHaltedException("A file was added"));

    assertThat(listPreparedPartitions()).extracting(PartitionState::clock).containsOnly(9L);
    assertThat(sourceFailures).isEmpty();
  }

  private void savePartitionsWithTwoOffsets(long otherClock) throws IOException {
    saveOldPartitions(2, 9, 9, otherClock, 3);
    manifestJson
        .findValues("position")
        .forEach(position -> ((ObjectNode) position).put("offset", 2));
    saveCheckpoint("data/two-offsets", decodeManifest());
  }

  @ParameterizedTest
  @CsvSource({"2, false", "1, true"})
  void runningJobIgnoresEntriesAddedToBoundedInputOrOutput(int fileCount, boolean isOutputChanged)
      throws IOException {
    isSubmission = false;
    isBounded = true;
    partitionCount = fileCount;
    hasForeignOutput = isOutputChanged;

    CheckpointManifest prepared =
        CheckpointManifest.FORMAT.readDocument(
            jobObjects, prepareJob(Map.of(), null).manifestObject());
    assertThat(prepared.sources()).isEqualTo(decodeManifest().sources());
    assertThat(prepared.replacedSources()).isEmpty();
    assertThat(prepared.shape().shardCounts()).isEqualTo(Map.of("keys", 2));
  }

  /** The first resume saves no checkpoint. With {@code originalOffset} 0, partition 0 is empty. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20_000})
  void migratesOldStrayClockAtEachResume(int originalOffset) throws IOException {
    long clock = originalOffset == 0 ? EventTime.NO_CLOCK : 9;
    saveOldPartitions(originalOffset, clock, clock, Duration.ofDays(100).toMillis(), 3);
    List<PartitionState> partitions = listPreparedPartitions();
    record =
        record.withCheckpoints(record.checkpoints().withRestorePoint(prepareJob(Map.of(), null)));

    assertThat(listPreparedPartitions()).isEqualTo(partitions);
    assertThat(partitions).extracting(PartitionState::watermark).containsOnly(clock);
  }

  /** Partitions after the first have read one record, and have {@code otherClock}. */
  private void saveOldPartitions(int offset, long clock, long watermark, long otherClock, int count)
      throws IOException {
    ((ObjectNode) manifestJson.at("/shape")).remove("clockJumpDecisions");
    ObjectNode first = (ObjectNode) manifestJson.at("/sources/0/partitions/0");
    first.put("clock", clock).put("watermark", watermark);
    ((ObjectNode) first.get("position")).put("offset", offset);
    partitionCount = count;
    for (int partition = 1; partition < count; partition++) {
      ObjectNode other = first.deepCopy().put("clock", otherClock).put("watermark", otherClock);
      ((ObjectNode) other.get("position")).put("partition", partition).put("offset", 1);
      manifestJson.withArray("/sources/0/partitions").add(other);
    }
    ((ObjectNode) manifestJson.at("/operators/0")).put("watermark", watermark);
    saveCheckpoint("data/old-partitions", decodeManifest());
  }

  private List<PartitionState> listPreparedPartitions() throws IOException {
    return CheckpointManifest.FORMAT
        .readDocument(jobObjects, prepareJob(Map.of(), null).manifestObject())
        .sources()
        .getFirst()
        .partitions();
  }

  private void saveCheckpoint(String name, CheckpointManifest manifest) throws IOException {
    jobObjects.putObject(name, CheckpointManifest.FORMAT.encodeDocument(manifest));
    record =
        record.withCheckpoints(
            CheckpointLog.EMPTY.withSaved(manifest.createRef(name, 0), manifest));
  }

  private CheckpointManifest decodeManifest() throws IOException {
    return RecordJson.decodeRecord(
        ("\n" + manifestJson).getBytes(UTF_8), "", CheckpointManifest.class);
  }

  private CheckpointRef prepareJob(Map<String, String> flags, CheckpointManifest trialManifest)
      throws IOException {
    Command.Prepare command =
        new Command.Prepare(
            UUID.randomUUID().toString(),
            record,
            storeConfiguration(flags),
            isSubmission,
            allowsNewParameters || trialManifest != null,
            List.of(),
            null,
            trialManifest,
            null);
    JobCatalog catalog =
        new JobCatalog(platform.objects(), (_, arguments) -> buildPipeline(arguments));
    return new JobPreparer(platform, catalog, command, "worker").prepareJob();
  }

  private JobRecord.Configuration storeConfiguration(Map<String, String> flags) throws IOException {
    byte[] definition =
        JobRecord.DEFINITION_FORMAT.encodeDocument(
            new JobDefinition("job", null, flags, "/", Map.of()));
    String name = JobRecord.DEFINITION_PREFIX + ContentObjects.computeDigest(definition);
    ContentObjects.storeContent(jobObjects, name, definition, () -> "copy", _ -> true);
    return new JobRecord.Configuration(name, new JobSettings(1, 1000, 1, decisions));
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    var _ = arguments.findSetting("note");
    arguments.saveInputOptions("input", arguments.findSetting("input-options").orElse(""));
    arguments
        .findSetting("added-options")
        .ifPresent(text -> arguments.saveInputOptions("added", text));
    var _ = arguments.getLong("divisor", 1);
    var _ = arguments.getParameter("factors", "2,3", text -> text.split(","));
    Pipeline pipeline = new Pipeline(createSink());
    var keys =
        pipeline
            .readSource(
                "input",
                createSource(),
                EventTime.<Long>fromClock(time -> time, Duration.ZERO)
                    .withClockLimits(Duration.ofHours(1), Duration.ofHours(1)))
            .partitionByKey(key -> key, Long.class, Long.class)
            .applyFunction(
                "history",
                registry -> {
                  var _ = registry.declareTimeMapState("times", Codecs.LONG, Duration.ofDays(1));
                  return (KeyedFunction<Long, Long, Long>)
                      (key, context) -> context.emitRecord(key);
                });
    RowFormat<Long> format =
        arguments.findSetting("key-type").isPresent()
            ? new RowFormat<Long>().withString("key", String::valueOf)
            : new RowFormat<Long>().withLong("key", key -> key);
    if (arguments.findSetting("stream-kind").isPresent()) keys.writeAppends("keys", format);
    else keys.writeUpserts("keys", format, "key");
    if (arguments.findSetting("second-source").isPresent())
      pipeline.readSource("second", createSource()).writeAppends("second", format);
    return pipeline;
  }

  @SuppressWarnings("unchecked")
  private Source<Long> createSource() {
    return createStub(
        Source.class,
        (proxy, method, arguments) -> {
          if (method.isDefault()) return InvocationHandler.invokeDefault(proxy, method, arguments);
          if (method.getName().equals("isBounded")) return isBounded;
          if (method.getName().equals("describeLocation")) return "input";
          if (nowNanos < outageEndNanos) throw new IOException("The broker is down");
          if (!sourceFailures.isEmpty()) throw sourceFailures.removeFirst();
          if (method.getName().equals("openReader"))
            return new LogReader((List<PartitionPosition>) arguments[0]);
          return IntStream.range(0, partitionCount)
              .mapToObj(partition -> new PartitionPosition(partition, 0, false, ""))
              .toList();
        });
  }

  private final class LogReader implements SourceReader<Long> {
    private final int[] offsets = new int[partitionCount];

    LogReader(List<PartitionPosition> positions) {
      positions.forEach(position -> offsets[position.partition()] = (int) position.offset());
      readerCount++;
    }

    @Override
    public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Long> consumer)
        throws IOException {
      if (nowNanos < fetchEndNanos) return ReadStatus.FETCHING;
      readPartitions.add(partition);
      int offset = offsets[partition];
      if (offset == logEntries.size()) return ReadStatus.CAUGHT_UP;
      boolean isConsumed =
          switch (logEntries.get(offset)) {
            case "marker" -> true;
            case "expired" -> throw new IOException("The schema is deleted");
            case "invalid" -> consumer.acceptInvalidRecord(offset, "invalid");
            case String value -> consumer.acceptRecord(offset, Long.valueOf(value));
          };
      if (isConsumed) offsets[partition]++;
      return ReadStatus.FETCHING;
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      return new PartitionPosition(partition, offsets[partition], false, "");
    }

    @Override
    public Optional<String> findOutage() {
      return nowNanos < fetchEndNanos ? Optional.of("A fetch has no answer") : Optional.empty();
    }

    @Override
    public void close() {}
  }

  private Sink createSink() {
    return createStub(
        Sink.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "describeLocation" -> "output";
              case "isOrderedPerShard" -> true;
              case "readLastCommit" -> Optional.<CommitRecord>empty();
              case "prepareStreams" -> {
                if (hasForeignOutput)
                  throw new JobHaltedException("The output has a foreign entry");
                yield Map.of("keys", 2);
              }
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
