package dev.weir.systemtests.meter;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A stored {@link OperatorFixtureJob}. */
final class StoredOperators extends StoredKafkaJob {
  static final String ARCHIVE_NAME = "operators.zip";
  static final List<String> TOPICS = List.of("requests", "responses", "orders", "customers");

  StoredOperators(Path directory) throws IOException {
    super(directory, OperatorFixtureJob.NAME, TOPICS);
  }

  void writeEvent(String topic, long id, long millis) throws Exception {
    writeRecord(topic, id, "{\"id\":%d,\"millis\":%d}".formatted(id, millis));
  }

  void writeOrder(long orderId, long customerId, long cents) throws Exception {
    writeRecord(
        "orders", orderId, "{\"customer_id\":%d,\"cents\":%d}".formatted(customerId, cents));
  }

  void writeCustomer(long customerId, String region) throws Exception {
    writeRecord("customers", customerId, "{\"region\":\"%s\"}".formatted(region));
  }

  /** Runs the job until it has published its input and the results of {@code requestCount}. */
  void runUntilPublished(int parallelism, int recordCount, int requestCount) throws Exception {
    runUntil(
        parallelism,
        () ->
            countPublishedRecords() == recordCount
                && readRows("matches").size() >= requestCount
                && readRows("sums").size() >= requestCount);
  }

  /** Returns the published rows of {@code stream}, each as its values with spaces between them. */
  List<String> readValues(String stream) throws IOException {
    return readRows(stream).stream().map(StoredOperators::formatValues).toList();
  }

  /** Returns the latest row of each region that is not deleted, as {@link #readValues} does. */
  List<String> readRegions() throws IOException {
    Map<JsonNode, String> rowsByRegion = new HashMap<>();
    for (JsonNode row : readRows("regions")) {
      if (row.path("weir_deleted").asBoolean()) {
        rowsByRegion.remove(row.get("region"));
      } else {
        rowsByRegion.put(row.get("region"), formatValues(row));
      }
    }
    return List.copyOf(rowsByRegion.values());
  }

  private static String formatValues(JsonNode row) {
    return row.valueStream().map(JsonNode::asText).collect(Collectors.joining(" "));
  }
}
