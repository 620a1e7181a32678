package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.InvalidRecordException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonRecordDecoderTest {
  private final JsonRecordDecoder<String> decoder =
      new JsonRecordDecoder<>(TestFormats.ID_AND_AMOUNT);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"id":1,"amount":-2}                          | 1/-2
          { "amount" : 2 , "id" : 1 }                   | 1/2
          {"id":"1","amount":"-2"}                      | 1/-2
          {"id":1}                                      | 1/-
          {"\\u0069d":1,"amount":-0}                    | 1/0
          {"id":1,"x":null,"x":{"id":[2.5]},"amount":2} | 1/2
          {"id":9223372036854775807,"amount":-9223372036854775808} | 9223372036854775807/-9223372036854775808
          {"id":9223372036854775808}                    | invalid: id='9223372036854775808' is outside the range
          {"id":1,"amount":null}                        | invalid: amount is null
          {"id":"1.0","amount":-2.000}                  | 1/-2
          {"id":9007199254740991.0,"amount":"0.000"}    | 9007199254740991/0
          {"id":9007199254740992.0}                     | invalid: id='9007199254740992.0' is a floating-point
          {"id":"2.000"}                                | invalid: id='2.000' has a fraction or a thousands
          {"id":1,"amount":2.00000000000000000001}      | invalid: amount='2.00000000000000000001' has a fraction
          {"id":1e3}                                    | invalid: id='1e3' is in scientific notation
          {"id":1,"id":1}                               | invalid: id is repeated
          {"id":[1]}                                    | invalid: id is an array
          {"id":true}                                   | invalid: id='true' is not an integer
          {"id":""}                                     | invalid: id='' is not an integer
          {"id":"١"}                                    | invalid: id='١' is not an integer
          {"ID":1," A_mount":2}                         | 1/2
          {"I\\u0044":1,"AMOUNT" :2}                    | 1/2
          {"id":1,"Id":2}                               | invalid: id is repeated as 'Id'
          {"i-d":1}                                     | invalid: id is absent
          {"id":01}                                     | invalid: malformed JSON
          {"id":1,}                                     | invalid: malformed JSON
          {"id":1                                       | invalid: malformed JSON
          {"id":1}x                                     | invalid: malformed JSON
          {"id":1}{"id":2}                              | invalid: the record has content after
          [{"id":1}]                                    | invalid: the record is not a JSON object
          ``                                            | invalid: the record is not a JSON object
          """)
  void appliesTextFormatRules(String json, String expectedResult) {
    String result = decodeText(decoder, json);
    if (expectedResult.startsWith("invalid")) {
      assertThat(result).startsWith(expectedResult).doesNotContain("Source");
    } else {
      assertThat(result).isEqualTo(expectedResult);
    }
  }

  @Test
  void decodesOtherTypes() {
    JsonRecordDecoder<String> otherDecoder = new JsonRecordDecoder<>(TestFormats.OTHER_TYPES);
    assertThat(decodeText(otherDecoder, "{\"text\":\" é\\n\",\"ratio\":1.5e1,\"flag\":true}"))
        .isEqualTo(" é\n/15.0/true");
    assertThat(decodeText(otherDecoder, "{\"text\":\"a\",\"ratio\":\"NaN\",\"flag\":true}"))
        .startsWith("invalid: ratio='NaN'");
  }

  @Test
  void readsOnlyUtf8() {
    assertThat(decodeText(decoder, "\ufeff{\"id\":1}")).isEqualTo("1/-");
    assertThat(decodeText(decoder, new String("{\"id\":1}".getBytes(UTF_16LE), UTF_8)))
        .startsWith("invalid");
  }

  @Test
  void refusesMalformedUtf8ButNotReplacementCharacter() {
    assertThat(decodeText(decoder, "{\"id\":1,\"x\":\"\ufffd\"}")).isEqualTo("1/-");
    byte[] bytes = "{\"id\":1,\"x\":\"é\"}".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> decoder.decodeRecord(bytes, 0, bytes.length))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void limitsNestingDepth() {
    int depth = JsonRecordDecoder.MAX_NESTING_DEPTH - 1;
    assertThat(decodeText(decoder, nestArrays(depth))).isEqualTo("1/-");
    assertThat(decodeText(decoder, nestArrays(depth + 1))).contains("invalid", "nesting depth");
  }

  @Test
  void limitsRecordSize() {
    String json = "{\"id\":1}" + " ".repeat(RecordDecoder.MAX_RECORD_BYTES - 8);
    assertThat(decodeText(decoder, json)).isEqualTo("1/-");
    assertThat(decodeText(decoder, json + " ")).contains("invalid", "limit is 1048576");
  }

  /** A leading space disables the fast path, and a new decoder has no history. */
  @Property(tries = 5000, seed = "1")
  void fastPathOfUsedDecoderEqualsFullParser(@ForAll long seed) {
    Random random = new Random(seed);
    String json =
        editRandomly(
            "{\"id\":%d,\"amount\":%d}"
                .formatted(random.nextLong() >> random.nextInt(64), random.nextInt(20) - 10),
            random);
    assertThat(decodeText(decoder, json))
        .isEqualTo(decodeText(new JsonRecordDecoder<>(TestFormats.ID_AND_AMOUNT), " " + json));
  }

  /** Edits bytes, so that some records are not valid UTF-8. */
  @Property(tries = 20_000, seed = "1")
  void fastPathOfAnyScalarEqualsFullParser(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> values =
        List.of(
            "\"\"",
            "\"a\"",
            "\"some longer text\"",
            "\"é😀 and more\"",
            "true",
            "false",
            "null",
            "0.5",
            "-12.50",
            "7");
    String json =
        "{\"text\":%s,\"other\":%s,\"ratio\": %s,\"flag\":%s}"
            .formatted(
                values.get(random.nextInt(values.size())),
                values.get(random.nextInt(values.size())),
                values.get(7 + random.nextInt(3)),
                values.get(4 + random.nextInt(3)));
    byte[] bytes = (" " + editRandomly(json, random)).getBytes(UTF_8);
    if (random.nextBoolean()) {
      bytes[2 + random.nextInt(bytes.length - 2)] =
          (byte) (random.nextBoolean() ? '\\' : random.nextInt(256));
    }
    byte[] fastBytes = Arrays.copyOfRange(bytes, 1, bytes.length);
    assertThat(decodeOtherTypes(fastBytes)).isEqualTo(decodeOtherTypes(bytes));
  }

  private static String decodeOtherTypes(byte[] bytes) {
    try {
      return new JsonRecordDecoder<>(TestFormats.OTHER_TYPES).decodeRecord(bytes, 0, bytes.length);
    } catch (InvalidRecordException exception) {
      return "invalid: " + String.valueOf(exception.getMessage()).replaceFirst("UTF-8.*", "");
    }
  }

  /** Deletes, inserts or replaces up to two characters. */
  static String editRandomly(String original, Random random) {
    String alphabet = "{}[]\":,-+./e 019\tidID_ÿ";
    StringBuilder text = new StringBuilder(original);
    for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
      int index = random.nextInt(text.length());
      if (random.nextBoolean()) text.deleteCharAt(index);
      if (random.nextBoolean())
        text.insert(index, alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return text.toString();
  }

  private static String nestArrays(int depth) {
    return "{\"id\":1,\"x\":" + "[".repeat(depth) + "]".repeat(depth) + "}";
  }

  /** Surrounds the record with bytes that would change the result if they were read. */
  static String decodeText(RecordDecoder<String> recordDecoder, String json) {
    byte[] bytes = ("{{" + json + "7}").getBytes(UTF_8);
    try {
      return recordDecoder.decodeRecord(bytes, 2, bytes.length - 4);
    } catch (InvalidRecordException exception) {
      return "invalid: " + exception.getMessage();
    }
  }
}
