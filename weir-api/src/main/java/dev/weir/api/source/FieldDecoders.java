package dev.weir.api.source;

import dev.weir.api.internal.Decimals;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The steps of a derived input format, which {@link RecordDerivation} finds by method name. */
final class FieldDecoders {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");

  /** {@link UUID#fromString} also accepts shorter groups. */
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private FieldDecoders() {}

  static boolean mayBeAmbiguous(PermittedRecord record, FieldValues values) {
    return record.mayBeAmbiguous(values);
  }

  static Object decodeOnlyValidRecord(PermittedRecord record, FieldValues values)
      throws InvalidRecordException {
    return record.decodeFields(values);
  }

  static Object decodeByDiscriminator(
      Map<String, MethodHandle> decodersByValue, FieldValues values, int index, String name)
      throws InvalidRecordException {
    MethodHandle decoder = decodersByValue.get(values.getString(index));
    if (decoder != null) return invokeDecoder(decoder, values);
    throw new InvalidRecordException(name + " is not one of " + decodersByValue.keySet());
  }

  /** {@code decoder} has the type {@code (FieldValues) Object}. */
  static Object invokeDecoder(MethodHandle decoder, FieldValues values)
      throws InvalidRecordException {
    try {
      return (Object) decoder.invokeExact(values);
    } catch (InvalidRecordException exception) {
      throw exception;
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  static boolean hasOtherBranch(FieldValues values, String typeName) {
    return values.hasOtherBranch(typeName);
  }

  static boolean hasValue(FieldValues values, int index) {
    return values.isPresent(index) && !values.isNull(index);
  }

  static boolean hasString(FieldValues values, int index) {
    return values.hasString(index);
  }

  static long decodeLong(FieldValues values, int index) throws InvalidRecordException {
    return values.getLong(index);
  }

  static int decodeInt(FieldValues values, int index, String name) throws InvalidRecordException {
    long value = values.getLong(index);
    if (value != (int) value) throw createRangeException(name, value);
    return (int) value;
  }

  private static InvalidRecordException createRangeException(String name, long value) {
    return new InvalidRecordException("%s=%d exceeds the range of int".formatted(name, value));
  }

  static double decodeDouble(FieldValues values, int index) throws InvalidRecordException {
    return values.getDouble(index);
  }

  static float decodeFloat(FieldValues values, int index, String name)
      throws InvalidRecordException {
    double value = values.getDouble(index);
    if (Double.isFinite(value) && !Float.isFinite((float) value))
      throw new InvalidRecordException("%s=%s exceeds the range of float".formatted(name, value));
    return (float) value;
  }

  static boolean decodeBoolean(FieldValues values, int index) throws InvalidRecordException {
    return values.getBoolean(index);
  }

  static String decodeString(FieldValues values, int index) throws InvalidRecordException {
    return values.getString(index);
  }

  static Instant decodeInstant(FieldValues values, int index, String name)
      throws InvalidRecordException {
    return InstantParser.parseInstant(name, values.getString(index));
  }

  static BigDecimal decodeDecimal(FieldValues values, int index, String name)
      throws InvalidRecordException {
    String text = values.getDecimalText(index).strip();
    if (!DECIMAL.matcher(text).matches())
      throw new InvalidRecordException(name + " is not a decimal number, such as 1234.50");
    try {
      // The time to parse is quadratic in the length.
      if (text.length() <= 2 * Decimals.MAX_DIGIT_COUNT) {
        BigDecimal value = new BigDecimal(text);
        if (Decimals.isWithinLimit(value)) return value;
      }
    } catch (NumberFormatException _) {
      // The exponent exceeds the range of int.
    }
    throw new InvalidRecordException(
        "%s has more than %d digits when written without an exponent"
            .formatted(name, Decimals.MAX_DIGIT_COUNT));
  }

  static LocalDate decodeDate(FieldValues values, int index, String name)
      throws InvalidRecordException {
    try {
      return LocalDate.parse(values.getString(index).strip());
    } catch (DateTimeParseException _) {
      throw new InvalidRecordException(name + " is not an ISO 8601 date, such as 2026-01-31");
    }
  }

  static UUID decodeUuid(FieldValues values, int index, String name) throws InvalidRecordException {
    String text = values.getString(index).strip();
    if (UUID_TEXT.matcher(text).matches()) return UUID.fromString(text);
    throw new InvalidRecordException(name + " is not a UUID of 8-4-4-4-12 hexadecimal digits");
  }

  static @Nullable Object decodeRecord(
      MethodHandle decoder, List<String> fieldNames, FieldValues values, int index, String name)
      throws InvalidRecordException {
    return decodeItem(decoder, values.getRecord(index, fieldNames), name, -1);
  }

  static Object decodeList(MethodHandle elementDecoder, FieldValues values, int index, String name)
      throws InvalidRecordException {
    List<@Nullable Object> list = new ArrayList<>();
    values.forEachElement(
        index, item -> list.add(decodeItem(elementDecoder, item, name, list.size())));
    return list;
  }

  static Object decodeMap(
      MethodHandle keyDecoder,
      MethodHandle valueDecoder,
      FieldValues values,
      int index,
      String name)
      throws InvalidRecordException {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    values.forEachEntry(
        index,
        item -> {
          Object key = decodeItem(keyDecoder, item, name, map.size());
          if (map.containsKey(key))
            throw new InvalidRecordException("%s[%d]: key is repeated".formatted(name, map.size()));
          map.put(key, decodeItem(valueDecoder, item, name, map.size()));
        });
    return map;
  }

  /** Puts {@code name}, and {@code itemIndex} unless it is negative, before a failure's cause. */
  private static @Nullable Object decodeItem(
      MethodHandle decoder, FieldValues item, String name, int itemIndex)
      throws InvalidRecordException {
    try {
      return invokeDecoder(decoder, item);
    } catch (InvalidRecordException exception) {
      String location = itemIndex < 0 ? name : name + "[" + itemIndex + "]";
      throw new InvalidRecordException(location + ": " + exception.getMessage());
    }
  }

  static Object decodeEnum(
      Map<String, Object> constantsByName, FieldValues values, int index, String name)
      throws InvalidRecordException {
    Object constant = constantsByName.get(values.getString(index));
    if (constant != null) return constant;
    throw new InvalidRecordException(name + " is not one of " + constantsByName.keySet());
  }

  @SuppressWarnings("DoNotCallSuggester") // It has the return type of a constructor.
  static Object rejectArguments(String recordName, IllegalArgumentException exception)
      throws InvalidRecordException {
    throw new InvalidRecordException(recordName + ": " + exception.getMessage());
  }

  @SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"}) // It has the type of a decoder.
  static Object rejectFields(String cause, FieldValues values) throws InvalidRecordException {
    throw new InvalidRecordException(cause);
  }
}
