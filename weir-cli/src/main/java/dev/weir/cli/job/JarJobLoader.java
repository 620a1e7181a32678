package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.storage.DurableFiles;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads built-in jobs and jobs in jars. Thread-safe.
 *
 * <p>Invariant: each jar has one class loader until one of its classes fails to link or initialize,
 * and its content was checked against its name before the first class was loaded.
 */
public final class JarJobLoader implements JobLoader {
  /** Returns the content of a jar in the snapshot store. */
  @FunctionalInterface
  public interface JarFetcher {
    byte[] fetchJar(String objectName) throws IOException;
  }

  private final JarFetcher fetcher;
  private final Path cacheDirectory;
  private final Map<String, ClassLoader> loadersByObjectName = new ConcurrentHashMap<>();

  public JarJobLoader(JarFetcher fetcher, Path cacheDirectory) {
    this.fetcher = fetcher;
    this.cacheDirectory = cacheDirectory;
  }

  @Override
  public Pipeline loadPipeline(JobDefinition definition, JobArguments arguments)
      throws IOException {
    return applyToJob(
        definition.jobType(), definition.jarObject(), job -> job.buildPipeline(arguments));
  }

  @Override
  public void forgetClasses(JobDefinition definition) {
    forgetLoader(definition.jarObject());
  }

  /**
   * Finds a job and applies {@code function} with the job's class loader as the thread's context,
   * so that connectors in its jar are found.
   */
  public <T> T applyToJob(String jobType, @Nullable String jarObject, Function<Job, T> function)
      throws IOException {
    boolean isLoaderReused = jarObject != null && loadersByObjectName.containsKey(jarObject);
    ClassLoader loader = jarObject == null ? getClass().getClassLoader() : getLoader(jarObject);
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return function.apply(findJob(jobType, loader));
    } catch (ServiceConfigurationError | LinkageError error) {
      forgetLoader(jarObject);
      // The cached file may have been lost since. A new loader verifies it, or fetches it again.
      if (isLoaderReused) return applyToJob(jobType, jarObject, function);
      throw new ConfigurationException(
          "Cannot load the job %s: %s".formatted(jobType, error), error);
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  /** The loader stays open, because another job may still use it. */
  private void forgetLoader(@Nullable String jarObject) {
    if (jarObject != null) loadersByObjectName.remove(jarObject);
  }

  private static Job findJob(String jobType, ClassLoader loader) {
    Set<String> knownNames = new TreeSet<>();
    for (Job job : ServiceLoader.load(Job.class, loader)) {
      if (!loader.equals(job.getClass().getClassLoader())) continue;
      if (job.getName().equals(jobType)) return job;
      knownNames.add(job.getName());
    }
    throw new ConfigurationException(
        (loader instanceof JarClassLoader
                ? "Unknown job '%s': META-INF/services/dev.weir.api.Job in the jar lists %s"
                : "Unknown job '%s': the built-in jobs are %s; for another job, pass --jar FILE. JOB must precede the job's flags")
            .formatted(jobType, knownNames));
  }

  private synchronized ClassLoader getLoader(String objectName) throws IOException {
    ClassLoader loader = loadersByObjectName.get(objectName);
    if (loader == null) {
      loader = new JarClassLoader(cacheJar(JobJar.checkObjectName(objectName)));
      loadersByObjectName.put(objectName, loader);
    }
    return loader;
  }

  private Path cacheJar(String objectName) throws IOException {
    Path file = cacheDirectory.resolve(objectName);
    if (Files.exists(file) && matchesName(Files.readAllBytes(file), objectName)) return file;
    byte[] content = fetcher.fetchJar(objectName);
    if (!matchesName(content, objectName)) {
      throw new CorruptObjectException(objectName, "its SHA-256 differs from its name");
    }
    DurableFiles.createPrivateDirectory(DurableFiles.getParent(file));
    Path temporaryFile = Files.write(cacheDirectory.resolve(objectName + ".tmp"), content);
    return Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean matchesName(byte[] content, String objectName) {
    return new JobJar(content).getObjectName().equals(objectName);
  }
}
