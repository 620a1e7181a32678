package dev.weir.state.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Durable storage of immutable objects. All methods may block and are thread-safe. A name is a
 * relative path with '/' separators. No method is conditional, because safety must not depend on
 * the store's conditional writes.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Tries once to store an object atomically and durably. After an exception the outcome is
   * unknown, and {@code name} must not be written again; see {@link UploadNames}.
   */
  void putObject(String name, byte[] bytes, int offset, int length) throws IOException;

  default void putObject(String name, byte[] bytes) throws IOException {
    putObject(name, bytes, 0, bytes.length);
  }

  /**
   * Stores the first {@code length} bytes, and returns the name that was confirmed. A store may try
   * several times, also concurrently, and takes another of {@code names} for each try, on the
   * caller's thread. A try that was not confirmed may still leave its object.
   */
  default String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    String name = names.get();
    putObject(name, bytes, 0, length);
    return name;
  }

  default String uploadObject(Supplier<String> names, byte[] bytes) throws IOException {
    return uploadObject(names, bytes, bytes.length);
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
   * Returns the same objects. A store may list the ranges between {@code splitNames}, which are
   * sorted and start with {@code prefix}, concurrently.
   */
  default List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    return listObjects(prefix);
  }

  /** Makes each copy atomically and durably, and returns the confirmed names in the same order. */
  default List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    List<String> names = new ArrayList<>();
    for (ObjectCopy copy : copies) {
      names.add(uploadObject(copy.targetNames(), getObject(copy.source().name())));
    }
    return names;
  }

  /** Deletes objects. A missing one is ignored. */
  void deleteObjects(Collection<String> names) throws IOException;

  /** Returns a message if the store responds to no request, before calls fail. Never blocks. */
  default Optional<String> findOutage() {
    return Optional.empty();
  }

  /**
   * Returns whether a read is slow or has recently failed, which justifies a probe. Never blocks.
   */
  default boolean hasOverdueRead() {
    return false;
  }

  /** Returns a view whose names are relative to {@code prefix}, which ends in '/'. */
  default ObjectStore withPrefix(String prefix) {
    return new PrefixedObjectStore(this, prefix);
  }

  @Override
  default void close() {}
}
