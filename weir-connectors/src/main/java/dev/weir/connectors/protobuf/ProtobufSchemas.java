package dev.weir.connectors.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.registry.DerivedSchema;
import dev.weir.connectors.registry.SchemaRefusedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Derives the proto3 file of an output stream.
 *
 * <p>Invariant: a field keeps the number that its name had last in the subject, and no number of
 * the latest version gets another name. A registry accepts a renamed field, so numbers by column
 * index would let consumers read one column as another.
 */
public final class ProtobufSchemas {
  private static final String TIMESTAMP = "google.protobuf.Timestamp";

  private ProtobufSchemas() {}

  /** {@code versions} are those of the subject, from the latest back. */
  public static DerivedSchema deriveSchema(
      String fullName, RowFormat<?> format, List<FileDescriptorProto> versions) {
    int dotIndex = fullName.lastIndexOf('.');
    String name = fullName.substring(dotIndex + 1);
    DescriptorProto previous =
        versions.isEmpty()
            ? DescriptorProto.getDefaultInstance()
            : findMessage(versions.getFirst(), name);
    Map<String, Integer> numbersByName = new HashMap<>();
    NavigableMap<Integer, Integer> usedRanges = new TreeMap<>(); // The ends are inclusive.
    previous
        .getReservedRangeList()
        .forEach(range -> usedRanges.put(range.getStart(), range.getEnd() - 1));
    for (FieldDescriptorProto field : previous.getFieldList()) {
      numbersByName.put(field.getName(), field.getNumber());
      usedRanges.put(field.getNumber(), field.getNumber());
    }
    List<Integer> numbers = new ArrayList<>();
    StringBuilder body = new StringBuilder();
    boolean hasTimestamp = false;
    for (Column<?> column : format.columns()) {
      String type = getTypeName(ColumnValues.Type.fromColumn(column));
      Optional<Integer> earlierNumber =
          findEarlierNumber(versions, name, column.name(), type)
              .filter(earlier -> !numbersByName.containsValue(earlier));
      int number =
          numbersByName.computeIfAbsent(
              column.name(), _ -> earlierNumber.orElseGet(() -> allocateNumber(usedRanges)));
      usedRanges.merge(number, number, Math::max);
      numbers.add(number);
      hasTimestamp |= type.equals(TIMESTAMP);
      boolean isOptional = format.nullFlags().containsKey(column.name()) && !type.equals(TIMESTAMP);
      body.append(
          "  %s%s %s = %s;\n"
              .formatted(isOptional ? "optional " : "", type, column.name(), number));
    }
    numbers.forEach(number -> removeNumber(usedRanges, number));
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
        numbers);
  }

  /** Returns the latest number of a field that may have been removed, as before a rollback. */
  private static Optional<Integer> findEarlierNumber(
      List<FileDescriptorProto> versions, String messageName, String fieldName, String type) {
    return versions.stream()
        .flatMap(version -> version.getMessageTypeList().stream())
        .filter(message -> message.getName().equals(messageName))
        .flatMap(message -> message.getFieldList().stream())
        .filter(field -> field.getName().equals(fieldName))
        .findFirst()
        .filter(
            field ->
                field.getTypeName().endsWith(type)
                    || field.getType().name().equalsIgnoreCase("TYPE_" + type))
        .map(FieldDescriptorProto::getNumber);
  }

  /** Splits each range that has {@code number}. */
  private static void removeNumber(NavigableMap<Integer, Integer> ranges, int number) {
    for (int start : List.copyOf(ranges.headMap(number, true).keySet())) {
      int end = Objects.requireNonNull(ranges.get(start));
      if (end < number) continue;
      ranges.remove(start);
      if (start < number) ranges.put(start, number - 1);
      if (end > number) ranges.merge(number + 1, end, Math::max);
    }
  }

  private static DescriptorProto findMessage(FileDescriptorProto file, String name) {
    return file.getMessageTypeList().stream()
        .filter(message -> message.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SchemaRefusedException(
                    "the latest version has no message %s, but only %s; set the stream's option record-name"
                        .formatted(
                            name,
                            file.getMessageTypeList().stream()
                                .map(DescriptorProto::getName)
                                .collect(Collectors.joining(", ")))));
  }

  /** Returns the lowest number that is not in use, and adds it to {@code usedRanges}. */
  private static int allocateNumber(NavigableMap<Integer, Integer> usedRanges) {
    int number = 1;
    for (Map.Entry<Integer, Integer> range : usedRanges.entrySet()) {
      if (range.getKey() <= number) number = Math.max(number, range.getValue() + 1);
    }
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
