package dev.weir.iceberg;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.connectors.parquet.ParquetColumn;
import dev.weir.connectors.parquet.ParquetRowWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;

/** A data file or an equality delete file that is being written. */
final class OpenFile implements Closeable {
  private final Table table;
  private final String location;
  private final List<ParquetColumn> columns;
  private final boolean isDeleteFile;
  private final OutputStream stream;
  private final ParquetRowWriter writer;

  OpenFile(Table table, String location, List<ParquetColumn> columns, boolean isDeleteFile)
      throws IOException {
    this.table = table;
    this.location = location;
    this.columns = columns;
    this.isDeleteFile = isDeleteFile;
    stream = table.io().newOutputFile(location).createOrOverwrite();
    writer = new ParquetRowWriter(stream, columns);
  }

  void writeRow(ColumnValues row) throws IOException {
    writer.writeRow(row);
  }

  long getByteCount() {
    return writer.getByteCount();
  }

  boolean isFooterFull() {
    return writer.isFooterFull();
  }

  /** Makes the file durable, and returns its description for a manifest. */
  ContentFile<?> finishFile(StructLike partition) throws IOException {
    ParquetMetadata footer = writer.finishFile();
    stream.close();
    if (isDeleteFile) {
      return FileMetadata.deleteFileBuilder(table.spec())
          .ofEqualityDeletes(columns.stream().mapToInt(ParquetColumn::fieldId).toArray())
          .withPath(location)
          .withFormat(FileFormat.PARQUET)
          .withPartition(partition)
          .withFileSizeInBytes(getByteCount())
          .withMetrics(computeMetrics(footer))
          .build();
    }
    return DataFiles.builder(table.spec())
        .withPath(location)
        .withFormat(FileFormat.PARQUET)
        .withPartition(partition)
        .withFileSizeInBytes(getByteCount())
        .withMetrics(computeMetrics(footer))
        .withSplitOffsets(ParquetUtil.getSplitOffsets(footer))
        .build();
  }

  private Metrics computeMetrics(ParquetMetadata footer) {
    Metrics metrics =
        ParquetUtil.footerMetrics(footer, Stream.empty(), MetricsConfig.forTable(table));
    return new Metrics(
        metrics.recordCount(),
        metrics.columnSizes(),
        metrics.valueCounts(),
        metrics.nullValueCounts(),
        null,
        removeUnusableBounds(metrics.lowerBounds()),
        removeUnusableBounds(metrics.upperBounds()));
  }

  /**
   * Parquet's bounds may be NaN, which Iceberg forbids. It orders UUIDs as unsigned, and Iceberg's
   * Java library as signed.
   */
  private Map<Integer, ByteBuffer> removeUnusableBounds(Map<Integer, ByteBuffer> bounds) {
    Map<Integer, ByteBuffer> remaining = new HashMap<>(bounds);
    for (ParquetColumn column : columns) {
      if (column.source() instanceof Column.OfDouble
          || (column.source() instanceof Column.OfString<?> text
              && text.type() == Column.TextType.UUID)) remaining.remove(column.fieldId());
    }
    return remaining;
  }

  @Override
  public void close() throws IOException {
    writer.close();
    stream.close();
  }
}
