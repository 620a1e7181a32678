package dev.weir.api.source;

import dev.weir.api.internal.FieldNames;
import java.util.List;
import java.util.Optional;

/**
 * The fields of one input record. A getter throws if its field is absent, null or of another type.
 */
public interface FieldValues {
  /** Receives one element or entry. {@code item} is valid only during the call. */
  @FunctionalInterface
  interface ItemConsumer {
    void acceptItem(FieldValues item) throws InvalidRecordException;
  }

  boolean isPresent(int index);

  /** Returns whether the field is present as a JSON null. */
  default boolean isNull(int index) {
    return false;
  }

  /**
   * Returns whether the field has a value as a string. A quoted CSV cell of white space has one,
   * although it is not present.
   */
  default boolean hasString(int index) {
    return isPresent(index) && !isNull(index);
  }

  /**
   * Returns whether the record has a JSON field or a filled CSV cell that the format does not name.
   */
  default boolean hasUnknownJsonField() {
    return false;
  }

  /**
   * Returns the fields that the format does not name: the names of JSON fields and of Avro fields
   * that are not null, or the numbers of Protobuf fields. CSV has none. It may parse the record
   * again.
   */
  default List<String> listUnknownFields() throws InvalidRecordException {
    return List.of();
  }

  /** Returns the first of {@link #listUnknownFields} that matches none of {@code ignoredNames}. */
  default Optional<String> findUnknownField(List<String> ignoredNames)
      throws InvalidRecordException {
    for (String name : listUnknownFields()) {
      if (FieldNames.forNames(ignoredNames).findIndex(name) == FieldNames.UNKNOWN)
        return Optional.of(name);
    }
    return Optional.empty();
  }

  /** Returns whether the field has a value when it is not present, as a Protobuf scalar has. */
  default boolean hasDefaultValue(int index) {
    return false;
  }

  /**
   * Returns whether a field that the format does not name holds a JSON object or array, or Avro
   * data that contains one of the format's names.
   */
  default boolean hasUnknownStructure() {
    return false;
  }

  /** Returns whether such a field contains the name of the field {@code index}, at any depth. */
  default boolean isInUnknownStructure(int index) {
    return false;
  }

  /** Returns whether only another branch of the record's Avro union has {@code typeName}. */
  default boolean hasOtherBranch(String typeName) {
    return false;
  }

  /** Returns an integer, which may be quoted or have a zero fraction, as {@code 24690.0} does. */
  long getLong(int index) throws InvalidRecordException;

  double getDouble(int index) throws InvalidRecordException;

  boolean getBoolean(int index) throws InvalidRecordException;

  String getString(int index) throws InvalidRecordException;

  /** Returns the text of a field that is read as a decimal number. */
  default String getDecimalText(int index) throws InvalidRecordException {
    return getString(index);
  }

  /** Returns the fields of a nested record, indexed as in {@code fieldNames}. */
  default FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    throw new UnsupportedOperationException("The input has no nested records");
  }

  /** Passes each element of a list as the field 0 of an item. */
  default void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    throw new UnsupportedOperationException("The input has no lists");
  }

  /** Passes each entry of a map as an item whose field 0 is the key and field 1 the value. */
  default void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    throw new UnsupportedOperationException("The input has no maps");
  }
}
