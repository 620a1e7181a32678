package dev.weir.api.internal;

import dev.weir.api.ConfigurationException;

/**
 * The limits of what a job's flags bring into a process. They follow from the heap, because a
 * process that runs out of it ends all its jobs, and does so again at each restart.
 */
public enum ParameterLimit {
  /** The files of one job, or one decompressed table. */
  FILE_BYTES("bytes", 24),

  /** The fields of one table. The launcher aligns objects to 64 bytes, and a job is built twice. */
  TABLE_FIELDS("fields", 320),

  /** A job's definition in JSON, which is decoded and encoded in several copies. */
  DEFINITION_BYTES("bytes", 10),

  /**
   * The partitions of a new input. Each takes over 4 KiB in a process that is leader and worker.
   */
  PARTITIONS("files or partitions", 8 << 10);

  private static final String EXCESS_TEXT = "exceed the limit for a heap of";

  private final String unit;
  private final int heapBytesPerUnit;

  ParameterLimit(String unit, int heapBytesPerUnit) {
    this.unit = unit;
    this.heapBytesPerUnit = heapBytesPerUnit;
  }

  /** Returns the limit in this process. */
  public long getLimit() {
    return HeapBudget.getDividedBytes() / heapBytesPerUnit;
  }

  /** Returns whether {@code message} is from {@link #checkSize}, in this or another process. */
  public static boolean isExcessMessage(String message) {
    return message.contains(EXCESS_TEXT);
  }

  /** Throws {@link ConfigurationException}, which names {@code subject}, above the limit. */
  public void checkSize(String subject, long size) {
    if (size <= getLimit()) return;
    throw new ConfigurationException(
        "%s: more than %d %s %s %d MiB. %s, or raise -Xmx in WEIR_JAVA_OPTIONS for each process."
            .formatted(
                subject,
                getLimit(),
                unit,
                EXCESS_TEXT,
                Runtime.getRuntime().maxMemory() >> 20,
                this == PARTITIONS ? "Combine them" : "Use a smaller file or a reference table"));
  }
}
