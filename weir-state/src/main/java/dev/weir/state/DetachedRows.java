package dev.weir.state;

/**
 * The rows that a closed store has left in memory, exactly as of one snapshot. They count against
 * the memory budget until their owner closes them or passes them to {@link StateBackend#openStore}.
 */
public interface DetachedRows extends AutoCloseable {
  @Override
  void close();
}
