package dev.weir.iceberg;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.parquet.ParquetValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Creates the table of a stream, and checks that a table, which users may alter, still fits it. */
final class TableDefinitions {
  /** The column with the checkpoint of the commit that added a row. */
  static final String CHECKPOINT_COLUMN = "weir_checkpoint";

  /** No column can have a partition field's name, and the default, COLUMN_day, is a likely one. */
  private static final String PARTITION_FIELD = "weir_day";

  /** The upsert key's column names as a list; empty for an append stream. */
  private static final String KEY_PROPERTY = "weir.upsert-key";

  /**
   * Each commit rewrites the list of snapshots. A compaction needs the snapshots since its start.
   */
  private static final Duration SNAPSHOT_RETENTION = Duration.ofHours(6);

  private final IcebergCatalog catalog;

  TableDefinitions(IcebergCatalog catalog) {
    this.catalog = catalog;
  }

  static List<String> listUpsertKey(OutputSchema<?> stream) {
    return stream.isUpsert() ? stream.keyColumns().stream().map(Column::name).toList() : List.of();
  }

  /** Throws {@link ConfigurationException} unless the streams can be tables at {@code location}. */
  static void checkStreams(IcebergLocation location, List<OutputSchema<?>> streams) {
    Set<String> unknownStreams = new HashSet<>(location.timeColumns().keySet());
    for (OutputSchema<?> stream : streams) {
      String name = stream.name();
      if (!name.matches(IcebergLocation.NAME_PATTERN) || name.equals(CommitTable.NAME)) {
        throw new ConfigurationException(
            "The stream name '%s' cannot be an Iceberg table name: it must match %s and differ from %s"
                .formatted(name, IcebergLocation.NAME_PATTERN, CommitTable.NAME));
      }
      if (stream.format().columns().stream()
          .anyMatch(column -> column.name().equals(CHECKPOINT_COLUMN))) {
        throw new ConfigurationException(
            "The stream %s has the column %s, which the Iceberg sink adds. Rename it."
                .formatted(name, CHECKPOINT_COLUMN));
      }
      String timeColumn = location.timeColumns().get(name);
      if (timeColumn != null) checkTimeColumn(stream, timeColumn);
      unknownStreams.remove(name);
    }
    if (!unknownStreams.isEmpty()) {
      throw new ConfigurationException(
          "The option partition names the streams %s, but the Iceberg output has %s"
              .formatted(unknownStreams, streams.stream().map(OutputSchema::name).toList()));
    }
  }

  private static void checkTimeColumn(OutputSchema<?> stream, String name) {
    Type type = convertType(stream.format().findColumns(List.of(name)).getFirst(), name);
    if (type.typeId() != Type.TypeID.TIMESTAMP && type.typeId() != Type.TypeID.DATE) {
      throw new ConfigurationException(
          "Invalid partition=%s.%s: the column has the type %s; expected an Instant, a LocalDate, or a long of epoch milliseconds"
              .formatted(stream.name(), name, type));
    }
    if (stream.isUpsert() && !listUpsertKey(stream).contains(name)) {
      throw new ConfigurationException(
          "Invalid partition=%s.%s: an upsert stream can be partitioned only by one of its key columns %s"
              .formatted(stream.name(), name, listUpsertKey(stream)));
    }
  }

  /** Creates the stream's table, or adds the columns that it lacks. */
  void prepareTable(OutputSchema<?> stream) {
    String name = stream.name();
    try {
      addMissingColumns(stream, catalog.findTable(name).orElseGet(() -> createTable(stream)));
    } catch (IllegalArgumentException | ValidationException refusal) {
      throw catalog.createHalt(
          name,
          "cannot have the columns of its stream: %s. Rename the column, or the stream"
              .formatted(refusal.getMessage()));
    }
  }

  private void addMissingColumns(OutputSchema<?> stream, Table table) {
    String name = stream.name();
    checkLayout(stream, table);
    List<NestedField> addedFields =
        createSchema(stream).columns().stream()
            .filter(field -> findField(table, field.name()) == null)
            .toList();
    for (Column<?> column : stream.format().columns()) {
      if (findField(table, column.name()) != null) checkColumn(name, table, column);
    }
    if (!addedFields.isEmpty()) {
      UpdateSchema update = table.updateSchema();
      for (NestedField field : addedFields) update.addColumn(null, field.name(), field.type());
      update.commit();
    }
    if (!table.properties().containsKey(KEY_PROPERTY))
      table.updateProperties().set(KEY_PROPERTY, listUpsertKey(stream).toString()).commit();
  }

