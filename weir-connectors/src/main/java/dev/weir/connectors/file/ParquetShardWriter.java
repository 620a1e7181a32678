package dev.weir.connectors.file;

import dev.weir.connectors.chunk.TypedRowReader;
import dev.weir.connectors.parquet.ParquetColumn;
import dev.weir.connectors.parquet.ParquetRowWriter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard as one Parquet file, and begins another where an upgrade changes the columns, or
 * the footer is full.
 */
final class ParquetShardWriter implements ShardFormat.Writer {
  private record OpenFile(
      TypedRowReader.Schema schema, FileChannel channel, ParquetRowWriter writer) {}

  private final Path stem;
  private @Nullable OpenFile file;
  private int fileCount;

  ParquetShardWriter(Path stem) {
    this.stem = stem;
  }

  @Override
  public void writeChunk(byte[] chunk) throws IOException {
    TypedRowReader rows = new TypedRowReader(chunk);
    if (file == null || !file.schema().equals(rows.getSchema()) || file.writer().isFooterFull()) {
      syncFiles();
      file = openFile(rows.getSchema());
    }
    ParquetRowWriter writer = file.writer();
    while (rows.hasRows()) writer.writeRow(rows.readRow());
  }

  private OpenFile openFile(TypedRowReader.Schema schema) throws IOException {
    // An underscore sorts after the dot of the first file's extension.
    String suffix = fileCount == 0 ? "" : String.format(Locale.ROOT, "_%04d", fileCount);
    fileCount++;
    List<ParquetColumn> columns = ParquetColumn.listColumns(schema.getStream());
    FileChannel channel = DurableFiles.createFile(Path.of(stem + suffix + ".parquet"));
    return new OpenFile(
        schema, channel, new ParquetRowWriter(Channels.newOutputStream(channel), columns));
  }

  @Override
  public void syncFiles() throws IOException {
    if (file == null) return;
    file.writer().finishFile();
    file.channel().force(false);
    close();
  }

  @Override
  public void close() throws IOException {
    if (file == null) return;
    file.writer().close();
    file.channel().close();
    file = null;
  }
}
