package dev.weir.cli.chaos.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.file.PathUtils;

/** A tmpfs on a directory. Closing it unmounts it and leaves its files in the directory. */
public final class FillableDisk implements AutoCloseable {
  private static final String DEFAULT_SIZE = "size=25%";
  private static final long SLACK_BYTES = 64 << 20;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);

  private final Path directory;
  private final Path fillerFile;

  private FillableDisk(Path directory) {
    this.directory = directory;
    this.fillerFile = directory.resolve("filler");
  }

  /** Returns empty if this user may not mount a file system. */
  static Optional<FillableDisk> mountDisk(Path directory) throws IOException {
    Files.createDirectories(directory);
    try {
      runProgram("mount", "-t", "tmpfs", "-o", DEFAULT_SIZE, "weir-chaos", directory.toString());
      return Optional.of(new FillableDisk(directory));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Takes all free space, also what is freed meanwhile, and returns it after {@code duration}. */
  public void fillDisk(Duration duration) throws IOException {
    FileStore store = Files.getFileStore(directory);
    remountDisk("size=" + (store.getTotalSpace() - store.getUnallocatedSpace() + SLACK_BYTES));
    byte[] block = new byte[64 << 10];
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try (OutputStream filler = Files.newOutputStream(fillerFile)) {
      while (System.nanoTime() - deadlineNanos < 0) {
        try {
          filler.write(block);
        } catch (IOException _) {
          LockSupport.parkNanos(RETRY_INTERVAL.toNanos()); // The disk is full.
        }
      }
    }
    Files.delete(fillerFile);
    remountDisk(DEFAULT_SIZE);
  }

  @Override
  public void close() throws IOException {
    Path copy = directory.resolveSibling(directory.getFileName() + ".copy");
    try {
      PathUtils.copyDirectory(directory, copy);
    } finally {
      runProgram("umount", "--lazy", directory.toString());
    }
    Files.move(copy, directory, StandardCopyOption.REPLACE_EXISTING);
  }

  private void remountDisk(String option) throws IOException {
    runProgram("mount", "-o", "remount," + option, directory.toString());
  }

  private static void runProgram(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("%s failed: %s".formatted(String.join(" ", command), output));
    }
  }
}
