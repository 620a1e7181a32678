package dev.weir.connectors.avro;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.InvalidRecordException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;

/**
 * The units in which a job reads Avro fields as numbers. A unit is a logical type, or {@code none}.
 * Use one instance for each reader.
 *
 * <p>Invariant: whether and how a number is read depends only on its own type, the declared units
 * and the listed schemas, never on the records that were read before.
 */
public final class AvroUnits {
  private static final String NO_UNIT = "none";
  private static final String DECIMAL_UNIT = "decimal";

  /** Those that need no declaration if no listed schema has the field. */
  private static final Set<String> DEFAULT_UNITS =
      Set.of(NO_UNIT, DECIMAL_UNIT, "timestamp-millis");

  private static final Map<String, Long> NANOS_BY_SUFFIX =
      Map.of("millis", 1_000_000L, "micros", 1_000L, "nanos", 1L);

  private record Conversion(long factor, long divisor) {
    static final Conversion IDENTITY = new Conversion(1, 1);
  }

  /** Schemas of different units are not equal. */
  private record Key(String path, Schema schema) {}

  private final Map<String, String> declaredUnitsByPath = new HashMap<>();
  private final List<Schema> listedSchemas;
  private final Map<Key, Conversion> conversions = new HashMap<>();

  /**
   * @param declaredUnitsByPath the option {@code avro-units}; a path has the names of a field and
   *     of its enclosing fields, separated by points
   * @param listedSchemas the versions of the job's type that {@code schema-ids} lists
   */
  public AvroUnits(Map<String, String> declaredUnitsByPath, List<Schema> listedSchemas) {
    declaredUnitsByPath.forEach(
        (path, unit) -> this.declaredUnitsByPath.put(FieldNames.normalizeName(path), unit));
    this.listedSchemas = listedSchemas;
  }

  /** Returns {@code number}, which has the type {@code schema}, in the unit of its field. */
  long convertNumber(String path, Schema schema, long number) throws InvalidRecordException {
    Conversion conversion = getConversion(path, schema);
    try {
      return Math.floorDiv(Math.multiplyExact(number, conversion.factor()), conversion.divisor());
    } catch (ArithmeticException _) {
      throw new InvalidRecordException(path + " exceeds the range of long in its declared unit");
    }
  }

  /** Throws {@link AmbiguousRecordException} unless {@code schema} fits the unit of its field. */
  void checkUnit(String path, Schema schema) {
    var _ = getConversion(path, schema);
  }

  private Conversion getConversion(String path, Schema schema) {
    return conversions.computeIfAbsent(
        new Key(path, schema), _ -> createConversion(path, getUnit(schema)));
  }

  private Conversion createConversion(String path, String unit) {
    String declaredUnit = declaredUnitsByPath.get(FieldNames.normalizeName(path));
    if (declaredUnit != null) return convertUnit(path, unit, declaredUnit);
    Set<String> units = new TreeSet<>();
    for (Schema schema : listedSchemas) listUnits(schema, path).forEach(units::add);
    if (units.isEmpty() ? DEFAULT_UNITS.contains(unit) : units.equals(Set.of(unit)))
      return Conversion.IDENTITY;
    throw new AmbiguousRecordException(
        ("the job reads the Avro field %1$s as a number, which has the unit %2$s here, and %3$s;"
                + " resume the job with the location's option avro-units=%1$s:UNIT, where UNIT is"
                + " the one that the job expects, such as timestamp-millis")
            .formatted(
                path,
                unit,
                units.isEmpty()
                    ? "no listed schema states the job's unit"
                    : String.join(" and ", units) + " in the listed schemas"));
  }

  /** A number without a unit is taken to have the declared one. */
  private static Conversion convertUnit(String path, String unit, String declaredUnit) {
    if (unit.equals(declaredUnit) || unit.equals(NO_UNIT)) return Conversion.IDENTITY;
    int suffixIndex = unit.lastIndexOf('-') + 1;
    if (suffixIndex > 0 && declaredUnit.startsWith(unit.substring(0, suffixIndex))) {
      Long nanos = NANOS_BY_SUFFIX.get(unit.substring(suffixIndex));
      Long declaredNanos = NANOS_BY_SUFFIX.get(declaredUnit.substring(suffixIndex));
      if (nanos != null && declaredNanos != null)
        return new Conversion(
            Math.max(1, nanos / declaredNanos), Math.max(1, declaredNanos / nanos));
    }
    throw new AmbiguousRecordException(
        ("the Avro field %s has the unit %s, which cannot be converted to %s; resume the job with"
                + " another unit in the location's option avro-units, or with this schema in"
                + " invalid-schema-ids")
            .formatted(path, unit, declaredUnit));
  }

  /** Data that is no record has the name of the format's only field. */
  private static Stream<String> listUnits(Schema listedSchema, String path) {
    List<String> names = List.of(path.split("\\.", -1));
    return listUnits(
        listedSchema,
        listedSchema.getType() == Schema.Type.RECORD ? names : names.subList(1, names.size()));
  }

  private static Stream<String> listUnits(Schema schema, List<String> path) {
    Stream<Schema> types = AvroBinding.listValueTypes(schema).stream();
    if (path.isEmpty()) return types.filter(AvroUnits::hasUnit).map(AvroUnits::getUnit);
    FieldNames name = new FieldNames(path.subList(0, 1));
    return types
        .filter(type -> type.getType() == Schema.Type.RECORD)
        .flatMap(
            record ->
                record.getFields().stream()
                    .filter(
                        field -> name.findIndex(AvroBinding.selectName(record, field, name)) == 0))
        .flatMap(field -> listUnits(field.schema(), path.subList(1, path.size())));
  }

  private static boolean hasUnit(Schema schema) {
    return schema.getType() == Schema.Type.INT
        || schema.getType() == Schema.Type.LONG
        || AvroFields.isDecimal(schema);
  }

  /**
   * A decimal is read with its own scale, but an integer that states a scale is not. Kafka Connect
   * names the units that Avro lacks.
   */
  private static String getUnit(Schema schema) {
    if (AvroFields.isDecimal(schema)) return DECIMAL_UNIT;
    String logicalType = schema.getProp(LogicalType.LOGICAL_TYPE_PROP);
    if (logicalType == null)
      return Objects.requireNonNullElse(schema.getProp("connect.name"), NO_UNIT);
    if (!logicalType.equals(DECIMAL_UNIT)) return logicalType;
    return "scale-" + Objects.requireNonNullElse(schema.getObjectProp("scale"), 0);
  }
}
