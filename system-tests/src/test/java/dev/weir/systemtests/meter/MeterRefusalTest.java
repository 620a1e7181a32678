package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.countPublishedRecords;
import static dev.weir.systemtests.meter.MeterCommands.readCommits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.io.Commit;
import dev.weir.tools.io.RowStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The halts and refusals that keep the meter job from giving a wrong result. */
class MeterRefusalTest extends FileJobFixture {
  @Test
  void printsRowCountsWhenAllReadingsAreRejected() throws Exception {
    long epochSeconds = START / SECOND;
    writeCsvPartition(0, formatReading(1, epochSeconds, epochSeconds, 5), "1.0,1,2,3,4");

    assertThat(runJob().output()).contains("Rows of this run: rejected=2.");
  }

  @Test
  void haltsAtClockJumpUntilOperatorDecides() throws Exception {
    long start = parseTime("2020-01-06T10:00:00Z");
    long jumpEnd = start + 2 * HOUR + MINUTE + 1;
    long clock = jumpEnd + MINUTE;
    long future = parseTime("2099-01-01T00:00:00Z");
    writeCsvPartition(
        0,
        formatReading(1, start, start, 1),
        formatHeartbeat(start + HOUR), // Exactly the limit.
        formatHeartbeat(start + HOUR + MINUTE),
        formatReading(2, start, jumpEnd, 1), // Saved in the run.
        formatReading(3, start, clock, 1),
        formatReading(4, start, clock - 3 * HOUR, 1), // Exactly the retention behind the clock.
        formatReading(5, start, clock - 3 * HOUR - 1, 1),
        formatReading(6, future, future, 1),
        formatReading(7, start, clock, 1));

    runJob("--retention=3h").assertFailure("partition=0", "offset=4", "--on-clock-jump");
    assertThat(countPublishedRecords(getOutput())).isEqualTo(4);
    runJob("--retention=3h").assertFailure("offset=4", "confirms a jump");
    runJob("--retention=3h", "--on-clock-jump=0:4=accept").assertFailure("offset=6", "before");
    assertThat(countPublishedRecords(getOutput())).isEqualTo(6);
    runJob("--retention=3h", "--on-clock-jump=0:6=reject").assertFailure("offset=7", "timestamp");
    runAndVerifyJob(
        "--retention=3h",
        "--clock-confirmation=1m",
        "--on-clock-jump=0:4=accept",
        "--on-clock-jump=0:6=reject",
        "--on-clock-jump=0:7=reject");

    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder("0 5 future", "0 6 invalid", "0 7 invalid");
    assertThat(readValues(RowStream.BILLING)).hasSize(4);
  }

  @Test
  void acceptsOutageInAllPartitionsWithOneDecision() throws Exception {
    long start = parseTime("2020-01-06T10:00:00Z");
    writeOutage(start, start + 61 * MINUTE);

    runJob().assertFailure("offset=4", "FROM..TO");
    runAndVerifyJob(
        "--clock-confirmation=1m",
        "--on-clock-jump=2020-01-06T11:00:00Z..2020-01-06T11:10:00Z=accept");

    assertThat(readValues(RowStream.REJECTED)).isEmpty();
  }

  @Test
  void followsOutageThatEndsInPresentWithoutDecision() throws Exception {
    long outageEnd = System.currentTimeMillis() / MINUTE * MINUTE - MINUTE;
    writeOutage(outageEnd - 61 * MINUTE, outageEnd);

    runAndVerifyJob("--clock-confirmation=1m");

    assertThat(readValues(RowStream.REJECTED)).isEmpty();
  }

  @Test
  void rejectsFirstRecordOfNewJobOnDecision() throws Exception {
    writeCsvPartition(
        0, formatHeartbeat(parseTime("2099-01-01T00:00:00Z")), formatReading(1, START, START, 1));

    runAndVerifyJob("--on-clock-jump=0:0=reject");

    assertThat(readValues(RowStream.REJECTED)).containsExactly("0 0 invalid");
    assertThat(readValues(RowStream.BILLING)).containsExactly("1 2027-01 1 0 0 1");
  }

  @Test
  void refusesChangedParametersAndInput() throws Exception {
    haltJobAtThirdRecord();
    String decision = "--on-clock-jump=0:2=accept";

    runJob(decision, "--allowed-delay=31s").assertFailure("allowed-delay");
    runJob(decision, "--clock-confirmation=0s").assertFailure("clock-confirmation");
    Path file = getInput().resolve("0.csv");
    String original = Files.readString(file);
    Files.writeString(file, original.replaceFirst(",1\n", ",9\n"));
    runJob(decision).assertFailure("0.csv");
    Files.writeString(file, original);

    assertThat(countPublishedRecords(getOutput())).isEqualTo(2);
    runAndVerifyJob(decision);
  }

  @Test
  void refusesOutputOfAnotherJob() throws Exception {
    writeCsvPartition(0, formatReading(1, START, START, 1));
    runJob().assertSuccess();
    List<Commit> commits = readCommits(getOutput());
    PathUtils.deleteDirectory(directory.resolve("state"));

    runJob().assertFailure(getOutput().toString());

    assertThat(readCommits(getOutput())).isEqualTo(commits);
  }

  @Test
  void refusesOutputAheadOfState() throws Exception {
    haltJobAtThirdRecord();
    PathUtils.copyDirectory(directory.resolve("state"), directory.resolve("backup"));
    runAndVerifyJob("--on-clock-jump=0:2=accept");
    List<Commit> commits = readCommits(getOutput());
    PathUtils.deleteDirectory(directory.resolve("state"));
    Files.move(directory.resolve("backup"), directory.resolve("state"));

    runJob("--on-clock-jump=0:2=reject").assertFailure(getOutput().toString());

    assertThat(readCommits(getOutput())).isEqualTo(commits);
  }

  @Test
  void refusesHeaderWithoutColumn() throws Exception {
    writeInputFile("0.csv", "meter_id,feeder_id,timestamp,energy_milliwh\n");

    runJob().assertFailure("0.csv", "received_at");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--time-zone=Mars/Olympus",
        "--retention=-1d",
        "--max-clock-jump=0s",
        "--clock-confirmation=1",
        "--feeder-limit-w=-1",
        "--feeder-limits=absent.csv"
      })
  void refusesInvalidParameter(String flag) throws Exception {
    writeCsvPartition(0);

    runJob(flag).assertFailure(flag);
  }

  /** Writes three partitions whose third record confirms the end of the outage. */
  private void writeOutage(long start, long end) throws Exception {
    for (int partition = 0; partition < 3; partition++) {
      writeCsvPartition(
          partition,
          formatHeartbeat(start),
          formatHeartbeat(start),
          formatReading(partition + 1, start, start, 1),
          formatReading(partition + 1, end, end, 1),
          formatReading(partition + 1, end + MINUTE, end + MINUTE, 1));
    }
  }

  private void haltJobAtThirdRecord() throws Exception {
    writeCsvPartition(
        0,
        formatReading(1, START, START, 1),
        formatReading(2, START, START, 1),
        formatReading(3, START, START - 36 * 24 * HOUR, 1));
    runJob().assertFailure("offset=2");
  }
}
