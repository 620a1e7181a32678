package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.FileJobFixture.HOUR;
import static dev.weir.systemtests.meter.FileJobFixture.MINUTE;
import static dev.weir.systemtests.meter.FileJobFixture.parseTime;
import static dev.weir.systemtests.meter.MeterCommands.readRows;
import static dev.weir.systemtests.meter.StoredJob.SECOND_HALT_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import dev.weir.systemtests.meter.StoredJob.Kind;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Changes the meter job's parameters through a savepoint. */
@Execution(ExecutionMode.CONCURRENT)
final class MeterUpgradeTest {
  private static final long DAY = 24 * HOUR;
  private static final long JANUARY_31 = parseTime("2027-01-31T00:00:00Z");

  @TempDir Path directory;
  private int recordCount;

  @Test
  void keepsBillsWhenRetentionDelayAndTimeZoneChange() throws Exception {
    try (StoredJob job = new StoredJob(Kind.SAVEPOINT, directory)) {
      // One reading an hour until 00:00 on 4 February, when January's totals have expired.
      String[] readings =
          LongStream.rangeClosed(0, 96)
              .mapToObj(
                  hour -> formatReading(1, JANUARY_31 + hour * HOUR, JANUARY_31 + hour * HOUR))
              .toArray(String[]::new);
      publishRecords(job, List.of("--retention=1d", "--clock-confirmation=1h"), readings);
      long now = JANUARY_31 + 96 * HOUR;

      publishRecords(
          job,
          List.of(
              "--upgrade",
              "--retention=10d",
              "--allowed-delay=1d",
              "--time-zone=Asia/Tokyo",
              "--clock-confirmation=1h"),
          formatReading(1, JANUARY_31, now),
          formatReading(1, now - DAY - HOUR, now),
          formatReading(1, now - DAY, now),
          formatReading(1, now - HOUR + MINUTE, now)); // Still late, since the watermark stays.

      assertThat(readValues(RowStream.REJECTED))
          .containsExactlyInAnyOrder("0 97 expired", "0 98 expired", "0 99 duplicate");
      List<String> bills = readValues(RowStream.BILLING);
      assertThat(bills)
          .filteredOn(row -> row.contains("2027-01"))
          .last()
          .isEqualTo("1 2027-01 24 0 0 24");
      assertThat(bills)
          .filteredOn(row -> row.contains("2027-02"))
          .last()
          .isEqualTo("1 2027-02 74 9 0 74");
      assertThat(readValues(RowStream.USAGE)).last().isEqualTo("1 " + (now - HOUR) + " 1 2 0 2");
    }
  }

  @Test
  void continuesEarlierJobWithoutConfirmationAndWithItsExpiryLimit() throws Exception {
    StoredFormatTest.extractArchive(
        StoredJob.FIXTURE_DIRECTORY.resolve("manifest-1").resolve(Kind.SAVEPOINT.getArchiveName()),
        directory);
    try (StoredJob job = new StoredJob(Kind.SAVEPOINT, directory)) {
      recordCount = SECOND_HALT_OFFSET + 1;
      long now =
          findLatestReceivedAt(
                      Files.readAllLines(job.getReadingsFile())
                          .subList(SECOND_HALT_OFFSET - 50, SECOND_HALT_OFFSET))
                  / HOUR
                  * HOUR
              + HOUR;
      try (WeirProcess process = job.startJob("--clock-confirmation=1m")) {
        process.waitForExit().assertFailure("--clock-confirmation=1m differs");
      }

      try (WeirProcess process = job.startJob()) {
        process.waitForExit().assertFailure("saved without --clock-confirmation");
      }

      List<String> flags = List.of("--upgrade", "--retention=70d", "--max-clock-jump=1d");
      publishRecords(
          job,
          List.of(flags, "--clock-confirmation=0s"),
          formatReading(1001, now - 36 * DAY, now - 2 * HOUR));
      // Without confirmation, one record moves the clock and makes the next one late.
      publishRecords(
          job, flags.subList(1, 3), formatHeartbeat(now + HOUR), formatReading(1002, now, now));
      publishRecords(
          job,
          List.of(flags, "--clock-confirmation=1m"),
          formatHeartbeat(now + 3 * HOUR),
          formatReading(1003, now + HOUR, now + HOUR));

      assertThat(readValues(RowStream.REJECTED))
          .contains("0 " + (SECOND_HALT_OFFSET + 1) + " expired");
      assertThat(readValues(RowStream.USAGE))
          .filteredOn(row -> row.matches("100\\d .*"))
          .containsExactly("1002 " + now + " 1 1 0 1");
    }
  }

  @Test
  void haltsEarlierJobAtFurtherHeartbeatFieldUntilItIsDeclared() throws Exception {
    StoredFormatTest.extractArchive(
        StoredJob.FIXTURE_DIRECTORY.resolve("manifest-8").resolve(Kind.SAVEPOINT.getArchiveName()),
        directory);
    try (StoredJob job = new StoredJob(Kind.SAVEPOINT, directory)) {
      recordCount = SECOND_HALT_OFFSET + 2;
      List<String> lines = Files.readAllLines(job.getReadingsFile());
      long now = findLatestReceivedAt(lines.subList(SECOND_HALT_OFFSET - 50, SECOND_HALT_OFFSET));
      job.produceRecords(List.of(formatHeartbeat(now).replace("}", ",\"trace_id\":\"a\"}")));

      try (WeirProcess process = job.startJob()) {
        process.waitForExit().assertFailure("weir resume --heartbeat-fields");
      }
      job.runUntilPublished(recordCount, "--upgrade", "--heartbeat-fields=trace_id");

      assertThat(readValues(RowStream.REJECTED))
          .noneMatch(row -> row.startsWith("0 " + (SECOND_HALT_OFFSET + 1) + " "));
    }
  }

  @Test
  void namesFirstCompletePeriodOfEarlierState() throws Exception {
    StoredFormatTest.extractArchive(
        StoredJob.FIXTURE_DIRECTORY.resolve("manifest-8").resolve(Kind.SAVEPOINT.getArchiveName()),
        directory);
    try (StoredJob job = new StoredJob(Kind.SAVEPOINT, directory);
        WeirProcess process = job.startJob("--upgrade", "--max-clock-jump=2h")) {
      process.waitUntil(() -> Files.readString(process.logFile()).contains("running"));
      assertThat(process.logFile()).content().contains("every bill only from 2026-11 on");
    }
  }

  private void publishRecords(StoredJob job, List<?> flags, String... lines) throws Exception {
    job.produceRecords(List.of(lines));
    recordCount += lines.length;
    job.runUntilPublished(recordCount, flags);
  }

  private List<String> readValues(RowStream stream) throws IOException {
    return readRows(directory.resolve("output"), stream).stream()
        .map(row -> row.replaceAll("\\w+=", ""))
        .toList();
  }

  private static long findLatestReceivedAt(List<String> lines) {
    Matcher matcher = Pattern.compile("\"received_at\":(\\d+)").matcher(String.join("", lines));
    return matcher
        .results()
        .mapToLong(result -> Long.parseLong(result.group(1)))
        .max()
        .orElseThrow();
  }

  private static String formatReading(long meterId, long timestamp, long receivedAt) {
    return "{\"meter_id\":%d,\"feeder_id\":1,\"timestamp\":%d,\"received_at\":%d,\"energy_milliwh\":1}"
        .formatted(meterId, timestamp, receivedAt);
  }

  private static String formatHeartbeat(long receivedAt) {
    return "{\"received_at\":%d}".formatted(receivedAt);
  }
}
