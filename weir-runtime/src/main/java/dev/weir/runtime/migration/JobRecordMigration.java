package dev.weir.runtime.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.api.sink.Sinks;

/**
 * Converts job records of versions 1 to 5. The components that version 6 adds are absent in them.
 * Versions 1 to 4 have one sink. Versions 1 to 3 have no spec. Version 1 has no {@code shares}.
 * Version 3 has {@code requestIds}, whose entries are {@code ID}, {@code refused:ID}, {@code
 * withdrawn:ID} or {@code stop:ID:SAVEPOINT}.
 */
public final class JobRecordMigration implements Migration {
  @Override
  public void migrateDocument(ObjectNode record, int storedVersion) {
    if (storedVersion < 4) addSpec(record);
    if (storedVersion < 5) addSink(record.withObjectProperty("checkpoints"));
  }

  private static void addSink(ObjectNode log) {
    ObjectNode sinks = log.putObject("sinks");
    JsonNode next = log.path("unpublished").get(0);
    if (next == null && !log.hasNonNull("published")) return;
    ObjectNode position = sinks.putObject(Sinks.DEFAULT_NAME);
    position.set("published", log.get("published"));
    position.put("firstUnpublished", next == null ? 0 : next.path("checkpoint").asLong());
    position.set("next", next);
  }

  private static void addSpec(ObjectNode record) {
    record.withArrayProperty("shares");
    // Such a stop is complete only when its savepoint is published.
    boolean isStopping =
        record.at("/goal/state").asText().equals("STOPPED")
            && !record.at("/checkpoints/unpublished").isEmpty();
    String savedNumber = record.at("/checkpoints/saved/checkpoint").asText();
    ObjectNode spec =
        record.putObject("spec").put("generation", 0).put("action", isStopping ? "STOP" : "SUBMIT");
    if (!isStopping) spec.putObject("outcome").put("message", "");
    ArrayNode pendingIds = spec.putArray("requestIds");
    ArrayNode accepted = record.putObject("requests").putArray("accepted");
    ArrayNode refusedIds = record.withObjectProperty("requests").putArray("refusedIds");
    for (JsonNode entry : record.path("requestIds")) {
      String[] parts = entry.asText().split(":", -1);
      if (parts.length == 1) accepted.addObject().put("id", parts[0]);
      else if (parts.length == 2) refusedIds.add(parts[1]);
      else if (isStopping && parts[2].equals(savedNumber)) pendingIds.add(parts[1]);
      else accepted.addObject().put("id", parts[1]).put("savepoint", Long.parseLong(parts[2]));
    }
    record.remove("requestIds");
  }
}
