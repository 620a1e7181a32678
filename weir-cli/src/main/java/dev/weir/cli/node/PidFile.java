package dev.weir.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * A file that holds the pid of the one process that has locked it.
 *
 * <p>The kernel releases the lock when the process ends, so a file that is left by a crash or a
 * reboot never names an unrelated process. The owner must not call {@link #findOwner} on its own
 * file, because closing any descriptor of a file releases a POSIX lock.
 */
public final class PidFile implements AutoCloseable {
  /** Covers a {@link #findOwner} of another process, and an owner that is just ending. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private final Path file;
  private final FileChannel channel;

  private PidFile(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks {@code file}, or refuses with a message that names {@code resource}. */
  public static PidFile acquireFile(Path file, Path resource)
      throws IOException, InterruptedException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
    long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (channel.tryLock() == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        try (channel) {
          throw new CommandException(
              ExitCode.REFUSED,
              "%s is in use by the process with pid %s".formatted(resource, readText(channel)));
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
    try {
      Files.deleteIfExists(getUrlFile(file));
      channel.truncate(0);
      channel.write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(UTF_8)));
    } catch (IOException exception) {
      channel.close();
      throw new IOException(
          "Cannot write %s: %s".formatted(file, exception.getMessage()), exception);
    }
    return new PidFile(file, channel);
  }

  /** Returns the process that holds the lock on {@code file}. */
  public static synchronized Optional<ProcessHandle> findOwner(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      if (channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null) return Optional.empty();
      String pid = readText(channel);
      return pid.matches("\\d{1,18}") ? ProcessHandle.of(Long.parseLong(pid)) : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Records the address of the owner's HTTP API beside the file. */
  public void writeUrl(String url) throws IOException {
    Files.writeString(getUrlFile(file), url + "\n");
  }

  /** Returns what the last owner of {@code file} passed to {@link #writeUrl}. */
  public static Optional<String> readUrl(Path file) throws IOException {
    try {
      return Optional.of(Files.readString(getUrlFile(file)))
          .filter(line -> line.endsWith("\n"))
          .map(String::strip);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static Path getUrlFile(Path file) {
    return Path.of(file.toString().replaceFirst("(\\.pid)?$", ".url"));
  }

  private static String readText(FileChannel channel) throws IOException {
    return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8).strip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
