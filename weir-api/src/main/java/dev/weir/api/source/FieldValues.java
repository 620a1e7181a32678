package dev.weir.api.source;

/**
 * The fields of one text record. A getter throws if its field is absent, null or of another type.
 */
public interface FieldValues {
  boolean isPresent(int index);

  /** Returns an integer, which may be quoted. */
  long getLong(int index) throws InvalidRecordException;

  double getDouble(int index) throws InvalidRecordException;

  boolean getBoolean(int index) throws InvalidRecordException;

  String getString(int index) throws InvalidRecordException;
}
