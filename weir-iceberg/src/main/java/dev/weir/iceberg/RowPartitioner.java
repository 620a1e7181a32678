package dev.weir.iceberg;

import dev.weir.api.internal.ColumnValues;
import dev.weir.connectors.parquet.ParquetColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.transforms.Transform;
import org.jspecify.annotations.Nullable;

/** Computes the partition of rows, for any partitioning that a table has. */
final class RowPartitioner {
  /** {@code source} is null if the rows lack the column. */
  private record Field(@Nullable ParquetColumn source, Function<Object, Object> transform) {}

  private final PartitionSpec spec;
  private final List<Field> fields = new ArrayList<>();
  private final @Nullable Object[] lastSources;
  private List<@Nullable Object> lastPartition;

  @SuppressWarnings("unchecked")
  RowPartitioner(PartitionSpec spec, List<ParquetColumn> columns) {
    this.spec = spec;
    for (PartitionField field : spec.fields()) {
      ParquetColumn source =
          columns.stream()
              .filter(column -> column.fieldId() == field.sourceId())
              .findAny()
              .orElse(null);
      Transform<Object, Object> transform = (Transform<Object, Object>) field.transform();
      fields.add(new Field(source, transform.bind(spec.schema().findType(field.sourceId()))));
    }
    lastSources = new Object[fields.size()];
    lastPartition = Arrays.asList(new Object[fields.size()]);
  }

  /** Returns the partition's values, in the same list as for the previous row if they are equal. */
  List<@Nullable Object> computePartition(ColumnValues row) {
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      Object source = field.source() == null ? null : field.source().readValue(row);
      if (Objects.equals(source, lastSources[index])) continue;
      lastSources[index] = source;
      Object value = source == null ? null : field.transform().apply(source);
      if (Objects.equals(value, lastPartition.get(index))) continue;
      lastPartition = new ArrayList<>(lastPartition);
      lastPartition.set(index, value);
    }
    return lastPartition;
  }

  StructLike createStruct(List<@Nullable Object> partition) {
    PartitionData struct = new PartitionData(spec.partitionType());
    for (int index = 0; index < partition.size(); index++) struct.set(index, partition.get(index));
    return struct;
  }
}
