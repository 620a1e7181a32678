package dev.weir.connectors.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.api.sink.FencedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** File system operations of the sinks. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Writes and syncs a file. Its directory is not synced. */
  public static void writeFile(Path path, byte[] content) throws IOException {
    try (FileChannel channel = createFile(path)) {
      writeFully(channel, content);
      channel.force(false);
    }
  }

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors, durably. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) return;
    createDirectories(parent);
    Files.createDirectories(directory);
    syncDirectory(parent);
  }

  static FileChannel createFile(Path path) throws IOException {
    return FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
  }

  static void writeFully(FileChannel channel, byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    while (buffer.hasRemaining()) channel.write(buffer);
  }

  /** Returns no entries if {@code directory} does not exist. */
  static List<Path> listEntries(Path directory) throws IOException {
    return reduceEntries(directory, Stream::toList);
  }

  /** Passes the entries one at a time, or none if {@code directory} does not exist. */
  static <T> T reduceEntries(Path directory, Function<Stream<Path>, T> reduction)
      throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return reduction.apply(entries);
    } catch (NoSuchFileException _) {
      return reduction.apply(Stream.empty());
    } catch (UncheckedIOException exception) {
      throw new IOException("Cannot list " + directory, exception);
    }
  }

  /** Tolerates another process that deletes the same tree. */
  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      for (Path entry : listEntries(path)) deleteRecursively(entry);
    }
    Files.deleteIfExists(path);
  }

  static IOException describeWriteFailure(Path output, IOException cause) {
    if (cause instanceof FencedException) return cause;
    return new IOException(
        "Cannot write to output %s: %s".formatted(output, FileErrors.describeCause(cause)), cause);
  }
}
