package dev.weir.api.source;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns input records into objects. One instance may serve several threads. */
public interface InputFormat<T> {
  /**
   * Derives a text format from a record, whose components match the input's names whatever their
   * case, spaces and underscores. Components may be {@code long}, {@code int}, {@code double},
   * {@code boolean}, their boxes, {@code String}, {@code BigDecimal}, {@code Instant} (a date and a
   * time with an offset), {@code LocalDate}, {@code UUID}, enums (by name), records, and {@code
   * List}s and {@code Map}s of these. An input record is invalid if a field that is not
   * {@code @Nullable} is absent or null, or if the constructor throws {@link
   * IllegalArgumentException}.
   *
   * @throws dev.weir.api.ConfigurationException if a component has another type
   */
  static <T extends Record> InputFormat<T> forRecord(Class<T> type) {
    return RecordDerivation.deriveFormat(type);
  }

  /**
   * Derives a text format from the records that a sealed interface permits, each as in {@link
   * #forRecord}. A value with a schema id becomes the record that the location's option {@code
   * schema-ids} or its Avro name selects; see {@link KafkaOptions#withRecordSelection}. Other input
   * becomes the record that has a component for each non-null field and as which it is valid. The
   * job halts if there are two, or if an unknown field contains a field of another record.
   *
   * @throws dev.weir.api.ConfigurationException if {@code type} permits anything but records, or
   *     two records with the same field names
   */
  static <T> InputFormat<T> forSealedInterface(Class<T> type) {
    return RecordDerivation.deriveFormat(type);
  }

  /**
   * Like {@link #forSealedInterface(Class)}, but only the text of the field {@code discriminator}
   * selects the record. Input with a text that {@code recordsByValue} lacks is invalid.
   *
   * @throws dev.weir.api.ConfigurationException unless {@code recordsByValue} has exactly the
   *     records that {@code type} permits
   */
  static <T> InputFormat<T> forSealedInterface(
      Class<T> type, String discriminator, Map<String, Class<? extends T>> recordsByValue) {
    return RecordDerivation.deriveFormat(type, discriminator, recordsByValue);
  }

  /**
   * Returns a format that also reads Protobuf messages, and passes their fields to {@link
   * #decodeFields}.
   *
   * @throws dev.weir.api.ConfigurationException if {@code schema} lacks one of the field names, or
   *     if a derived format cannot read a field's type
   */
  default InputFormat<T> withProtobufSchema(ProtobufSchema schema) {
    return new ProtobufInputFormat<>(this, schema);
  }

  /**
   * Returns a format whose records {@code mapper} creates from each message's key, headers and
   * value, where this format decodes the value. It also receives tombstones, which are otherwise
   * invalid. A record of a file has no key and no headers.
   */
  default <R> InputFormat<R> mapMessages(Message.Mapper<T, R> mapper) {
    return new MessageFormat<>(this, mapper);
  }

  /**
   * Returns the schema that a connector decodes messages with, instead of {@link #decodeBinary}.
   */
  default Optional<ProtobufSchema> getProtobufSchema() {
    return Optional.empty();
  }

  /** Returns the fields of the text formats (JSON and CSV). A CSV header must have all of them. */
  List<String> getFieldNames();

  /**
   * Returns the unqualified names of the Avro records that are this format's type. For a derived
   * format, they are the names of its record classes.
   */
  default List<String> getTypeNames() {
    return List.of();
  }

  /**
   * Returns, by unqualified name, a format that reads only one of the records of {@link
   * #forSealedInterface(Class)}. The result is empty unless there are several.
   */
  default Map<String, InputFormat<T>> getPermittedFormats() {
    return Map.of();
  }

  /**
   * Creates a record from the fields of a text format, which are indexed as in {@link
   * #getFieldNames}.
   */
  T decodeFields(FieldValues fields) throws InvalidRecordException;

  /**
   * Returns the name of the format that {@link #decodeBinary} reads, such as {@code protobuf}, if
   * there is one.
   */
  default Optional<String> getBinaryFormatName() {
    return Optional.empty();
  }

  /** Decodes a binary message. The result must not refer to {@code bytes}. */
  default T decodeBinary(byte[] bytes, int offset, int length) throws InvalidRecordException {
    throw new UnsupportedOperationException("The input has no binary format");
  }

  /**
   * Decodes a binary message, and may overwrite and return {@code previous}, which an earlier call
   * returned. That saves an allocation for each record; see {@link dev.weir.api.RecordContext} for
   * what a function may then do with the record.
   */
  default T decodeBinary(byte[] bytes, int offset, int length, T previous)
      throws InvalidRecordException {
    return decodeBinary(bytes, offset, length);
  }
}
