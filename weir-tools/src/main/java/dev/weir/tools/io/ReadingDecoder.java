package dev.weir.tools.io;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * Decodes input records with general-purpose parsers. A failure gives {@link Reading#MALFORMED}.
 */
public final class ReadingDecoder {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern INTEGER = Pattern.compile("[-+]?[0-9]+");
  private static final CSVFormat CSV =
      CSVFormat.RFC4180.builder().setIgnoreSurroundingSpaces(true).get();

  private ReadingDecoder() {}

  static Reading decodeProtobuf(byte[] bytes) {
    long[] values = createAbsentValues();
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        int fieldNumber = WireFormat.getTagFieldNumber(tag);
        if (fieldNumber > 5 || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_VARINT) {
          if (!input.skipField(tag)) return Reading.MALFORMED;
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
    return createReading(values);
  }

  static Reading decodeJson(String text) {
    long[] values = createAbsentValues();
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) return Reading.MALFORMED;
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        int index = Reading.FIELD_NAMES.indexOf(parser.currentName());
        JsonToken token = parser.nextToken();
        if (index < 0) {
          parser.skipChildren();
        } else if (values[index] != Reading.ABSENT) {
          return Reading.MALFORMED;
        } else {
          values[index] =
              markPresent(
                  token == JsonToken.VALUE_NUMBER_INT
                      ? parser.getLongValue()
                      : parseInteger(parser.getText()));
        }
      }
      return parser.nextToken() == null ? createReading(values) : Reading.MALFORMED;
    } catch (IOException | NumberFormatException _) {
      return Reading.MALFORMED;
    }
  }

  /** Returns the decoder of the lines that follow {@code headerLine} in {@code file}. */
  static Function<String, Reading> createCsvDecoder(Path file, String headerLine) {
    List<String> header = parseHeader(headerLine);
    int[] columns =
        Reading.FIELD_NAMES.stream().mapToInt(name -> findColumn(file, header, name)).toArray();
    return line -> {
      List<String> cells = splitCells(line);
      if (cells.size() != header.size()) return Reading.MALFORMED;
      long[] values = createAbsentValues();
      try {
        for (int index = 0; index < values.length; index++) {
          String cell = cells.get(columns[index]);
          if (!cell.isEmpty()) values[index] = markPresent(parseInteger(cell));
        }
      } catch (NumberFormatException _) {
        return Reading.MALFORMED;
      }
      return createReading(values);
    };
  }

  /** Reads a CSV file with the columns {@code feeder_id} and {@code limit_w}. */
  public static Map<Long, Long> readFeederLimits(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    LineFiles.scanLines(file, lines::add);
    List<String> header = parseHeader(lines.isEmpty() ? "" : lines.removeFirst());
    int feederColumn = findColumn(file, header, "feeder_id");
    int limitColumn = findColumn(file, header, "limit_w");
    Map<Long, Long> limits = new HashMap<>();
    for (String line : lines) {
      List<String> cells = splitCells(line);
      try {
        limits.put(parseInteger(cells.get(feederColumn)), parseInteger(cells.get(limitColumn)));
      } catch (NumberFormatException | IndexOutOfBoundsException exception) {
        throw new ConfigurationException(
            "%s has the invalid line: %s".formatted(file, line), exception);
      }
    }
    return limits;
  }

  private static List<String> parseHeader(String line) {
    return splitCells(line).stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
  }

  private static int findColumn(Path file, List<String> header, String name) {
    if (!header.contains(name))
      throw new ConfigurationException(
          "The header of %s lacks the column %s".formatted(file, name));
    return header.indexOf(name);
  }

  /** Returns no cells if the quoting is malformed. */
  private static List<String> splitCells(String line) {
    if (line.indexOf('"') < 0) return Stream.of(line.split(",", -1)).map(String::strip).toList();
    try (CSVParser parser = CSVParser.parse(line, CSV)) {
      return parser.getRecords().getFirst().stream().map(String::strip).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private static long parseInteger(String text) {
    if (!INTEGER.matcher(text).matches()) throw new NumberFormatException(text);
    return Long.parseLong(text);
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
