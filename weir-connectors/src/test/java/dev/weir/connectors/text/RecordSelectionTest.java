package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Selects the record of a sealed interface for input that has no schema id. */
final class RecordSelectionTest {
  sealed interface Payment {}

  record Charge(long cents) implements Payment {}

  record Refund(long cents, @Nullable String reason) implements Payment {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"cents":2,"reason":"a"}  | Refund[cents=2, reason=a]
          {"cents":2,"reason":null} | halt: the record is valid as Charge and as Refund
          {"cents":2}               | halt: the record is valid as Charge and as Refund
          {"cents":"x"}             | invalid: cents='x' is not an integer
          """)
  void haltsAtInputThatIsValidAsTwoRecords(String json, String expectedResult) {
    assertThat(decodeJson(InputFormat.forSealedInterface(Payment.class), json))
        .startsWith(expectedResult);
  }

  sealed interface Event {}

  record Tick(long time) implements Event {}

  record Sale(long time, long cents) implements Event {}

  record Note(long time, @Nullable String text, @Nullable String link) implements Event {
    Note {
      if (text == null && link == null) throw new IllegalArgumentException("it is empty");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"time":1}                                   | Tick[time=1]
          {"time":1,"cents":null,"text":null}          | Tick[time=1]
          {"time":1,"cents":2,"text":null}             | Sale[time=1, cents=2]
          {"time":1,"link":"a"}                        | Note[time=1, text=null, link=a]
          {"time":1,"cents":2,"link":"a"}              | invalid: Event has no record with all
          {"time":1,"cents":"x"}                       | invalid: cents='x'
          {"time":1,"tags":["cents"],"x":{"time":2}}   | Tick[time=1]
          {"time":1,"cents":2,"old":{"cents":3}}       | Sale[time=1, cents=2]
          {"time":1,"payload":[{"sale":{"Cents":2}}]}  | halt: the record is valid as Tick, but an unknown field contains cents
          """)
  void selectsTheOnlyValidRecordAndHaltsAtEnvelope(String json, String expectedResult) {
    assertThat(decodeJson(InputFormat.forSealedInterface(Event.class), json))
        .startsWith(expectedResult);
  }

  @Test
  void haltsAtProtobufDefaultThatMayBeOfAnotherRecord() throws Exception {
    InputFormat<Event> format = InputFormat.forSealedInterface(Event.class);
    ProtobufSchema schema =
        new ProtobufSchema()
            .withField(ProtobufSchema.Type.INT64, "time", 1)
            .withOptionalField(ProtobufSchema.Type.STRING, "text", 3)
            .withOptionalField(ProtobufSchema.Type.STRING, "link", 4);
    byte[] bytes = {8, 1};
    assertThat(
            new ProtobufRecordDecoder<>(
                    format, schema.withOptionalField(ProtobufSchema.Type.INT64, "cents", 2))
                .decodeRecord(bytes, 0, 2))
        .isEqualTo(new Tick(1));
    var decoder =
        new ProtobufRecordDecoder<>(
            format, schema.withField(ProtobufSchema.Type.INT64, "cents", 2));
    assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, 2))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("valid as Tick and as Sale");
  }

  sealed interface Transfer {}

  record Deposit(long cents) implements Transfer {}

  record Withdrawal(long cents) implements Transfer {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"kind":"in","cents":2}   | Deposit[cents=2]
          {"Kind":"out","cents":2}  | Withdrawal[cents=2]
          {"kind":"OUT","cents":2}  | invalid: kind is not one of [in, out]: cents=2
          {"cents":2}               | invalid: kind is absent: cents=2
          """)
  void selectsRecordByDiscriminator(String json, String expectedResult) {
    InputFormat<Transfer> format =
        InputFormat.forSealedInterface(
            Transfer.class, "kind", Map.of("in", Deposit.class, "out", Withdrawal.class));
    assertThat(decodeJson(format, json)).isEqualTo(expectedResult);
  }

  @Test
  void refusesDiscriminatorThatCannotSelectEachRecord() {
    assertThatThrownBy(
            () -> InputFormat.forSealedInterface(Payment.class, "kind", Map.of("c", Charge.class)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("exactly its records [Charge, Refund]");
    InputFormat<Transfer> format =
        InputFormat.forSealedInterface(
            Transfer.class, "kind", Map.of("1", Deposit.class, "2", Withdrawal.class));
    ProtobufSchema schema =
        new ProtobufSchema()
            .withField(ProtobufSchema.Type.INT64, "cents", 1)
            .withField(ProtobufSchema.Type.INT32, "kind", 2);
    assertThatThrownBy(() -> format.withProtobufSchema(schema))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("kind is a discriminator");
  }

  private static String decodeJson(InputFormat<?> format, String json) {
    byte[] bytes = json.getBytes(UTF_8);
    try {
      return new JsonRecordDecoder<>(format).decodeRecord(bytes, 0, bytes.length).toString();
    } catch (InvalidRecordException exception) {
      return "invalid: " + exception.getMessage();
    } catch (AmbiguousRecordException exception) {
      return "halt: " + exception.getMessage();
    }
  }
}
