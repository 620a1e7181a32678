package dev.weir.connectors.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.internal.Decimals;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The reusable fields of one Avro record, and their promotions to the types that a job reads. */
final class AvroFields implements FieldValues {
  private static final byte[] NO_BYTES = {};
  private static final List<String> ELEMENT_NAMES = List.of("element");
  private static final List<String> ENTRY_NAMES = List.of("key", "value");

  private final List<String> names;
  private final AvroReader reader;

  private final AvroUnits units;

  /** Each field's name after those of its enclosing fields. An item has the path of its field. */
  private final List<String> paths;

  /** The fields whose names the writer's other fields contain. */
  private final BitSet nestedIndexes = new BitSet(0);

  /** The writer's fields that are neither read nor null. */
  private final List<String> unknownNames = new ArrayList<>();

  /** The type in which each field was written, or null if it is absent. */
  private final @Nullable Schema[] schemas;

  /** An integer, a boolean, an enum's index or a double's bits. */
  private final long[] numbers;

  private final byte[][] contents;

  /** The declared type of each field that holds a record, which may be a union. */
  private final @Nullable Schema[] declaredSchemas;

  private @Nullable String recordName;
  private @Nullable Schema declaredSchema;

  AvroFields(List<String> names, List<String> paths, AvroReader reader, AvroUnits units) {
    this.paths = paths;
    this.units = units;
    this.reader = reader;
    this.names = names;
    schemas = new Schema[names.size()];
    declaredSchemas = new Schema[names.size()];
    numbers = new long[names.size()];
    contents = new byte[names.size()][];
  }

  List<String> getNames() {
    return names;
  }

  void addNestedIndexes(BitSet indexes) {
    nestedIndexes.or(indexes);
  }

  void addUnknownField(String name) {
    unknownNames.add(name);
  }

  @Override
  public List<String> listUnknownFields() {
    return List.copyOf(unknownNames);
  }

  void clearFields() {
    unknownNames.clear();
    nestedIndexes.clear();
    Arrays.fill(schemas, null);
    Arrays.fill(contents, NO_BYTES);
    recordName = null;
    declaredSchema = null;
  }

  /** {@code declared} is {@code record}, or the union of which it is a branch. */
  void setRecordSchema(Schema record, @Nullable Schema declared) {
    recordName = record.getName();
    declaredSchema = declared;
  }

  void setDeclaredSchema(int index, Schema declared) {
    declaredSchemas[index] = declared;
  }

  void setNumber(int index, Schema schema, long number) {
    schemas[index] = schema;
    numbers[index] = number;
  }

  void setBytes(int index, Schema schema, byte[] bytes) {
    schemas[index] = schema;
    contents[index] = bytes;
  }

  /** Avro writes every field of its schema, so a null is its only way to omit one. */
  @Override
  public boolean isPresent(int index) {
    Schema schema = schemas[index];
    return schema != null && schema.getType() != Schema.Type.NULL;
  }

  @Override
  public boolean hasUnknownStructure() {
    return !nestedIndexes.isEmpty();
  }

  @Override
  public boolean isInUnknownStructure(int index) {
    return nestedIndexes.get(index);
  }

  @Override
  public boolean hasOtherBranch(String typeName) {
    if (declaredSchema == null || !declaredSchema.isUnion() || typeName.equals(recordName))
      return false;
    for (Schema branch : declaredSchema.getTypes()) {
      if (branch.getType() == Schema.Type.RECORD && branch.getName().equals(typeName)) return true;
    }
    return false;
  }

  @Override
  public long getLong(int index) throws InvalidRecordException {
    Schema schema = getSchema(index);
    return switch (schema.getType()) {
      case INT, LONG -> units.convertNumber(paths.get(index), schema, numbers[index]);
      default -> throw createMismatch(index, "an integer");
    };
  }

  @Override
  public double getDouble(int index) throws InvalidRecordException {
    if (isDecimal(getSchema(index))) {
      double value = Double.parseDouble(getString(index));
      if (Double.isFinite(value)) return value;
      throw new InvalidRecordException(names.get(index) + " exceeds the range of double");
    }
    return switch (getSchema(index).getType()) {
      case INT, LONG -> (double) getLong(index);
      case FLOAT, DOUBLE -> Double.longBitsToDouble(numbers[index]);
      default -> throw createMismatch(index, "a number");
    };
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    if (getSchema(index).getType() != Schema.Type.BOOLEAN) throw createMismatch(index, "a boolean");
    return numbers[index] != 0;
  }

