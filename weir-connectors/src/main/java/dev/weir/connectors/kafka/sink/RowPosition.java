package dev.weir.connectors.kafka.sink;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far one partition of rows reached at a commit. The commit record stores it in {@code
 * "row_positions": {"TOPIC-PARTITION": [rowEndOffset, leaderEpoch, endOffset]}}.
 *
 * @param rowEndOffset the high watermark once all rows were written
 * @param leaderEpoch the epoch of the leader that reported {@code rowEndOffset}
 * @param endOffset {@code rowEndOffset}, plus 1 if the commit adds a transaction marker
 */
record RowPosition(long rowEndOffset, int leaderEpoch, long endOffset) {
  private static final String FIELD = "row_positions";
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  static void writePositions(Map<String, RowPosition> positions, JsonGenerator generator)
      throws IOException {
    generator.writeObjectFieldStart(FIELD);
    for (Map.Entry<String, RowPosition> entry : positions.entrySet()) {
      RowPosition position = entry.getValue();
      generator.writeFieldName(entry.getKey());
      generator.writeArray(
          new long[] {position.rowEndOffset, position.leaderEpoch, position.endOffset}, 0, 3);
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
                  parser.nextLongValue(0), parser.nextIntValue(-1), parser.nextLongValue(0)));
          parser.nextToken();
        }
      }
    }
    return positions;
  }
}
