package dev.weir.connectors.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.internal.HeapBudget;
import dev.weir.connectors.chunk.OutputStreamAdapter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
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
 *
 * <p>A row group stays on the heap until it is complete, so it ends early without a reservation.
 */
public final class ParquetRowWriter implements AutoCloseable {
  private static final int MAX_GROUP_BYTES = 16 << 20;

  /** A column of mostly distinct values gives up its dictionary at this size. */
  private static final int MAX_DICTIONARY_BYTES = 64 << 10;

  private static final int MIN_DICTIONARY_BYTES = 1 << 10;

  /** A dictionary takes over ten times its size on the heap, and several files are open. */
  private static final int DICTIONARIES_PER_LIMIT = 64;

  /** The heap that the footer takes for one column of one row group, without its bounds. */
  private static final int COLUMN_METADATA_BYTES = 1536;

  /** With these minimums, the metadata of row groups and of files is a small part of the rows. */
  private static final int MIN_GROUP_BYTES_PER_COLUMN = 8 << 10;

  private static final int MIN_GROUPS_PER_FILE = 16;

  private static final long MAX_FOOTER_BYTES = HeapBudget.FILE_BUFFERS.getLimitBytes() / 4;
  private static final int SIZE_CHECK_INTERVAL_BYTES = 64 << 10;
  private static final int ZSTD_LEVEL = 1;

  private final ParquetProperties properties;
  private final BufferReservation reservation = new BufferReservation();
  private final MessageType schema;
  private final BiConsumer<ColumnValues, ColumnWriter>[] appenders;
  private final CountingOutput output;
  private final ParquetFileWriter file;
  private @Nullable RowGroup group;
  private int groupCount;
  private long footerBytes;

  @SuppressWarnings("unchecked")
  public ParquetRowWriter(OutputStream stream, List<ParquetColumn> columns) throws IOException {
    schema = new MessageType("row", columns.stream().<Type>map(ParquetColumn::createType).toList());
    appenders = columns.stream().map(ParquetColumn::createAppender).toArray(BiConsumer[]::new);
    properties = createProperties(columns.size());
    output = new CountingOutput(new BufferedOutputStream(stream, 1 << 16));
    file =
        new ParquetFileWriter(
            output, schema, ParquetFileWriter.Mode.CREATE, MAX_GROUP_BYTES, 0, null, properties);
    file.start();
  }

  /** Returns whether one row group of the minimum size takes over half of the heap's limit. */
  public static boolean isWide(int columnCount) {
    return (long) MIN_GROUP_BYTES_PER_COLUMN * columnCount
        > HeapBudget.FILE_BUFFERS.getLimitBytes() / 2;
  }

  private static ParquetProperties createProperties(int columnCount) {
    long dictionaryBytes =
        HeapBudget.FILE_BUFFERS.getLimitBytes() / DICTIONARIES_PER_LIMIT / Math.max(1, columnCount);
    return ParquetProperties.builder()
        .withDictionaryEncoding(!isWide(columnCount))
        .withDictionaryPageSize(
            Math.clamp(dictionaryBytes, MIN_DICTIONARY_BYTES, MAX_DICTIONARY_BYTES))
        // The default factory is one for the process, and uses the properties that were built last.
        .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
        .withMinRowCountForPageSizeCheck(1)
        .withSizeStatisticsEnabled(false)
        .build();
  }

  public void writeRow(ColumnValues row) throws IOException {
    if (group == null) group = new RowGroup();
    if (group.appendRow(row)) flushGroup();
  }

  /** Returns the bytes that were written, without those of the open row group. */
  public long getByteCount() {
    return output.getPos();
  }

  /** Returns whether the footer takes so much heap that further rows need another file. */
  public boolean isFooterFull() {
    return footerBytes >= MAX_FOOTER_BYTES && groupCount >= MIN_GROUPS_PER_FILE;
  }

  /** Writes and returns the footer. The stream is flushed, but not closed. */
  public ParquetMetadata finishFile() throws IOException {
    flushGroup();
    file.end(Map.of());
    return file.getFooter();
  }

  /** Discards the open row group. The stream stays open. */
  @Override
  public void close() {
    group = null;
    reservation.close();
  }

  private void flushGroup() throws IOException {
    if (group == null) return;
    file.startBlock(group.rowCount);
    group.columns.flush();
    group.pages.flushToFileWriter(file);
    file.endBlock();
    group.columns.close();
    group.pages.close();
    groupCount++;
    for (TruncatingPageWriter column : group.pageWriters)
      footerBytes += COLUMN_METADATA_BYTES + column.getBoundBytes();
    close();
  }

  private final class RowGroup {
    private final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new ZstdCompressor(),
            schema,
            properties.getAllocator(),
            properties.getColumnIndexTruncateLength(),
            true);
    private final List<TruncatingPageWriter> pageWriters = new ArrayList<>();
    private final ColumnWriteStore columns =
        properties.newColumnWriteStore(schema, this::createPageWriter);
    private final ColumnWriter[] writers =
        schema.getColumns().stream().map(columns::getColumnWriter).toArray(ColumnWriter[]::new);
    private long rowCount;
    private long uncheckedBytes;

    private PageWriter createPageWriter(ColumnDescriptor column) {
      pageWriters.add(new TruncatingPageWriter(pages.getPageWriter(column)));
      return pageWriters.getLast();
    }

    /** Returns whether the group is full. */
    boolean appendRow(ColumnValues row) {
      for (int index = 0; index < writers.length; index++)
        appenders[index].accept(row, writers[index]);
      columns.endRecord();
      rowCount++;
      uncheckedBytes += (long) Long.BYTES * writers.length;
      for (String text : row.strings) uncheckedBytes += text.length();
      if (uncheckedBytes < SIZE_CHECK_INTERVAL_BYTES) return false;
      uncheckedBytes = 0;
      long byteCount = columns.getBufferedSize();
      return byteCount >= MAX_GROUP_BYTES
          || (reservation.updateSize(byteCount)
              && byteCount >= (long) MIN_GROUP_BYTES_PER_COLUMN * writers.length);
    }
  }

  private static final class ZstdCompressor implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutput bytes = new ByteArrayOutput(Math.toIntExact(page.size()));
      OutputStreamAdapter stream = new OutputStreamAdapter();
      stream.setTarget(bytes);
      page.writeAllTo(stream);
      byte[] compressed = new byte[Math.toIntExact(Zstd.compressBound(bytes.getLength()))];
      try (ZstdCompressCtx context = new ZstdCompressCtx().setLevel(ZSTD_LEVEL)) {
        int length =
            context.compressByteArray(
                compressed, 0, compressed.length, bytes.getArray(), 0, bytes.getLength());
        return BytesInput.from(compressed, 0, length);
      }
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
