package dev.weir.connectors.parquet;

import com.github.luben.zstd.Zstd;
import dev.weir.api.internal.ColumnValues;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Writes one Parquet file, compressed with Zstandard. It uses the library's column writers, because
 * its row writer and its codecs need Hadoop (journal/iceberg-sink.md).
 */
public final class ParquetRowWriter {
  /** A row group stays on the heap until it is complete. */
  private static final int ROW_GROUP_BYTES = 16 << 20;

  /** A column of mostly distinct values gives up its dictionary at this size. */
  private static final int DICTIONARY_BYTES = 64 << 10;

  private static final int MAX_ROWS_BETWEEN_SIZE_CHECKS = 1024;
  private static final int ZSTD_LEVEL = 1;
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withDictionaryPageSize(DICTIONARY_BYTES)
          .withSizeStatisticsEnabled(false)
          .build();

  private final MessageType schema;
  private final BiConsumer<ColumnValues, ColumnWriter>[] appenders;
  private final CountingOutput output;
  private final ParquetFileWriter file;
  private @Nullable RowGroup group;

  @SuppressWarnings("unchecked")
  public ParquetRowWriter(OutputStream stream, List<ParquetColumn> columns) throws IOException {
    schema = new MessageType("row", columns.stream().<Type>map(ParquetColumn::createType).toList());
    appenders = columns.stream().map(ParquetColumn::createAppender).toArray(BiConsumer[]::new);
    output = new CountingOutput(new BufferedOutputStream(stream, 1 << 16));
    file =
        new ParquetFileWriter(
            output, schema, ParquetFileWriter.Mode.CREATE, ROW_GROUP_BYTES, 0, null, PROPERTIES);
    file.start();
  }

  public void writeRow(ColumnValues row) throws IOException {
    if (group == null) group = new RowGroup();
    if (group.appendRow(row)) flushGroup();
  }

  /** Returns the bytes that were written, without those of the open row group. */
  public long getByteCount() {
    return output.getPos();
  }

  /** Writes and returns the footer. The stream is flushed, but not closed. */
  public ParquetMetadata finishFile() throws IOException {
    flushGroup();
    file.end(Map.of());
    return file.getFooter();
  }

  private void flushGroup() throws IOException {
    if (group == null) return;
    file.startBlock(group.rowCount);
    group.columns.flush();
    group.pages.flushToFileWriter(file);
    file.endBlock();
    group.columns.close();
    group.pages.close();
    group = null;
  }

  private final class RowGroup {
    private final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new ZstdCompressor(),
            schema,
            PROPERTIES.getAllocator(),
            PROPERTIES.getColumnIndexTruncateLength(),
            true);
    private final ColumnWriteStore columns = PROPERTIES.newColumnWriteStore(schema, pages);
    private final ColumnWriter[] writers =
        schema.getColumns().stream().map(columns::getColumnWriter).toArray(ColumnWriter[]::new);
    private long rowCount;
    private long nextSizeCheck = 1;

    /** Returns whether the group is full. */
    boolean appendRow(ColumnValues row) {
      for (int index = 0; index < writers.length; index++)
        appenders[index].accept(row, writers[index]);
      columns.endRecord();
      if (++rowCount < nextSizeCheck) return false;
      long byteCount = Math.max(1, columns.getBufferedSize());
      long remainingRowCount = (ROW_GROUP_BYTES - byteCount) * rowCount / byteCount;
      nextSizeCheck = rowCount + Math.clamp(remainingRowCount / 2, 1, MAX_ROWS_BETWEEN_SIZE_CHECKS);
      return byteCount >= ROW_GROUP_BYTES;
    }
  }

  private static final class ZstdCompressor implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(page.size()));
      page.writeAllTo(bytes);
      return BytesInput.from(Zstd.compress(bytes.toByteArray(), ZSTD_LEVEL));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }

  /** Presents an open stream as the library's file. Closing it only flushes the stream. */
  private static final class CountingOutput extends PositionOutputStream implements OutputFile {
    private final OutputStream stream;
    private long position;

    CountingOutput(OutputStream stream) {
      this.stream = stream;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) throws IOException {
      stream.write(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      stream.write(bytes, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      stream.flush();
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
