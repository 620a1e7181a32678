package dev.weir.tools.io;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes input records with general-purpose parsers. A failure gives {@link Reading#MALFORMED}.
 */
public final class ReadingDecoder {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(64).build())
          .build();
  private static final FieldNames FIELD_NAMES = new FieldNames(Reading.FIELD_NAMES);
  private static final Pattern INTEGER = Pattern.compile("([-+]?[0-9]+)(\\.0+)?");

  /** In text, {@code 24.000} is 24,000 in some locales. */
  private static final Pattern GROUPED_THOUSANDS = Pattern.compile("[-+]?[1-9][0-9]{0,2}\\.000");

  /** A floating-point number of this magnitude may have lost digits. */
  private static final long INEXACT_MAGNITUDE = 1L << 53;

  private final FieldNames heartbeatFields;

  /** {@code heartbeatFields} are the names or Protobuf numbers that a heartbeat may also have. */
  public ReadingDecoder(List<String> heartbeatFields) {
    this.heartbeatFields = new FieldNames(heartbeatFields);
  }

  Reading decodeProtobuf(byte[] bytes) {
    long[] values = createAbsentValues();
    boolean mayBeHeartbeat = true;
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        int fieldNumber = WireFormat.getTagFieldNumber(tag);
        if (fieldNumber > 5 || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_VARINT) {
          if (!input.skipField(tag)) return Reading.MALFORMED;
          mayBeHeartbeat &= heartbeatFields.findIndex(Integer.toString(fieldNumber)) >= 0;
        } else if (fieldNumber == 5) {
          values[4] = markPresent(input.readSInt64());
        } else {
          long value = input.readInt64();
          values[fieldNumber - 1] = value == 0 ? Reading.ABSENT : markPresent(value);
        }
      }
    } catch (IOException _) {
      return Reading.MALFORMED;
    }
    return mayBeHeartbeat || values[0] != Reading.ABSENT
        ? createReading(values)
        : Reading.MALFORMED;
  }

  Reading decodeJson(byte[] bytes) {
    if (bytes.length > LineFiles.MAX_RECORD_BYTES) return Reading.MALFORMED;
    try {
      return decodeJson(
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException _) {
      return Reading.MALFORMED;
    }
  }

  Reading decodeJson(String text) {
    if (LineFiles.hasMalformedBytes(text)) return Reading.MALFORMED;
    long[] values = createAbsentValues();
    boolean mayBeHeartbeat = true;
    try (JsonParser parser = JSON.createParser(LineFiles.removeByteOrderMark(text))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) return Reading.MALFORMED;
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        int index = FIELD_NAMES.findIndex(parser.currentName());
        JsonToken token = parser.nextToken();
        if (index < 0) {
          mayBeHeartbeat &= heartbeatFields.findIndex(parser.currentName()) >= 0;
          mayBeHeartbeat &= !containsReadingField(parser);
        } else if (values[index] != Reading.ABSENT) {
          return Reading.MALFORMED;
        } else {
          values[index] =
              markPresent(
                  switch (token) {
                    case VALUE_NUMBER_INT -> parser.getLongValue();
                    case VALUE_NUMBER_FLOAT -> parseNumber(parser.getText());
                    default -> parseText(parser.getText());
                  });
        }
      }
      // Without a meter_id it is a heartbeat at most.
      if (!mayBeHeartbeat && values[0] == Reading.ABSENT) return Reading.MALFORMED;
      return parser.nextToken() == null ? createReading(values) : Reading.MALFORMED;
    } catch (IOException | NumberFormatException _) {
      return Reading.MALFORMED;
    }
  }

  /** Skips the current value. */
  private static boolean containsReadingField(JsonParser parser) throws IOException {
    boolean isFound = false;
    for (int depth = parser.currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
      JsonToken token = parser.nextToken();
      if (token.isStructStart()) depth++;
      else if (token.isStructEnd()) depth--;
      else if (token == JsonToken.FIELD_NAME) {
        int index = FIELD_NAMES.findIndex(parser.currentName());
        isFound |= index >= 0 && !Reading.FIELD_NAMES.get(index).equals("received_at");
      }
    }
    return isFound;
  }

  /** Decodes cells that are in the order of {@link Reading#FIELD_NAMES}, or are missing. */
  static Reading decodeCells(List<String> cells) {
    long[] values = createAbsentValues();
    try {
      for (int index = 0; index < cells.size(); index++) {
        if (!cells.get(index).isEmpty()) values[index] = markPresent(parseText(cells.get(index)));
      }
    } catch (NumberFormatException _) {
      return Reading.MALFORMED;
    }
    return createReading(values);
  }

  /** Reads a CSV file with the columns {@code feeder_id} and {@code limit_w}. */
  public static Map<Long, Long> readFeederLimits(Path file) throws IOException {
    Map<Long, Long> limits = new HashMap<>();
    CsvScanner.scanFile(
        file,
        List.of("feeder_id", "limit_w"),
        /* rejectsAppendedHeaders= */ true,
        cells -> {
          if (cells.equals(List.of("", ""))) return;
          try {
            limits.put(parseText(cells.get(0)), parseText(cells.get(1)));
          } catch (NumberFormatException | IndexOutOfBoundsException exception) {
            throw new ConfigurationException(
                "%s has a malformed row after %d valid ones: %s"
                    .formatted(file, limits.size(), cells),
                exception);
          }
        });
    return limits;
  }

  /** Parses a CSV cell or a JSON string. */
  private static long parseText(String text) {
    if (text.endsWith(".000") && GROUPED_THOUSANDS.matcher(text).matches())
      throw new NumberFormatException(text);
    return parseNumber(text);
  }

  private static long parseNumber(String text) {
    Matcher matcher = INTEGER.matcher(text);
    if (!matcher.matches()) throw new NumberFormatException(text);
    long value = Long.parseLong(matcher.group(1));
    if (matcher.group(2) != null && (value >= INEXACT_MAGNITUDE || value <= -INEXACT_MAGNITUDE))
      throw new NumberFormatException(text);
    return value;
  }

  /**
   * Replaces a value that equals {@link Reading#ABSENT} by one that is just as far out of range.
   */
  private static long markPresent(long value) {
    return value == Reading.ABSENT ? value + 1 : value;
  }

  private static long[] createAbsentValues() {
    return new long[] {
      Reading.ABSENT, Reading.ABSENT, Reading.ABSENT, Reading.ABSENT, Reading.ABSENT
    };
  }

  private static Reading createReading(long[] values) {
    return new Reading(values[0], values[1], values[2], values[3], values[4]);
  }
}
