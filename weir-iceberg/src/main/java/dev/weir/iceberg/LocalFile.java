package dev.weir.iceberg;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.connectors.file.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A file in a warehouse directory. Like an object on S3, it is durable once its stream is closed.
 */
record LocalFile(String location, Path path) implements InputFile, OutputFile {
  @Override
  public long getLength() {
    return org.apache.iceberg.Files.localInput(path.toFile()).getLength();
  }

  @Override
  public SeekableInputStream newStream() {
    return org.apache.iceberg.Files.localInput(path.toFile()).newStream();
  }

  @Override
  public boolean exists() {
    return !Files.notExists(path);
  }

  @Override
  public InputFile toInputFile() {
    return this;
  }

  @Override
  public PositionOutputStream create() {
    return openStream(WRITE, CREATE_NEW);
  }

  @Override
  public PositionOutputStream createOrOverwrite() {
    return openStream(WRITE, CREATE, TRUNCATE_EXISTING);
  }

  private PositionOutputStream openStream(OpenOption... options) {
    Path directory = Objects.requireNonNull(path.getParent());
    try {
      DurableFiles.createDirectories(directory);
      return new SyncingStream(FileChannel.open(path, options), directory);
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot create " + path, exception);
    }
  }

  private static final class SyncingStream extends PositionOutputStream {
    private final FileChannel channel;
    private final Path directory;
    private final OutputStream buffer;
    private long position;
    private boolean isClosed;

    SyncingStream(FileChannel channel, Path directory) {
      this.channel = channel;
      this.directory = directory;
      buffer = new BufferedOutputStream(Channels.newOutputStream(channel));
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) throws IOException {
      buffer.write(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      buffer.write(bytes, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      if (isClosed) return;
      isClosed = true;
      try (channel) {
        buffer.flush();
        channel.force(false);
      }
      DurableFiles.syncDirectory(directory);
    }
  }
}
