package dev.weir.testkit.simulation;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Records a simulation: a hash of all events, counts of the notable ones, and an optional log. */
public final class Trace {
  private final EventLoop loop;
  private final boolean isPrinted;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private long hash;

  Trace(EventLoop loop, boolean isPrinted) {
    this.loop = loop;
    this.isPrinted = isPrinted;
  }

  public boolean isPrinted() {
    return isPrinted;
  }

  /** Returns a hash that is equal for two runs only if they took the same steps. */
  public long getHash() {
    return hash;
  }

  public SortedMap<String, Long> getCounts() {
    return Collections.unmodifiableSortedMap(counts);
  }

  /** Returns the start of {@code bytes} for the log, with a dot for each unprintable character. */
  static String describeBytes(byte[] bytes) {
    return new String(bytes, 0, Math.min(bytes.length, 400), StandardCharsets.UTF_8)
        .replaceAll("[^ -~]", ".");
  }

  void mixValue(long value) {
    hash = Long.rotateLeft(hash ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  /** Counts and logs one occurrence of {@code kind}, such as a fault. */
  public void countEvent(String kind, Object subject) {
    counts.merge(kind, 1L, Long::sum);
    logEvent("%s: %s", kind, subject);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public void logEvent(String format, Object... arguments) {
    if (!isPrinted) return;
    System.err.printf(
        Locale.ROOT,
        "%11.6f %-15s %s%n",
        loop.getNanos() / 1e9,
        loop.describeCurrentProcess(),
        String.format(Locale.ROOT, format, arguments));
  }
}
