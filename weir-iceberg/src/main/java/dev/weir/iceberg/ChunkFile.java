package dev.weir.iceberg;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary file of chunks. It has no name, so it disappears with the process. */
final class ChunkFile implements Closeable {
  private final RandomAccessFile file;
  private long length;

  ChunkFile() throws IOException {
    Path path = Files.createTempFile("weir-iceberg", ".chunks");
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
  }

  /** Returns the chunk's offset. */
  long appendChunk(byte[] chunk) throws IOException {
    long offset = length;
    file.seek(offset);
    file.writeInt(chunk.length);
    file.write(chunk);
    length += Integer.BYTES + chunk.length;
    return offset;
  }

  byte[] readChunk(long offset) throws IOException {
    file.seek(offset);
    byte[] chunk = new byte[file.readInt()];
    file.readFully(chunk);
    return chunk;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
