package dev.weir.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** An object store that takes no heap, for tasks, which neither list nor delete objects. */
record FileObjectStore(Path directory) implements ObjectStore {
  private Path resolveName(String name) {
    return directory.resolve(URLEncoder.encode(name, UTF_8));
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(resolveName(name).toFile(), "rw")) {
      file.write(bytes, offset, length);
    }
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return Files.readAllBytes(resolveName(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(resolveName(name).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    }
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    throw new UnsupportedOperationException();
  }
}
