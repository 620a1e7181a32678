package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.Utf8;
import dev.weir.api.internal.Decimals;
import dev.weir.api.internal.RecordReflection;
import dev.weir.api.sink.Column.TextType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The text of one Java type in output. A list, map or record is JSON, in which each scalar is
 * spelled as in a JSON row. A map's entries are sorted by the text of their keys, so that equal
 * maps have equal text in every process.
 */
record ValueText(TextType type, Function<Object, String> formatter) {
  private static final Map<Type, TextType> TYPES_OF_TO_STRING =
      Map.of(
          String.class, TextType.STRING,
          Instant.class, TextType.INSTANT,
          LocalDate.class, TextType.DATE,
          UUID.class, TextType.UUID);
  private static final Set<Type> INTEGER_TYPES =
      Set.of(Long.class, Integer.class, Short.class, Byte.class);

  /** Throws {@link ConfigurationException} that names {@code location} for an unsupported type. */
  static ValueText deriveText(Type type, String location) {
    return deriveText(type, location, List.of());
  }

  private static ValueText deriveText(Type type, String location, List<Type> enclosingRecords) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class)
        return deriveList(deriveText(arguments[0], location, enclosingRecords));
      if (generic.getRawType() == Map.class) {
        ValueText key = deriveText(arguments[0], location, enclosingRecords);
        if (!key.type.isJsonValue() || INTEGER_TYPES.contains(arguments[0]))
          return deriveMap(key, deriveText(arguments[1], location, enclosingRecords), location);
      }
    } else if (type instanceof Class<?> rawType) {
      Class<?> boxedType = MethodType.methodType(rawType).wrap().returnType();
      TextType textType = TYPES_OF_TO_STRING.get(type);
      if (textType != null) return new ValueText(textType, Object::toString);
      if (rawType.isEnum())
        return new ValueText(TextType.STRING, value -> ((Enum<?>) value).name());
      if (type == BigDecimal.class)
        return new ValueText(
            TextType.DECIMAL, value -> Decimals.formatDecimal((BigDecimal) value, location));
      if (boxedType == Boolean.class || INTEGER_TYPES.contains(boxedType))
        return new ValueText(TextType.JSON, Object::toString);
      if (boxedType == Double.class || boxedType == Float.class)
        return new ValueText(TextType.JSON, value -> formatDouble(((Number) value).doubleValue()));
      if (rawType.isRecord() && !enclosingRecords.contains(type))
        return deriveRecord(rawType, enclosingRecords);
    }
    throw new ConfigurationException(
        ("Cannot derive a column: %s has the type %s; expected a primitive number, boolean, their"
                + " boxes, String, BigDecimal, Instant, LocalDate, UUID, an enum, a record that does"
                + " not contain itself, or a List or Map of these. A map's key must be an integer or"
                + " be written as a string. Change the type, or build a RowFormat.")
            .formatted(location, type.getTypeName()));
  }

  private static ValueText deriveList(ValueText element) {
    return new ValueText(
        TextType.JSON,
        list -> {
          StringJoiner json = new StringJoiner(",", "[", "]");
          for (Object value : (List<?>) list) json.add(element.formatJson(value));
          return json.toString();
        });
  }

  private static ValueText deriveMap(ValueText key, ValueText value, String location) {
    return new ValueText(
        TextType.JSON,
        map -> {
          SortedMap<String, String> members = new TreeMap<>();
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
            if (entry.getKey() == null) {
              throw new IllegalArgumentException(
                  location + " has a null map key, which JSON cannot represent");
            }
            members.put(key.formatter.apply(entry.getKey()), value.formatJson(entry.getValue()));
          }
          StringJoiner json = new StringJoiner(",", "{", "}");
          members.forEach((name, text) -> json.add(quoteString(name) + ":" + text));
          return json.toString();
        });
  }

  private static ValueText deriveRecord(Class<?> type, List<Type> enclosingRecords) {
    record Member(String prefix, MethodHandle accessor, ValueText text) {}
    List<Type> records = Stream.concat(enclosingRecords.stream(), Stream.of(type)).toList();
    List<String> names = RecordReflection.listFieldNames(type);
    List<Member> members = new ArrayList<>();
    for (RecordComponent component : RecordReflection.listComponents(type)) {
      members.add(
          new Member(
              quoteString(names.get(members.size())) + ":",
              RecordReflection.findAccessor(component).asType(MethodType.genericMethodType(1)),
              deriveText(
                  component.getGenericType(),
                  RecordReflection.describeComponent(component),
                  records)));
    }
    return new ValueText(
        TextType.JSON,
        value -> {
          StringJoiner json = new StringJoiner(",", "{", "}");
          try {
            for (Member member : members)
              json.add(
                  member.prefix
                      + member.text.formatJson((Object) member.accessor.invokeExact(value)));
          } catch (Throwable thrown) {
            throw RecordReflection.propagateThrowable(thrown);
          }
          return json.toString();
        });
  }

  private String formatJson(@Nullable Object value) {
    if (value == null) return "null";
    String text = formatter.apply(value);
    return type.isJsonValue() ? text : quoteString(text);
  }

  private static String formatDouble(double value) {
    return Double.isFinite(value) ? Double.toString(value) : quoteString(Double.toString(value));
  }

  /** This module has no dependencies, and so no JSON library. */
  private static String quoteString(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"' || character == '\\') quoted.append('\\');
      if (character < ' ') quoted.append("\\u%04x".formatted((int) character));
      else quoted.append(character);
    }
    return Utf8.escapeUnstorableCharacters(quoted.append('"').toString());
  }
}
