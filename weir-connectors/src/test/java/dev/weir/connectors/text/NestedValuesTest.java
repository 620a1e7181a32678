package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.Invoice;
import dev.weir.connectors.json.JsonRowEncoder;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes decimals, dates, UUIDs, lists, maps and nested records through JSON, CSV and state. */
class NestedValuesTest {
  record Part(long id) {}

  record Values(
      @Nullable BigDecimal amount,
      @Nullable LocalDate day,
      @Nullable UUID id,
      @Nullable List<Part> parts,
      @Nullable List<@Nullable String> notes,
      @Nullable Map<Long, Long> counts) {}

  private static final InputFormat<Invoice> INPUT = InputFormat.forRecord(Invoice.class);
  private static final RowFormat<Invoice> OUTPUT = RowFormat.forRecord(Invoice.class);

  @Test
  void roundTripsThroughJsonCsvAndState() throws InvalidRecordException {
    JsonRecordDecoder<Invoice> jsonDecoder = new JsonRecordDecoder<>(INPUT);
    CsvRecordDecoder<Invoice> csvDecoder = createCsvDecoder(INPUT);
    Codec<Invoice> codec = Codecs.forRecord(Invoice.class);
    for (Invoice invoice : Invoice.generateInvoices(/* seed= */ 1, 1000)) {
      String cells =
          OUTPUT.columns().stream()
              .map(column -> ((Column.OfString<Invoice>) column).getter().apply(invoice))
              .map(text -> '"' + text.replace("\"", "\"\"") + '"')
              .collect(Collectors.joining(","));
      ByteArrayOutput state = new ByteArrayOutput(0);
      codec.writeValue(invoice, state);

      assertThat(decodeText(jsonDecoder, encodeRow(OUTPUT, invoice))).isEqualTo(invoice);
      assertThat(decodeText(csvDecoder, cells)).isEqualTo(invoice);
      Invoice restored = codec.readValue(new ByteArrayInput(state.toByteArray()));
      assertThat(restored).isEqualTo(invoice);
      assertThat(restored.taxes()).containsExactlyEntriesOf(invoice.taxes());
    }
  }

  /** The parser reads a long text in pieces, which must not shift a nested value's offsets. */
  @Test
  void readsNestedValuesOfLongRecord() throws InvalidRecordException {
    Values values =
        decodeValues(
            "{ 'notes' : [ '%s' , null ] , 'parts' : [ %s ] }"
                .formatted(
                    "é".repeat(40_000),
                    String.join(" , ", Collections.nCopies(9000, "{ 'id' : 7 }"))));
    assertThat(values.notes()).containsExactly("é".repeat(40_000), null);
    assertThat(values.parts()).hasSize(9000).containsOnly(new Part(7));
  }

  @Test
  void writesExactNumbersAndSortedMaps() {
    record Row(
        BigDecimal amount, LocalDate day, Map<Integer, List<Double>> rates, List<String> notes) {}
    Map<Integer, List<Double>> rates = new LinkedHashMap<>();
    rates.put(2, List.of(-0.0, Double.NaN));
    rates.put(1, null);
    Row row =
        new Row(
            new BigDecimal("1.50E-7"),
            LocalDate.of(2027, 1, 31),
            rates,
            Arrays.asList("\0\ud83d", null));

    assertThat(encodeRow(RowFormat.forRecord(Row.class), row))
        .isEqualTo(
            "{'amount':0.000000150,'day':'2027-01-31','rates':{'1':null,'2':[-0.0,'NaN']},'notes':['\\u0000\\ud83d',null]}"
                .replace('\'', '"'));
  }

  @Test
  void refusesOutputThatHasNoExactText() {
    record Row(BigDecimal amount, Map<String, Long> counts) {}
    RowFormat<Row> format = RowFormat.forRecord(Row.class);
    assertThatThrownBy(() -> encodeRow(format, new Row(new BigDecimal("1e999999999"), Map.of())))
        .hasMessageContainingAll("Row.amount", "scale=-999999999", "1000 digits");
    assertThatThrownBy(
            () -> encodeRow(format, new Row(BigDecimal.ONE, Collections.singletonMap(null, 1L))))
        .hasMessageContaining("Row.counts has a null map key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'amount':1e999999999}            | amount has more than 1000 digits
          {'amount':0e-999999999}           | amount has more than 1000 digits
          {'amount':'1e99999999999'}        | amount has more than 1000 digits
          {'amount':1e1000}                 | amount has more than 1000 digits
          {'amount':'1,50'}                 | amount is not a decimal number
          {'amount':'١٢'}                   | amount is not a decimal number
          {'amount':[1]}                    | amount is an array
          {'day':'2027-02-30'}              | day is not an ISO 8601 date
          {'day':'2027-01-31T00:00:00Z'}    | day is not an ISO 8601 date
          {'id':'1-1-1-1-1'}                | id is not a UUID
          {'parts':{'id':1}}                | is not a JSON array
          {'parts':'[]'}                    | is not a JSON array
          {'parts':[{'id':1},{}]}           | parts[1]: element: id is absent
          {'parts':[{'id':1,'id':2}]}       | parts[0]: id is repeated
          {'parts':[null]}                  | parts[0]: element is null
          {'counts':{'1':1,'01':2}}         | counts[1]: key is repeated
          {'counts':{'a':1}}                | counts[0]: key='a' is not an integer
          """)
  void rejectsInvalidValue(String json, String expectedDetail) {
    assertThatThrownBy(() -> decodeValues(json))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedDetail);
  }

  @Test
  void rejectsValuesBeyondTheLimits() throws InvalidRecordException {
    assertThat(decodeValues("{'amount':1e999}").amount()).isEqualTo(new BigDecimal("1e999"));
    assertThatThrownBy(() -> decodeValues("{'amount':'%s'}".formatted("9".repeat(1_000_000))))
        .hasMessageContaining("amount has more than 1000 digits");
    CsvRecordDecoder<Values> decoder = createCsvDecoder(InputFormat.forRecord(Values.class));
    assertThatThrownBy(() -> decodeText(decoder, ",,,%s,,".formatted("[".repeat(100_000))))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContainingAll("parts is malformed JSON", "nesting depth");
    assertThatThrownBy(() -> decodeText(decoder, ",,,[,,"))
        .hasMessageContaining("parts is malformed JSON");
    assertThatThrownBy(() -> decodeText(decoder, ",,,[] [],,"))
        .hasMessageContaining("parts has content after");
  }

  private static <T> CsvRecordDecoder<T> createCsvDecoder(InputFormat<T> format) {
    return new CsvRecordDecoder<>(
        format,
        new CsvHeader(',', IntStream.range(0, format.getFieldNames().size()).boxed().toList()));
  }

  private static Values decodeValues(String json) throws InvalidRecordException {
    return decodeText(
        new JsonRecordDecoder<>(InputFormat.forRecord(Values.class)), json.replace('\'', '"'));
  }

  private static <T> T decodeText(RecordDecoder<T> decoder, String text)
      throws InvalidRecordException {
    byte[] bytes = text.getBytes(UTF_8);
    return decoder.decodeRecord(bytes, 0, bytes.length);
  }

  private static <T> String encodeRow(RowFormat<T> format, T row) {
    ByteArrayOutput output = new ByteArrayOutput(0);
    new JsonRowEncoder<>(format).writeRow(row, output);
    return new String(output.toByteArray(), UTF_8);
  }
}
