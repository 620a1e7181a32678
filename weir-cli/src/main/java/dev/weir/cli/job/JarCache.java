package dev.weir.cli.job;

import dev.weir.runtime.storage.DurableFiles;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local copies of jars. Thread-safe.
 *
 * <p>Invariant: a copy was checked against its name before a class loader got it, and is deleted
 * only when none of its loaders is reachable. A cancelled task may load classes for some time, so
 * only the garbage collector can tell that.
 */
final class JarCache {
  private static final Logger LOG = LoggerFactory.getLogger(JarCache.class);
  private static final Cleaner CLEANER = Cleaner.create();

  /** Where a jar goes if the cache disk is full: Linux's directory in memory, or any other. */
  private static final List<Path> FALLBACK_DIRECTORIES =
      List.of(Path.of("/dev/shm"), Path.of(System.getProperty("java.io.tmpdir")));

  /** Reads a jar in the snapshot store. */
  @FunctionalInterface
  interface JarSource {
    void streamJar(String objectName, ContentObjects.PartWriter writer) throws IOException;
  }

  private final JarSource source;
  private final Path directory;
  private final Map<Path, Integer> loaderCountsByFile = new HashMap<>();

  JarCache(JarSource source, Path directory) {
    this.source = source;
    this.directory = directory;
  }

  /** Returns a new loader of the jar {@code objectName}. Blocks. */
  synchronized JarClassLoader createClassLoader(String objectName) throws IOException {
    Path file = findOrFetchJar(JobJar.checkObjectName(objectName));
    JarClassLoader loader = new JarClassLoader(file);
    loaderCountsByFile.merge(file, 1, Integer::sum);
    CLEANER.register(loader, () -> releaseFile(file));
    return loader;
  }

  private synchronized void releaseFile(Path file) {
    if (loaderCountsByFile.merge(file, -1, Integer::sum) > 0) return;
    loaderCountsByFile.remove(file);
    deleteFile(file);
  }

  private Path findOrFetchJar(String objectName) throws IOException {
    Path file = directory.resolve(objectName);
    if (Files.exists(file) && matchesName(file, objectName)) return file;
    try {
      Path fetchedFile = fetchJar(objectName, DurableFiles.getParent(file));
      return Files.move(fetchedFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (UncheckedIOException cacheFailure) {
      for (Path fallbackDirectory : FALLBACK_DIRECTORIES) {
        if (!Files.isDirectory(fallbackDirectory)) continue;
        try {
          Path fetchedFile = fetchJar(objectName, fallbackDirectory);
          fetchedFile.toFile().deleteOnExit();
          return fetchedFile;
        } catch (UncheckedIOException failure) {
          LOG.debug("Cannot write a jar to {}", fallbackDirectory, failure);
        }
      }
      throw new IOException(
          "Cannot write the job's jar to %s: %s".formatted(file, cacheFailure.getMessage()),
          cacheFailure);
    }
  }

  /** Returns a new, private file. Throws {@link UncheckedIOException} if it cannot be written. */
  private Path fetchJar(String objectName, Path parent) throws IOException {
    Path file = createFile(parent);
    try {
      source.streamJar(objectName, (offset, bytes) -> writePart(file, offset, bytes));
      if (matchesName(file, objectName)) return file;
      throw new CorruptObjectException(objectName, "its SHA-256 differs from its name");
    } catch (IOException | RuntimeException failure) {
      deleteFile(file);
      throw failure;
    }
  }

  private static Path createFile(Path parent) {
    try {
      if (!Files.isDirectory(parent)) DurableFiles.createPrivateDirectory(parent);
      return Files.createTempFile(parent, "weir-", ".jar");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void writePart(Path file, long offset, byte[] bytes) {
    try {
      Files.write(
          file,
          bytes,
          offset == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException exception) {
      LOG.debug("Cannot delete the unused jar {}", file, exception);
    }
  }

  private static boolean matchesName(Path file, String objectName) throws IOException {
    return objectName.contains(ContentObjects.computeDigest(file));
  }
}
