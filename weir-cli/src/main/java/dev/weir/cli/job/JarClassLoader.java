package dev.weir.cli.job;

import dev.weir.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's classes. The jar takes precedence over the engine, so that a job may bring its own
 * version of a library or of a built-in job. Only the types that both sides exchange are shared.
 */
final class JarClassLoader extends URLClassLoader {
  private static final List<String> SHARED_PREFIXES =
      List.of("java.", "javax.", "dev.weir.api.", "org.slf4j.");

  private static final String JOB_LIST_NAME = "META-INF/services/" + Job.class.getName();

  static {
    registerAsParallelCapable();
    KafkaOAuthProvider.installProvider();
  }

  private static final List<String> THREAD_LOCAL_CLASS_NAMES =
      List.of(ThreadLocal.class.getName(), InheritableThreadLocal.class.getName());

  private volatile boolean usesThreadLocals;

  JarClassLoader(Path jarFile) throws MalformedURLException {
    super(new URL[] {jarFile.toUri().toURL()}, JarClassLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (THREAD_LOCAL_CLASS_NAMES.contains(name)) usesThreadLocals = true;
    synchronized (getClassLoadingLock(name)) {
      Class<?> loadedClass = findLoadedClass(name);
      if (loadedClass != null) return loadedClass;
      boolean isInJar =
          SHARED_PREFIXES.stream().noneMatch(name::startsWith)
              && findResource(getFileName(name)) != null;
      return isInJar ? findClass(name) : super.loadClass(name, resolve);
    }
  }

  /** Returns whether a class of the jar has resolved a thread-local type. */
  boolean usesThreadLocals() {
    return usesThreadLocals;
  }

  /** Defines a class of the engine in this loader, once for each {@code engineClass}. */
  Class<?> defineCopy(Class<?> engineClass) throws IOException {
    String name = engineClass.getName();
    try (InputStream input = engineClass.getResourceAsStream("/" + getFileName(name))) {
      byte[] bytes = Objects.requireNonNull(input, name).readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private static String getFileName(String className) {
    return className.replace('.', '/') + ".class";
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL resource = findResource(name);
    return resource != null ? resource : super.getResource(name);
  }

  /** Returns the jar's resources first. Only the jar lists jobs, although it may contain others. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> resources = Collections.list(findResources(name));
    if (!name.equals(JOB_LIST_NAME))
      resources.addAll(Collections.list(getParent().getResources(name)));
    return Collections.enumeration(resources);
  }
}
