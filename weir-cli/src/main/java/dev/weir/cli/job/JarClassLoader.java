package dev.weir.cli.job;

import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's classes. The jar takes precedence over the engine, so that a job may bring its own
 * version of a library or of a built-in job. Only the types that both sides exchange are shared.
 */
final class JarClassLoader extends URLClassLoader {
  private static final List<String> SHARED_PREFIXES =
      List.of("java.", "javax.", "dev.weir.api.", "org.slf4j.");

  static {
    registerAsParallelCapable();
  }

  JarClassLoader(Path jarFile) throws MalformedURLException {
    super(new URL[] {jarFile.toUri().toURL()}, JarClassLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      Class<?> loadedClass = findLoadedClass(name);
      if (loadedClass != null) return loadedClass;
      boolean isInJar =
          SHARED_PREFIXES.stream().noneMatch(name::startsWith)
              && findResource(name.replace('.', '/') + ".class") != null;
      return isInJar ? findClass(name) : super.loadClass(name, resolve);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL resource = findResource(name);
    return resource != null ? resource : super.getResource(name);
  }
}
