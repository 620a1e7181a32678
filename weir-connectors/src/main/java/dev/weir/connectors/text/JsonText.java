package dev.weir.connectors.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.FieldValues.ItemConsumer;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.TextFields.Kind;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.BitSet;
import java.util.List;

/** Parses one level of a JSON object or array into {@link TextFields}. */
final class JsonText {
  // The table of canonical names would retain every distinct name, whatever its length.
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(JsonRecordDecoder.MAX_NESTING_DEPTH)
                  .build())
          .build();

  private static final int MAX_CAUSE_CHARS = 200;
  private static final List<String> ELEMENT_NAMES = List.of("element");
  private static final List<String> ENTRY_NAMES = List.of("key", "value");

  /** Reads from the opening bracket to the closing one. */
  interface ContentReader {
    void readContent(JsonText json) throws IOException, InvalidRecordException;
  }

  private final String text;
  private final JsonParser parser;

  private JsonText(String text, JsonParser parser) {
    this.text = text;
    this.parser = parser;
  }

  static void parseRecord(String text, ContentReader reader) throws InvalidRecordException {
    try (JsonParser parser = FACTORY.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT)
        throw new InvalidRecordException("the record is not a JSON object");
      reader.readContent(new JsonText(text, parser));
      if (parser.nextToken() != null)
        throw new InvalidRecordException("the record has content after its JSON object");
    } catch (IOException exception) {
      throw new InvalidRecordException("malformed JSON: " + describeCause(exception));
    }
  }

  /** Parses the value of the field {@code name}, which starts with a bracket. */
  static void parseStructure(String text, String name, ContentReader reader)
      throws InvalidRecordException {
    try (JsonParser parser = FACTORY.createParser(text)) {
      parser.nextToken();
      reader.readContent(new JsonText(text, parser));
      if (parser.nextToken() != null)
        throw new InvalidRecordException(name + " has content after its JSON value");
    } catch (IOException exception) {
      throw new InvalidRecordException(name + " is malformed JSON: " + describeCause(exception));
    }
  }

  /** Returns the fields whose names occur in {@code structures}, which are valid JSON. */
  static BitSet findNestedFields(List<CharSequence> structures, FieldNames names) {
    BitSet indexes = new BitSet();
    for (CharSequence structure : structures) {
      try (JsonParser parser = FACTORY.createParser(structure.toString())) {
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
          if (token != JsonToken.FIELD_NAME) continue;
          int index = names.findIndex(parser.currentName());
          if (index != FieldNames.UNKNOWN) indexes.set(index);
        }
      } catch (IOException exception) {
        throw new IllegalStateException("A parsed JSON value is malformed", exception);
      }
    }
    return indexes;
  }

  void readFields(TextFields fields, FieldNames names) throws IOException, InvalidRecordException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      boolean isStructure = parser.nextToken().isStructStart();
      int index = names.findIndex(name);
      if (index == FieldNames.UNKNOWN) {
        fields.recordUnknownJsonField();
        if (isStructure) fields.recordUnknownStructure(skipStructure());
      } else if (fields.isPresent(index)) {
        String fieldName = names.getNames().get(index);
        throw new InvalidRecordException(
            fieldName
                + " is repeated"
                + (name.equals(fieldName) ? "" : " as " + TextFields.quoteText(name)));
      } else {
        readValue(fields, index);
      }
    }
  }

  void readElements(ItemConsumer consumer) throws IOException, InvalidRecordException {
    TextFields item = new TextFields(ELEMENT_NAMES);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      readValue(item, 0);
      consumer.acceptItem(item);
    }
  }

  void readEntries(ItemConsumer consumer) throws IOException, InvalidRecordException {
    TextFields item = new TextFields(ENTRY_NAMES);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      item.setText(0, Kind.STRING, name);
      parser.nextToken();
      readValue(item, 1);
      consumer.acceptItem(item);
    }
  }

  private void readValue(TextFields fields, int index) throws IOException {
    switch (parser.currentToken()) {
      case VALUE_NULL -> fields.setText(index, Kind.NULL, "null");
      case START_ARRAY, START_OBJECT ->
          fields.setText(index, Kind.STRUCTURE, skipStructure().toString());
      case VALUE_STRING -> fields.setText(index, Kind.STRING, parser.getText());
      case VALUE_NUMBER_INT -> {
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            || (parser.getLongValue() == 0 && parser.getText().startsWith("-")))
          fields.setText(index, Kind.LITERAL, parser.getText());
        else fields.setInteger(index, parser.getLongValue());
      }
      default -> fields.setText(index, Kind.LITERAL, parser.getText());
    }
  }

  /** Returns a view of the object or array that starts at the current token. */
  private CharSequence skipStructure() throws IOException {
    int start = getTokenOffset();
    parser.skipChildren();
    return CharBuffer.wrap(text, start, getTokenOffset() + 1);
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getCharOffset();
  }

  /** Omits source locations, which may depend on the record's position in its buffer. */
  private static String describeCause(IOException exception) {
    String message =
        String.valueOf(
            exception instanceof JsonProcessingException jsonException
                ? jsonException.getOriginalMessage()
                : exception.getMessage());
    String cause = message.replaceFirst("(?s) \\([^(]*\\[Source.*", "");
    return cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
  }
}
