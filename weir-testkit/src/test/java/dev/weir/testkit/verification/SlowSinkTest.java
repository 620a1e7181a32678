package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CopyingCluster.interceptMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pace of checkpoints, and the status, while a publication takes longer than the interval. */
final class SlowSinkTest {
  private static final String SLOW_SERVER = "broker slow.example:9092";
  private static final Duration WRITE_TIME = Duration.ofSeconds(2);
  private static final Duration INPUT_TIME = Duration.ofSeconds(60);

  @Test
  void namesLastWriterAndItsServer() {
    CopyingCluster run = new CopyingCluster(2);
    delayTransactions(run, "writeShards", WRITE_TIME);
    runJob(
        run,
        600,
        () ->
            assertThat(run.getStatus().message())
                .contains("Checkpoints wait for the sink", "last writer was worker", SLOW_SERVER));
  }

  @Test
  void namesSlowCommit() {
    CopyingCluster run = new CopyingCluster(2);
    delayTransactions(run, "commitTransaction", WRITE_TIME);
    runJob(
        run,
        600,
        () ->
            assertThat(run.getStatus().message())
                .contains("Checkpoints wait for the sink", "The commit, on worker")
                .doesNotContain(SLOW_SERVER));
  }

  /** The tasks stop at the limit of staged output, so their senders run out of credit. */
  @Test
  void blamesSinkInsteadOfChannelWhileOutputBuffersAreFull() {
    CopyingCluster run = new CopyingCluster(2, 16 << 10);
    delayTransactions(run, "writeShards", WRITE_TIME);
    runJob(
        run,
        300_000,
        () ->
            assertThat(run.getStatus().message())
                .contains("limits the rate", "Checkpoints wait for the sink")
                .doesNotContain("credit"));
  }

  /** A checkpoint that waited in the queue for a whole publication would make it three. */
  @ParameterizedTest
  @ValueSource(strings = {"writeShards", "commitTransaction"})
  void lagsByAboutTwoPublications(String slowMethodName) {
    CopyingCluster run = new CopyingCluster(2);
    delayTransactions(run, slowMethodName, WRITE_TIME);
    runJob(
        run,
        600,
        () -> {
          long maxLagMillis = 0;
          for (int index = 0; index < 200; index++) {
            run.sleepFor(Duration.ofMillis(100));
            maxLagMillis = Math.max(maxLagMillis, run.getStatus().lagMillis());
          }
          assertThat(maxLagMillis).isLessThan(WRITE_TIME.toMillis() * 5 / 2);
        });
  }

  /** The reader reports a record that it cannot fetch for a minute. */
  @ParameterizedTest
  @CsvSource({"900, 4, 8", "30, 18, 21"})
  void takesFewerCheckpointsDuringBacklogIfTheSinkHasTime(
      int timeoutSeconds, long minCount, long maxCount) {
    CopyingCluster run = new CopyingCluster(2);
    AtomicBoolean hasBacklog = new AtomicBoolean(true);
    run.source =
        interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, original) ->
                interceptMethod(
                    SourceReader.class,
                    interceptMethod(
                        SourceReader.class,
                        (SourceReader<?>) original.call(),
                        "listEndOffsets",
                        (_, _) -> List.of(new EndOffset(0, hasBacklog.get() ? 11 : 10, 0))),
                    "readRecords",
                    (_, read) -> {
                      Object status = read.call();
                      return hasBacklog.get() && status == ReadStatus.CAUGHT_UP
                          ? ReadStatus.FETCHING
                          : status;
                    }));
    delayTransactions(run, "commitTransaction", Duration.ofMillis(300));
    interceptTransactions(
        run, "findTimeout", (_, _) -> Optional.of(Duration.ofSeconds(timeoutSeconds)));
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(40));
          assertThat(countCheckpoints(run, Duration.ofSeconds(20))).isBetween(minCount, maxCount);

          hasBacklog.set(false);
          assertThat(countCheckpoints(run, Duration.ofSeconds(20))).isBetween(18L, 22L);
        });
  }

  private static long countCheckpoints(CopyingCluster run, Duration duration) {
    long firstCheckpoint = run.getStatus().latestCheckpoint();
    run.sleepFor(duration);
    return run.getStatus().latestCheckpoint() - firstCheckpoint;
  }

  /** Runs {@code script} in the middle of the input. */
  private static void runJob(CopyingCluster run, int recordCount, Runnable script) {
    run.runScript(
        () -> {
          run.input.addPartition(
              CountingCluster.listEntries(0, recordCount), INPUT_TIME.toNanos(), 600);
          run.submitJob(2);
          run.sleepFor(INPUT_TIME.dividedBy(2));
          script.run();
        });
  }

  private static void delayTransactions(CopyingCluster run, String methodName, Duration delay) {
    interceptTransactions(run, "findSlowServer", (_, _) -> Optional.of(SLOW_SERVER));
    interceptTransactions(
        run,
        methodName,
        (_, original) -> {
          run.sleepFor(delay);
          return original.call();
        });
  }

  private static void interceptTransactions(
      CopyingCluster run, String methodName, CopyingCluster.Interceptor interceptor) {
    run.sink =
        interceptMethod(
            Sink.class,
            run.sink,
            "openSession",
            (_, openSession) ->
                interceptMethod(
                    SinkSession.class,
                    (SinkSession) openSession.call(),
                    "beginTransaction",
                    (_, begin) ->
                        interceptMethod(
                            SinkTransaction.class,
                            (SinkTransaction) begin.call(),
                            methodName,
                            interceptor)));
  }
}
