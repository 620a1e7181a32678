package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.FieldName;
import dev.weir.api.TableChange;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Decodes JSON with a format that is derived from a record. */
class DerivedFormatTest {
  record Order(long id, @Nullable String coupon, @Nullable Instant time) {}

  @Test
  void acceptsNullOnlyForNullableComponent() throws InvalidRecordException {
    assertThat(decodeOrder("{\"id\":1,\"coupon\":null,\"time\":null}"))
        .isEqualTo(new Order(1, null, null));
    assertThat(decodeOrder("{\"id\":1,\"coupon\":\"null\"}").coupon()).isEqualTo("null");
    assertThatThrownBy(() -> decodeOrder("{\"id\":null}")).hasMessage("id is null");
    assertThatThrownBy(() -> decodeOrder("{\"id\":1,\"coupon\":null,\"coupon\":\"A\"}"))
        .hasMessage("coupon is repeated");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-31T08:00:00Z                | 2027-01-31T08:00:00Z
          2027-01-31t08:00:00z                | 2027-01-31T08:00:00Z
          2027-01-31T08:00Z                   | 2027-01-31T08:00:00Z
          2027-01-31T08:00:00,5Z              | 2027-01-31T08:00:00.500Z
          2027-01-31T09:00:00.000+0100        | 2027-01-31T08:00:00Z
          2027-01-31 09:00:00.250000+01:00    | 2027-01-31T08:00:00.250Z
          2027-01-31 08:00:00.123456789+00:00 | 2027-01-31T08:00:00.123456789Z
          2027-01-31 00:00:00.25-08           | 2027-01-31T08:00:00.250Z
          2027-01-31 13:53:28+05:53:28        | 2027-01-31T08:00:00Z
          2027-01-31 07:30 -0030              | 2027-01-31T08:00:00Z
          2027-01-31 08:00:00 UTC             | 2027-01-31T08:00:00Z
          20270131T080000Z                    | 2027-01-31T08:00:00Z
          20270131T133000+0530                | 2027-01-31T08:00:00Z
          """)
  void readsTimeWithOffset(String text, Instant expectedTime) throws InvalidRecordException {
    assertThat(decodeOrder("{\"id\":1,\"time\":\"" + text + "\"}").time()).isEqualTo(expectedTime);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-31 08:00:00",
        "2027-01-31",
        "2027-02-30 08:00:00+00",
        "2027-01-31 08:00:00+19",
        "2027-01-31 08:00:00 CST",
        "2027-01-31 08:00:00 UTC+01",
        "2027-01-31 08:00.5Z",
        "01/02/2027 08:00:00Z",
        "1799078400000"
      })
  void refusesTimeThatIsAmbiguousOrImpossible(String text) {
    assertThatThrownBy(() -> decodeOrder("{\"id\":1,\"time\":\"" + text + "\"}"))
        .hasMessageContaining("time is not a date and a time with an offset");
  }

  record Discount(@Nullable Long discountCents) {}

  record Basket(List<Discount> lineItems) {}

  record Measurement(@FieldName("@temp-°C") float celsius, @FieldName("orderId") Float other) {}

  @Test
  void readsFloatsAndUsesDeclaredFieldNames() throws InvalidRecordException {
    var decoder = new JsonRecordDecoder<>(InputFormat.forRecord(Measurement.class));
    byte[] valid = "{\"@temp-°C\":21.1,\"celsius\":0,\"order_id\":-3}".getBytes(UTF_8);
    byte[] tooLarge = "{\"@temp-°C\":1e39,\"orderId\":0}".getBytes(UTF_8);

    assertThat(decoder.decodeRecord(valid, 0, valid.length)).isEqualTo(new Measurement(21.1f, -3f));
    assertThatThrownBy(() -> decoder.decodeRecord(tooLarge, 0, tooLarge.length))
        .hasMessage("@temp-°C=1.0E39 exceeds the range of float");
    assertThat(RowFormat.forRecord(Measurement.class).columns())
        .extracting(column -> column.name())
        .containsExactly("@temp-°C", "orderId");
  }

  @Test
  void matchesNestedNamesInAnySpelling() throws InvalidRecordException {
    byte[] bytes = "{\"Line Items\":[{\"discountCents\":3}]}".getBytes(UTF_8);
    assertThat(
            new JsonRecordDecoder<>(InputFormat.forRecord(Basket.class))
                .decodeRecord(bytes, 0, bytes.length))
        .isEqualTo(new Basket(List.of(new Discount(3L))));
  }

  @Test
  void matchesKeyFieldOfTableInAnySpelling() throws InvalidRecordException {
    var format =
        TableFormats.createFieldFormat(
            "discountCents", Long.class, InputFormat.forRecord(Discount.class));
    byte[] bytes = "{\"discountCents\":3}".getBytes(UTF_8);
    assertThat(new JsonRecordDecoder<>(format).decodeRecord(bytes, 0, bytes.length))
        .isEqualTo(new TableChange<>(3L, new Discount(3L)));
  }

  @Test
  void matchesOneProtobufNameInAnySpelling() {
    InputFormat<Discount> format = InputFormat.forRecord(Discount.class);
    ProtobufSchema schema =
        new ProtobufSchema().withField(ProtobufSchema.Type.INT64, "discountCents", 1);
    assertThat(format.withProtobufSchema(schema).getProtobufSchema()).contains(schema);
    assertThatThrownBy(
            () ->
                format.withProtobufSchema(
                    schema.withField(ProtobufSchema.Type.INT64, "discount_cents", 2)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("repeats the field discount_cents");
  }

  record Zeros(double number, String text, long integer, List<Double> numbers) {}

  @Test
  void keepsSignOfNegativeZero() throws InvalidRecordException {
    byte[] bytes = "{\"number\":-0,\"text\":-0,\"integer\":-0,\"numbers\":[-0,0]}".getBytes(UTF_8);
    assertThat(
            new JsonRecordDecoder<>(InputFormat.forRecord(Zeros.class))
                .decodeRecord(bytes, 0, bytes.length))
        .isEqualTo(new Zeros(-0.0, "-0", 0, List.of(-0.0, 0.0)));
  }

  sealed interface Transfer {}

  record Deposit(long account, long cents) implements Transfer {}

  record Withdrawal(long cents, long account) implements Transfer {}

  @Test
  void refusesSealedRecordsWithEqualFields() {
    assertThatThrownBy(() -> InputFormat.forSealedInterface(Transfer.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Deposit and Withdrawal both have the fields");
  }

  record Line(@Nullable DayOfWeek day) {}

  record Invoice(Map<String, Line> lines, List<Double> rates) {}

  @Test
  void refusesProtobufFieldOfAnotherType() {
    ProtobufSchema line = new ProtobufSchema().withField(ProtobufSchema.Type.STRING, "day", 1);
    assertThat(createInvoiceFormat(line, ProtobufSchema.Type.FLOAT).getProtobufSchema())
        .isPresent();
    assertThatThrownBy(() -> createInvoiceFormat(line, ProtobufSchema.Type.INT64))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("rates is declared as repeated INT64");
    assertThatThrownBy(
            () ->
                createInvoiceFormat(
                    new ProtobufSchema().withField(ProtobufSchema.Type.INT32, "day", 1),
                    ProtobufSchema.Type.FLOAT))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("day is declared as INT32", "read a Protobuf enum as an int");
  }

  private static InputFormat<Invoice> createInvoiceFormat(
      ProtobufSchema line, ProtobufSchema.Type rateType) {
    return InputFormat.forRecord(Invoice.class)
        .withProtobufSchema(
            new ProtobufSchema()
                .withMapField(ProtobufSchema.Type.STRING, line, "lines", 1)
                .withRepeatedField(rateType, "rates", 2));
  }

  private static Order decodeOrder(String json) throws InvalidRecordException {
    byte[] bytes = json.getBytes(UTF_8);
    return new JsonRecordDecoder<>(InputFormat.forRecord(Order.class))
        .decodeRecord(bytes, 0, bytes.length);
  }
}
