package dev.weir.connectors.kafka.sink.commit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The fields that a commit record has only in Kafka. Each of them may be absent.
 *
 * @param positions are stored as {@code "row_positions": {"TOPIC-PARTITION": [rowEndOffset,
 *     leaderEpoch, endOffset, rowCount]}} and {@code "topic_ids": {"TOPIC": topicId}}
 * @param isSynced whether the topics had {@code flush.messages=1}
 */
public record CommitFields(Map<String, RowPosition> positions, boolean isSynced) {
  private static final String POSITIONS_FIELD = "row_positions";
  private static final String TOPIC_IDS_FIELD = "topic_ids";
  private static final String SYNCED_FIELD = "synced";
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  public void writeFields(JsonGenerator generator) throws IOException {
    Map<String, String> topicIds = new TreeMap<>();
    generator.writeObjectFieldStart(POSITIONS_FIELD);
    for (Map.Entry<String, RowPosition> entry : positions.entrySet()) {
      RowPosition position = entry.getValue();
      generator.writeFieldName(entry.getKey());
      long[] values = {
        position.rowEndOffset(), position.leaderEpoch(), position.endOffset(), position.rowCount()
      };
      generator.writeArray(values, 0, values.length);
      String topicId = position.topicId();
      if (topicId != null) topicIds.put(RowPosition.parseTopicName(entry.getKey()), topicId);
    }
    generator.writeEndObject();
    generator.writeObjectFieldStart(TOPIC_IDS_FIELD);
    for (Map.Entry<String, String> entry : topicIds.entrySet()) {
      generator.writeStringField(entry.getKey(), entry.getValue());
    }
    generator.writeEndObject();
    generator.writeBooleanField(SYNCED_FIELD, isSynced);
  }

  /** {@code commitJson} is a valid commit record. */
  public static CommitFields parseFields(byte[] commitJson) throws IOException {
    Map<String, RowPosition> positions = new TreeMap<>();
    Map<String, String> topicIds = new TreeMap<>();
    boolean isSynced = false;
    try (JsonParser parser = JSON_FACTORY.createParser(commitJson)) {
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; ) {
        boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
        if (isObject && field.equals(POSITIONS_FIELD)) {
          for (String name; (name = parser.nextFieldName()) != null; ) {
            positions.put(name, parsePosition(parser));
          }
        } else if (isObject && field.equals(TOPIC_IDS_FIELD)) {
          for (String name; (name = parser.nextFieldName()) != null; ) {
            topicIds.put(name, parser.nextTextValue());
          }
        } else {
          if (field.equals(SYNCED_FIELD)) isSynced = parser.hasToken(JsonToken.VALUE_TRUE);
          parser.skipChildren();
        }
      }
    }
    positions.replaceAll(
        (name, position) -> position.withTopicId(topicIds.get(RowPosition.parseTopicName(name))));
    return new CommitFields(positions, isSynced);
  }

  private static RowPosition parsePosition(JsonParser parser) throws IOException {
    parser.nextToken();
    RowPosition position =
        new RowPosition(
            parser.nextLongValue(0),
            parser.nextIntValue(-1),
            parser.nextLongValue(0),
            parser.nextLongValue(RowPosition.UNKNOWN_ROW_COUNT),
            null);
    if (!parser.hasToken(JsonToken.END_ARRAY)) parser.nextToken();
    return position;
  }
}
