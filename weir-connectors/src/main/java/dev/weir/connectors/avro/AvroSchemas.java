package dev.weir.connectors.avro;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.registry.DerivedSchema;
import dev.weir.connectors.registry.SchemaRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Derives the Avro schema of an output stream.
 *
 * <p>Invariant: no field changes the unit of its values. Avro's resolution ignores logical types,
 * so a registry would accept that, and consumers would read wrong times.
 */
public final class AvroSchemas {
  static final int MICROS_PER_MILLI = 1000;
  private static final String NO_UNIT = "none";
  private static final String MILLIS = LogicalTypes.timestampMillis().getName();

  private AvroSchemas() {}

  /** {@code latest} is the subject's latest version, if it has one. */
  public static DerivedSchema deriveSchema(
      String recordName, RowFormat<?> format, @Nullable Schema latest) {
    List<Schema.Field> fields = new ArrayList<>();
    List<Integer> units = new ArrayList<>();
    for (Column<?> column : format.columns()) {
      String latestUnit = findLogicalType(latest, column.name());
      boolean isMillis = MILLIS.equals(latestUnit);
      Schema type = createType(ColumnValues.Type.fromColumn(column), isMillis);
      boolean isNumber = type.getType() != Schema.Type.STRING;
      if (isNumber
          && latestUnit != null
          && !latestUnit.equals(
              Objects.requireNonNullElse(type.getProp(LogicalType.LOGICAL_TYPE_PROP), NO_UNIT))) {
        throw new SchemaRefusedException(
            "the field %s has the logical type %s in the latest version, but the column has the type %s"
                .formatted(column.name(), latestUnit, type));
      }
      fields.add(
          format.nullFlags().containsKey(column.name())
              ? new Schema.Field(
                  column.name(),
                  Schema.createUnion(Schema.create(Schema.Type.NULL), type),
                  null,
                  Schema.Field.NULL_DEFAULT_VALUE)
              : new Schema.Field(column.name(), type));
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

  /** Returns null if {@code record} lacks the field. */
  private static @Nullable String findLogicalType(@Nullable Schema record, String fieldName) {
    if (record == null || record.getType() != Schema.Type.RECORD) return null;
    Schema.Field field = record.getField(fieldName);
    if (field == null) return null;
    Schema type = field.schema();
    return (type.isUnion() ? type.getTypes() : List.of(type))
        .stream()
            .map(branch -> branch.getProp(LogicalType.LOGICAL_TYPE_PROP))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(NO_UNIT);
  }
}
