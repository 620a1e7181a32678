package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.BroadcastTable;
import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedStream;
import dev.weir.api.KeyedTable;
import dev.weir.api.Pipeline;
import dev.weir.api.Table;
import dev.weir.api.TableChange;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.Source;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.verification.RereadingSource.Reread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Stops, upgrades and overloads a job that writes the table's row for each key of its stream. */
final class TableLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final RowFormat<Long> FORMAT = new RowFormat<Long>().withLong("row", row -> row);
  private static final long NO_ROW = -1;

  enum Kind {
    KEYED,
    BROADCAST
  }

  private final EventLoop loop = new EventLoop(1, false);
  private SimulatedCluster simulatedCluster;
  private ClusterClient client;
  private SimulatedSource<Long> keys;
  private SimulatedSource<Long> otherKeys;
  private SimulatedSource<TableChange<Long, Long>> changes;
  private final List<Reread<TableChange<Long, Long>>> rereads = new ArrayList<>();
  private SimulatedSink sink;
  private SimulatedSink otherSink;
  private String jobName = "lookup";
  private Kind kind = Kind.KEYED;
  private String tableName = "prices";
  private Codec<Long> rowCodec = Codecs.LONG;
  private long maxBytes = BroadcastTable.DEFAULT_MAX_BYTES;
  private HaltingSource.Step haltStep;
  private boolean hasSecondFunction;
  private boolean hasOtherStream;
  private int parallelism = 1;

  @ParameterizedTest
  @EnumSource
  void readsChangesFromWhileItWasStoppedBeforeItsStream(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          stopJob();
          addPartition(keys, List.of(1L, 2L));
          addPartition(changes, createChanges(2, 5000));
          submitJob();

          assertThat(readRows("first")).containsExactlyInAnyOrder(10L, 10L, 20L);
        });
  }

  @ParameterizedTest
  @EnumSource
  void continuesTableThatIsNoLongerBounded(Kind tableKind) {
    tableName = null;
    runScript(
        tableKind,
        () -> {
          stopJob();
          tableName = "prices";
          changes = simulatedCluster.addSource(true);
          addPartition(changes, createChanges(1, 1));
          submitJob();
          stopJob();
          changes = simulatedCluster.addSource(false);
          addPartition(changes, List.of(new TableChange<>(1L, 10L), new TableChange<>(1L, 11L)));
          addPartition(keys, List.of(1L));
          submitJob();

          assertThat(readRows("first")).containsExactly(NO_ROW, 11L);
        });
  }

  @ParameterizedTest
  @EnumSource
  void loadsTableThatAnUpgradeAdds(Kind tableKind) {
    tableName = null;
    runScript(
        tableKind,
        () -> {
          stopJob();
          addPartition(keys, List.of(1L));
          tableName = "prices";
          submitJob();

          assertThat(readRows("first")).containsExactly(NO_ROW, 10L);
        });
  }

  @ParameterizedTest
  @EnumSource
  void refusesOtherRowSchemaUntilTableHasNewName(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          stopJob();
          addPartition(keys, List.of(1L));
          rowCodec =
              Codecs.createCodec(
                  "varlong", (row, output) -> output.writeVarLong(row), BinaryInput::readVarLong);

          assertThatThrownBy(this::submitJob)
              .hasMessageContainingAll("table prices cannot continue", "varlong", "a new name");

          tableName = "prices-2";
          submitJob();
          assertThat(readRows("first")).containsExactly(10L, 10L);
        });
  }

  @Test
  void refusesKeyedTableWhoseRowsWereNotKeptCurrent() {
    runScript(
        Kind.KEYED,
        () -> {
          stopJob();
          tableName = null;
          submitJob();
          stopJob();
          submitJob();
          stopJob();
          tableName = "prices";

          assertThatThrownBy(this::submitJob).hasMessageContaining("first has outdated rows");
        });
  }

  @Test
  void deletesRowsOfRemovedKeyedTable() {
    runScript(
        Kind.KEYED,
        () -> {
          addPartition(changes, createChanges(2, 5000));
          long tableBytes = getStatus().checkpoints().getLast().stateByteCount();
          stopJob();
          tableName = null;
          submitJob();
          addPartition(keys, List.of(1L));

          assertThat(readRows("first")).containsExactly(10L, NO_ROW);
          assertThat(getStatus().checkpoints().getLast().stateByteCount())
              .isLessThan(tableBytes / 10);
        });
  }

  @Test
  void refusesNewFunctionForKeyedTableThatWasRead() {
    runScript(
        Kind.KEYED,
        () -> {
          stopJob();
          hasSecondFunction = true;

          assertThatThrownBy(this::submitJob).hasMessageContaining("second has none of the rows");
        });
  }

  @Test
  void givesBroadcastTableToNewFunctionAndNewStream() {
    runScript(
        Kind.BROADCAST,
        () -> {
          stopJob();
          hasSecondFunction = true;
          hasOtherStream = true;
          addPartition(otherKeys, List.of(1L));
          submitJob();

          assertThat(readRows("second")).containsExactly(10L);
        });
  }

  @ParameterizedTest
  @EnumSource
  void refusesOtherKindOfTableWithSameName(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          stopJob();
          kind = tableKind == Kind.KEYED ? Kind.BROADCAST : Kind.KEYED;

          assertThatThrownBy(this::submitJob).hasMessageContaining("has none of the rows");
        });
  }

  @ParameterizedTest
  @EnumSource
  void keepsTablePositionsInJobThatReplacesItsInput(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          long savepoint = stopJob();
          SavepointOrigin origin = new SavepointOrigin(jobName, savepoint, true, false);
          jobName = "copy";
          sink = otherSink;
          submitJob(origin);

          assertThat(readRows("first")).containsExactly(10L);
          assertThat(getStatus().stages().getFirst().name()).isEqualTo("prices");
          assertThat(getStatus().stages().getFirst().recordCount()).isZero();
        });
  }

  @Test
  void haltsAboveBroadcastLimitUntilItIsRaised() {
    maxBytes = 10 * (64 + 2 * Long.BYTES);
    runScript(
        Kind.BROADCAST,
        () -> {
          addPartition(changes, createChanges(2, 9));
          assertThat(getStatus().state()).isEqualTo(JobState.RUNNING);

          addPartition(changes, createChanges(11, 1));
          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message()).contains("prices", "maxBytes=800", "key 11");

          maxBytes *= 2;
          addPartition(keys, List.of(11L));
          submitJob();
          assertThat(readRows("first")).containsExactly(10L, 110L);
        });
  }

  @ParameterizedTest
  @EnumSource
  void haltsAtKeyInTwoPartitions(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          addPartition(changes, List.of(TableChange.createDeletion(1L)));

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message())
              .contains("partition=prices/1 offset=0: the key 1 has a row from partition 0");
        });
  }

  @ParameterizedTest
  @EnumSource
  void haltsAtRowWhoseDeletionCameFirstFromAnotherPartition(Kind tableKind) {
    runScript(
        tableKind,
        () -> {
          addPartition(changes, List.of(TableChange.createDeletion(2L)));
          addPartition(changes, List.of(TableChange.createDeletion(2L)));
          addPartition(keys, List.of(2L));
          assertThat(readRows("first")).containsExactly(10L, NO_ROW);

          addPartition(changes, createChanges(2, 1));

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message())
              .contains("partition=prices/3 offset=0: the key 2 has a deletion from another");
        });
  }

  @ParameterizedTest
  @EnumSource
  void deletesRowsThatRereadOfTheirPartitionLacks(Kind tableKind) {
    List<Long> allKeys = LongStream.rangeClosed(1, 40).boxed().toList();
    runScript(
        tableKind,
        () -> {
          addPartition(changes, createChanges(2, 39));
          stopJob();
          // A reread lacks the keys above 4, ends with a deletion of 3, and has an old row of 4.
          rereads.add(
              new Reread<>(
                  List.of(
                      new TableChange<>(2L, 20L),
                      new TableChange<>(3L, 30L),
                      TableChange.createDeletion(3L),
                      TableChange.createDeletion(4L),
                      new TableChange<>(4L, 0L))));
          addPartition(keys, allKeys);
          submitJob();
          assertThat(readRows("first")).hasSize(41);
          assertThat(readRows("first"))
              .filteredOn(row -> !row.equals(NO_ROW))
              .containsExactlyInAnyOrder(10L, 10L, 20L, 40L);

          stopJob();
          rereads.add(
              new Reread<>(createChanges(3, 38))); // A less compacted replica has the deleted rows.
          submitJob();
          addPartition(keys, allKeys);
          assertThat(readRows("first")).hasSize(81);
          assertThat(readRows("first").subList(41, 81))
              .filteredOn(row -> !row.equals(NO_ROW))
              .containsExactlyInAnyOrder(10L, 40L);
        });
  }

  /** The keys 9 to 2 have the offsets 0 to 7, and the key 10 has no record. */
  @ParameterizedTest
  @CsvSource({
    "KEYED, 9, retention has removed",
    "BROADCAST, 9, retention has removed",
    "KEYED, 6, invalid record",
    "BROADCAST, 6, invalid record",
    "KEYED, 10, invalid record",
    "BROADCAST, 10, invalid record"
  })
  void haltsOnlyAtLookupOfRowThatRereadCannotDetermine(Kind tableKind, long key, String cause) {
    runScript(
        tableKind,
        () -> {
          addPartition(changes, createChanges(2, 8));
          stopJob();
          // 8 is deleted, the record of 7 precedes its invalid one, and 3 follows the gap.
          List<TableChange<Long, Long>> records =
              List.of(new TableChange<>(7L, 70L), new TableChange<>(5L, 50L));
          List<TableChange<Long, Long>> invalidRecords =
              LongStream.of(7, 6, 3, 10).mapToObj(each -> new TableChange<>(each, 0L)).toList();
          rereads.add(new Reread<>(records, invalidRecords, 1, 4));
          submitJob();
          stopJob();
          // Retention has passed 8, whose deletion is known, and 3, which follows all gaps.
          rereads.add(new Reread<>(List.of(new TableChange<>(5L, 50L)), List.of(), 7, 4));
          submitJob();
          addPartition(keys, List.of(8L, 5L, 3L, 2L));
          assertThat(readRows("first")).containsExactlyInAnyOrder(10L, NO_ROW, 50L, 30L, NO_ROW);

          addPartition(keys, List.of(key));

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message()).contains("key " + key + " in the table prices", cause);
          assertThat(readRows("first")).hasSize(5);
        });
  }

  @ParameterizedTest
  @EnumSource
  void advisesNewTableNameWhenReaderHalts(HaltingSource.Step step) {
    runScript(
        Kind.KEYED,
        () -> {
          stopJob();
          haltStep = step;
          addPartition(keys, List.of(1L));
          submitJob();
          assertThat(getStatus().message())
              .contains("The log was truncated; give the table prices a new name");

          haltStep = null;
          tableName = "new-prices";
          submitJob();

          assertThat(readRows("first")).containsExactly(10L, 10L);
        });
  }

  @Test
  void haltsBeforeItsStreamAtInvalidTableRecord() {
    runScript(
        Kind.KEYED,
        () -> {
          stopJob();
          addPartition(keys, List.of(1L));
          changes.addPartition(List.of(new LogEntry.Invalid<>("no price")), 1, 1);
          submitJob();

          assertThat(getStatus().message()).contains("partition=prices/1 offset=0", "no price");
          assertThat(readRows("first")).containsExactly(10L);
        });
  }

  @Test
  void stopsReadingKeyedChangesWhileNoCheckpointReleasesReplacedRows() {
    int changeCount = 200_000;
    runScript(
        Kind.KEYED,
        () -> {
          stopJob();
          changes.addPartition(
              createEntries(createChanges(2, changeCount)), 4 * TIMEOUT.toNanos(), 1);
          submitJob();
          sink.setRefusesCommits(true);
          loop.sleepFor(4 * TIMEOUT.toNanos());

          assertThat(getStatus().stages().getFirst().recordCount()).isBetween(1L, changeCount / 2L);

          sink.setRefusesCommits(false);
          assertThat(
                  loop.waitUntil(
                      () ->
                          sink.getPublications().getLast().commit().offsets().get("prices/1")
                              == changeCount,
                      TIMEOUT.multipliedBy(10)))
              .isTrue();
        });
  }

  /** Runs {@code script} once the job has looked up the key 1, whose row is 10. */
  private void runScript(Kind tableKind, Runnable script) {
    kind = tableKind;
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 2, 1, 256 << 20, 0, 8 << 20))) {
      simulatedCluster = cluster;
      client = new ClusterClient(cluster);
      keys = cluster.addSource(false);
      otherKeys = cluster.addSource(false);
      changes = cluster.addSource(false);
      sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      otherSink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            addPartition(keys, List.of(1L));
            addPartition(changes, createChanges(1, 1));
            submitJob();
            script.run();
          });
    }
  }

  private Pipeline buildPipeline() {
    Pipeline pipeline = new Pipeline(sink);
    Source<TableChange<Long, Long>> source =
        haltStep == null
            ? new RereadingSource<>(changes, 1, rereads)
            : new HaltingSource<>(changes, haltStep);
    Table<Long, Long> table =
        tableName == null
            ? null
            : switch (kind) {
              case KEYED -> pipeline.readKeyedTable(tableName, source, Codecs.LONG, rowCodec);
              case BROADCAST ->
                  pipeline.readBroadcastTable(tableName, source, Codecs.LONG, rowCodec, maxBytes);
            };
    EventTime<Long> eventTime = EventTime.fromClock(_ -> 1000, Duration.ZERO);
    DataStream<Long> stream = pipeline.readSource("keys", keys, eventTime);
    addFunction("first", stream, table);
    if (hasOtherStream) stream = pipeline.readSource("other-keys", otherKeys, eventTime);
    if (hasSecondFunction) addFunction("second", stream, table);
    return pipeline;
  }

  private static void addFunction(String name, DataStream<Long> stream, Table<Long, Long> table) {
    KeyedStream<Long, Long> keyed = stream.partitionByKey(key -> key, Long.class, Long.class);
    (table == null ? keyed : keyed.connectTable(table))
        .<Long>applyFunction(
            name,
            _ ->
                (_, context) ->
                    context.emitRecord(Objects.requireNonNullElse(getRow(table, context), NO_ROW)))
        .writeAppends(name, FORMAT);
  }

  private static Long getRow(Table<Long, Long> table, KeyedContext<Long, Long> context) {
    return switch (table) {
      case null -> null;
      case KeyedTable<Long, Long> keyed -> keyed.getRow(context);
      case BroadcastTable<Long, Long> broadcast -> broadcast.getRow(context.getKey(), context);
    };
  }

  /** The row of each key is ten times the key. The highest key comes first. */
  private static List<TableChange<Long, Long>> createChanges(long firstKey, int keyCount) {
    return LongStream.range(firstKey, firstKey + keyCount)
        .mapToObj(key -> new TableChange<>(key, 10 * key))
        .toList()
        .reversed();
  }

  private static <T> List<LogEntry<T>> createEntries(List<T> records) {
    return records.stream().<LogEntry<T>>map(LogEntry.Valid::new).toList();
  }

  private <T> void addPartition(SimulatedSource<T> source, List<T> records) {
    source.addPartition(createEntries(records), 1, 1);
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private void submitJob() {
    submitJob(null);
  }

  /** Each submission also rescales the job. */
  private void submitJob(SavepointOrigin origin) {
    JobSubmission submission =
        new JobSubmission(
            jobName,
            new JobDefinition("lookup", null, Map.of(), "/", Map.of()),
            new JobSettings(parallelism++, 1000, 1, Map.of()),
            true,
            origin);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private long stopJob() {
    return client.sendRequest(control -> control.stopJob(jobName), TIMEOUT).orElseThrow();
  }

  private JobStatus getStatus() {
    return client.findJobStatus(jobName).orElseThrow();
  }

  private List<Object> readRows(String stream) {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows(stream).stream())
        .map(List::getFirst)
        .toList();
  }
}
