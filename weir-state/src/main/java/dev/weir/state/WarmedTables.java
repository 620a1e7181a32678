package dev.weir.state;

/** Keeps the tables of {@link StateBackend#warmTables} in the disk cache until it is closed. */
public interface WarmedTables extends AutoCloseable {
  /** Leaves the tables to the stores that use them. Idempotent. */
  @Override
  void close();
}
