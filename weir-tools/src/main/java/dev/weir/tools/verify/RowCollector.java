package dev.weir.tools.verify;

import dev.weir.tools.io.Row;

/** Receives expected rows with weight 1 and actual rows with weight -1. */
@FunctionalInterface
interface RowCollector {
  /** The closing time of a row that no watermark triggers. */
  long NO_CLOSING_TIME = Long.MAX_VALUE;

  /**
   * Adds a row that belongs to the first commit whose job watermark reaches {@code closingTime}, or
   * to the commit at {@code latestCommitIndex} if that is earlier.
   */
  void addRow(Row row, int latestCommitIndex, long closingTime, int weight);
}
