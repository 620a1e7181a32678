package dev.weir.connectors.avro;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.internal.FieldNames;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;

/** Matches the fields of a writer's record to those of a format, by {@link FieldNames}. */
public final class AvroBinding {
  /** The format's index of each of the writer's fields. */
  private final int[] indexes;

  /** For each of the writer's fields that is not read, the format's fields that it contains. */
  private final BitSet[] nestedIndexes;

  /** Throws {@link AmbiguousRecordException} if two of the writer's fields match one name. */
  public AvroBinding(Schema record, List<String> names) {
    FieldNames fieldNames = FieldNames.forNames(names);
    List<String> writerNames =
        record.getFields().stream().map(field -> selectName(record, field, fieldNames)).toList();
    try {
      indexes = fieldNames.matchNames(writerNames, "the Avro record " + record.getFullName());
    } catch (ConfigurationException exception) {
      throw new AmbiguousRecordException(
          exception.getMessage()
              + ", or resume the job with a component for each, or with that schema in the"
              + " location's option invalid-schema-ids");
    }
    nestedIndexes = new BitSet[indexes.length];
    for (Schema.Field field : record.getFields()) {
      BitSet nested = new BitSet(0);
      if (indexes[field.pos()] == FieldNames.UNKNOWN)
        collectFields(field.schema(), fieldNames, nested, new HashSet<>());
      nestedIndexes[field.pos()] = nested;
    }
  }

  /** Returns whether the writer's record has the format's field {@code index}. */
  public boolean hasField(int index) {
    for (int boundIndex : indexes) {
      if (boundIndex == index) return true;
    }
    return false;
  }

  int getIndex(Schema.Field field) {
    return indexes[field.pos()];
  }

  BitSet getNestedIndexes(Schema.Field field) {
    return nestedIndexes[field.pos()];
  }

  /** An alias counts if the field's name matches nothing, and no other field has that name. */
  static String selectName(Schema record, Schema.Field field, FieldNames names) {
    if (names.findIndex(field.name()) != FieldNames.UNKNOWN) return field.name();
    return field.aliases().stream()
        .filter(alias -> names.findIndex(alias) != FieldNames.UNKNOWN)
        .filter(alias -> record.getField(alias) == null)
        .findFirst()
        .orElse(field.name());
  }

  private static void collectFields(
      Schema schema, FieldNames names, BitSet indexes, Set<String> visitedNames) {
    for (Schema leaf : listValueTypes(schema)) {
      if (leaf.getType() != Schema.Type.RECORD || !visitedNames.add(leaf.getFullName())) continue;
      for (Schema.Field field : leaf.getFields()) {
        int index = names.findIndex(field.name());
        if (index != FieldNames.UNKNOWN) indexes.set(index);
        collectFields(field.schema(), names, indexes, visitedNames);
      }
    }
  }

  /** Returns {@code schema}, or the types within its unions, arrays and maps. */
  static List<Schema> listValueTypes(Schema schema) {
    return switch (schema.getType()) {
      case UNION ->
          schema.getTypes().stream().flatMap(each -> listValueTypes(each).stream()).toList();
      case ARRAY -> listValueTypes(schema.getElementType());
      case MAP -> listValueTypes(schema.getValueType());
      default -> List.of(schema);
    };
  }
}
