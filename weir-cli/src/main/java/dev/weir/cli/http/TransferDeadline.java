package dev.weir.cli.http;

import java.io.IOException;
import java.time.Duration;

/**
 * Ends the transfer of a body that is too slow, since other requests may wait for its memory. The
 * connector's idle timeout ends a transfer without any progress.
 */
record TransferDeadline(long startNanos) {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(30);
  static final int MIN_BYTES_PER_SECOND = 64 << 10;

  void checkProgress(long byteCount, long nowNanos) throws IOException {
    Duration elapsed = Duration.ofNanos(nowNanos - startNanos);
    if (elapsed.minus(GRACE_PERIOD).toSeconds() > byteCount / MIN_BYTES_PER_SECOND) {
      throw new IOException(
          "The client transferred %d bytes in %d s, below the minimum of %d KiB/s"
              .formatted(byteCount, elapsed.toSeconds(), MIN_BYTES_PER_SECOND >> 10));
    }
  }
}
