package dev.weir.runtime.platform;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A small, durable, linearizable key-value store. All methods may block for a few seconds and are
 * thread-safe. A key is a relative path with '/' separators. Keys are never deleted, so a version
 * never repeats.
 */
public interface MetadataStore extends AutoCloseable {
  /** The {@code expectedVersion} that creates a key. */
  long ABSENT = -1;

  /** The longest value. It leaves room for the path in ZooKeeper's default packet of 1 MiB. */
  int MAX_VALUE_BYTES = 1_000_000;

  /**
   * A value and its version. The first version is 0, and each write adds 1. {@code
   * writeEpochMillis} is the time of the last write by the store's clock, or 0 if it is unknown.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(byte[] value, long version, long writeEpochMillis) {
    public Entry(byte[] value, long version) {
      this(value, version, 0);
    }
  }

  Optional<Entry> readEntry(String key) throws IOException;

  /**
   * Writes {@code value} if the key's version is {@code expectedVersion}. After an exception the
   * outcome is unknown, and the write may still take effect later.
   *
   * @return false if the version differs
   */
  boolean compareAndSet(String key, long expectedVersion, byte[] value) throws IOException;

  /**
   * Returns the sorted names of the direct children of {@code parentKey}, without the parent's
   * name.
   */
  List<String> listChildren(String parentKey) throws IOException;

  @Override
  default void close() {}
}
