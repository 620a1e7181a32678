package dev.weir.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroRecordDecoder.Selection;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AvroUnitsTest {
  /** The number 2500. */
  private static final String NUMBER_HEX = "8827";

  record View(long time) {}

  record Visit(List<View> views) {}

  /** Each case is read from a field, from a union, and from a record in an array. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # written          | listed                            | declared         | result
          timestamp-micros   | timestamp-micros                  | ''               | 2500
          timestamp-micros   | timestamp-millis                  | ''               | halt
          timestamp-millis   | timestamp-millis timestamp-micros | ''               | halt
          timestamp-millis   | none                              | ''               | halt
          none               | timestamp-micros                  | ''               | halt
          date               | timestamp-millis                  | ''               | halt
          scale-2            | scale-3                           | ''               | halt
          MicroTimestamp     | Timestamp                         | ''               | halt
          none               | ''                                | ''               | 2500
          timestamp-millis   | ''                                | ''               | 2500
          timestamp-micros   | ''                                | ''               | halt
          date               | ''                                | ''               | halt
          timestamp-micros   | timestamp-millis                  | timestamp-millis | 2
          timestamp-millis   | ''                                | timestamp-nanos  | 2500000000
          none               | timestamp-micros                  | timestamp-micros | 2500
          date               | ''                                | date             | 2500
          date               | ''                                | timestamp-millis | halt
          time-millis        | ''                                | timestamp-millis | halt
          """)
  void readsNumberInOneUnitOrHalts(
      String writtenUnit, String listedUnits, String declaredUnit, String expectedResult) {
    String view = "{'type':'record','name':'View','fields':[{'name':'Time','type':%s}]}";
    String visit =
        "{'type':'record','name':'Visit','fields':[{'name':'views','type':{'type':'array','items':%s}}]}"
            .formatted(view);
    record Layout(String template, String hex, Class<? extends Record> type, String path) {}
    for (Layout layout :
        List.of(
            new Layout(view, NUMBER_HEX, View.class, "time"),
            new Layout(view.formatted("['null',%s]"), "02" + NUMBER_HEX, View.class, "time"),
            new Layout(visit, "02" + NUMBER_HEX + "00", Visit.class, "views.time"))) {
      AvroUnits units =
          new AvroUnits(
              declaredUnit.isEmpty() ? Map.of() : Map.of(layout.path(), declaredUnit),
              Stream.of(listedUnits.split(" ", -1))
                  .filter(unit -> !unit.isEmpty())
                  .map(unit -> parseSchema(layout.template().formatted(formatType(unit))))
                  .toList());
      Schema schema = parseSchema(layout.template().formatted(formatType(writtenUnit)));
      assertThat(decodeHex(layout.type(), schema, units, layout.hex()))
          .as(layout.template())
          .contains(
              expectedResult.equals("halt")
                  ? List.of("halt: ", layout.path(), writtenUnit, "avro-units")
                  : List.of("time=" + expectedResult + "]"));
    }
  }

  @Test
  void readsInstantAndDecimalInTheirOwnUnits() {
    record Time(Instant value) {}
    record Amount(BigDecimal value) {}
    Schema millis = parseSchema(formatType("timestamp-millis"));
    assertThat(
            decodeHex(
                Time.class,
                parseSchema(formatType("timestamp-micros")),
                new AvroUnits(Map.of(), List.of(millis)),
                NUMBER_HEX))
        .contains("1970-01-01T00:00:00.002500Z");

    String decimal = "{'type':'bytes','logicalType':'decimal','precision':9,'scale':%d}";
    Schema cents = parseSchema(decimal.formatted(2));
    AvroUnits units = new AvroUnits(Map.of(), List.of(parseSchema(decimal.formatted(1))));
    assertThat(decodeHex(Amount.class, cents, units, "027d")).contains("value=1.25");
    units = new AvroUnits(Map.of(), List.of(parseSchema("'long'")));
    assertThat(decodeHex(Amount.class, cents, units, "027d")).startsWith("halt");
  }

  private static String formatType(String unit) {
    if (unit.equals("none")) return "'long'";
    if (unit.endsWith("Timestamp")) return "{'type':'long','connect.name':'%s'}".formatted(unit);
    if (unit.startsWith("scale-"))
      return "{'type':'long','logicalType':'decimal','scale':%s}".formatted(unit.substring(6));
    boolean isInt = unit.equals("date") || unit.equals("time-millis");
    return "{'type':'%s','logicalType':'%s'}".formatted(isInt ? "int" : "long", unit);
  }

  private static Schema parseSchema(String text) {
    return new Schema.Parser().parse(text.replace('\'', '"'));
  }

  private static <T extends Record> String decodeHex(
      Class<T> type, Schema schema, AvroUnits units, String hex) {
    byte[] bytes = HexFormat.of().parseHex(hex);
    try {
      return new AvroRecordDecoder<>(
              schema, _ -> new Selection<>(InputFormat.forRecord(type), units))
          .decodeRecord(bytes, 0, bytes.length)
          .toString();
    } catch (InvalidRecordException exception) {
      return "invalid: " + exception.getMessage();
    } catch (AmbiguousRecordException exception) {
      return "halt: " + exception.getMessage();
    }
  }
}
