package dev.weir.iceberg;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.chunk.TypedRowReader;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.parquet.ParquetColumn;
import dev.weir.connectors.parquet.ParquetValues;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's rows of one schema into files, by partition. An upsert is a row in a data file
 * and its key in an equality delete file, which removes the key's rows of earlier commits. A delete
 * is only the latter.
 *
 * <p>An open Parquet file needs much heap, so only the first partitions are written at once. The
 * rows of the others wait as chunks, and each of those partitions still gets few files.
 */
final class ShardFiles implements Closeable {
  private static final int MAX_OPEN_PARTITION_COUNT = 2;
  private static final int MAX_BUFFERED_BYTES = 16 << 20;
  private static final int CHUNK_BYTES = 64 << 10;

  /** The heap that a partition's encoder needs besides its rows. */
  private static final int ENCODER_BYTES = 2 << 10;

  private final TransactionFiles directory;
  private final Shard shard;
  private final List<ContentFile<?>> finishedFiles;
  private final TypedRowReader.Schema schema;
  private final RowFormat<ColumnValues> format;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final List<ParquetColumn> keyColumns;
  private final RowPartitioner partitioner;
  private final long targetFileBytes;
  private final Map<List<@Nullable Object>, Partition> partitions = new LinkedHashMap<>();
  private @Nullable Partition lastPartition;
  private int fileCount;
  private long bufferedBytes;

  /** Adds each file that it has finished to {@code finishedFiles}. */
  ShardFiles(
      IcebergCatalog catalog,
      TransactionFiles directory,
      TransactionHandle handle,
      Shard shard,
      TypedRowReader.Schema schema,
      List<ContentFile<?>> finishedFiles) {
    this.directory = directory;
    this.shard = shard;
    this.schema = schema;
    this.finishedFiles = finishedFiles;
    fileCount = finishedFiles.size();
    Table table = directory.table();
    format = schema.getStream().format();
    List<Column<ColumnValues>> sources = new ArrayList<>(format.columns());
    sources.add(new Column.OfLong<>(TableDefinitions.CHECKPOINT_COLUMN, _ -> handle.checkpoint()));
    String timeColumn = catalog.getLocation().timeColumns().get(shard.stream());
    for (Column<ColumnValues> source : sources) {
      int fieldId = new TableDefinitions(catalog).checkColumn(shard.stream(), table, source);
      columns.add(
          new ParquetColumn(
              source,
              ParquetColumn.findNullTest(format, source),
              ParquetValues.isEpochMillis(source, timeColumn),
              fieldId));
    }
    // An empty table has no row to delete.
    List<String> key =
        table.currentSnapshot() == null
            ? List.of()
            : handle.upsertKeys().getOrDefault(shard.stream(), List.of());
    keyColumns = columns.stream().filter(column -> key.contains(column.source().name())).toList();
    partitioner = new RowPartitioner(table.spec(), columns);
    targetFileBytes =
        PropertyUtil.propertyAsLong(
            table.properties(),
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
  }

  TypedRowReader.Schema getSchema() {
    return schema;
  }

  void writeRows(TypedRowReader rows) throws IOException {
    while (rows.hasRows()) {
      ColumnValues row = rows.readRow();
      Partition partition = getPartition(partitioner.computePartition(row));
      if (partition.isBuffered) {
        partition.bufferRow(row);
        if (bufferedBytes > MAX_BUFFERED_BYTES) finishLargestBuffers();
      } else {
        partition.writeRow(row);
      }
    }
  }

  void finishFiles() throws IOException {
    for (Partition partition : partitions.values()) partition.finishFiles();
  }

  /** Releases the files that were not finished. */
  @Override
  public void close() throws IOException {
    for (Partition partition : partitions.values()) partition.close();
  }

  @SuppressWarnings("ReferenceEquality") // The partitioner repeats its list.
  private Partition getPartition(List<@Nullable Object> values) {
    if (lastPartition == null || lastPartition.values != values) {
      boolean isBuffered = partitions.size() >= MAX_OPEN_PARTITION_COUNT;
      lastPartition = partitions.computeIfAbsent(values, _ -> new Partition(isBuffered));
      lastPartition.values = values;
    }
    return lastPartition;
  }

  private void finishLargestBuffers() throws IOException {
    while (bufferedBytes > MAX_BUFFERED_BYTES / 2) {
      Partition largest =
          Collections.max(
              partitions.values(), Comparator.comparingLong(partition -> partition.byteCount));
      largest.finishFiles();
      partitions.remove(largest.values);
    }
    lastPartition = null;
  }

  private final class Partition implements Closeable {
    private final boolean isBuffered;
    private final List<byte[]> chunks = new ArrayList<>();
    private List<@Nullable Object> values = List.of();
    private @Nullable ChunkEncoder<ColumnValues> encoder;
    private long byteCount;
    private @Nullable OpenFile dataFile;
    private @Nullable OpenFile deleteFile;

    Partition(boolean isBuffered) {
      this.isBuffered = isBuffered;
    }

    void writeRow(ColumnValues row) throws IOException {
      if (!keyColumns.isEmpty()) {
        if (deleteFile == null) deleteFile = openFile(keyColumns, true);
        deleteFile.writeRow(row);
      }
      if (format.isDelete(row)) return;
      if (dataFile == null) dataFile = openFile(columns, false);
      dataFile.writeRow(row);
      if (dataFile.getByteCount() >= targetFileBytes) finishOpenFiles();
    }

    void bufferRow(ColumnValues row) {
      if (encoder == null) {
        encoder = TypedRowWriter.createEncoder(schema.getStream(), 0);
        addBytes(ENCODER_BYTES);
      }
      int previousBytes = encoder.getBufferedByteCount();
      encoder.appendRow(row);
      int rowBytes = encoder.getBufferedByteCount();
      addBytes(rowBytes - previousBytes);
      if (rowBytes < CHUNK_BYTES) return;
      chunks.add(encoder.finishChunk());
      encoder = null;
      addBytes(chunks.getLast().length - rowBytes - ENCODER_BYTES);
    }

    private void addBytes(long count) {
      byteCount += count;
      bufferedBytes += count;
    }

    void finishFiles() throws IOException {
      if (encoder != null) chunks.add(encoder.finishChunk());
      encoder = null;
      for (byte[] chunk : chunks) {
        for (TypedRowReader rows = new TypedRowReader(chunk); rows.hasRows(); )
          writeRow(rows.readRow());
      }
      chunks.clear();
      addBytes(-byteCount);
      finishOpenFiles();
    }

    private OpenFile openFile(List<ParquetColumn> fileColumns, boolean isDeleteFile)
        throws IOException {
      String location = directory.formatFileLocation(shard.index(), fileCount++, isDeleteFile);
      return new OpenFile(directory.table(), location, fileColumns, isDeleteFile);
    }

    private void finishOpenFiles() throws IOException {
      if (dataFile != null)
        finishedFiles.add(dataFile.finishFile(partitioner.createStruct(values)));
      dataFile = null;
      if (deleteFile != null)
        finishedFiles.add(deleteFile.finishFile(partitioner.createStruct(values)));
      deleteFile = null;
    }

    @Override
    public void close() throws IOException {
      try (OpenFile _ = dataFile;
          OpenFile _ = deleteFile) {
        chunks.clear();
      }
    }
  }
}
