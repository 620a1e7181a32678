package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.read.StateJson;
import dev.weir.state.StateEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EntryJsonTest {
  record Sample(BigDecimal price, double ratio, Instant time, List<String> texts) {}

  record Point(int x) {}

  record Ratio(float value) {}

  record PointMap(Map<Point, Long> countsByPoint) {}

  private static final Codec<Long> OWN_CODEC =
      Codecs.createCodec(
          "own/1", (value, output) -> output.writeVarLong(value), BinaryInput::readVarLong);

  @Test
  void writesDerivedTypesAsJson() throws IOException {
    for (double ratio : new double[] {0.1, -0.0, Double.NaN, Double.MIN_VALUE}) {
      Sample sample =
          new Sample(
              new BigDecimal("12345678901234567890.100"),
              ratio,
              Instant.ofEpochSecond(1, 5),
              List.of("a\n\"", "\uD83D\uDE00", ""));
      assertThat(checkRoundTrip(sample, Codecs.forRecord(Sample.class)))
          .contains("\"price\":12345678901234567890.100")
          .doesNotContain("base64");
    }
  }

  @Test
  void writesBase64WhereJsonWouldLoseData() throws IOException {
    assertThat(checkRoundTrip(5L, OWN_CODEC)).contains("value_base64", "\"value_text\":\"5\"");
    assertThat(
            checkRoundTrip(
                new PointMap(Map.of(new Point(1), 2L)), Codecs.forRecord(PointMap.class)))
        .contains("value_base64");
  }

  @Test
  void keepsFloatThatRoundsDifferentlyThroughDouble() throws IOException {
    assertThat(checkRoundTrip(new Ratio(7.038531E-26f), Codecs.forRecord(Ratio.class)))
        .contains("7.038531E-26")
        .doesNotContain("base64");
  }

  @Test
  void writesStoredBytesIfLaterCodeHasOtherTypes() throws IOException {
    Codec<Point> savedCodec = Codecs.forRecord(Point.class);
    EntryJson json = createJson(Codecs.forRecord(Ratio.class), savedCodec.getSchema(), "long");
    StateEntry entry =
        new StateEntry(
            "s", encodeValue(1L, Codecs.LONG), null, null, encodeValue(new Point(1), savedCodec));

    assertThat(writeRow(entry, json))
        .contains("key_base64", "value_base64")
        .doesNotContain("_text");
  }

  @Test
  void refusesRowsThatTheJobCouldNotRead() {
    for (String fields :
        List.of(
            "\"value\":{\"x\":null}",
            "\"value\":{}",
            "\"value\":null",
            "\"value\":{\"x\":1},\"time\":5",
            "\"value_base64\":\"\""))
      assertThatThrownBy(
              () ->
                  createJson(Codecs.forRecord(Point.class))
                      .parseEntry("{\"state\":\"s\",\"key\":\"k\",%s}".formatted(fields)))
          .as(fields)
          .isInstanceOfAny(IOException.class, IllegalArgumentException.class);
  }

  /** Returns the row of {@code value}. */
  private static <T> String checkRoundTrip(T value, Codec<T> codec) throws IOException {
    StateEntry entry =
        new StateEntry("s", encodeValue("k", Codecs.STRING), null, null, encodeValue(value, codec));
    String row = writeRow(entry, createJson(codec));
    assertThat(row).hasLineCount(1);
    assertThat(createJson(codec).parseEntry(row)).usingRecursiveComparison().isEqualTo(entry);
    return row;
  }

  private static String writeRow(StateEntry entry, EntryJson json) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = StateJson.createGenerator(output)) {
      json.writeEntry(entry, generator);
    }
    return output.toString(UTF_8);
  }

  private static EntryJson createJson(Codec<?> codec) {
    return createJson(codec, codec.getSchema(), "string");
  }

  private static EntryJson createJson(Codec<?> codec, String savedSchema, String savedKeySchema) {
    KeyedNode<String, String, String> function =
        new KeyedNode<>(
            "function",
            List.of(),
            new Partitioning<>(key -> key, Codecs.STRING, Codecs.STRING),
            registry -> {
              var _ = registry.declareValueState("s", codec);
              return (_, _) -> {};
            },
            /* ignoresOrder= */ false);
    return new EntryJson(
        function,
        new JobShape.OperatorShape(
            savedKeySchema,
            Map.of("s", new JobShape.StateShape("value", savedSchema, null)),
            Map.of()));
  }

  private static <T> byte[] encodeValue(T value, Codec<T> codec) {
    ByteArrayOutput output = new ByteArrayOutput(16);
    codec.writeValue(value, output);
    return output.toByteArray();
  }
}
