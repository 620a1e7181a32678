package dev.weir.cli.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file to which {@code writer} appends, by moving its content to {@code FILE.1}. The
 * file is copied and truncated, not renamed, because the JVM itself writes to the same descriptor.
 */
record LogRotator(Path file, PrintStream writer, long maxByteCount) {
  private static final long DEFAULT_MAX_BYTES = 16 << 20;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Bounds {@code file}, which is this process's standard error, until the process exits. */
  static void startRotation(Path file) {
    LogRotator rotator = new LogRotator(file, System.err, DEFAULT_MAX_BYTES);
    Thread.ofPlatform().daemon().name("weir-log-rotation").start(rotator::rotateUntilExit);
  }

  void rotateIfFull() throws IOException {
    if (Files.size(file) < maxByteCount) return;
    try (FileChannel channel = FileChannel.open(file, READ, WRITE);
        OutputStream previousLog = Files.newOutputStream(Path.of(file + ".1"))) {
      InputStream input = Channels.newInputStream(channel);
      input.transferTo(previousLog);
      synchronized (writer) { // Logging waits only for the lines that arrived during the copy.
        input.transferTo(previousLog);
        channel.truncate(0);
      }
    }
  }

  private void rotateUntilExit() {
    boolean isFailing = false;
    while (true) {
      try {
        Thread.sleep(CHECK_INTERVAL);
        rotateIfFull();
        isFailing = false;
      } catch (IOException exception) {
        if (!isFailing) {
          LoggerFactory.getLogger(getClass())
              .warn("Cannot rotate {}: {}", file, exception.toString());
        }
        isFailing = true;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }
}
