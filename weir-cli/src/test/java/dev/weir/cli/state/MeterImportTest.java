package dev.weir.cli.state;

import static dev.weir.cli.testing.OutputRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeterImportTest extends ProcessTest {
  private static final long WATERMARK = Instant.parse("2021-02-01T12:00:00Z").toEpochMilli();
  private static final long WINDOW = 900_000;
  private static final long DAY = 96 * WINDOW;
  private static final String FLAGS = " --input readings.csv --output output --retention 2d";
  private static final String IMPORT =
      "state import meter --snapshots state/snapshots --name old --parallelism 2" + FLAGS;
  private static final String FILE_IMPORT =
      IMPORT + " --watermark 2021-02-01T12:00:00Z --totals totals.csv --windows windows.csv";
  private static final String RUN = "run meter --directory state --from-import old" + FLAGS;
  private static final String TOTALS_HEADER =
      "meter_id,period,import_milliwh,peak_import_milliwh,export_milliwh,reading_count";
  private static final String WINDOWS_HEADER =
      "meter_id,window_start,revision,import_milliwh,export_milliwh,reading_count,reading_mask";
  private static final String READINGS_HEADER =
      "meter_id,feeder_id,timestamp,received_at,energy_milliwh";

  @Test
  void appliesRulesToImportedWindows() throws Exception {
    long lastWindow = WATERMARK - WINDOW;
    long januaryWindow = WATERMARK - DAY;
    long expiredWindow = WATERMARK - 2 * DAY - WINDOW;
    writeFile(
        "totals.csv",
        TOTALS_HEADER,
        "1,2021-02,1000,100,10,60",
        "1,2021-01,2000,200,20,600",
        "2,2021-02,70,0,0,1");
    String row =
        "{\"meter_id\":1,\"window_start\":%d,\"revision\":%d,\"import_milliwh\":%d,\"export_milliwh\":0,\"reading_count\":%s}";
    writeFile(
        "windows.jsonl",
        row.formatted(lastWindow, 0, 600, "60"),
        row.formatted(expiredWindow, 0, 600, "60"),
        row.replace("\"meter_id\":1", "\"meter_id\":2")
            .formatted(lastWindow - WINDOW, 0, 70, "1,\"reading_mask\":1"),
        row.formatted(januaryWindow, 3, 50, "2,\"reading_mask\":5"));
    writeFile("raised.csv", "feeder_id,minute_start", "9," + lastWindow);
    writeFile(
        "readings.csv",
        READINGS_HEADER,
        formatReading(1, lastWindow + 15_000),
        formatReading(1, januaryWindow + 30_000),
        formatReading(1, januaryWindow + 15_000),
        formatReading(1, januaryWindow + 15_000),
        formatReading(1, expiredWindow),
        formatReading(1, lastWindow - WINDOW),
        formatReading(1, WATERMARK),
        formatReading(2, lastWindow));

    weir.runCommand(
        FILE_IMPORT.replace("windows.csv", "windows.jsonl")
            + " --raised-feeders raised.csv --windows-cover-retention");
    weir.runCommand(RUN + " --parallelism 3");

    assertThat(readRows(output, "rejected", "offset", "reason"))
        .containsExactlyInAnyOrder("0,duplicate", "1,duplicate", "3,duplicate", "4,expired");
    assertThat(
            readRows(
                output,
                "usage",
                "meter_id",
                "window_start",
                "revision",
                "import_milliwh",
                "reading_count"))
        .containsExactlyInAnyOrder(
            "1,%d,4,57,3".formatted(januaryWindow),
            "1,%d,1,7,1".formatted(lastWindow - WINDOW),
            "1,%d,0,7,1".formatted(WATERMARK),
            "2,%d,1,7,1".formatted(lastWindow));
    assertThat(readRows(output, "billing", TOTALS_HEADER.split(",")))
        .contains("1,2021-01,2007,200,20,601", "1,2021-02,1014,100,10,62", "2,2021-02,77,0,0,2");
    assertThat(readRows(output, "alarms", "feeder_id", "state")).containsExactly("9,cleared");
  }

  @Test
  void publishesExpiredBillOfMeterThatReturnsBeforeItsScan() throws Exception {
    int meterCount = 2000;
    List<String> totals = new ArrayList<>(List.of(TOTALS_HEADER));
    List<String> readings = new ArrayList<>(List.of(READINGS_HEADER));
    for (int meterId = 1; meterId <= meterCount; meterId++) {
      totals.add(meterId + ",2020-11,5000,0,0,10");
      readings.add(formatReading(meterId, WATERMARK));
    }
    writeFile("totals.csv", totals.toArray(String[]::new));
    writeFile("readings.csv", readings.toArray(String[]::new));

    weir.runCommand(IMPORT + " --watermark 2021-02-01T12:00:00Z --totals totals.csv");
    weir.runCommand(RUN + " --parallelism 2");

    assertThat(readRows(output, "billing", "meter_id", "period"))
        .filteredOn(row -> row.endsWith("2020-11"))
        .doesNotHaveDuplicates()
        .hasSize(meterCount);
  }

  @Test
  void namesFileAndLineOfBadRowAndImportsNothing() throws Exception {
    String goodRow = "1,%d,0,600,0,60,".formatted(WATERMARK - WINDOW);
    writeFile("readings.csv", READINGS_HEADER, formatReading(1, WATERMARK - WINDOW));
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-02,1000,100,10,60");
    record BadRow(String line, String cause) {}
    for (BadRow bad :
        List.of(
            new BadRow(goodRow.replace(",600,", ",6.5,"), "import_milliwh"),
            new BadRow(goodRow.replace(",60,", ",59,"), "reading_mask is absent"),
            new BadRow(goodRow, "an earlier row has this meter_id and window_start"),
            new BadRow("1,%d,0,600,0,60,".formatted(WATERMARK), "ends after --watermark"),
            new BadRow("1,%d,0,600,0,60,".formatted(WATERMARK - DAY), "--totals has no row"))) {
      writeFile("windows.csv", WINDOWS_HEADER, goodRow + "\r", "", bad.line());
      assertRefusal("windows.csv, line 4: ", bad.cause());
    }
    weir.tryCommand(RUN).assertFailure(4, "no complete import old");

    writeFile("windows.csv", WINDOWS_HEADER, goodRow, ",,,,,,");
    weir.runCommand(FILE_IMPORT);
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-02,1,1,1,1");
    assertRefusal("The import old is complete");
    weir.runCommand(RUN);
    assertThat(readRows(output, "rejected", "reason")).containsExactly("duplicate");
  }

  @Test
  void refusesTotalsWhoseWindowsAreMissing() throws Exception {
    String february = "1,%d,0,600,0,60,".formatted(WATERMARK - WINDOW);
    String january = "1,%d,0,600,0,60,".formatted(WATERMARK - DAY);
    writeFile("windows.csv", WINDOWS_HEADER, january, february);

    writeFile("totals.csv", TOTALS_HEADER, "1,2021-01,600,0,0,60", "1,2021-02,600,0,0,59");
    assertRefusal("totals.csv, line 3: reading_count is 59, but --windows has 60");
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-01,600,0,0,60", "1,2021-02,1200,0,0,120");
    assertRefusalOf(
        FILE_IMPORT + " --windows-cover-retention",
        "line 3: reading_count is 120, but --windows has 60");
    writeFile(
        "totals.csv",
        TOTALS_HEADER,
        "1,2021-01,600,0,0,60",
        "1,2021-02,600,0,0,60",
        "2,2021-02,1,0,0,1");
    assertRefusal("line 4: reading_count is 1, but --windows has 0");
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-01,1200,0,0,120", "1,2021-02,600,0,0,60");
    assertRefusal(
        "line 2: ", "--windows-cover-retention if all of them start before 2021-01-30T12:00:00Z");

    // The month's expired windows prove that no retained one is missing.
    writeFile(
        "windows.csv",
        WINDOWS_HEADER,
        january,
        february,
        "1,%d,0,600,0,60,".formatted(WATERMARK - 9 * DAY));
    weir.runCommand(FILE_IMPORT);
  }

  @Test
  void billsNoReadingAgainAfterImportWithoutWindows() throws Exception {
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-02,1000,100,10,500");
    writeFile(
        "readings.csv",
        READINGS_HEADER,
        formatReading(1, WATERMARK - 15_000),
        formatReading(1, WATERMARK));
    String command = FILE_IMPORT.replace(" --windows windows.csv", "");
    assertRefusalOf(command.replace("12:00:00Z", "12:01:00Z"), "--windows has 0");

    weir.runCommand(command);
    weir.runCommand(RUN);

    assertThat(readRows(output, "rejected", "offset", "reason")).containsExactly("0,expired");
    assertThat(readRows(output, "billing", "reading_count")).endsWith("501");
  }

  @Test
  void publishesImportedBillsOfEveryAge() throws Exception {
    writeFile(
        "totals.csv", TOTALS_HEADER, "1,2019-03,1,0,0,1", "1,2020-11,2,0,0,2", "1,2021-02,3,0,0,3");
    writeFile("readings.csv", READINGS_HEADER, formatReading(2, WATERMARK));
    weir.runCommand(FILE_IMPORT.replace(" --windows windows.csv", ""));
    weir.runCommand(RUN);
    List<String> expectedBills =
        List.of("1,2019-03,1", "1,2020-11,2", "1,2021-02,3", "2,2021-02,1");
    assertThat(readRows(output, "billing", "meter_id", "period", "reading_count"))
        .containsExactlyInAnyOrderElementsOf(expectedBills);

    // The finished job has an infinite watermark.
    String copyFlags = FLAGS.replace("--output output", "--output copied");
    weir.runCommand("state export meter --directory state --output audit");
    weir.runCommand(
        "state import meter --snapshots copy/snapshots --name copy --export audit" + copyFlags);
    weir.runCommand("run meter --directory copy --from-import copy" + copyFlags);
    assertThat(
            readRows(directory.resolve("copied"), "billing", "meter_id", "period", "reading_count"))
        .containsExactlyInAnyOrderElementsOf(expectedBills);
  }

  @Test
  void refusesEmptyFileButNotHeaderWithoutRows() throws Exception {
    writeFile("totals.csv", TOTALS_HEADER);
    for (String content : List.of("", "\ufeff\r\n")) {
      Files.writeString(directory.resolve("windows.csv"), content);
      assertRefusal("windows.csv is empty");
    }
    writeFile("windows.csv", WINDOWS_HEADER);
    weir.runCommand(FILE_IMPORT);
  }

  @Test
  void resumesWithTheCommandThatStartedFromTheImport() throws Exception {
    writeFile("totals.csv", TOTALS_HEADER, "1,2021-02,1000,100,10,500");
    long nextDay = WATERMARK + DAY;
    writeFile(
        "readings.csv",
        READINGS_HEADER,
        formatReading(1, WATERMARK),
        "1,9,%1$d,%1$d,7".formatted(nextDay),
        "1,9,%1$d,%1$d,7".formatted(nextDay + WINDOW));
    weir.runCommand(FILE_IMPORT.replace(" --windows windows.csv", ""));
    assertThat(weir.tryCommand(RUN).exitCode()).as("a halt at the clock jump").isEqualTo(6);

    weir.runCommand(FILE_IMPORT.replace(" --windows windows.csv", "").replace("old", "other"));
    weir.tryCommand(RUN.replace("old", "other")).assertFailure(3, "has its own state");
    weir.runCommand(RUN + " --on-clock-jump 0:2=accept");
    weir.runCommand(RUN);

    assertThat(readRows(output, "billing", "reading_count")).endsWith("503");
  }

  @Test
  void readsSharedTablesInPlaceAndLeavesThemAfterExpiry() throws Exception {
    String history = "generate://?meters=1500&rounds=96&start=2021-01-29T00:00:00Z";
    String flags = " --input readings --output output --retention 1d";
    weir.runCommand(
        "state import meter --snapshots state/snapshots --name old --share-tables --totals %1$s --windows %1$s%2$s"
            .formatted(history, flags));
    Path snapshots = directory.resolve("state/snapshots");
    try (ObjectStore store = ObjectStores.openStore(snapshots.toString())) {
      List<ObjectInfo> importedObjects = store.listObjects("jobs/_import-old/");

      weir.runCommand("generate --output readings --rounds 70 --late 0.01 --history " + history);
      weir.runCommand("run meter --directory state --from-import old --parallelism 3" + flags);

      weir.runCommand("verify --history " + history + flags);
      assertThat(store.listObjects("jobs/_import-old/")).isEqualTo(importedObjects);
      assertThat(countBytes(store.listObjects("jobs/")) - countBytes(importedObjects))
          .as("the bytes of the job's own objects")
          .isLessThan(countBytes(importedObjects) / 2);
    }
  }

  @Test
  void marksTablesAsSharedBeforeTheImportIsComplete() throws Exception {
    Files.writeString(
        directory.resolve("totals.csv"),
        "meter_id,period,import_milliwh,peak_import_milliwh,export_milliwh,reading_count\n1\n");
    String command =
        "state import meter --snapshots snapshots --name old --watermark 2021-01-29T00:00:00Z --totals totals.csv --input readings --output output";
    weir.tryCommand(command + " --share-tables").assertFailure(3, "totals.csv");

    weir.tryCommand(command).assertFailure(3, "was begun with --share-tables");
  }

  private static long countBytes(List<ObjectInfo> objects) {
    return objects.stream().mapToLong(ObjectInfo::byteCount).sum();
  }

  @Test
  void continuesGeneratedHistoryAfterKill() throws Exception {
    String history = "generate://?meters=1500&rounds=900&step=5m&start=2021-01-29T00:00:00Z";
    String flags = " --input readings --output output --time-zone Asia/Kathmandu --retention 2d";
    String command =
        "state import meter --snapshots state/snapshots --name old --parallelism 8 --threads 1 --totals %1$s --windows %1$s%2$s"
            .formatted(history, flags);
    Weir.Command killed = weir.startCommand(command);
    Weir.waitUntil(() -> Files.readString(killed.errorFile()), log -> log.contains("Built range"));
    killed.process().destroyForcibly().waitFor();

    Weir.Outcome repeated = weir.tryCommand(command);
    assertThat(repeated.output()).contains("The import old is complete");
    assertThat(repeated.error()).doesNotContain("Read ", "Built range 0 ");
    weir.runCommand("generate --output readings --rounds 20 --late 0.5 --history " + history);
    weir.runCommand("run meter --directory state --from-import old --parallelism 3" + flags);
    weir.runCommand("verify --history " + history + flags);
    assertThat(readRows(output, "rejected", "reason")).contains("duplicate", "expired");
  }

  private void assertRefusal(String... expectedParts) throws Exception {
    assertRefusalOf(FILE_IMPORT, expectedParts);
  }

  private void assertRefusalOf(String command, String... expectedParts) throws Exception {
    Weir.Outcome outcome = weir.tryCommand(command);
    assertThat(outcome.error().lines().toList().getLast()).contains(expectedParts);
    assertThat(outcome.exitCode()).isEqualTo(3);
  }

  private static String formatReading(long meterId, long timestamp) {
    return "%d,9,%d,%d,7".formatted(meterId, timestamp, WATERMARK + 20_000);
  }

  private void writeFile(String name, String... lines) throws IOException {
    Files.write(directory.resolve(name), List.of(lines));
  }
}
