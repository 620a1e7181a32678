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
    long clock = START + 2 * HOUR + 1;
    writeCsvPartition(
        0,
        formatReading(1, START, START, 1),
        formatReading(2, START, START + HOUR, 1), // Exactly the limit.
        formatReading(3, START, clock, 1),
        formatReading(4, START, clock - 3 * HOUR, 1), // Exactly the retention behind the clock.
        formatReading(5, START, clock - 3 * HOUR - 1, 1),
        formatReading(6, START, clock, 1));

    runJob("--retention=3h").assertFailure("partition=0", "offset=2", "--on-clock-jump");
    assertThat(countPublishedRecords(getOutput())).isEqualTo(2);
    runJob("--retention=3h", "--on-clock-jump=0:2=accept").assertFailure("partition=0", "offset=4");
    assertThat(countPublishedRecords(getOutput())).isEqualTo(4);
    runAndVerifyJob("--retention=3h", "--on-clock-jump=0:2=accept", "--on-clock-jump=0:4=reject");

    assertThat(readValues(RowStream.REJECTED))
        .containsExactlyInAnyOrder("0 3 future", "0 4 invalid");
    assertThat(readValues(RowStream.BILLING)).hasSize(4);
  }

  @Test
  void refusesChangedParametersAndInput() throws Exception {
    haltJobAtThirdRecord();
    String decision = "--on-clock-jump=0:2=accept";

    runJob(decision, "--allowed-delay=31s").assertFailure("allowed-delay");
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
        "--feeder-limit-w=-1",
        "--feeder-limits=absent.csv"
      })
  void refusesInvalidParameter(String flag) throws Exception {
    writeCsvPartition(0);

    runJob(flag).assertFailure(flag);
  }

  private void haltJobAtThirdRecord() throws Exception {
    writeCsvPartition(
        0,
        formatReading(1, START, START, 1),
        formatReading(2, START, START, 1),
        formatReading(3, START, START + 2 * HOUR, 1));
    runJob().assertFailure("offset=2");
  }
}
