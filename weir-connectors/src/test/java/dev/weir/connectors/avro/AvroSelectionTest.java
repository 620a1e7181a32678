package dev.weir.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroSelection.Rule;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AvroSelectionTest {
  sealed interface Payment permits Charge, Refund, Reversal, Transfer {}

  record Charge(long cents) implements Payment {}

  record Refund(long cents, @Nullable Long reason) implements Payment {}

  record Reversal(long cents, long original, @Nullable Long note) implements Payment {}

  record Transfer(long cents, long account, long bank) implements Payment {}

  private static final InputFormat<Payment> FORMAT = InputFormat.forSealedInterface(Payment.class);

  /** The writer's record has {@code fields}, of which those with a minus sign are null. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # name   | fields                 | default  | by name  | by fields
          # The name and the fields agree.
          Charge   | cents                  | Charge   | Charge   | Charge
          Charge   | cents -reason -original | Charge  | Charge   | Charge
          Charge   | cents unknown          | Charge   | Charge   | Charge
          Refund   | cents reason           | Refund   | Refund   | Refund
          Reversal | cents original -note   | Reversal | Reversal | Reversal
          # An absent optional field does not contradict the name.
          Refund   | cents -reason          | Refund   | Refund   | Charge
          Refund   | cents                  | Refund   | Refund   | Charge
          # The value has a field of another record.
          Charge   | cents reason           | halt     | Charge   | Refund
          Charge   | cents original         | halt     | Charge   | Reversal
          Charge   | cents account bank     | halt     | Charge   | Transfer
          Refund   | cents -reason original | halt     | Refund   | Reversal
          Charge   | cents -original note   | halt     | Charge   | invalid
          Charge   | cents account -bank    | halt     | Charge   | invalid
          Charge   | cents reason original  | halt     | Charge   | invalid
          Refund   | cents reason original  | halt     | Refund   | invalid
          # The schema cannot hold that record.
          Charge   | cents note             | Charge   | Charge   | invalid
          Charge   | cents note account     | Charge   | Charge   | invalid
          # The value lacks a required field, and is valid as another record.
          Reversal | cents -original -note  | halt     | invalid  | Charge
          Reversal | cents                  | halt     | invalid  | Charge
          Reversal | cents -original reason | halt     | invalid  | Refund
          Transfer | cents -account -bank   | halt     | invalid  | Charge
          # The value is valid as no record.
          Reversal | cents -original note   | invalid  | invalid  | invalid
          Transfer | cents account -bank    | invalid  | invalid  | invalid
          Refund   | -cents -reason         | invalid  | invalid  | invalid
          Charge   | -cents reason          | invalid  | invalid  | invalid
          # No permitted record has the name, and the selector accepts that.
          Payment  | cents -reason          | Charge   | Charge   | Charge
          Payment  | cents reason           | Refund   | Refund   | Refund
          Payment  | cents -original note   | invalid  | invalid  | invalid
          """)
  void selectsRecordOrHalts(
      String name,
      String fields,
      String expectedDefault,
      String expectedByName,
      String expectedByFields) {
    List<String> fieldNames = List.of(fields.split(" ", -1));
    Schema record = createSchema(name, fieldNames);
    Schema other = createSchema(name.equals("Charge") ? "Refund" : "Charge", List.of("cents"));
    String hex =
        fieldNames.stream()
            .map(field -> field.startsWith("-") ? "00" : "0202")
            .collect(Collectors.joining());
    for (Schema schema : List.of(record, Schema.createUnion(record, other))) {
      byte[] bytes = HexFormat.of().parseHex(schema.isUnion() ? "00" + hex : hex);
      assertThat(
              Stream.of(Rule.UNAMBIGUOUS_NAME, Rule.NAME, Rule.FIELDS)
                  .map(rule -> describeResult(schema, rule, bytes)))
          .as("isUnion=%s", schema.isUnion())
          .containsExactly(expectedDefault, expectedByName, expectedByFields);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, ''", "true, 00"})
  void decodesValuesOfNamedRecordAndNamesItsNullField(boolean isUnion, String prefix)
      throws Exception {
    Schema record = createSchema("Transfer", List.of("cents", "account", "bank"));
    var decoder =
        new AvroRecordDecoder<>(
            FORMAT,
            isUnion
                ? Schema.createUnion(record, createSchema("Charge", List.of("cents")))
                : record);
    byte[] valid = HexFormat.of().parseHex(prefix + "020202040206");
    byte[] invalid = HexFormat.of().parseHex(prefix + "0202000206");

    assertThat(decoder.decodeRecord(valid, 0, valid.length)).isEqualTo(new Transfer(1, 2, 3));
    assertThatThrownBy(() -> decoder.decodeRecord(invalid, 0, invalid.length))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("account is null");
  }

  sealed interface Entry permits Debit, Credit {}

  record Debit(long amount, @Nullable Long card) implements Entry {}

  record Credit(long cents, long reason) implements Entry {}

  /** The data has an amount of 1, and then an optional reason and card. */
  @Test
  void bindsAliasWhoseFieldNameIsInOtherRecord() throws Exception {
    Schema schema =
        SchemaBuilder.record("Credit")
            .fields()
            .name("amount")
            .aliases("cents")
            .type()
            .longType()
            .noDefault()
            .optionalLong("reason")
            .optionalLong("card")
            .endRecord();
    var decoder = new AvroRecordDecoder<>(InputFormat.forSealedInterface(Entry.class), schema);
    assertThat(decoder.decodeRecord(new byte[] {2, 2, 4, 0}, 0, 4)).isEqualTo(new Credit(1, 2));
    for (byte[] bytes : List.of(new byte[] {2, 2, 4, 2, 6}, new byte[] {2, 0, 0})) {
      assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, bytes.length))
          .isInstanceOf(AmbiguousRecordException.class);
    }
  }

  @Test
  void haltsWhateverAnEnclosingFormatCatches() throws Exception {
    InputFormat<String> format =
        new InputFormat<>() {
          @Override
          public List<String> getFieldNames() {
            return FORMAT.getFieldNames();
          }

          @Override
          public String decodeFields(FieldValues fields) {
            try {
              return FORMAT.decodeFields(fields).toString();
            } catch (InvalidRecordException | RuntimeException _) {
              return "caught";
            }
          }
        };
    var decoder =
        new AvroRecordDecoder<>(format, createSchema("Charge", List.of("cents", "reason")));
    assertThatThrownBy(() -> decoder.decodeRecord(new byte[] {2, 2, 2, 2}, 0, 4))
        .isInstanceOf(AmbiguousRecordException.class);
    assertThat(decoder.decodeRecord(new byte[] {2, 2, 0}, 0, 3)).isEqualTo("Charge[cents=1]");
  }

  record Note(@Nullable Long cents, @Nullable Long reason) {}

  record Amount(@Nullable Long cents) {}

  /** The data is a null, a long, and an empty array. */
  @ParameterizedTest
  @CsvSource({"00, false", "0202, false", "0400, false", "00, true"})
  void rejectsNonRecordDataAlthoughAllFieldsAreNullable(String hex, boolean hasOneField)
      throws Exception {
    Schema schema =
        Schema.createUnion(
            Schema.create(Schema.Type.NULL),
            Schema.create(Schema.Type.LONG),
            SchemaBuilder.array().items().longType(),
            createSchema(hasOneField ? "Amount" : "Note", List.of("cents")));
    InputFormat<?> format =
        hasOneField ? InputFormat.forRecord(Amount.class) : InputFormat.forRecord(Note.class);
    AvroRecordDecoder<?> decoder = new AvroRecordDecoder<>(format, schema);
    assertThat(decoder.decodeRecord(new byte[] {6, 0}, 0, 2))
        .isEqualTo(hasOneField ? new Amount(null) : new Note(null, null));
    byte[] bytes = HexFormat.of().parseHex(hex);
    assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, bytes.length))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("expected a record");
  }

  @Test
  void fillsOnlyFieldWithNullableScalar() throws Exception {
    var decoder =
        new AvroRecordDecoder<>(
            InputFormat.forRecord(Amount.class),
            SchemaBuilder.unionOf().nullType().and().longType().endUnion());
    assertThat(decoder.decodeRecord(new byte[] {0}, 0, 1)).isEqualTo(new Amount(null));
    assertThat(decoder.decodeRecord(new byte[] {2, 2}, 0, 2)).isEqualTo(new Amount(1L));
  }

  private static Schema createSchema(String name, List<String> fieldNames) {
    var fields = SchemaBuilder.record("acme." + name).fields();
    for (String fieldName : fieldNames) fields = fields.optionalLong(fieldName.replace("-", ""));
    return fields.endRecord();
  }

  private static String describeResult(Schema schema, Rule rule, byte[] bytes) {
    try {
      return new AvroRecordDecoder<>(_ -> FORMAT, schema, new AvroSelection(rule, "option"))
          .decodeRecord(bytes, 0, bytes.length)
          .getClass()
          .getSimpleName();
    } catch (InvalidRecordException _) {
      return "invalid";
    } catch (AmbiguousRecordException _) {
      return "halt";
    }
  }
}
