package dev.weir.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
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
    new GenericDatumWriter<GenericRecord>(WRITER_SCHEMA).write(record, encoder);
    encoder.flush();
    return output.toByteArray();
  }

  private static Schema parseSchema(String json) {
    return new Schema.Parser().parse(json.replace('\'', '"'));
  }
}