  /** Returns a logical type in the spelling that a text format has for it. */
  @Override
  public String getString(int index) throws InvalidRecordException {
    Schema schema = getSchema(index);
    if (isDecimal(schema)) return formatDecimal(index, schema);
    long number = numbers[index];
    return switch (schema.getLogicalType()) {
      case LogicalTypes.TimestampMillis _ -> Instant.ofEpochMilli(number).toString();
      case LogicalTypes.TimestampMicros _ ->
          Instant.EPOCH.plus(number, ChronoUnit.MICROS).toString();
      case LogicalTypes.TimestampNanos _ -> Instant.EPOCH.plusNanos(number).toString();
      case LogicalTypes.Date _ -> LocalDate.ofEpochDay(number).toString();
      case LogicalTypes.Uuid _ when schema.getType() == Schema.Type.FIXED -> {
        ByteBuffer bytes = ByteBuffer.wrap(contents[index]);
        yield new UUID(bytes.getLong(), bytes.getLong()).toString();
      }
      case null, default -> getPlainString(index, schema);
    };
  }

  /**
   * Plain bytes may be a decimal whose scale is declared elsewhere, so they are never text here.
   */
  @Override
  public String getDecimalText(int index) throws InvalidRecordException {
    Schema schema = getSchema(index);
    if (schema.getType() == Schema.Type.BYTES && !isDecimal(schema))
      throw createMismatch(index, "a decimal, whose type has logicalType, precision and scale");
    return getString(index);
  }

  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    Schema schema = getSchema(index, Schema.Type.RECORD, "a record");
    List<String> fieldPaths =
        fieldNames.stream().map(name -> paths.get(index) + "." + name).toList();
    AvroFields fields = new AvroFields(fieldNames, fieldPaths, reader, units);
    reader.readRecord(schema, declaredSchemas[index], contents[index], fields);
    return fields;
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    reader.readItems(
        getSchema(index, Schema.Type.ARRAY, "an array"),
        contents[index],
        createItem(index, ELEMENT_NAMES),
        consumer);
  }

  @Override
  public void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    reader.readItems(
        getSchema(index, Schema.Type.MAP, "a map"),
        contents[index],
        createItem(index, ENTRY_NAMES),
        consumer);
  }

  private AvroFields createItem(int index, List<String> itemNames) {
    return new AvroFields(
        itemNames, Collections.nCopies(itemNames.size(), paths.get(index)), reader, units);
  }

  /**
   * It also holds if the library has ignored the logical type, because its attributes are invalid.
   */
  static boolean isDecimal(Schema schema) {
    if (schema.getType() != Schema.Type.BYTES && schema.getType() != Schema.Type.FIXED)
      return false;
    String logicalType = schema.getProp(LogicalType.LOGICAL_TYPE_PROP);
    return "decimal".equals(logicalType) || "big-decimal".equals(logicalType);
  }

  private String formatDecimal(int index, Schema schema) throws InvalidRecordException {
    if (!(schema.getLogicalType() instanceof LogicalTypes.Decimal decimal)) {
      throw new InvalidRecordException(
          names.get(index)
              + " has an unreadable Avro decimal type; expected logicalType=decimal, and integers with 0 <= scale <= precision");
    }
    units.checkUnit(paths.get(index), schema);
    if (contents[index].length == 0)
      throw new InvalidRecordException(names.get(index) + " is a decimal of 0 bytes");
    BigInteger unscaled = new BigInteger(contents[index]);
    // A digit has fewer than 4 bits, and counting the digits of a large number is slow.
    if (unscaled.bitLength() <= 4 * Decimals.MAX_DIGIT_COUNT) {
      BigDecimal value = new BigDecimal(unscaled, decimal.getScale());
      if (Decimals.isWithinLimit(value)) return value.toPlainString();
    }
    throw new InvalidRecordException(
        "%s has more than %d digits".formatted(names.get(index), Decimals.MAX_DIGIT_COUNT));
  }

  private String getPlainString(int index, Schema schema) throws InvalidRecordException {
    try {
      return switch (schema.getType()) {
        case STRING, BYTES ->
            UTF_8.newDecoder().decode(ByteBuffer.wrap(contents[index])).toString();
        case ENUM -> schema.getEnumSymbols().get((int) numbers[index]);
        case INT, LONG -> Long.toString(getLong(index));
        default -> throw createMismatch(index, "a string");
      };
    } catch (CharacterCodingException _) {
      throw new InvalidRecordException(names.get(index) + " is not valid UTF-8");
    }
  }

  private Schema getSchema(int index, Schema.Type expectedType, String expectedKind)
      throws InvalidRecordException {
    Schema schema = getSchema(index);
    if (schema.getType() != expectedType) throw createMismatch(index, expectedKind);
    return schema;
  }

  private Schema getSchema(int index) throws InvalidRecordException {
    Schema schema = schemas[index];
    if (schema != null && isPresent(index)) return schema;
    throw new InvalidRecordException(
        names.get(index) + (schema == null ? " is not in the writer's schema" : " is null"));
  }

  private InvalidRecordException createMismatch(int index, String expectedKind)
      throws InvalidRecordException {
    return new InvalidRecordException(
        "%s has the Avro type %s; expected %s"
            .formatted(names.get(index), getSchema(index).getType().getName(), expectedKind));
  }
}
