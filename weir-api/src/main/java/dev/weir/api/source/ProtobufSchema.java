package dev.weir.api.source;

import dev.weir.api.ConfigurationException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The scalar fields of a proto3 message, for {@link InputFormat#withProtobufSchema}. A field that
 * is not declared is skipped, whatever its type.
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
    STRING
  }

  /**
   * One field. Unless it {@code isOptional}, it is absent exactly if it has the default value of
   * its type, and is then read as that value.
   */
  public record Field(Type type, String name, int number, boolean isOptional) {
    public Field {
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

  private ProtobufSchema withField(Field field) {
    return new ProtobufSchema(Stream.concat(fields.stream(), Stream.of(field)).toList());
  }

  /** Adds {@code optional type name = number;}. */
  public ProtobufSchema withOptionalField(Type type, String name, int number) {
    return withField(new Field(type, name, number, true));
  }

  /** Returns the field {@code name}, or throws {@link ConfigurationException}. */
  public Field findField(String name) {
    return fields.stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "No field %s in the Protobuf schema, which has %s"
                        .formatted(name, fields.stream().map(Field::name).toList())));
  }
}
