package dev.weir.runtime.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores each object as a file below one directory, which several processes may share.
 *
 * <p>Invariant: a file gets its name only after its content is synced, and {@link #putObject}
 * returns only after every directory entry on its path is synced. While the root is absent, as with
 * an unmounted volume, every call fails, and none creates it or reports an object as missing.
 */
public final class DirectoryObjectStore implements ObjectStore {
  /** No object name starts with a dot. */
  static final String TEMPORARY_DIRECTORY = ".temporary";

  /** If the writer of an older temporary file still lives, its rename fails and it retries. */
  static final Duration ABANDONED_AGE = Duration.ofMinutes(10);

  /** The JDK copies heap bytes through a cached direct buffer that is as large as the request. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private final Path root;
  private final Path temporaryDirectory;

  /** Exists as long as the root is this store, and not a mount point or another store. */
  private final Path markerPath;

  private final Set<Path> syncedDirectories = ConcurrentHashMap.newKeySet();

  /** Opens the store, creating {@code directory} if it is missing. */
  public DirectoryObjectStore(Path directory) throws IOException {
    this(directory, null);
  }

  /**
   * Opens a store that has the object or prefix {@code markerName}. If that is null, it creates a
   * missing {@code directory}.
   */
  DirectoryObjectStore(Path directory, @Nullable String markerName) throws IOException {
    root = directory.toAbsolutePath().normalize();
    temporaryDirectory = root.resolve(TEMPORARY_DIRECTORY);
    markerPath = markerName == null ? temporaryDirectory : resolveName(markerName);
    if (markerName != null) checkPresence();
    try {
      if (markerName == null) DurableFiles.createPrivateDirectory(root);
      deleteAbandonedFiles();
    } catch (IOException e) {
      throw new StoreRefusedException("Cannot use " + root + " as the snapshot directory: " + e, e);
    }
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    Path file = resolveName(name);
    Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
    checkPresence();
    try {
      createSyncedDirectory(temporaryDirectory); // A restore may have omitted it.
      try (FileChannel channel = FileChannel.open(temporaryFile, CREATE_NEW, WRITE)) {
        for (int position = 0; position < length; ) {
          int byteCount = Math.min(TRANSFER_BYTES, length - position);
          position += channel.write(ByteBuffer.wrap(bytes, offset + position, byteCount));
        }
        channel.force(false);
      }
      createSyncedDirectory(DurableFiles.getParent(file));
      DurableFiles.renameDurably(temporaryFile, file);
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      throw new IOException("Cannot write " + file + ": " + e, e);
    }
    checkPresence();
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    try (FileChannel channel = openObject(name)) {
      return readRange(name, channel, 0, Math.toIntExact(channel.size()));
    }
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    try (FileChannel channel = openObject(name)) {
      if (offset + length > channel.size()) {
        throw ObjectChecks.createShortObjectException(name, offset, length);
      }
      return readRange(name, channel, offset, length);
    }
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    Files.walkFileTree(
        root.resolve(ObjectChecks.checkPrefix(prefix)),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String name = root.relativize(file).toString();
            if (name.startsWith(prefix) && ObjectChecks.isValidName(name)) {
              objects.add(
                  new ObjectInfo(
                      name, attributes.size(), attributes.lastModifiedTime().toMillis()));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE; // Never written, or deleted concurrently.
            }
            throw failure;
          }
        });
    checkPresence();
    objects.sort(Comparator.comparing(ObjectInfo::name));
    return objects;
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    checkPresence();
    for (String name : names) {
      Files.deleteIfExists(resolveName(name));
    }
    deleteAbandonedFiles();
  }

  private void checkPresence() throws IOException {
    try {
      Files.readAttributes(markerPath, BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      throw new AbsentDirectoryException(root, markerPath);
    }
  }

  private Path resolveName(String name) {
    return root.resolve(ObjectChecks.checkName(name));
  }

  private FileChannel openObject(String name) throws IOException {
    try {
      return FileChannel.open(resolveName(name));
    } catch (NoSuchFileException e) {
      checkPresence();
      throw new ObjectNotFoundException(name);
    }
  }

  private static byte[] readRange(String name, FileChannel channel, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    for (int position = 0; position < length; ) {
      ByteBuffer target =
          ByteBuffer.wrap(bytes, position, Math.min(TRANSFER_BYTES, length - position));
      int byteCount = channel.read(target, offset + position);
      if (byteCount < 0) {
        throw new CorruptObjectException(name, "it was truncated during a read");
      }
      position += byteCount;
    }
    return bytes;
  }

  /** Syncs an existing directory's entry too: its creator may have died before doing so. */
  private void createSyncedDirectory(Path directory) throws IOException {
    if (directory.equals(root)
        || (syncedDirectories.contains(directory) && Files.isDirectory(directory))) {
      return;
    }
    Path parent = DurableFiles.getParent(directory);
    createSyncedDirectory(parent);
    try {
      if (!Files.isDirectory(directory)) Files.createDirectory(directory);
    } catch (FileAlreadyExistsException _) {
      // Another thread or process has created it.
    }
    DurableFiles.syncPath(parent);
    syncedDirectories.add(directory);
  }

  private void deleteAbandonedFiles() throws IOException {
    createSyncedDirectory(temporaryDirectory);
    Instant cutoff = Instant.now().minus(ABANDONED_AGE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(temporaryDirectory)) {
      for (Path file : files) {
        try {
          if (Files.getLastModifiedTime(file).toInstant().isBefore(cutoff)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException e) {
          // Its writer renamed it, or another process deleted it.
        }
      }
    }
  }
}
