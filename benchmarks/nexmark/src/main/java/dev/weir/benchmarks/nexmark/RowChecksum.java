package dev.weir.benchmarks.nexmark;

/** The count and an order-independent checksum of rows. */
final class RowChecksum {
  private static final RowChecksum PROCESS_TOTAL = new RowChecksum();

  private long rowHash;
  long rowCount;
  long checksum;

  void addColumn(long value) {
    long product = (rowHash + value + 1) * 0x9E3779B97F4A7C15L;
    rowHash = product ^ (product >>> 29);
  }

  /** Returns the hash of the columns since the last call. */
  long takeRowHash() {
    long hash = rowHash;
    rowHash = 0;
    return hash;
  }

  /** Adds a row, or removes it if {@code sign} is -1. */
  void addRow(long hash, int sign) {
    checksum += sign * hash;
    rowCount += sign;
  }

  static synchronized void addToTotal(long rowCount, long checksum) {
    PROCESS_TOTAL.rowCount += rowCount;
    PROCESS_TOTAL.checksum += checksum;
  }

  static synchronized void printTotal() {
    System.out.printf("rows=%d checksum=%016x%n", PROCESS_TOTAL.rowCount, PROCESS_TOTAL.checksum);
  }
}
