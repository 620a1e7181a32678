package dev.weir.cli.state;

import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/** Guarantees that inspection cannot change a running job's objects. */
record ReadOnlyObjectStore(ObjectStore store) implements ObjectStore {
  @Override
  public byte[] getObject(String name) throws IOException {
    return store.getObject(name);
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return store.getRange(name, offset, length);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return store.listObjects(prefix);
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    throw new IOException("Cannot store %s: the snapshot store is open read-only".formatted(name));
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    throw new IOException("Cannot delete objects: the snapshot store is open read-only");
  }
}
