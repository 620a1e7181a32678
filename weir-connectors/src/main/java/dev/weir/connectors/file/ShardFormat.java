package dev.weir.connectors.file;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import dev.weir.connectors.chunk.CompressedChunkEncoder.Content;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.parquet.ParquetValues;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** How the directory sink stages a shard's rows, and which files it makes of them. */
enum ShardFormat {
  JSON_LINES {
    @Override
    <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
      JsonRowEncoder<T> rowEncoder = new JsonRowEncoder<>(stream);
      return new CompressedChunkEncoder<>(
          Content.JSON_LINES,
          (row, rows) -> {
            rowEncoder.writeRow(row, rows);
            rows.writeByte('\n');
          });
    }

    @Override
    Writer openWriter(Path stem) throws IOException {
      return new JsonLinesWriter(DurableFiles.createFile(Path.of(stem + ".jsonl")));
    }
  },

  PARQUET {
    @Override
    <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
      return ParquetValues.createEncoder(stream, checkpoint, null);
    }

    @Override
    Writer openWriter(Path stem) {
      return new ParquetShardWriter(stem);
    }
  };

  /** Writes the files of one shard. */
  interface Writer extends Closeable {
    void writeChunk(byte[] chunk) throws IOException;

    /** Completes the files and makes their content durable. */
    void syncFiles() throws IOException;
  }

  private record JsonLinesWriter(FileChannel channel) implements Writer {
    @Override
    public void writeChunk(byte[] chunk) throws IOException {
      DurableFiles.writeFully(
          channel, CompressedChunkEncoder.decompressChunk(Content.JSON_LINES, chunk));
    }

    @Override
    public void syncFiles() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  abstract <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint);

  /** Opens a writer of files whose paths start with {@code stem}. */
  abstract Writer openWriter(Path stem) throws IOException;
}
