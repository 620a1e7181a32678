package dev.weir.benchmarks.alignment;

/** A transfer rate that several connections of a {@link LinkProxy} share. Thread-safe. */
public final class RateLimit {
  /** The credit of an idle link, which compensates for sleeps that end late. */
  private static final long BURST_NANOS = 1_000_000;

  private double nanosPerByte;
  private long busyUntilNanos = System.nanoTime();
  private long busyNanos;

  public RateLimit(double bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  public synchronized void setRate(double bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  /** Returns the nanoseconds until a transfer of {@code byteCount} ends, after all earlier ones. */
  synchronized long reserveBytes(int byteCount) {
    long nowNanos = System.nanoTime();
    long transferNanos = (long) (byteCount * nanosPerByte);
    busyNanos += transferNanos;
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos - BURST_NANOS) + transferNanos;
    return busyUntilNanos - nowNanos;
  }

  /** Returns the time that all transfers so far have taken at this rate. */
  public synchronized long getBusyNanos() {
    return busyNanos;
  }
}
