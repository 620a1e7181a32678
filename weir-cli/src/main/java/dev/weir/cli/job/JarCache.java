package dev.weir.cli.job;

import dev.weir.cli.job.JarJobLoader.JarFetcher;
import dev.weir.runtime.storage.DurableFiles;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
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

  private final JarFetcher fetcher;
  private final Path directory;
  private final Map<Path, Integer> loaderCountsByFile = new HashMap<>();

  JarCache(JarFetcher fetcher, Path directory) {
    this.fetcher = fetcher;
    this.directory = directory;
  }

  /** Returns a new loader of the jar {@code objectName}. Blocks. */
  synchronized JarClassLoader createClassLoader(String objectName) throws IOException {
    Path file = cacheJar(JobJar.checkObjectName(objectName));
    JarClassLoader loader = new JarClassLoader(file);
    loaderCountsByFile.merge(file, 1, Integer::sum);
    CLEANER.register(loader, () -> releaseFile(file));
    return loader;
  }

  private synchronized void releaseFile(Path file) {
    if (loaderCountsByFile.merge(file, -1, Integer::sum) > 0) return;
    loaderCountsByFile.remove(file);
    try {
      Files.deleteIfExists(file);
    } catch (IOException exception) {
      LOG.debug("Cannot delete the unused jar {}", file, exception);
    }
  }

  private Path cacheJar(String objectName) throws IOException {
    Path file = directory.resolve(objectName);
    if (Files.exists(file) && matchesName(Files.readAllBytes(file), objectName)) return file;
    byte[] content = fetcher.fetchJar(objectName);
    if (!matchesName(content, objectName)) {
      throw new CorruptObjectException(objectName, "its SHA-256 differs from its name");
    }
    DurableFiles.createPrivateDirectory(DurableFiles.getParent(file));
    Path temporaryFile = Files.write(directory.resolve(objectName + ".tmp"), content);
    return Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean matchesName(byte[] content, String objectName) {
    return new JobJar(content).getObjectName().equals(objectName);
  }
}
