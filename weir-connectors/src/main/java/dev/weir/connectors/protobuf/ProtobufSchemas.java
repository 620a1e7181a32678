package dev.weir.connectors.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.registry.DerivedSchema;
import dev.weir.connectors.registry.SchemaRefusedException;
import dev.weir.connectors.registry.SubjectVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Derives the proto3 file of an output stream.
 *
 * <p>Invariant: a column has the number, the type and the presence that its name had last in the
 * subject, and a new column has a number that no version has used. A registry accepts a renamed
 * field and several changes of type, with which consumers read one column as another.
 */
public final class ProtobufSchemas {
  /** In a field code, marks a field whose default value is written too. It exceeds any number. */
  static final int EXPLICIT_PRESENCE_FLAG = 1 << 29;

  private static final String TIMESTAMP = "google.protobuf.Timestamp";
  private static final int FIRST_LIBRARY_NUMBER = 19_000;
  private static final int LAST_LIBRARY_NUMBER = 19_999;

  /** A subject may have widened these to {@code int64}, which has their encoding. */
  private static final Set<String> NARROW_INTEGERS = Set.of("int32", "uint32");

  /** The stream's message in one version. */
  private record Message(SubjectVersion<FileDescriptorProto> version, DescriptorProto type) {}

  private record Field(Message message, FieldDescriptorProto descriptor) {
    boolean hasExplicitPresence() {
      return descriptor.getProto3Optional()
          || !message.version().schema().getSyntax().equals("proto3");
    }

    SchemaRefusedException createRefusal(String conflict) {
      return message.version().createRefusal(descriptor.getName(), conflict);
    }
  }

  private ProtobufSchemas() {}

  /** {@code versions} are those of the subject, from the latest back. */
  public static DerivedSchema deriveSchema(
      String fullName, RowFormat<?> format, List<SubjectVersion<FileDescriptorProto>> versions) {
    int dotIndex = fullName.lastIndexOf('.');
    String name = fullName.substring(dotIndex + 1);
    List<Message> messages = listMessages(versions, name);
    NavigableMap<Integer, Integer> usedRanges = listUsedRanges(messages);
    List<Integer> codes = new ArrayList<>();
    StringBuilder body = new StringBuilder();
    boolean hasTimestamp = false;
    for (Column<?> column : format.columns()) {
      String type = getTypeName(ColumnValues.Type.fromColumn(column));
      boolean isNullable = format.nullFlags().containsKey(column.name());
      List<Field> history = listFields(messages, format, column.name());
      checkFields(messages, history, type, isNullable);
      FieldDescriptorProto latest = history.isEmpty() ? null : history.getFirst().descriptor();
      int number = latest == null ? allocateNumber(usedRanges) : latest.getNumber();
      boolean isScalar = !type.equals(TIMESTAMP);
      boolean hasPresence =
          isScalar && !isNullable && history.stream().anyMatch(Field::hasExplicitPresence);
      codes.add(hasPresence ? number | EXPLICIT_PRESENCE_FLAG : number);
      hasTimestamp |= !isScalar;
      body.append(
          "  %s%s %s = %s;\n"
              .formatted(
                  hasPresence || (isScalar && isNullable) ? "optional " : "",
                  type,
                  latest == null ? column.name() : latest.getName(),
                  number));
    }
    codes.forEach(code -> removeNumber(usedRanges, code & ~EXPLICIT_PRESENCE_FLAG));
    usedRanges.forEach(
        (start, end) ->
            body.append(
                "  reserved %s;\n".formatted(start.equals(end) ? start : start + " to " + end)));
    return new DerivedSchema(
        "syntax = \"proto3\";\n%s%s\nmessage %s {\n%s}\n"
            .formatted(
                dotIndex < 0 ? "" : "package " + fullName.substring(0, dotIndex) + ";\n",
                hasTimestamp ? "import \"google/protobuf/timestamp.proto\";\n" : "",
                name,
                body),
        codes);
  }

  /** An earlier version may have another name for its first message, which records refer to. */
  private static List<Message> listMessages(
      List<SubjectVersion<FileDescriptorProto>> versions, String name) {
    List<Message> messages = new ArrayList<>();
    for (SubjectVersion<FileDescriptorProto> version : versions) {
      List<DescriptorProto> types = version.schema().getMessageTypeList();
      List<String> names = types.stream().map(DescriptorProto::getName).toList();
      if (messages.isEmpty() && !names.contains(name)) {
        throw new SchemaRefusedException(
            "the latest version has no message %s, but only %s; set the stream's option record-name"
                .formatted(name, String.join(", ", names)));
      }
      if (!types.isEmpty())
        messages.add(new Message(version, types.get(Math.max(0, names.indexOf(name)))));
    }
    return messages;
  }

