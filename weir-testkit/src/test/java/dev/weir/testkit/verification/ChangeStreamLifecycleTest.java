package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ChangeStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.verification.RereadingSource.Reread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stops, copies and upgrades a job that sums a change stream by the parity of its amounts. */
final class ChangeStreamLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Map<Object, Object> FIRST_SUMS = Map.of(0L, 6L, 1L, 9L);

  record Amount(long amount) {}

  enum Version {
    FIRST,
    ADDED_SINK,
    ADDED_OUTPUT,
    ADDED_AGGREGATE,
    ADDED_FILTER,
    LEFT_JOIN,
    OTHER_INPUT
  }

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 2, 1, 64 << 20, 0, 8 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<TableChange<Long, Amount>> source = cluster.addSource(false);
  private final List<Reread<TableChange<Long, Amount>>> rereads = new ArrayList<>();
  private final SimulatedSink otherSink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private String jobName = "sums";
  private Version version = Version.FIRST;
  private int parallelism = 1;
  private boolean isRereadDelayed;

  @Test
  void deletesRowsOfPartitionThatRereadDoesNotFind() {
    runScript(
        () -> {
          addPartition(6, 7);
          stopJob();
          rereads.add(new Reread<>(createChanges(1, 2, 4)));
          submitJob(null);
          assertThat(readRows(sink, "rows").keySet()).containsOnly(1L, 2L, 4L, 6L, 7L);
          assertThat(readRows(sink, "sums")).isEqualTo(Map.of(0L, 12L, 1L, 8L));

          stopJob();
          rereads.add(new Reread<>(createChanges(2, 3))); // Another replica still has the key 3.
          submitJob(null);
          assertThat(readRows(sink, "rows").keySet()).containsOnly(2L, 6L, 7L);
          assertThat(sink.getPublications().getLast().commit().isComplete()).isTrue();
        });
  }

  @Test
  void marksCommitsAsIncompleteWhileRereadIsDue() {
    runScript(
        () -> {
          addPartition(6);
          assertThat(sink.getPublications().getLast().commit().isComplete()).isTrue();
          stopJob();
          isRereadDelayed = true;
          rereads.add(new Reread<>(createChanges(1, 2, 3, 4)));
          submitJob(null);
          assertThat(readRows(sink, "rows")).containsKey(5L);
          assertThat(sink.getPublications().getLast().commit().isComplete()).isFalse();

          stopJob();
          isRereadDelayed = false;
          submitJob(null);
          assertThat(readRows(sink, "rows")).doesNotContainKey(5L);
          assertThat(sink.getPublications().getLast().commit().isComplete()).isTrue();
        });
  }

  @Test
  void haltsIfRereadCannotDetermineRow() {
    runScript(
        () -> {
          stopJob();
          rereads.add(new Reread<>(createChanges(2, 3, 4, 5), List.of(), 1, 3));
          submitJob(null);

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message())
              .contains("key 1 in the change stream amounts", "retention has removed");
          assertThat(readRows(sink, "sums")).isEqualTo(FIRST_SUMS);
        });
  }

  @Test
  void writesAllRowsToOutputOfJobThatStartsFromSavepoint() {
    runScript(
        () -> {
          SavepointOrigin origin = new SavepointOrigin(jobName, stopJob(), false, false);
          jobName = "copy";
          sink = otherSink;
          addPartition(6);
          submitJob(origin);

          assertThat(readRows(sink, "rows").keySet()).containsOnly(1L, 2L, 3L, 4L, 5L, 6L);
          assertThat(readRows(sink, "sums")).isEqualTo(Map.of(0L, 12L, 1L, 9L));
        });
  }

  @Test
  void writesAllRowsToAddedSink() {
    runScript(
        () -> {
          stopJob();
          version = Version.ADDED_SINK;
          submitJob(null);
          addPartition(6);

          assertThat(readRows(otherSink, "rows").keySet()).containsOnly(1L, 2L, 3L, 4L, 5L, 6L);
          assertThat(readRows(sink, "sums")).isEqualTo(Map.of(0L, 12L, 1L, 9L));
        });
  }

  @ParameterizedTest
  @CsvSource({
    "ADDED_OUTPUT, new function more-output would lack the earlier changes",
    "ADDED_AGGREGATE, function sum-members of a change stream saved its state as",
    "ADDED_FILTER, function join of a change stream saved its state as",
    "LEFT_JOIN, function join of a change stream saved its state as",
    "OTHER_INPUT, function rows-output of a change stream saved its state as"
  })
  void refusesVersionThatWouldLackRows(Version nextVersion, String expectedCause) {
    runScript(
        () -> {
          stopJob();
          version = nextVersion;

          assertThatThrownBy(() -> submitJob(null))
              .hasMessageContainingAll(expectedCause, "Start a new job");
        });
  }

  @Test
  void refusesReplacedInputAndErasure() {
    runScript(
        () -> {
          ErasureRequest erasure = new ErasureRequest("sum", "0", null);
          assertThatThrownBy(
                  () ->
                      client.sendRequest(
                          control -> control.eraseKey(jobName, erasure, new RequestTag("erasure")),
                          TIMEOUT))
              .hasMessageContaining("Delete the row in that input");
          SavepointOrigin origin = new SavepointOrigin(jobName, stopJob(), true, false);
          jobName = "copy";
          sink = otherSink;

          assertThatThrownBy(() -> submitJob(origin))
              .hasMessageContaining("change stream amounts cannot be replaced");
        });
  }

  /** Runs {@code script} once the job has read the keys 1 to 5, which have the offsets 0 to 4. */
  private void runScript(Runnable script) {
    otherSink.setLocation("the other output");
    try (cluster) {
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            addPartition(LongStream.rangeClosed(1, 5).toArray());
            submitJob(null);
            assertThat(readRows(sink, "sums")).isEqualTo(FIRST_SUMS);
            script.run();
          });
    }
  }

  private Pipeline buildPipeline() {
    Sinks sinks = new Sinks(sink);
    Pipeline pipeline =
        new Pipeline(version == Version.ADDED_SINK ? sinks.withSink("rows", otherSink) : sinks);
    ChangeStream<Long, Amount> rows =
        pipeline.readChanges(
            "amounts",
            new RereadingSource<>(source, 0, rereads, isRereadDelayed),
            Long.class,
            Amount.class);
    var groups = rows.groupRows(row -> row.amount() % 2, Long.class);
    var sum = groups.declareSum("amount", Amount::amount);
    if (version == Version.ADDED_AGGREGATE) groups.declareSum("other", Amount::amount);
    var sums = groups.aggregateRows("sum", Amount.class, group -> new Amount(group.getValue(sum)));
    sums.writeChanges("sums", "parity");
    (version == Version.OTHER_INPUT ? sums : rows).writeChanges("rows", "id");
    var right = version == Version.ADDED_FILTER ? rows.filterRows(_ -> true) : rows;
    if (version == Version.LEFT_JOIN)
      rows.leftJoinByKey("join", right, Amount.class, (row, _) -> row);
    else rows.joinByKey("join", right, Amount.class, (row, _) -> row);
    if (version == Version.ADDED_OUTPUT) rows.writeChanges("more", "id");
    return pipeline;
  }

  /** The amount of each key equals the key. */
  private static List<TableChange<Long, Amount>> createChanges(long... keys) {
    return LongStream.of(keys).mapToObj(key -> new TableChange<>(key, new Amount(key))).toList();
  }

  private void addPartition(long... keys) {
    source.addPartition(
        createChanges(keys).stream()
            .<LogEntry<TableChange<Long, Amount>>>map(LogEntry.Valid::new)
            .toList(),
        1,
        1);
    loop.sleepFor(TIMEOUT.toNanos());
  }

  /** Each submission also rescales the job. */
  private void submitJob(SavepointOrigin origin) {
    JobSubmission submission =
        new JobSubmission(
            jobName,
            new JobDefinition("sums", null, Map.of(), "/", Map.of()),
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

  /** A delete has its flag as a third value. */
  private static Map<Object, Object> readRows(SimulatedSink output, String stream) {
    Map<Object, Object> rows = new HashMap<>();
    for (Publication publication : output.getPublications()) {
      for (List<Object> row : publication.getRows(stream))
        rows.compute(row.getFirst(), (_, _) -> row.size() > 2 ? null : row.get(1));
    }
    return rows;
  }
}
