package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts the text of a column to the binary COPY form of {@code numeric}, {@code date}, {@code
 * uuid} or {@code jsonb}, and halts for a value that the server would alter or refuse.
 */
final class NativeValues {
  private static final LocalDate SERVER_EPOCH = LocalDate.of(2000, 1, 1);
  private static final LocalDate MIN_DATE = LocalDate.of(-4713, 11, 24);
  private static final LocalDate MAX_DATE = LocalDate.of(5_874_897, 12, 31);
  private static final int GROUP_DIGIT_COUNT = 4;
  private static final short NEGATIVE_SIGN = 0x4000;
  private static final byte JSONB_VERSION = 1;

  /** A {@code jsonb} value has at most 256 MiB, and takes at most 8 times the size of its text. */
  private static final int MAX_JSON_BYTES = 16 << 20;

  /** An escape, a quote, or a negative zero, which is a number only outside of a string. */
  private static final Pattern JSON_TOKEN =
      Pattern.compile("\\\\(?:(u0000|ud)|.)|\"|-0\\.0(?=[,}\\]])");

  private NativeValues() {}

  /**
   * The form is a count of base-10,000 digits, the first one's exponent, the sign and the scale.
   */
  static byte[] encodeNumeric(String text) {
    boolean isNegative = text.startsWith("-");
    int pointIndex = text.indexOf('.');
    String integer =
        text.substring(isNegative ? 1 : 0, pointIndex < 0 ? text.length() : pointIndex);
    String fraction = pointIndex < 0 ? "" : text.substring(pointIndex + 1);
    String digits =
        "0".repeat(Math.floorMod(-integer.length(), GROUP_DIGIT_COUNT))
            + integer
            + fraction
            + "0".repeat(Math.floorMod(-fraction.length(), GROUP_DIGIT_COUNT));
    int groupCount = digits.length() / GROUP_DIGIT_COUNT;
    ByteBuffer output =
        ByteBuffer.allocate((4 + groupCount) * Short.BYTES)
            .putShort((short) groupCount)
            .putShort((short) (Math.ceilDiv(integer.length(), GROUP_DIGIT_COUNT) - 1))
            .putShort(isNegative ? NEGATIVE_SIGN : 0)
            .putShort((short) fraction.length());
    for (int index = 0; index < digits.length(); index += GROUP_DIGIT_COUNT)
      output.putShort((short) Integer.parseInt(digits, index, index + GROUP_DIGIT_COUNT, 10));
    return output.array();
  }

  static byte[] encodeDate(String stream, String column, String text) {
    LocalDate date = LocalDate.parse(text);
    if (date.isBefore(MIN_DATE) || date.isAfter(MAX_DATE)) {
      throw UnstorableValues.createHalt(
          stream,
          column,
          text,
          "it is outside the range of date. Correct the date in the job, or write it as a String");
    }
    return ByteBuffer.allocate(Integer.BYTES)
        .putInt((int) ChronoUnit.DAYS.between(SERVER_EPOCH, date))
        .array();
  }

  static byte[] encodeUuid(String text) {
    UUID uuid = UUID.fromString(text);
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(uuid.getMostSignificantBits())
        .putLong(uuid.getLeastSignificantBits())
        .array();
  }

  static byte[] encodeJsonb(String stream, String column, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length > MAX_JSON_BYTES) {
      throw UnstorableValues.createHalt(
          stream,
          column,
          text,
          "its %d bytes of JSON exceed the limit of %d. Split it into several rows"
              .formatted(bytes.length, MAX_JSON_BYTES));
    }
    boolean isInString = false;
    for (Matcher token = JSON_TOKEN.matcher(text); token.find(); ) {
      char firstCharacter = text.charAt(token.start());
      if (firstCharacter == '"') isInString = !isInString;
      if (token.start(1) >= 0) throw UnstorableValues.createCharacterHalt(stream, column, text);
      if (firstCharacter == '-' && !isInString) {
        throw UnstorableValues.createHalt(
            stream,
            column,
            text,
            "jsonb would store -0.0 as 0.0. Add 0.0 to the number in the job");
      }
    }
    return ByteBuffer.allocate(1 + bytes.length).put(JSONB_VERSION).put(bytes).array();
  }
}
