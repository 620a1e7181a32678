package dev.weir.systemtests.meter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A stored {@link TableFixtureJob}. */
final class StoredTables extends StoredKafkaJob {
  static final String ARCHIVE_NAME = "tables.zip";
  static final int METER_COUNT = 4;

  StoredTables(Path directory) throws IOException {
    super(directory, TableFixtureJob.NAME, List.of("readings", "contracts", "tariffs"));
  }

  /** A null {@code tariff} deletes the contract. */
  void writeContract(int meterId, String tariff) throws Exception {
    writeRecord("contracts", meterId, tariff == null ? null : "{\"tariff\":\"" + tariff + "\"}");
  }

  void writeTariff(String tariff, String price) throws Exception {
    writeRecord("tariffs", tariff, "{\"price\":" + price + "}");
  }

  /** Runs the job on one more reading of each meter, with an energy of 10, and sends SIGTERM. */
  void runRound(int parallelism) throws Exception {
    int expectedRowCount = readTotals().size() + METER_COUNT;
    for (int meterId = 1; meterId <= METER_COUNT; meterId++) {
      writeRecord("readings", meterId, "{\"meter_id\":%d,\"energy\":10}".formatted(meterId));
    }
    runUntil(parallelism, () -> readTotals().size() >= expectedRowCount);
  }

  /** Returns all published rows, as {@code METER_ID READING_COUNT CHARGE}. */
  List<String> readTotals() throws IOException {
    List<String> totals = new ArrayList<>();
    for (var row : readRows("totals")) {
      totals.add(
          "%s %s %s"
              .formatted(
                  row.get("meter_id"), row.get("reading_count"), row.get("charge").asDouble()));
    }
    return totals;
  }
}
