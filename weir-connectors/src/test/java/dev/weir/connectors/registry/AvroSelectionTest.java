package dev.weir.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.registry.TypeOptions.Rule;
import java.net.URI;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Selection among the records of a sealed interface, without listed schema ids. */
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
          # name   | fields                  | default  | by name  | by fields
          # The schema lacks a field of every other record. Refund's reason is optional.
          Charge   | cents                   | Charge   | Charge   | halt
          Charge   | cents unknown           | Charge   | Charge   | halt
          Refund   | cents reason            | Refund   | Refund   | Refund
          Refund   | cents -reason           | Refund   | Refund   | halt
          Refund   | cents                   | Refund   | Refund   | halt
          Reversal | cents original -note    | Reversal | Reversal | Reversal
          Charge   | cents original          | Charge   | Charge   | Reversal
          Refund   | cents -reason original  | Refund   | Refund   | Reversal
          Refund   | cents reason original   | Refund   | Refund   | invalid
          Charge   | cents note              | Charge   | Charge   | invalid
          Charge   | cents note account      | Charge   | Charge   | invalid
          # The schema has every field of another record.
          Charge   | cents -reason -original | halt     | Charge   | halt
          Charge   | cents reason            | halt     | Charge   | Refund
          Charge   | -cents reason           | halt     | invalid  | invalid
          Charge   | cents account bank      | halt     | Charge   | Transfer
          Charge   | cents -original note    | halt     | Charge   | invalid
          Charge   | cents account -bank     | halt     | Charge   | invalid
          Charge   | cents reason original   | halt     | Charge   | invalid
          Reversal | cents -original reason  | halt     | invalid  | Refund
          # The value lacks a required field of the named record.
          Reversal | cents -original -note   | invalid  | invalid  | halt
          Reversal | cents                   | invalid  | invalid  | halt
          Transfer | cents -account -bank    | invalid  | invalid  | halt
          Reversal | cents -original note    | invalid  | invalid  | invalid
          Transfer | cents account -bank     | invalid  | invalid  | invalid
          Refund   | -cents -reason          | invalid  | invalid  | invalid
          # No permitted record has the name, so only a listed id could identify the job's type.
          Payment  | cents reason            | halt     | halt     | halt
          """)
  void selectsRecordOrHalts(
      String name,
      String fields,
      String expectedDefault,
      String expectedByName,
      String expectedByFields) {
    List<String> fieldNames = List.of(fields.split(" ", -1));
    Schema record = createSchema(name, fieldNames);
    String hex =
        fieldNames.stream()
            .map(field -> field.startsWith("-") ? "00" : "0202")
            .collect(Collectors.joining());
    for (boolean isUnion : List.of(false, true)) {
      assertThat(
              Stream.of(Rule.DEFAULT, Rule.NAME, Rule.FIELDS)
                  .map(rule -> describeResult(FORMAT, record, isUnion, rule, hex))
                  .map(result -> result.replaceFirst("[\\[:].*", "")))
          .as("isUnion=%s", isUnion)
          .containsExactly(expectedDefault, expectedByName, expectedByFields);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodesValuesOfNamedRecordAndNamesItsNullField(boolean isUnion) {
    Schema record = createSchema("Transfer", List.of("cents", "account", "bank"));

    assertThat(describeResult(FORMAT, record, isUnion, Rule.DEFAULT, "020202040206"))
        .isEqualTo(new Transfer(1, 2, 3).toString());
    assertThat(describeResult(FORMAT, record, isUnion, Rule.DEFAULT, "0202000206"))
        .contains("invalid:", "account is null");
  }

  sealed interface Entry permits Debit, Credit {}

  record Debit(long amount, @Nullable Long card) implements Entry {}

  record Credit(long cents, long reason) implements Entry {}

  /** The data has an amount of 1, a reason of 2, and a null card if the schema has that field. */
  @ParameterizedTest
  @CsvSource({
    "false, DEFAULT, 'Credit[cents=1, reason=2]'",
    "true, NAME, 'Credit[cents=1, reason=2]'",
    "true, DEFAULT, also has every field of Debit"
  })
  void bindsAliasWhoseFieldNameIsInOtherRecord(boolean hasCard, Rule rule, String expectedText) {
    var fields =
        SchemaBuilder.record("Credit")
            .fields()
            .name("amount")
            .aliases("cents")
            .type()
            .longType()
            .noDefault()
            .optionalLong("reason");
    Schema record = (hasCard ? fields.optionalLong("card") : fields).endRecord();
    InputFormat<Entry> format = InputFormat.forSealedInterface(Entry.class);

    assertThat(describeResult(format, record, false, rule, hasCard ? "02020400" : "020204"))
        .contains(expectedText);
  }

  private static Schema createSchema(String name, List<String> fieldNames) {
    var fields = SchemaBuilder.record("acme." + name).fields();
    for (String fieldName : fieldNames) fields = fields.optionalLong(fieldName.replace("-", ""));
    return fields.endRecord();
  }

  /** The registry gets no request, because the options list no id. */
  private static <T> String describeResult(
      InputFormat<T> format, Schema record, boolean isUnion, Rule rule, String hex) {
    Schema other =
        createSchema(record.getName().equals("Charge") ? "Refund" : "Charge", List.of("cents"));
    Schema schema = isUnion ? Schema.createUnion(record, other) : record;
    byte[] bytes = HexFormat.of().parseHex(isUnion ? "00" + hex : hex);
    AvroFormatSelector<T> selector =
        new AvroFormatSelector<>(
            format,
            new SchemaRegistry(URI.create("http://127.0.0.1:1"), "payments-value", Map::of),
            new TypeOptions("", Map.of(), rule, Set.of(), Set.of(), Map.of()));
    try {
      return new AvroRecordDecoder<T>(
              schema, branch -> selector.selectFormat(SchemaId.parseId("1"), schema, branch))
          .decodeRecord(bytes, 0, bytes.length)
          .toString();
    } catch (InvalidRecordException exception) {
      return "invalid: " + exception.getMessage();
    } catch (AmbiguousRecordException exception) {
      return "halt: " + exception.getMessage();
    }
  }
}
