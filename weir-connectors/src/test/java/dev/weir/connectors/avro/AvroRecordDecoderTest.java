package dev.weir.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AvroRecordDecoderTest {
  enum Unit {
    KWH,
    WH
  }

  record Reading(
      long meterId,
      double energy,
      Unit unit,
      boolean isEstimated,
      @Nullable String note,
      @Nullable Long addedField) {}

  record Text(String text) {}

  record Time(Instant time) {}

  /** Has another order, other names, narrower types and more fields than {@link Reading}. */
  private static final Schema WRITER_SCHEMA =
      parseSchema(
          """
          {'type': 'record', 'name': 'Reading', 'fields': [
            {'name': 'tags', 'type': {'type': 'map', 'values': ['null', 'double', 'bytes']}},
            {'name': 'unit', 'type': {'type': 'enum', 'name': 'Unit', 'symbols': ['WH', 'KWH']}},
            {'name': 'parts', 'type': {'type': 'array', 'items': {
              'type': 'record', 'name': 'Part', 'fields': [
                {'name': 'a', 'type': 'float'}, {'name': 'b', 'type': 'boolean'},
                {'name': 'c', 'type': {'type': 'fixed', 'name': 'Id', 'size': 3}},
                {'name': 'd', 'type': 'Unit'}, {'name': 'e', 'type': 'long'}]}}},
            {'name': 'note', 'type': ['null', 'string']},
            {'name': 'consumption', 'aliases': ['energy'], 'type': 'float'},
            {'name': 'is_estimated', 'type': 'boolean'},
            {'name': 'meterId', 'type': 'int'}]}""");

  private final AvroRecordDecoder<Reading> decoder =
      new AvroRecordDecoder<>(InputFormat.forRecord(Reading.class), WRITER_SCHEMA);

  @Test
  void resolvesWhatTheLibraryWrites() throws Exception {
    for (Object datum : new RandomData(WRITER_SCHEMA, 500, /* seed= */ 19L)) {
      GenericRecord record = (GenericRecord) datum;
      Reading expected =
          new Reading(
              (Integer) record.get("meterId"),
              (Float) record.get("consumption"),
              Unit.valueOf(record.get("unit").toString()),
              (Boolean) record.get("is_estimated"),
              record.get("note") == null ? null : record.get("note").toString(),
              null);
      for (boolean hasBlockSizes : new boolean[] {false, true}) {
        byte[] bytes = encodeRecord(record, hasBlockSizes);
        assertThat(decoder.decodeRecord(bytes, 0, bytes.length)).isEqualTo(expected);
      }
    }
  }

  record Part(double a, Unit d, long e) {}

  record Nested(Part part, List<List<Part>> parts, Map<String, @Nullable Long> tags, long last) {}

  @Test
  void readsNestedValuesThatTheLibraryWritesAndSurvivesTheirCorruption() throws Exception {
    Schema schema =
        parseSchema(
            """
            {'type': 'record', 'name': 'Nested', 'fields': [
              {'name': 'part', 'type': {'type': 'record', 'name': 'Part', 'fields': [
                {'name': 'e', 'type': 'long'}, {'name': 'unknown', 'type': 'string'}, {'name': 'a', 'type': 'float'},
                {'name': 'd', 'type': {'type': 'enum', 'name': 'Unit', 'symbols': ['WH', 'KWH']}}]}},
              {'name': 'parts', 'type': {'type': 'array', 'items': {'type': 'array', 'items': 'Part'}}},
              {'name': 'tags', 'type': {'type': 'map', 'values': ['null', 'long']}},
              {'name': 'last', 'type': 'long'}]}""");
    var nestedDecoder = new AvroRecordDecoder<>(InputFormat.forRecord(Nested.class), schema);
    Random random = new Random(21);
    int rejectedCount = 0;
    for (Object datum : new RandomData(schema, 500, /* seed= */ 21L)) {
      GenericRecord record = (GenericRecord) datum;
      List<List<Part>> parts = new ArrayList<>();
      for (Object list : (List<?>) record.get("parts"))
        parts.add(((List<?>) list).stream().map(AvroRecordDecoderTest::convertPart).toList());
      Map<String, Long> tags = new HashMap<>();
      ((Map<?, ?>) record.get("tags"))
          .forEach((key, value) -> tags.put(key.toString(), (Long) value));
      byte[] bytes = encodeRecord(record, random.nextBoolean());
      byte[] padded = new byte[bytes.length + 8];
      System.arraycopy(bytes, 0, padded, 5, bytes.length);

      assertThat(nestedDecoder.decodeRecord(padded, 5, bytes.length))
          .isEqualTo(
              new Nested(convertPart(record.get("part")), parts, tags, (Long) record.get("last")));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        var _ = nestedDecoder.decodeRecord(bytes, 0, bytes.length);
      } catch (InvalidRecordException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(100);
  }

  private static Part convertPart(Object datum) {
    GenericRecord part = (GenericRecord) datum;
    return new Part(
        (Float) part.get("a"), Unit.valueOf(part.get("d").toString()), (Long) part.get("e"));
  }

  @Test
  void readsLogicalTypesAndRefusesValuesBeyondTheLimits() throws Exception {
    record Amount(BigDecimal amount) {}
    record Day(LocalDate day) {}
    record Id(UUID id) {}
    record Nulls(List<@Nullable Long> values) {}
    String decimal =
        "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 999999999, 'scale': %d}";

    assertThat(decodeHex(Amount.class, decimal.formatted(2), "04ff06").amount())
        .isEqualTo(new BigDecimal("-2.50"));
    assertThat(decodeHex(Day.class, "{'type': 'int', 'logicalType': 'date'}", "03").day())
        .isEqualTo(LocalDate.ofEpochDay(-2));
    assertThat(
            decodeHex(
                    Id.class,
                    "{'type': 'fixed', 'name': 'Id', 'size': 16, 'logicalType': 'uuid'}",
                    "%016x%016x".formatted(1, 2))
                .id())
        .isEqualTo(new UUID(1, 2));
    assertThatThrownBy(() -> decodeHex(Amount.class, decimal.formatted(999_999_999), "0201"))
        .hasMessageContaining("amount has more than 1000 digits");
    // One block of 2^34 nulls, which states a size of 0 bytes.
    assertThatThrownBy(
            () -> decodeHex(Nulls.class, "{'type': 'array', 'items': 'null'}", "ffffffff7f0000"))
        .hasMessageContaining("too many items");
  }

  @Test
  void rejectsTruncatedDataAndSurvivesCorruptData() throws Exception {
    Random random = new Random(19);
    int rejectedCount = 0;
    for (Object datum : new RandomData(WRITER_SCHEMA, 2_000, /* seed= */ 20L)) {
      byte[] bytes = encodeRecord((GenericRecord) datum, random.nextBoolean());
      int length = random.nextInt(bytes.length);
      assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, length))
          .isInstanceOf(InvalidRecordException.class);
      Arrays.fill(bytes, length, Math.min(bytes.length, length + random.nextInt(9)), (byte) -2);
      try {
        decoder.decodeRecord(bytes, 0, bytes.length);
      } catch (InvalidRecordException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'type': 'long', 'logicalType': 'timestamp-millis'} | d00f | 1970-01-01T00:00:01Z
          {'type': 'long', 'logicalType': 'timestamp-micros'} | d00f | 1970-01-01T00:00:00.001Z
          {'type': 'int', 'logicalType': 'date'}              | 02   | 1970-01-02
          {'type': 'bytes', 'logicalType': 'decimal', 'precision': 4, 'scale': 2} | 04fe0c | -5.00
          ['null', 'string']                                  | 020261 | a
          """)
  void spellsLogicalTypesAsText(String schema, String hex, String expectedText) throws Exception {
    assertThat(decodeHex(Text.class, schema, hex)).isEqualTo(new Text(expectedText));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'string'                           | feffffff0f   | a length of 2147483647
          'string'                           | 02ff         | text is not valid UTF-8
          'string'                           | 026100       | bytes follow its end
          'double'                           | 0000000000000000 | text has the Avro type double
          ['null', 'string']                 | 00           | text is null
          ['null', 'string']                 | 04           | of size 2 has index 2
          {'type': 'array', 'items': 'null'} | feffffff7f00 | too many items
          {'type': 'record', 'name': 'R', 'fields': [{'name': 'next', 'type': 'R'}]} | 00 | 64 levels
          {'type': 'record', 'name': 'R', 'fields': [{'name': 'a', 'type': 'int'}]} | 00 | text is not in the writer's schema
          """)
  void namesTheCauseOfARejection(String schema, String hex, String expectedText) {
    assertThatThrownBy(() -> decodeHex(Text.class, schema, hex))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedText);
  }

  /** The bytes of 125.94 with a scale of 2 are the text "12". */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type': 'bytes', 'logicalType': 'decimal', 'scale': 2}",
        "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': '2'}",
        "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 1, 'scale': 2}",
        "{'type': 'bytes', 'logicalType': 'big-decimal'}",
        "'bytes'"
      })
  void readsNoDecimalFromBytesWithoutValidScale(String schema) {
    assertThatThrownBy(() -> decodeHex(Total.class, schema, "043132"))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("decimal");
    if (!schema.contains("decimal")) return;
    assertThatThrownBy(() -> decodeHex(Text.class, schema, "043132"))
        .hasMessageContaining("unreadable Avro decimal type");
  }

  record Total(BigDecimal total) {}

  record Sparse(@Nullable Long field0) {}

  record SparseList(List<Sparse> items) {}

  /** Each field is a union of one byte. */
  @Test
  void readsLargeArrayOfNullFields() throws Exception {
    String fields =
        IntStream.range(0, 21)
            .mapToObj(index -> "{'name': 'field" + index + "', 'type': ['null', 'long']}")
            .collect(Collectors.joining(","));
    String schema =
        "{'type': 'array', 'items': {'type': 'record', 'name': 'R', 'fields': [" + fields + "]}}";
    String countOf32768 = "808004";
    assertThat(
            decodeHex(SparseList.class, schema, countOf32768 + "00".repeat(21 * 32768 + 1)).items())
        .hasSize(32768);
  }

  record Charge(long cents) {}

  record Order(Charge charge) {}

  record Invoice(List<Charge> charges) {}

  @Test
  void rejectsOtherBranchOfNestedUnion() throws Exception {
    String refund = formatPaymentSchema("Refund", "reason");
    String union = "[%s,%s]".formatted(formatPaymentSchema("Charge", "reason"), refund);
    String order = "{'type':'record','name':'Order','fields':[{'name':'charge','type':%s}]}";
    Order expected = new Order(new Charge(1));
    assertThat(decodeHex(Order.class, order.formatted(union), "000200")).isEqualTo(expected);
    assertThat(decodeHex(Order.class, order.formatted("['null'," + refund + "]"), "020200"))
        .as("no branch has the name of the component's class")
        .isEqualTo(expected);
    assertThatThrownBy(() -> decodeHex(Order.class, order.formatted(union), "020200"))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("another branch");
    assertThatThrownBy(
            () -> decodeHex(Invoice.class, "{'type':'array','items':" + union + "}", "0202020000"))
        .hasMessageContaining("another branch");
  }

  private static String formatPaymentSchema(String name, String optionalFieldName) {
    return """
        {'type': 'record', 'name': 'acme.%s', 'fields': [
          {'name': 'cents', 'type': 'long'}, {'name': '%s', 'type': ['null', 'string']}]}"""
        .formatted(name, optionalFieldName);
  }

  record Price(double price) {}

  @Test
  void readsDecimalAsDouble() throws Exception {
    String schema = "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2}";
    assertThat(decodeHex(Price.class, schema, "043132")).isEqualTo(new Price(125.94));
  }

  @Test
  void readsATimestampAsAnInstant() throws Exception {
    assertThat(decodeHex(Time.class, "{'type': 'long', 'logicalType': 'timestamp-micros'}", "01"))
        .isEqualTo(new Time(Instant.EPOCH.minusNanos(1_000)));
  }

  private static <T extends Record> T decodeHex(Class<T> type, String schema, String hex)
      throws InvalidRecordException {
    byte[] bytes = HexFormat.of().parseHex(hex);
    return new AvroRecordDecoder<>(InputFormat.forRecord(type), parseSchema(schema))
        .decodeRecord(bytes, 0, bytes.length);
  }

  private static byte[] encodeRecord(GenericRecord record, boolean hasBlockSizes)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BinaryEncoder encoder =
        hasBlockSizes
            ? EncoderFactory.get().blockingBinaryEncoder(output, null)
            : EncoderFactory.get().binaryEncoder(output, null);
    new GenericDatumWriter<GenericRecord>(record.getSchema()).write(record, encoder);
    encoder.flush();
    return output.toByteArray();
  }

  private static Schema parseSchema(String json) {
    return new Schema.Parser().parse(json.replace('\'', '"'));
  }
}