  /** Returns the column's fields that have its latest number, from the latest back. */
  private static List<Field> listFields(
      List<Message> messages, RowFormat<?> format, String column) {
    List<Field> fields = new ArrayList<>();
    for (Message message : messages) {
      message
          .version()
          .findField(message.type().getFieldList(), FieldDescriptorProto::getName, format, column)
          .filter(
              field ->
                  fields.isEmpty()
                      || field.getNumber() == fields.getFirst().descriptor().getNumber())
          .ifPresent(field -> fields.add(new Field(message, field)));
    }
    return fields;
  }

  private static void checkFields(
      List<Message> messages, List<Field> history, String type, boolean isNullable) {
    if (history.isEmpty()) return;
    Field latest = history.getFirst();
    int number = latest.descriptor().getNumber();
    for (Message later : messages.subList(0, messages.indexOf(latest.message()))) {
      for (FieldDescriptorProto other : later.type().getFieldList()) {
        if (other.getNumber() != number) continue;
        throw latest.createRefusal(
            "has the number %d, which version %d gives to %s"
                .formatted(number, later.version().number(), other.getName()));
      }
    }
    for (Field field : history) {
      FieldDescriptorProto descriptor = field.descriptor();
      String fieldType = describeType(descriptor);
      boolean isNarrow = type.equals("int64") && NARROW_INTEGERS.contains(fieldType);
      if (isNarrow && field.equals(latest)) {
        throw new SchemaRefusedException(
            "the field %s has the type %s, as which consumers would truncate a large value. Register a version in which it is int64, and update them"
                .formatted(descriptor.getName(), fieldType));
      }
      if (!isNarrow && !fieldType.equals(type))
        throw field.createRefusal(
            "has the type %s, but the column has the type %s".formatted(fieldType, type));
      if (descriptor.hasOneofIndex() && !descriptor.getProto3Optional())
        throw field.createRefusal("is in a oneof, whose fields replace each other");
      if (isNullable && descriptor.hasDefaultValue())
        throw field.createRefusal("has a default value, but the column has nulls");
    }
  }

  private static String describeType(FieldDescriptorProto field) {
    String type =
        field.hasTypeName()
            ? field.getTypeName().replaceFirst("^\\.", "")
            : field.getType().name().substring("TYPE_".length()).toLowerCase(Locale.ROOT);
    return field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED
        ? "repeated " + type
        : type;
  }

  /** Returns the numbers of all versions as disjoint ranges, whose ends are inclusive. */
  private static NavigableMap<Integer, Integer> listUsedRanges(List<Message> messages) {
    NavigableMap<Integer, Integer> ranges = new TreeMap<>();
    for (Message message : messages) {
      DescriptorProto type = message.type();
      for (FieldDescriptorProto field : type.getFieldList())
        ranges.merge(field.getNumber(), field.getNumber(), Math::max);
      for (DescriptorProto.ReservedRange range : type.getReservedRangeList())
        ranges.merge(range.getStart(), range.getEnd() - 1, Math::max);
      for (DescriptorProto.ExtensionRange range : type.getExtensionRangeList())
        ranges.merge(range.getStart(), range.getEnd() - 1, Math::max);
    }
    NavigableMap<Integer, Integer> disjointRanges = new TreeMap<>();
    ranges.forEach(
        (start, end) -> {
          Map.Entry<Integer, Integer> last = disjointRanges.lastEntry();
          boolean isOverlap = last != null && start <= last.getValue();
          disjointRanges.merge(isOverlap ? disjointRanges.lastKey() : start, end, Math::max);
        });
    return disjointRanges;
  }

  private static void removeNumber(NavigableMap<Integer, Integer> ranges, int number) {
    Map.Entry<Integer, Integer> range = Objects.requireNonNull(ranges.floorEntry(number));
    ranges.remove(range.getKey());
    if (range.getKey() < number) ranges.put(range.getKey(), number - 1);
    if (range.getValue() > number) ranges.put(number + 1, range.getValue());
  }

  /** Returns the lowest number that is not in use, and adds it to {@code usedRanges}. */
  private static int allocateNumber(NavigableMap<Integer, Integer> usedRanges) {
    int number = 1;
    for (Map.Entry<Integer, Integer> range : usedRanges.entrySet()) {
      if (range.getKey() <= number) number = Math.max(number, range.getValue() + 1);
      if (number >= FIRST_LIBRARY_NUMBER) number = Math.max(number, LAST_LIBRARY_NUMBER + 1);
    }
    if (number >= EXPLICIT_PRESENCE_FLAG)
      throw new SchemaRefusedException("its versions have used or reserved all field numbers");
    usedRanges.put(number, number);
    return number;
  }

  private static String getTypeName(ColumnValues.Type type) {
    return switch (type) {
      case LONG -> "int64";
      case DOUBLE -> "double";
      case BOOLEAN -> "bool";
      case INSTANT -> TIMESTAMP;
      case STRING, DATE, UUID, DECIMAL, JSON -> "string";
    };
  }
}
