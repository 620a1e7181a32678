package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.readRows;
import static dev.weir.systemtests.meter.MeterCommands.runWeir;
import static dev.weir.systemtests.meter.MeterCommands.verifyOutput;

import dev.weir.systemtests.meter.MeterCommands.Result;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A meter job from hand-written files to a directory. */
@Execution(ExecutionMode.CONCURRENT)
abstract class FileJobFixture {
  static final String CSV_HEADER = "meter_id,feeder_id,timestamp,received_at,energy_milliwh";
  static final long SECOND = 1000;
  static final long MINUTE = 60 * SECOND;
  static final long WINDOW = 15 * MINUTE;
  static final long HOUR = 60 * MINUTE;

  /** The start of a window, on a Monday outside the peak hours. */
  static final long START = parseTime("2027-01-04T10:00:00Z");

  @TempDir Path directory;

  static long parseTime(String text) {
    return Instant.parse(text).toEpochMilli();
  }

  /** Returns the CSV line of a reading on feeder 1. */
  static String formatReading(long meterId, long timestamp, long receivedAt, long energyMilliwh) {
    return "%d,1,%d,%d,%d".formatted(meterId, timestamp, receivedAt, energyMilliwh);
  }

  static String formatHeartbeat(long receivedAt) {
    return ",,," + receivedAt + ",";
  }

  Path getInput() {
    return directory.resolve("input");
  }

  Path getOutput() {
    return directory.resolve("output");
  }

  void writeCsvPartition(int partition, String... lines) throws IOException {
    writeInputFile(partition + ".csv", CSV_HEADER + "\n" + String.join("\n", lines) + "\n");
  }

  void writeInputFile(String name, String content) throws IOException {
    Files.writeString(Files.createDirectories(getInput()).resolve(name), content);
  }

  Result runJob(Object... flags) throws IOException, InterruptedException {
    return runJobIn(directory, flags);
  }

  Result runJobIn(Path runDirectory, Object... flags) throws IOException, InterruptedException {
    return runWeir(
        "run",
        "meter",
        "--input",
        getInput(),
        "--output",
        runDirectory.resolve("output"),
        "--directory",
        runDirectory.resolve("state"),
        flags);
  }

  /** Runs the job to its end. The reference model must agree with it, too. */
  void runAndVerifyJob(Object... flags) throws IOException, InterruptedException {
    runJob(flags).assertSuccess();
    verifyOutput("--input", getInput(), "--output", getOutput(), flags);
  }

  /**
   * Returns the values of each row, separated by spaces. Billing has only the last row of each key.
   */
  List<String> readValues(RowStream stream) throws IOException {
    List<String> rows =
        readRows(getOutput(), stream).stream().map(row -> row.replaceAll("\\w+=", "")).toList();
    if (stream != RowStream.BILLING) return rows;
    Map<String, String> lastRows = new TreeMap<>();
    rows.forEach(row -> lastRows.put(row.replaceFirst("( \\d+){4}$", ""), row));
    return List.copyOf(lastRows.values());
  }
}
