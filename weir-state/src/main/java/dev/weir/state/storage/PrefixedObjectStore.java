package dev.weir.state.storage;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * The objects of {@code store} below {@code prefix}. Only reads and listings accept the shared
 * names of {@link ObjectNames}.
 */
record PrefixedObjectStore(ObjectStore store, String prefix) implements ObjectStore {
  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    store.putObject(prefix + name, bytes, offset, length);
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    return store.uploadObject(() -> prefix + names.get(), bytes, length).substring(prefix.length());
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return store.getObject(ObjectNames.resolveName(prefix, name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return store.getRange(ObjectNames.resolveName(prefix, name), offset, length);
  }

  @Override
  public List<ObjectInfo> listObjects(String listPrefix) throws IOException {
    return listObjects(listPrefix, List.of());
  }

  @Override
  public List<ObjectInfo> listObjects(String listPrefix, List<String> splitNames)
      throws IOException {
    String fullPrefix = ObjectNames.resolveName(prefix, listPrefix);
    List<String> fullNames =
        splitNames.stream().map(name -> ObjectNames.resolveName(prefix, name)).toList();
    return store.listObjects(fullPrefix, fullNames).stream()
        .map(object -> object.withName(listPrefix + object.name().substring(fullPrefix.length())))
        .toList();
  }

  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    return store.copyObjects(copies.stream().map(copy -> copy.withPrefix(prefix)).toList()).stream()
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names.stream().map(name -> prefix + name).toList());
  }
}
