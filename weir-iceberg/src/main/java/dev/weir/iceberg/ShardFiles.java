package dev.weir.iceberg;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.chunk.TypedRowReader;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.parquet.BufferReservation;
import dev.weir.connectors.parquet.ParquetColumn;
import dev.weir.connectors.parquet.ParquetRowWriter;
import dev.weir.connectors.parquet.ParquetValues;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a shard's rows of one schema into files, by partition. An upsert is a row in a data file
 * and its key in an equality delete file, which removes the key's rows of earlier commits. A delete
 * is only the latter.
 *
 * <p>An open Parquet file needs much heap, so only the first partitions are written at once. The
 * rows of the others wait as chunks: on the heap while they have a reservation, and then in a
 * temporary file. If that cannot be written, those partitions get more files.
 */
final class ShardFiles implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFiles.class);

  private static final int MAX_OPEN_PARTITION_COUNT = 2;
  private static final int MAX_BUFFERED_BYTES = 16 << 20;
  private static final int CHUNK_BYTES = 64 << 10;

  /** The heap that a partition's encoder needs besides its rows. */
  private static final int ENCODER_BYTES = 3 << 10;

  private static final int ENCODER_BYTES_PER_COLUMN = 96;

  private final TransactionFiles directory;
  private final Shard shard;
  private final List<String> finishedFiles;
  private final TypedRowReader.Schema schema;
  private final RowFormat<ColumnValues> format;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final List<ParquetColumn> keyColumns;
  private final RowPartitioner partitioner;
  private final long targetFileBytes;
  private final Map<List<@Nullable Object>, Partition> partitions = new LinkedHashMap<>();
  private @Nullable Partition lastPartition;
  private int fileCount;
  private final BufferReservation reservation = new BufferReservation();
  private long bufferedBytes;
  private long nextCheckedBytes;
  private @Nullable ChunkFile chunkFile;
  private boolean hasSpillFailed;

  /** Adds each file that it has finished to {@code finishedFiles}. */
  ShardFiles(
      IcebergCatalog catalog,
      TransactionFiles directory,
      TransactionHandle handle,
      Shard shard,
      TypedRowReader.Schema schema,
      List<String> finishedFiles) {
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
        if (bufferedBytes >= nextCheckedBytes) limitBuffers();
      } else {
        partition.writeRow(row);
      }
    }
  }

  void finishFiles() throws IOException {
    for (Partition partition : partitions.values()) partition.finishFiles();
    close();
  }

  /** Releases the files that were not finished. */
  @Override
  public void close() throws IOException {
    reservation.close();
    // Each partition has a reservation to release, even if the file of another one fails.
    List<Closeable> resources = new ArrayList<>(partitions.values());
    if (chunkFile != null) resources.add(chunkFile);
    try (CloseableGroup group = new CloseableGroup()) {
      group.setSuppressCloseFailure(true);
      resources.forEach(group::addCloseable);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The partitioner repeats its list.
  private Partition getPartition(List<@Nullable Object> values) {
    if (lastPartition == null || lastPartition.values != values) {
      boolean isBuffered =
          partitions.size()
              >= (ParquetRowWriter.isWide(columns.size()) ? 1 : MAX_OPEN_PARTITION_COUNT);
      lastPartition = partitions.computeIfAbsent(values, _ -> new Partition(isBuffered));
      lastPartition.values = values;
    }
    return lastPartition;
  }

  private void limitBuffers() throws IOException {
    if (reservation.updateSize(bufferedBytes) || bufferedBytes > MAX_BUFFERED_BYTES) {
      long targetBytes = bufferedBytes / 2;
      List<Partition> largestFirst =
          partitions.values().stream()
              .filter(partition -> partition.byteCount > 0)
              .sorted(Comparator.comparingLong(partition -> -partition.byteCount))
              .toList();
      for (Partition partition : largestFirst) {
        if (bufferedBytes <= targetBytes) break;
        if (hasSpillFailed || !partition.trySpillChunks()) partition.finishFiles();
      }
      var _ = reservation.updateSize(bufferedBytes);
    }
    nextCheckedBytes = bufferedBytes + CHUNK_BYTES;
  }

  private final class Partition implements Closeable {
    private final boolean isBuffered;
    private final List<byte[]> chunks = new ArrayList<>();

    /** Varints with the offsets in {@link #chunkFile} of the chunks before {@link #chunks}. */
    private final ByteArrayOutput spilledOffsets = new ByteArrayOutput(0);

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
      if (!format.isDelete(row)) {
        if (dataFile == null) dataFile = openFile(columns, false);
        dataFile.writeRow(row);
      }
      if ((deleteFile != null && deleteFile.isFooterFull())
          || (dataFile != null
              && (dataFile.isFooterFull() || dataFile.getByteCount() >= targetFileBytes)))
        finishOpenFiles();
    }

    void bufferRow(ColumnValues row) {
      if (encoder == null) {
        encoder = TypedRowWriter.createEncoder(schema.getStream(), 0);
        addBytes(countEncoderBytes());
      }
      int previousBytes = encoder.getBufferedByteCount();
      encoder.appendRow(row);
      int rowBytes = encoder.getBufferedByteCount();
      addBytes(rowBytes - previousBytes);
      if (rowBytes < CHUNK_BYTES) return;
      chunks.add(encoder.finishChunk());
      encoder = null;
      addBytes(chunks.getLast().length - rowBytes - countEncoderBytes());
    }

    private long countEncoderBytes() {
      return ENCODER_BYTES + (long) ENCODER_BYTES_PER_COLUMN * columns.size();
    }

    private void addBytes(long count) {
      byteCount += count;
      bufferedBytes += count;
    }

    /** Moves the buffered rows to {@link #chunkFile}, or returns false and keeps them. */
    boolean trySpillChunks() {
      finishChunk();
      int previousLength = spilledOffsets.getLength();
      try {
        if (chunkFile == null) chunkFile = new ChunkFile();
        for (byte[] chunk : chunks) spilledOffsets.writeVarLong(chunkFile.appendChunk(chunk));
      } catch (IOException failure) {
        LOG.warn(
            "Cannot write to java.io.tmpdir, so {} gets smaller files: {}",
            shard,
            failure.toString());
        spilledOffsets.truncateTo(previousLength);
        hasSpillFailed = true;
        return false;
      }
      clearChunks();
      return true;
    }

    void finishFiles() throws IOException {
      ByteArrayInput offsets = new ByteArrayInput(spilledOffsets.getArray());
      while (offsets.getPosition() < spilledOffsets.getLength())
        writeChunk(Objects.requireNonNull(chunkFile).readChunk(offsets.readVarLong()));
      spilledOffsets.truncateTo(0);
      finishChunk();
      for (byte[] chunk : chunks) writeChunk(chunk);
      clearChunks();
      finishOpenFiles();
    }

    private void writeChunk(byte[] chunk) throws IOException {
      for (TypedRowReader rows = new TypedRowReader(chunk); rows.hasRows(); )
        writeRow(rows.readRow());
    }

    private void finishChunk() {
      if (encoder != null) chunks.add(encoder.finishChunk());
      encoder = null;
    }

    private void clearChunks() {
      chunks.clear();
      addBytes(-byteCount);
    }

    private OpenFile openFile(List<ParquetColumn> fileColumns, boolean isDeleteFile)
        throws IOException {
      String location = directory.formatFileLocation(shard.index(), fileCount++, isDeleteFile);
      return new OpenFile(directory.table(), location, fileColumns, isDeleteFile);
    }

    private void finishFile(OpenFile file) throws IOException {
      finishedFiles.add(directory.encodeFile(file.finishFile(partitioner.createStruct(values))));
    }

    private void finishOpenFiles() throws IOException {
      if (dataFile != null) finishFile(dataFile);
      dataFile = null;
      if (deleteFile != null) finishFile(deleteFile);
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
