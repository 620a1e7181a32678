package dev.weir.api.internal;

/**
 * Divides a worker's heap among the buffers that grow with its load. Each of them takes its limit
 * from here, so that all can be full at once (docs/architecture.md#heap).
 *
 * <p>Invariant: the sum of {@code peakFactor / divisor} is below 1. The rest, and {@link
 * #RESERVED_BYTES}, hold the row pages' bit sets, the engine's own objects and those of user code.
 */
public enum HeapBudget {
  /**
   * The output of one checkpoint. The peak adds the buffers' own shares, the credit windows, and
   * the output of the previous checkpoint until it is published.
   */
  STAGED_OUTPUT(8, 2.75),

  /** Each of responses, queued batches and decompressed batches; half as much is kept for reuse. */
  KAFKA_INPUT(16, 3.5),

  /** Table indexes, and blocks that came from the snapshot store. */
  TABLE_CACHE(5, 1),

  /** The tables that all snapshots are writing. */
  SNAPSHOT_BUFFERS(16, 1),

  /** One table. Each of the three running compactions holds one. */
  TABLE(32, 3),

  /** The lists that order the earliest timers. */
  TIMER_LISTS(32, 1),

  /** The staged chunks that sinks are decoding. */
  DECODED_CHUNKS(64, 1),

  /** Parquet's row groups, and the rows that wait for a file of their Iceberg partition. */
  FILE_BUFFERS(32, 1);

  private static final long RESERVED_BYTES = 32 << 20;
  private static final double MIN_SCALE = 0.125;

  private final int divisor;
  private final double peakFactor;

  HeapBudget(int divisor, double peakFactor) {
    this.divisor = divisor;
    this.peakFactor = peakFactor;
  }

  /** Returns the limit in this process. */
  public long getLimitBytes() {
    return getDividedBytes() / divisor;
  }

  /** Returns the heap of this process without its reserve. */
  static long getDividedBytes() {
    return subtractReserve(Runtime.getRuntime().maxMemory());
  }

  private static long subtractReserve(long heapBytes) {
    return Math.max(heapBytes - RESERVED_BYTES, heapBytes / 2);
  }

  /**
   * Returns the fraction of their limits that {@link #STAGED_OUTPUT} and {@link #TABLE_CACHE} keep,
   * if jobs need {@code declaredBytes} for their own objects. The other limits decide which records
   * and files are valid, or are small.
   */
  public static double computeScale(long heapBytes, long declaredBytes) {
    double scaledBytes =
        (double) subtractReserve(heapBytes)
            * (STAGED_OUTPUT.peakFactor / STAGED_OUTPUT.divisor
                + TABLE_CACHE.peakFactor / TABLE_CACHE.divisor);
    return Math.max(MIN_SCALE, 1 - (double) declaredBytes / scaledBytes);
  }

  /** Returns the most that this use holds at once. */
  public long getPeakBytes() {
    return (long) (peakFactor * (double) getLimitBytes());
  }
}
