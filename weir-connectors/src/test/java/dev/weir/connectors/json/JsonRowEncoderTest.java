package dev.weir.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.RowFormat;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class JsonRowEncoderTest {
  private record Row(long count, double ratio, boolean isValid, String label) {}

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final RowFormat<Row> FORMAT =
      new RowFormat<Row>()
          .withLong("count", Row::count)
          .withDouble("ratio", Row::ratio)
          .withBoolean("is \"valid\"", Row::isValid)
          .withString("label", Row::label);

  @Property(seed = "1")
  void writesOneLineThatParsesToTheSameValues(
      @ForAll long count, @ForAll double ratio, @ForAll boolean isValid, @ForAll String label)
      throws IOException {
    String json = encodeRow(FORMAT, new Row(count, ratio, isValid, label));
    JsonNode parsed = MAPPER.readTree(json);
    assertThat(json).doesNotContain("\n", "\r");
    assertThat(parsed.get("count").longValue()).isEqualTo(count);
    assertThat(parsed.get("ratio").doubleValue()).isEqualTo(ratio);
    assertThat(parsed.get("is \"valid\"").booleanValue()).isEqualTo(isValid);
    assertThat(parsed.get("label").textValue()).isEqualTo(label);
  }

  @Example
  void writesNonFiniteDoublesAsStringsAndEscapesUnpairedSurrogates() {
    assertThat(encodeRow(FORMAT, new Row(Long.MIN_VALUE, Double.NaN, true, "😀\uD800")))
        .isEqualTo(
            """
            {"count":-9223372036854775808,"ratio":"NaN","is \\"valid\\"":true,"label":"😀\\ud800"}\
            """);
  }

  @Property(seed = "1")
  void writesAnySequenceOfSurrogatesExactly(@ForAll List<@IntRange(max = 5) Integer> indexes)
      throws IOException {
    String label =
        indexes.stream()
            .map(index -> "a?\0\\\ude00\ud83d".substring(index, index + 1))
            .collect(joining());
    JsonNode parsed = MAPPER.readTree(encodeRow(FORMAT, new Row(0, 0, true, label)));
    assertThat(parsed.get("label").textValue()).isEqualTo(label);
  }

  @Example
  void writesEmptyObjectForFormatWithoutColumns() {
    assertThat(encodeRow(new RowFormat<>(), "row")).isEqualTo("{}");
  }

  private static <T> String encodeRow(RowFormat<T> format, T row) {
    ByteArrayOutput output = new ByteArrayOutput(0);
    new JsonRowEncoder<>(format).writeRow(row, output);
    return new String(output.toByteArray(), UTF_8);
  }
}
