package dev.weir.connectors.kafka;

import java.io.IOException;
import java.net.URL;
import java.util.Enumeration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The context class loader while a Kafka client is created, and of the threads that it starts. The
 * library loads its own classes by name, and must not get the versions in a job's jar. Other
 * classes that the client properties name, such as a login handler, may come from that jar.
 */
final class ClientClassLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final @Nullable ClassLoader jobLoader;

  private ClientClassLoader(@Nullable ClassLoader jobLoader) {
    super(ClientClassLoader.class.getClassLoader());
    this.jobLoader = jobLoader;
  }

  static <T> T createClient(Supplier<T> factory) {
    Thread thread = Thread.currentThread();
    ClassLoader jobLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(new ClientClassLoader(jobLoader));
    try {
      return factory.get();
    } finally {
      thread.setContextClassLoader(jobLoader);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    return Class.forName(name, /* initialize= */ false, jobLoader);
  }

  /** A login handler in the jar may look for its services there. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return jobLoader == null ? super.getResources(name) : jobLoader.getResources(name);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    return jobLoader == null ? null : jobLoader.getResource(name);
  }
}
