package dev.weir.connectors.avro;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.registry.DerivedSchema;
import dev.weir.connectors.registry.SchemaRefusedException;
import dev.weir.connectors.registry.SubjectVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Derives the Avro schema of an output stream.
 *
 * <p>Invariant: a column has the name of its field in the subject, and means the same in every
 * version. Avro's resolution ignores logical types and promotes bytes and numbers, so a registry
 * would accept a change with which consumers read wrong values.
 */
public final class AvroSchemas {
  static final int MICROS_PER_MILLI = 1000;
  private static final String NO_MEANING = "none";
  private static final String MILLIS = LogicalTypes.timestampMillis().getName();

  /** Each type is promoted to the later ones. */
  private static final List<Schema.Type> NUMBER_TYPES =
      List.of(Schema.Type.INT, Schema.Type.LONG, Schema.Type.FLOAT, Schema.Type.DOUBLE);

  private AvroSchemas() {}

  /** {@code versions} are those of the subject, from the latest back. */
  public static DerivedSchema deriveSchema(
      String recordName, RowFormat<?> format, List<SubjectVersion<Schema>> versions) {
    List<Schema.Field> fields = new ArrayList<>();
    List<Integer> units = new ArrayList<>();
    for (Column<?> column : format.columns()) {
      List<SubjectVersion<Schema.Field>> history = new ArrayList<>();
      for (SubjectVersion<Schema> version : versions) {
        version
            .findField(listFields(version), Schema.Field::name, format, column.name())
            .ifPresent(field -> history.add(new SubjectVersion<>(version.number(), field)));
      }
      String name = history.isEmpty() ? column.name() : history.getFirst().schema().name();
      for (SubjectVersion<Schema> version : versions) {
        for (Schema.Field field : listFields(version)) {
          if (field.aliases().contains(name))
            history.add(new SubjectVersion<>(version.number(), field));
        }
      }
      boolean isMillis =
          history.stream()
              .flatMap(earlier -> listBranches(earlier.schema()).stream())
              .anyMatch(branch -> findMeaning(branch).equals(MILLIS));
      Schema type = createType(ColumnValues.Type.fromColumn(column), isMillis);
      // The subject's owner may have named the logical type of a plain number later.
      for (SubjectVersion<Schema.Field> earlier : history)
        checkMeaning(earlier, type, !earlier.equals(history.getFirst()));
      fields.add(
          format.nullFlags().containsKey(column.name())
              ? new Schema.Field(
                  name,
                  Schema.createUnion(Schema.create(Schema.Type.NULL), type),
                  null,
                  Schema.Field.NULL_DEFAULT_VALUE)
              : new Schema.Field(name, type));
      units.add(isMillis ? MICROS_PER_MILLI : 1);
    }
    try {
      return new DerivedSchema(
          Schema.createRecord(recordName, null, null, false, fields).toString(), units);
    } catch (AvroRuntimeException exception) {
      throw new SchemaRefusedException(String.valueOf(exception.getMessage()));
    }
  }

  private static Schema createType(ColumnValues.Type type, boolean isMillis) {
    return switch (type) {
      case LONG -> Schema.create(Schema.Type.LONG);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case STRING, DECIMAL, JSON -> Schema.create(Schema.Type.STRING);
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case INSTANT ->
          (isMillis ? LogicalTypes.timestampMillis() : LogicalTypes.timestampMicros())
              .addToSchema(Schema.create(Schema.Type.LONG));
    };
  }

  /** Other types fail the resolution, which the subject's compatibility level decides about. */
  private static void checkMeaning(
      SubjectVersion<Schema.Field> earlier, Schema type, boolean isSuperseded) {
    List<Schema> branches = listBranches(earlier.schema());
    boolean hasSameType = branches.stream().anyMatch(branch -> branch.getType() == type.getType());
    for (Schema branch : branches) {
      if (isSuperseded
          && branch.getType() == type.getType()
          && findMeaning(branch).equals(NO_MEANING)) continue;
      if ((!hasSameType || branch.getType() == type.getType()) && isMisread(branch, type)) {
        throw earlier.createRefusal(
            earlier.schema().name(),
            "has the logical type %s and the type %s, but the column has the type %s"
                .formatted(findMeaning(branch), branch.getType().getName(), type));
      }
    }
  }

  private static boolean isMisread(Schema earlier, Schema type) {
    if (type.getType() == Schema.Type.STRING) return earlier.getType() == Schema.Type.BYTES;
    int earlierIndex = NUMBER_TYPES.indexOf(earlier.getType());
    int index = NUMBER_TYPES.indexOf(type.getType());
    return earlierIndex >= 0
        && index >= 0
        && (earlierIndex > index || !findMeaning(earlier).equals(findMeaning(type)));
  }

  private static String findMeaning(Schema type) {
    return Objects.requireNonNullElse(type.getProp(LogicalType.LOGICAL_TYPE_PROP), NO_MEANING);
  }

  private static List<Schema.Field> listFields(SubjectVersion<Schema> version) {
    Schema record = version.schema();
    return record.getType() == Schema.Type.RECORD ? record.getFields() : List.of();
  }

  private static List<Schema> listBranches(Schema.Field field) {
    return field.schema().isUnion() ? field.schema().getTypes() : List.of(field.schema());
  }
}
