package dev.weir.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AvroBindingTest {
  record Credit(long totalCents) {}

  /** Field i has the value i. A slash precedes an alias. */
  @ParameterizedTest
  @CsvSource({
    "a TotalCents, 1",
    "a amount/total_cents, 1",
    "amount/total_cents total_cents, 1",
    "totalCents total_cents, ",
    "amount/total_cents totalCents, ",
    "a/total_cents b/totalCents, "
  })
  void bindsOneFieldByNameOrAlias(String fieldNames, @Nullable Long expectedCents)
      throws Exception {
    var fields = SchemaBuilder.record("Credit").fields();
    for (String name : fieldNames.split(" ", -1)) {
      String[] names = name.split("/", -1);
      fields =
          fields
              .name(names[0])
              .aliases(Arrays.copyOfRange(names, 1, names.length))
              .type()
              .longType()
              .noDefault();
    }
    var decoder = new AvroRecordDecoder<>(InputFormat.forRecord(Credit.class), fields.endRecord());
    byte[] bytes = {0, 2};
    if (expectedCents != null) {
      assertThat(decoder.decodeRecord(bytes, 0, 2)).isEqualTo(new Credit(expectedCents));
    } else {
      assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, 2))
          .isInstanceOf(AmbiguousRecordException.class)
          .hasMessageContaining("the Avro record Credit repeats the field total_cents");
    }
  }

  sealed interface Event {}

  record Tick(long time) implements Event {}

  record Sale(long time, long cents) implements Event {}

  @Test
  void haltsAtEnvelopeUnlessItIsNull() throws Exception {
    Schema schema =
        SchemaBuilder.record("Event")
            .fields()
            .requiredLong("time")
            .name("payload")
            .type()
            .optional()
            .type(createSchema("Payload", List.of("cents")))
            .endRecord();
    var decoder = new AvroRecordDecoder<>(InputFormat.forSealedInterface(Event.class), schema);
    assertThatThrownBy(() -> decoder.decodeRecord(new byte[] {2, 2, 2, 4}, 0, 4))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("an unknown field contains cents");
    assertThat(decoder.decodeRecord(new byte[] {2, 0}, 0, 2)).isEqualTo(new Tick(1));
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
    for (String fieldName : fieldNames) fields = fields.optionalLong(fieldName);
    return fields.endRecord();
  }
}
