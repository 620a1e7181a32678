package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads built-in jobs and jobs in jars. Thread-safe.
 *
 * <p>Invariant: in one scope, each jar has one class loader until one of its classes fails to link
 * or initialize.
 */
public final class JarJobLoader implements JobLoader {
  /** Returns the content of a jar in the snapshot store. */
  @FunctionalInterface
  public interface JarFetcher {
    byte[] fetchJar(String objectName) throws IOException;
  }

  private final JarCache cache;
  private final Runnable threadRenewal;
  private final Map<String, JarClassLoader> loadersByObjectName = new ConcurrentHashMap<>();

  /** The loaders of this scope, also the forgotten ones that something still references. */
  private final Set<JarClassLoader> openLoaders =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  public JarJobLoader(JarFetcher fetcher, Path cacheDirectory) {
    this(
        new JarCache((name, writer) -> writer.writePart(0, fetcher.fetchJar(name)), cacheDirectory),
        () -> {});
  }

  /**
   * Returns a loader that never holds a whole jar of {@code objects} on the heap.
   *
   * @param threadRenewal replaces the threads that run jobs, whose thread-local values would keep
   *     the classes of a closed scope reachable
   */
  public static JarJobLoader createForStore(
      ObjectStore objects, Path cacheDirectory, Runnable threadRenewal) {
    return new JarJobLoader(
        new JarCache(
            (name, writer) -> ContentObjects.streamContent(objects, name, writer), cacheDirectory),
        threadRenewal);
  }

  private JarJobLoader(JarCache cache, Runnable threadRenewal) {
    this.cache = cache;
    this.threadRenewal = threadRenewal;
  }

  @Override
  public JarJobLoader createScope() {
    return new JarJobLoader(cache, threadRenewal);
  }

  @Override
  public void closeScope() {
    List<JarClassLoader> loaders = List.copyOf(openLoaders);
    if (loaders.isEmpty()) return;
    // A renewal also discards the thread-local values of the other jobs.
    if (loaders.stream().anyMatch(JarClassLoader::usesThreadLocals)) threadRenewal.run();
    // A driver may block while it is deregistered.
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("weir-jar-release")
            .unstarted(() -> loaders.forEach(JarDrivers::deregisterDrivers));
    thread.setContextClassLoader(JarJobLoader.class.getClassLoader());
    thread.start();
  }

  @Override
  public ClassLoader getContextClassLoader(JobDefinition definition) throws IOException {
    String jarObject = definition.jarObject();
    return jarObject == null ? getClass().getClassLoader() : getLoader(jarObject);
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
    try {
      return JobScheduler.callWithClassLoader(
          loader, () -> function.apply(findJob(jobType, loader)));
    } catch (ServiceConfigurationError | LinkageError error) {
      forgetLoader(jarObject);
      // The cached file may have been lost since. A new loader verifies it, or fetches it again.
      if (isLoaderReused) return applyToJob(jobType, jarObject, function);
      throw new ConfigurationException(
          "Cannot load the job %s: %s".formatted(jobType, error), error);
    }
  }

  /** The loader stays open, because a cancelled task may still use it. */
  private void forgetLoader(@Nullable String jarObject) {
    if (jarObject != null) loadersByObjectName.remove(jarObject);
  }

  private static Job findJob(String jobType, ClassLoader loader) {
    Set<String> knownNames = new TreeSet<>();
    Job foundJob = null;
    for (Job job : ServiceLoader.load(Job.class, loader)) {
      if (!loader.equals(job.getClass().getClassLoader())) continue;
      knownNames.add(job.getName());
      if (!job.getName().equals(jobType)) continue;
      if (foundJob != null) {
        throw new ConfigurationException(
            "META-INF/services/dev.weir.api.Job lists two jobs named '%s': %s and %s. Remove or rename one."
                .formatted(jobType, foundJob.getClass().getName(), job.getClass().getName()));
      }
      foundJob = job;
    }
    if (foundJob != null) return foundJob;
    throw new ConfigurationException(
        (loader instanceof JarClassLoader
                ? "Unknown job '%s': META-INF/services/dev.weir.api.Job in the jar lists %s"
                : "Unknown job '%s': the built-in jobs are %s; for another job, pass --jar FILE. JOB must precede the job's flags")
            .formatted(jobType, knownNames));
  }

  private synchronized JarClassLoader getLoader(String objectName) throws IOException {
    JarClassLoader loader = loadersByObjectName.get(objectName);
    if (loader == null) {
      loader = cache.createClassLoader(objectName);
      openLoaders.add(loader);
      JarDrivers.registerDrivers(loader);
      loadersByObjectName.put(objectName, loader);
    }
    return loader;
  }
}
