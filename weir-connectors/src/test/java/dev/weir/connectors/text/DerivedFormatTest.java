package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.time.Instant;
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

  private static Order decodeOrder(String json) throws InvalidRecordException {
    byte[] bytes = json.getBytes(UTF_8);
    return new JsonRecordDecoder<>(InputFormat.forRecord(Order.class))
        .decodeRecord(bytes, 0, bytes.length);
  }
}
