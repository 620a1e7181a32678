package dev.weir.api.source;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a proto3 message, for {@link InputFormat#withProtobufSchema}. A field that is not
 * declared is skipped, whatever its type.
 */
public record ProtobufSchema(List<Field> fields) {
  private static final int MAX_FIELD_NUMBER = (1 << 29) - 1;

  /** The scalar types, without {@code bytes}. Declare an enum as {@link #INT32}. */
  public enum Type {
    INT32,
    INT64,
    UINT32,
    UINT64,
    SINT32,
    SINT64,
    FIXED32,
    FIXED64,
    SFIXED32,
    SFIXED64,
    BOOL,
    FLOAT,
    DOUBLE,
    STRING,
    /** A nested message, which is declared by its schema. */
    MESSAGE
  }

  /**
   * One field. Unless it {@code isOptional}, it is absent exactly if it has the default value of
   * its type, and is then read as that value.
   *
   * @param message the schema of a {@link Type#MESSAGE}, and otherwise null
   */
  public record Field(
      Type type,
      String name,
      int number,
      boolean isOptional,
      boolean isRepeated,
      @Nullable ProtobufSchema message) {
    /** Creates a field with one scalar. */
    public Field(Type type, String name, int number, boolean isOptional) {
      this(type, name, number, isOptional, false, null);
    }

    public Field {
      if ((type == Type.MESSAGE) != (message != null)) {
        throw new ConfigurationException(
            "The Protobuf field %s has type=%s; a message is declared by its ProtobufSchema"
                .formatted(name, type));
      }
      if (number < 1 || number > MAX_FIELD_NUMBER) {
        throw new ConfigurationException(
            "The Protobuf field %s has number=%d; expected 1 to %d"
                .formatted(name, number, MAX_FIELD_NUMBER));
      }
    }
  }

  public ProtobufSchema {
    fields = List.copyOf(fields);
    if (fields.stream().map(Field::name).distinct().count() != fields.size()
        || fields.stream().map(Field::number).distinct().count() != fields.size()) {
      throw new ConfigurationException(
          "Protobuf field names or numbers repeat in "
              + fields.stream().map(field -> field.name() + "=" + field.number()).toList());
    }
  }

  /** Creates a schema with no fields. */
  public ProtobufSchema() {
    this(List.of());
  }

  /** Adds {@code type name = number;}. */
  public ProtobufSchema withField(Type type, String name, int number) {
    return withField(new Field(type, name, number, false));
  }

  /** Adds {@code message name = number;}, for a record component. */
  public ProtobufSchema withField(ProtobufSchema message, String name, int number) {
    return withField(new Field(Type.MESSAGE, name, number, true, false, message));
  }

  private ProtobufSchema withField(Field field) {
    return new ProtobufSchema(Stream.concat(fields.stream(), Stream.of(field)).toList());
  }

  /** Adds {@code optional type name = number;}. */
  public ProtobufSchema withOptionalField(Type type, String name, int number) {
    return withField(new Field(type, name, number, true));
  }

  /** Adds {@code repeated type name = number;}, packed or not, for a {@code List} component. */
  public ProtobufSchema withRepeatedField(Type type, String name, int number) {
    return withField(new Field(type, name, number, false, true, null));
  }

  /** Adds {@code repeated message name = number;}, for a {@code List} of records. */
  public ProtobufSchema withRepeatedField(ProtobufSchema message, String name, int number) {
    return withField(new Field(Type.MESSAGE, name, number, false, true, message));
  }

  /** Adds {@code map<keyType, valueType> name = number;}, for a {@code Map} component. */
  public ProtobufSchema withMapField(Type keyType, Type valueType, String name, int number) {
    return withMapField(keyType, new Field(valueType, "value", 2, false), name, number);
  }

  /** Adds {@code map<keyType, message> name = number;}, for a {@code Map} of records. */
  public ProtobufSchema withMapField(
      Type keyType, ProtobufSchema message, String name, int number) {
    return withMapField(
        keyType, new Field(Type.MESSAGE, "value", 2, false, false, message), name, number);
  }

  private ProtobufSchema withMapField(Type keyType, Field value, String name, int number) {
    return withRepeatedField(
        new ProtobufSchema().withField(keyType, "key", 1).withField(value), name, number);
  }

  /** Returns the field {@code name}, or throws {@link ConfigurationException}. */
  public Field findField(String name) {
    return findFields(List.of(name)).getFirst();
  }

  /**
   * Returns the field that matches each of {@code names}, whatever its case and underscores.
   *
   * @throws ConfigurationException unless exactly one field matches each name
   */
  public List<Field> findFields(List<String> names) {
    List<String> declaredNames = fields.stream().map(Field::name).toList();
    int[] indexes = FieldNames.forNames(names).matchNames(declaredNames, "The Protobuf schema");
    Field[] matches = new Field[names.size()];
    for (int position = 0; position < indexes.length; position++) {
      if (indexes[position] != FieldNames.UNKNOWN)
        matches[indexes[position]] = fields.get(position);
    }
    int missingIndex = Arrays.asList(matches).indexOf(null);
    if (missingIndex < 0) return List.of(matches);
    throw new ConfigurationException(
        "No field %s in the Protobuf schema, which has %s"
            .formatted(names.get(missingIndex), declaredNames));
  }
}
