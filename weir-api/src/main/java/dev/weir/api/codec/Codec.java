package dev.weir.api.codec;

/**
 * A binary encoding. {@link #readValue} must consume exactly the bytes that {@link #writeValue}
 * wrote. Two keys are equal exactly if their bytes are. One instance may serve several threads.
 */
public interface Codec<T> {
  void writeValue(T value, BinaryOutput output);

  T readValue(BinaryInput input);

  /**
   * Reads a record of a shuffle, and may overwrite and return {@code previous}, which an earlier
   * read returned. That saves an allocation for each record; see {@link dev.weir.api.RecordContext}
   * for what a function may then do with the record.
   */
  default T readValue(BinaryInput input, T previous) {
    return readValue(input);
  }

  /** Describes the encoding. It is saved with state and must change whenever the encoding does. */
  String getSchema();

  /**
   * Returns whether {@link #readValue} decodes the bytes of a codec whose schema was {@code
   * savedSchema}.
   */
  default boolean canReadSchema(String savedSchema) {
    return getSchema().equals(savedSchema);
  }

  /** Returns whether each key that was saved with {@code savedSchema} still has the same bytes. */
  default boolean canReadKeySchema(String savedSchema) {
    return getSchema().equals(savedSchema);
  }

  /**
   * Returns the codec for a state that was saved with {@code savedSchema}. A derived codec keeps
   * the stored index of each enum constant this way. The result must still pass {@link
   * #canReadSchema}.
   */
  default Codec<T> adaptToSchema(String savedSchema) {
    return this;
  }

  /** Returns false if equal values can have different bytes. Such a key type is refused. */
  default boolean isValidForKeys() {
    return true;
  }
}
