package dev.weir.state.table;

/**
 * The size parameters of tables. Readers do not depend on them.
 *
 * @param blockBytes the uncompressed size at which a block ends; twice as much in dense runs
 * @param tableBytes the size at which a table ends
 * @param denseTimeBytes the bytes of one time in one snapshot from which that time is dense
 */
public record TableSizes(int blockBytes, int tableBytes, int denseTimeBytes) {
  /** Returns sizes that shrink with small budgets, because buffers hold whole tables. */
  public static TableSizes deriveFromBudget(long memoryBudgetBytes) {
    return new TableSizes(
        Math.clamp(memoryBudgetBytes / 256, 128, 4 << 10),
        Math.clamp(memoryBudgetBytes / 16, 2 << 10, 32 << 20),
        Math.clamp(memoryBudgetBytes / 512, 128, 32 << 10));
  }

  /**
   * Returns the blocks of a section. Dense runs have none, so that late reads need fewer requests.
   */
  int getSectionBlockCount() {
    return blockBytes / 32;
  }

  /** Returns sizes whose tables fit {@code bufferBytes}, down to a 32nd of their usual size. */
  public TableSizes limitTableBytes(long bufferBytes) {
    return new TableSizes(
        blockBytes, Math.clamp(bufferBytes, tableBytes / 32, tableBytes), denseTimeBytes);
  }

  /** Returns the size from which a dense run is never packed with others. */
  public int getPackedRunBytes() {
    return tableBytes / 4;
  }
}
