package dev.weir.state.storage;

import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * Durable storage of immutable objects. All methods may block and are thread-safe. A name is a
 * relative path with '/' separators. No method is conditional, because safety must not depend on
 * the store's conditional writes.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Stores an object atomically and durably. After an exception the outcome is unknown; a retry
   * must pass the same bytes.
   */
  void putObject(String name, byte[] bytes, int offset, int length) throws IOException;

  default void putObject(String name, byte[] bytes) throws IOException {
    putObject(name, bytes, 0, bytes.length);
  }

  /** Returns a whole object, or throws {@link ObjectNotFoundException}. */
  byte[] getObject(String name) throws IOException;

  /**
   * Returns exactly {@code length} bytes. Throws {@link ObjectNotFoundException}, or {@link
   * CorruptObjectException} if the object is shorter.
   */
  byte[] getRange(String name, long offset, int length) throws IOException;

  /** Returns all objects below {@code prefix}, which ends in '/', sorted by name. */
  List<ObjectInfo> listObjects(String prefix) throws IOException;

  /**
   * Copies {@code objects}, whose names are relative to {@code sourcePrefix}, to the same names
   * below {@code targetPrefix}. Each copy is atomic and durable.
   */
  default void copyObjects(String sourcePrefix, String targetPrefix, List<ObjectInfo> objects)
      throws IOException {
    for (ObjectInfo object : objects)
      putObject(targetPrefix + object.name(), getObject(sourcePrefix + object.name()));
  }

  /** Deletes objects. A missing one is ignored. */
  void deleteObjects(Collection<String> names) throws IOException;

  /** Returns a view whose names are relative to {@code prefix}, which ends in '/'. */
  default ObjectStore withPrefix(String prefix) {
    return new PrefixedObjectStore(this, prefix);
  }

  @Override
  default void close() {}
}
