package dev.weir.connectors.kafka.sink.commit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * How far one partition of rows reached at a commit. The commit record stores it in {@code
 * "row_positions": {"TOPIC-PARTITION": [rowEndOffset, leaderEpoch, endOffset, rowCount]}}.
 *
 * @param rowEndOffset the high watermark once all rows were written
 * @param leaderEpoch the epoch of the leader that reported {@code rowEndOffset}
 * @param endOffset {@code rowEndOffset}, plus 1 if the commit adds a transaction marker
 * @param rowCount the checkpoint's rows in the partition, whichever transaction wrote them
 */
public record RowPosition(long rowEndOffset, int leaderEpoch, long endOffset, long rowCount) {
  /** The {@code rowCount} of a stored position that has only three elements. */
  public static final long UNKNOWN_ROW_COUNT = -1;

  private static final String FIELD = "row_positions";
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  /** Returns whether the commit record's own transaction wrote rows to the partition. */
  public boolean hasMarker() {
    return endOffset > rowEndOffset;
  }

  /** Returns {@code positions} with {@code rowCounts}, and with 0 for the other partitions. */
  public static Map<String, RowPosition> assignRowCounts(
      Map<String, RowPosition> positions, Map<TopicPartition, Long> rowCounts) {
    Map<String, Long> rowCountsByName = new HashMap<>();
    rowCounts.forEach((partition, count) -> rowCountsByName.put(partition.toString(), count));
    Map<String, RowPosition> result = new TreeMap<>(positions);
    result.replaceAll(
        (name, position) ->
            new RowPosition(
                position.rowEndOffset,
                position.leaderEpoch,
                position.endOffset,
                rowCountsByName.getOrDefault(name, 0L)));
    return result;
  }

  public static void writePositions(Map<String, RowPosition> positions, JsonGenerator generator)
      throws IOException {
    generator.writeObjectFieldStart(FIELD);
    for (Map.Entry<String, RowPosition> entry : positions.entrySet()) {
      RowPosition position = entry.getValue();
      generator.writeFieldName(entry.getKey());
      long[] values = {
        position.rowEndOffset, position.leaderEpoch, position.endOffset, position.rowCount
      };
      generator.writeArray(values, 0, values.length);
    }
    generator.writeEndObject();
  }

  /** Returns the positions by partition name in a valid commit record, which may have none. */
  static Map<String, RowPosition> parsePositions(byte[] commitJson) throws IOException {
    Map<String, RowPosition> positions = new TreeMap<>();
    try (JsonParser parser = JSON_FACTORY.createParser(commitJson)) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; ) {
        if (parser.nextToken() != JsonToken.START_OBJECT || !field.equals(FIELD)) {
          parser.skipChildren();
          continue;
        }
        for (String partition; (partition = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          positions.put(
              partition,
              new RowPosition(
                  parser.nextLongValue(0),
                  parser.nextIntValue(-1),
                  parser.nextLongValue(0),
                  parser.nextLongValue(UNKNOWN_ROW_COUNT)));
          if (!parser.hasToken(JsonToken.END_ARRAY)) parser.nextToken();
        }
      }
    }
    return positions;
  }
}
