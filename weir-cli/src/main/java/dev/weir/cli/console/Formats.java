package dev.weir.cli.console;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** Formats values for a terminal. */
public final class Formats {
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB");

  private Formats() {}

  /** Replaces control characters, so that text from a job cannot add lines or escape sequences. */
  public static String formatLine(String text) {
    return text.replaceAll("\\p{Cc}+", " ").strip();
  }

  public static String formatCount(double count) {
    return String.format(Locale.ROOT, "%,.0f", count);
  }

  public static String formatPercent(double fraction) {
    return Math.round(100 * fraction) + "%";
  }

  /** Formats a duration; a negative one stands for "not yet". */
  public static String formatMillis(long millis) {
    if (millis < 0) return "-";
    if (millis >= 7_200_000) return String.format(Locale.ROOT, "%.1f h", millis / 3_600_000.0);
    if (millis >= 600_000) return String.format(Locale.ROOT, "%.1f min", millis / 60_000.0);
    return millis < 1000 ? millis + " ms" : String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
  }

  public static String formatBytes(long byteCount) {
    String text = byteCount + " B";
    double value = (double) byteCount;
    for (String unit : BYTE_UNITS) {
      value /= 1024;
      if (value >= 1) text = String.format(Locale.ROOT, "%.1f %s", value, unit);
    }
    return text;
  }

  public static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