  /** Halts unless readers would interpret new files of {@code stream} correctly. */
  void checkLayout(OutputSchema<?> stream, Table table) {
    String name = stream.name();
    List<String> key = listUpsertKey(stream);
    if (TableUtil.formatVersion(table) < 2)
      throw catalog.createHalt(name, "has format version 1. Set its property format-version to 2");
    String tableKey = table.properties().getOrDefault(KEY_PROPERTY, key.toString());
    if (!tableKey.equals(key.toString())) {
      throw catalog.createHalt(
          name,
          "has the upsert key %s, but its stream has %s. Give the stream a new name"
              .formatted(tableKey, key));
    }
    Schema streamSchema = createSchema(stream);
    for (NestedField field : table.schema().columns()) {
      NestedField written = streamSchema.asStruct().field(field.name());
      if (field.isRequired()
          && (written == null || stream.format().nullFlags().containsKey(field.name()))) {
        throw catalog.createHalt(
            name,
            "requires a value in the column %s, which its stream does not always have. Make the column optional"
                .formatted(field.name()));
      }
    }
    List<String> partitionColumns =
        table.spec().fields().stream()
            .map(PartitionField::sourceId)
            .map(table.schema()::findColumnName)
            .toList();
    String timeColumn = catalog.getLocation().timeColumns().get(name);
    if (timeColumn != null && !partitionColumns.contains(timeColumn)) {
      throw catalog.createHalt(
          name,
          "is not partitioned by %s. Remove the stream from the option partition, or alter the table"
              .formatted(timeColumn));
    }
    // An equality delete applies only to the files of its own partition and partitioning.
    if (stream.isUpsert()
        && table.spec().isPartitioned()
        && (table.specs().size() > 1 || !key.containsAll(partitionColumns))) {
      throw catalog.createHalt(
          name,
          "receives upserts, so its partitioning must use only the key %s and must never have changed. Drop its partition fields"
              .formatted(key));
    }
  }

  /**
   * Returns the identifier of the table's field for {@code column}, or halts if none has its type.
   */
  int checkColumn(String tableName, Table table, Column<?> column) {
    Type type = convertType(column, catalog.getLocation().timeColumns().get(tableName));
    NestedField field = findField(table, column.name());
    if (field != null && field.type().equals(type)) return field.fieldId();
    throw catalog.createHalt(
        tableName,
        "needs the column %s of the type %s, but has %s. Alter the table, or correct the job or its option partition"
            .formatted(column.name(), type, field == null ? "none" : "the type " + field.type()));
  }

  private static @Nullable NestedField findField(Table table, String name) {
    return table.schema().asStruct().field(name);
  }

  private Table createTable(OutputSchema<?> stream) {
    Schema schema = createSchema(stream);
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    String timeColumn = catalog.getLocation().timeColumns().get(stream.name());
    if (timeColumn != null) spec.day(timeColumn, PARTITION_FIELD);
    Map<String, String> properties = new HashMap<>();
    properties.put(KEY_PROPERTY, listUpsertKey(stream).toString());
    properties.put(TableProperties.FORMAT_VERSION, "2");
    // TableLineage needs the column's bounds, which by default only the first 100 columns have.
    properties.put(TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + CHECKPOINT_COLUMN, "full");
    properties.put(
        TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(SNAPSHOT_RETENTION.toMillis()));
    properties.put(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
    properties.put(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "20");
    return catalog.createTable(stream.name(), schema, spec.build(), properties);
  }

  /** Only an upsert key is required, so that an upgrade can add and remove the other columns. */
  private Schema createSchema(OutputSchema<?> stream) {
    String timeColumn = catalog.getLocation().timeColumns().get(stream.name());
    List<String> key = listUpsertKey(stream);
    List<NestedField> fields = new ArrayList<>();
    Set<Integer> keyIds = new HashSet<>();
    for (Column<?> column : stream.format().columns()) {
      int id = fields.size() + 1;
      Type type = convertType(column, timeColumn);
      boolean isKey = key.contains(column.name());
      fields.add(
          isKey
              ? NestedField.required(id, column.name(), type)
              : NestedField.optional(id, column.name(), type));
      if (isKey) keyIds.add(id);
    }
    fields.add(NestedField.optional(fields.size() + 1, CHECKPOINT_COLUMN, Types.LongType.get()));
    // Iceberg permits no floating-point identifier field. The deletes do not depend on these.
    boolean hasDoubleKey = stream.keyColumns().stream().anyMatch(Column.OfDouble.class::isInstance);
    return new Schema(fields, hasDoubleKey ? Set.of() : keyIds);
  }

  private static Type convertType(Column<?> column, @Nullable String timeColumn) {
    if (ParquetValues.isEpochMillis(column, timeColumn)) return Types.TimestampType.withZone();
    return switch (ColumnValues.Type.fromColumn(column)) {
      case LONG -> Types.LongType.get();
      case DOUBLE -> Types.DoubleType.get();
      case BOOLEAN -> Types.BooleanType.get();
      case INSTANT -> Types.TimestampType.withZone();
      case DATE -> Types.DateType.get();
      case UUID -> Types.UUIDType.get();
      case STRING, DECIMAL, JSON -> Types.StringType.get();
    };
  }
}
