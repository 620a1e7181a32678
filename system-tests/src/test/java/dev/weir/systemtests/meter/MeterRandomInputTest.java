package dev.weir.systemtests.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.io.RowStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The job and the verifier, which share no code, must agree on seeded, irregular input. */
class MeterRandomInputTest extends FileJobFixture {
  private static final List<String> ENERGY_TEXTS =
      List.of(
          "24",
          "24",
          "24",
          "24.0",
          "24.000",
          "24690.000",
          "24.5",
          "2e1",
          "+24",
          "024",
          "\"24\"",
          " \"24\" ",
          "\" 24\"",
          "\"24\"x",
          "24\"",
          "24\u00A0",
          "\"\"",
          "null");

  private final Random random = new Random(1);
  private long meterId;

  @Test
  void agreesOnRecordsOfTextFiles() throws Exception {
    for (int index = 0; index < 200; index++) {
      String extension = selectItem(List.of("csv", "tsv", "jsonl", "ndjson"));
      List<String> lines =
          switch (extension) {
            case "csv" -> createCsvLines(selectItem(List.of(",", ";", "|")));
            case "tsv" -> createCsvLines("\t");
            default -> createJsonLines();
          };
      writeInputFile(
          index + "." + extension, String.join(selectItem(List.of("\n", "\r\n", "\r")), lines));
    }

    assertThat(removeAmbiguousFiles()).containsExactlyInAnyOrder("67.tsv", "92.csv");
    runAndVerifyJob();

    assertThat(readValues(RowStream.BILLING)).hasSizeGreaterThan(300);
    assertThat(readValues(RowStream.REJECTED)).hasSizeGreaterThan(300);
  }

  @Test
  void agreesOnClocksWithGapsStrayRecordsAndRangeDecision() throws Exception {
    long wrongTime = parseTime("2090-01-01T00:00:00Z");
    for (int partition = 0; partition < 3; partition++) {
      List<String> lines = new ArrayList<>(List.of(formatHeartbeat(wrongTime)));
      long time = START - 30 * 24 * HOUR;
      lines.add(formatHeartbeat(time));
      while (lines.size() < 5000) {
        boolean isGap = random.nextInt(200) == 0;
        time += isGap ? selectItem(List.of(MINUTE, MINUTE + 1, WINDOW)) : random.nextInt(2000);
        long error = selectItem(List.of(-MINUTE, MINUTE, 2 * MINUTE, WINDOW));
        long receivedAt = random.nextInt(30) == 0 ? time + error : time;
        long timestamp = (time / 15_000 - random.nextInt(8)) * 15_000;
        long id = 1 + partition + 3L * random.nextInt(20);
        lines.add(formatReading(id, timestamp, receivedAt, random.nextInt(3000)));
        if (random.nextInt(100) > 0) continue;
        for (int count = random.nextInt(4); count > 0; count--)
          lines.add(formatHeartbeat(wrongTime + random.nextLong(3 * MINUTE)));
      }
      writeCsvPartition(partition, lines.toArray(String[]::new));
    }

    runAndVerifyJob(
        "--feeder-limit-w=3000",
        "--on-clock-jump=2090-01-01T00:00:00Z..2090-01-02T00:00:00Z=reject");

    assertThat(readValues(RowStream.ALARMS)).hasSizeGreaterThan(10);
    assertThat(readValues(RowStream.REJECTED))
        .doesNotContain("0 0 invalid")
        .filteredOn(row -> row.endsWith("invalid"))
        .hasSizeGreaterThan(10);
  }

  /** Removes each file at which the job halts because its quotes may be text; returns the names. */
  private List<String> removeAmbiguousFiles() throws Exception {
    Pattern halt = Pattern.compile("Input file (\\S+): .* are one record if quotes enclose cells");
    List<String> names = new ArrayList<>();
    while (true) {
      Path trial = directory.resolve("trial-" + names.size());
      Matcher matcher = halt.matcher(runJobIn(trial).toString());
      if (!matcher.find()) return names;
      Path file = Path.of(matcher.group(1));
      Files.delete(file);
      names.add(file.getFileName().toString());
    }
  }

  private List<String> createCsvLines(String separator) {
    List<String> columns = new ArrayList<>(List.of((CSV_HEADER + ",note").split(",", -1)));
    List<String> lines = new ArrayList<>();
    while (lines.size() < 10) {
      if (lines.isEmpty() || random.nextInt(10) == 0) {
        Collections.shuffle(columns, random);
        String header = String.join(separator, columns);
        lines.add(selectItem(List.of(header, "\uFEFF" + header, header.toUpperCase(Locale.ROOT))));
      }
      if (random.nextInt(10) == 0)
        lines.add(selectItem(List.of("", " \t", "\f", "\"", "meter_id", separator.repeat(5))));
      StringBuilder note = new StringBuilder();
      for (int count = random.nextInt(4); count > 0; count--)
        note.append(selectItem(List.of("\"", "\"\"", separator, "x", " ", "\n")));
      Map<String, String> cells =
          Map.of(
              "meter_id", Long.toString(++meterId),
              "feeder_id", "1",
              "timestamp", Long.toString(START),
              "received_at", Long.toString(START),
              "energy_milliwh", selectItem(ENERGY_TEXTS),
              "note", random.nextBoolean() ? note.toString() : "\"" + note + "\"");
      lines.add(String.join(separator, columns.stream().map(cells::get).toList()));
    }
    return lines;
  }

  private List<String> createJsonLines() {
    List<String> lines = new ArrayList<>();
    while (lines.size() < 10) {
      lines.add(
          "{\"meter_id\":%d,\"feeder_id\":1,\"timestamp\":%d,\"received_at\":%d,\"energy_milliwh\":%s}"
              .formatted(++meterId, START, START, selectItem(ENERGY_TEXTS)));
      if (random.nextInt(10) == 0) lines.add(selectItem(List.of("", " \t", "\f", "[]", "{}")));
    }
    return lines;
  }

  private <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
