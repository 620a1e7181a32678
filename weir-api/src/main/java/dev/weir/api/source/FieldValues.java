package dev.weir.api.source;

/**
 * The fields of one input record. A getter throws if its field is absent, null or of another type.
 */
public interface FieldValues {
  boolean isPresent(int index);

  /** Returns whether the field is present as a JSON null. */
  default boolean isNull(int index) {
    return false;
  }

  /** Returns an integer, which may be quoted or have a zero fraction, as {@code 24690.0} does. */
  long getLong(int index) throws InvalidRecordException;

  double getDouble(int index) throws InvalidRecordException;

  boolean getBoolean(int index) throws InvalidRecordException;

  String getString(int index) throws InvalidRecordException;
}
