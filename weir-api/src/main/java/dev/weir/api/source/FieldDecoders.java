package dev.weir.api.source;

import java.time.Instant;
import java.util.Map;

/** The steps of a derived input format, which {@link RecordDerivation} finds by method name. */
final class FieldDecoders {
  private FieldDecoders() {}

  static boolean isPresent(FieldValues values, int index) {
    return values.isPresent(index);
  }

  static boolean hasValue(FieldValues values, int index) {
    return values.isPresent(index) && !values.isNull(index);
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
