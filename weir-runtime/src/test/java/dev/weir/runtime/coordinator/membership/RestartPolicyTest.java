package dev.weir.runtime.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartPolicyTest {
  private static final Failure RECORD_FAILURE = new Failure("failed at offset=7", 3);

  private final RestartPolicy policy = new RestartPolicy();
  private final List<WorkerSession> workers =
      Stream.of("a", "b", "c").map(RestartPolicyTest::createSession).toList();

  @Test
  void haltsAtOnceOnAFatalFailureAndNeverOnAnOutage() {
    for (int count = 0; count < 1000; count++)
      assertThat(policy.recordFailure(new Failure("The store is down", 0), List.of())).isEmpty();
    assertThat(policy.recordFailure(new Failure("Offset 7 was deleted", 1), List.of()))
        .contains("Offset 7 was deleted");
  }

  @Test
  void haltsWhenAFailureRecursWithNoCheckpointInBetween() {
    policy.recordFailure(RECORD_FAILURE, List.of());
    assertThat(policy.recordFailure(RECORD_FAILURE, List.of())).isEmpty();
    policy.recordProgress();
    assertThat(policy.recordFailure(RECORD_FAILURE, List.of())).isEmpty();
    assertThat(policy.recordFailure(new Failure("failed at offset=8", 3), List.of())).isEmpty();
    assertThat(policy.recordFailure(RECORD_FAILURE, List.of())).isEmpty();
    assertThat(policy.recordFailure(RECORD_FAILURE, List.of()).orElseThrow()).contains("offset=7");
  }

  @Test
  void haltsOnFailuresWhoseMessagesAllDiffer() {
    assertThat(
            IntStream.rangeClosed(1, 1000)
                .filter(
                    count ->
                        policy
                            .recordFailure(new Failure("Object@" + count, 3), List.of())
                            .isPresent())
                .findFirst())
        .hasValue(100);
  }

  @Test
  void backsOffUpToALimitAndStartsAnewAfterProgress() {
    List<Duration> delays = Stream.generate(policy::countRestart).limit(100).toList();
    assertThat(delays).isSorted().endsWith(Duration.ofSeconds(10));
    policy.recordProgress();
    assertThat(policy.countRestart())
        .isEqualTo(delays.getFirst())
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void quarantinesTheWorkerThatTwoBrokenLinksShare() {
    policy.recordBrokenLink(workers.get(0), workers.get(1));
    assertThat(listQuarantinedNames()).isEmpty();
    policy.recordBrokenLink(workers.get(1), workers.get(2));
    assertThat(listQuarantinedNames()).containsExactly("b");
  }

  @Test
  void forgetsFailureOnlyWhenItsRecordIsPassed() {
    Failure failure = RECORD_FAILURE.withPosition(0, 7);
    for (long passedOffset : List.of(8L, 7L)) {
      policy.recordFailure(failure, createSources(5, 0));
      assertThat(policy.recordFailure(failure, createSources(5, 0))).isEmpty();
      policy.recordSave(createSources(passedOffset, 100), InputEnds.UNKNOWN);
    }
    assertThat(policy.recordFailure(failure, createSources(7, 100))).isPresent();
  }

  /**
   * Partition 0 advances in every case. The columns describe partition 1, which was at offset 5.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "unknown end,            5, -9223372036854775808, -1, 0, false",
    "unread records,         5, -9223372036854775808,  6, 0, false",
    "briefly caught up,      5, -9223372036854775808, -1, 4, false",
    "constant watermark,     5, 0, -1, 0, false",
    "advanced watermark,     5, 1, -1, 0, true",
    "advanced offset,        6, 0, -1, 0, true",
    "idle at its end,        5, 0,  5, 0, true",
    "idle without known end, 5, 0, -1, 5, true"
  })
  void forgetsFailureWithoutRecordUnlessPartitionIsStalled(
      String name,
      long offset,
      long watermark,
      long endOffset,
      int caughtUpSaveCount,
      boolean isPassed) {
    List<SourceSnapshot> saved = createSources(List.of(5L, 5L), Math.min(watermark, 0));
    List<SourceSnapshot> sources = createSources(List.of(100L, offset), watermark);
    List<InputSample> samples =
        List.of(new InputSample("a", 0, Map.of("input", List.of(new EndOffset(1, endOffset, 0)))));
    policy.recordFailure(RECORD_FAILURE, saved);
    policy.recordSave(saved, new InputEnds(samples, true));
    policy.recordFailure(RECORD_FAILURE, saved);
    policy.recordAttempt(workers);
    for (int count = 0; count < 10; count++)
      policy.recordSave(sources, new InputEnds(samples, count < caughtUpSaveCount));

    assertThat(policy.recordFailure(RECORD_FAILURE, sources).isEmpty())
        .as(name)
        .isEqualTo(isPassed);
  }

  /** The 10 saves of an attempt advance its first partitions in turn, and never partition 10. */
  @ParameterizedTest
  @CsvSource({"1, false, 3", "3, false, 3", "4, false, 100", "10, true, 3"})
  void haltsLaterIfSavesReachFurtherPartitions(
      int advancingPartitionCount, boolean hasRecord, int expectedFailureCount) {
    Failure failure = hasRecord ? RECORD_FAILURE.withPosition(10, 0) : RECORD_FAILURE;
    List<Long> offsets = new ArrayList<>(Collections.nCopies(11, 0L));
    int failureCount = 1;
    while (policy.recordFailure(failure, createSources(offsets, 0)).isEmpty()
        && failureCount < 1000) {
      failureCount++;
      policy.recordAttempt(workers);
      for (int count = 0; count < 10; count++) {
        int partition = count % advancingPartitionCount;
        offsets.set(partition, offsets.get(partition) + 1);
        policy.recordSave(createSources(offsets, 0), InputEnds.UNKNOWN);
      }
    }
    assertThat(failureCount).isEqualTo(expectedFailureCount);
  }

  @Test
  void forgetsFailureOfIdleJobWhenItsAttemptIsStable() {
    for (int count = 0; count < 5; count++) {
      assertThat(policy.recordFailure(RECORD_FAILURE, createSources(5, 0))).isEmpty();
      policy.recordAttempt(workers);
      policy.recordSave(createSources(5, 0), InputEnds.UNKNOWN);
      passTime(Duration.ofMinutes(1));
      policy.recordSave(createSources(5, 0), InputEnds.UNKNOWN);
    }
  }

  @Test
  void forgetsBrokenLinkAfterTheLengthOfAQuarantine() {
    policy.recordBrokenLink(workers.get(0), workers.get(1));
    passTime(RestartPolicy.QUARANTINE);
    policy.recordBrokenLink(workers.get(0), workers.get(1));
    assertThat(listQuarantinedNames()).isEmpty();
  }

  private void passTime(Duration duration) {
    for (int tick = 0; tick < Timeouts.countTicks(duration); tick++) policy.handleTick();
  }

  private static List<SourceSnapshot> createSources(long offset, long watermark) {
    return createSources(List.of(offset), watermark);
  }

  private static List<SourceSnapshot> createSources(List<Long> offsets, long watermark) {
    return List.of(
        new SourceSnapshot(
            "input",
            IntStream.range(0, offsets.size())
                .mapToObj(
                    partition ->
                        new PartitionPosition(partition, offsets.get(partition), false, ""))
                .map(position -> new PartitionState(position, watermark, watermark, null, null))
                .toList()));
  }

  @Test
  void forgetsTheBrokenLinksOfALostWorker() {
    policy.recordBrokenLink(workers.get(0), workers.get(1));
    policy.forgetWorker(workers.get(1));
    policy.recordBrokenLink(workers.get(0), workers.get(2));
    assertThat(listQuarantinedNames()).isEmpty();
  }

  @Test
  void quarantinesOneEndWhenJobsReportOppositeDirections() {
    RestartPolicy otherPolicy = new RestartPolicy();
    for (int attempt = 0; attempt < 2; attempt++) {
      policy.recordAttempt(workers);
      otherPolicy.recordAttempt(workers);
      policy.recordBrokenLink(workers.get(0), workers.get(1));
      otherPolicy.recordBrokenLink(workers.get(1), workers.get(0));
    }
    assertThat(listQuarantinedNames()).containsExactly("b");
  }

  @Test
  void quarantinesThePeerOfAWorkerThatWasTheLastResort() {
    workers.get(0).startQuarantine(Duration.ofMinutes(5));
    for (int attempt = 0; attempt < 2; attempt++) {
      policy.recordAttempt(workers);
      policy.recordBrokenLink(workers.get(0), workers.get(1));
    }
    assertThat(listQuarantinedNames()).containsExactly("a", "b");
  }

  private List<String> listQuarantinedNames() {
    return workers.stream()
        .filter(WorkerSession::isQuarantined)
        .map(WorkerSession::getName)
        .toList();
  }

  static WorkerSession createSession(String name) {
    Connection unusedConnection =
        new Connection() {
          @Override
          public void sendFrame(List<ByteBuffer> parts) {}

          @Override
          public void close() {}
        };
    return new WorkerSession(
        unusedConnection,
        new Report.WorkerHello(
            1, 1, new WorkerAddress(name, name, ""), 1, 1, 1 << 30, Map.of(), Map.of(), ""),
        _ -> {});
  }
}
