package dev.weir.cli.job;

import dev.weir.runtime.concurrent.JobScheduler;
import java.io.IOException;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDBC drivers of a jar. {@link DriverManager} looks for drivers only once in a process, shows
 * a caller only those of its own class loader, and keeps each one reachable.
 */
final class JarDrivers {
  private static final Logger LOG = LoggerFactory.getLogger(JarDrivers.class);

  private JarDrivers() {}

  /** Initializes the drivers that the jar lists as services, which makes them register. */
  static void registerDrivers(JarClassLoader loader) throws IOException {
    if (loader.findResource("META-INF/services/java.sql.Driver") == null) return;
    // The one search of the process must find the engine's drivers, which this jar may hide.
    var _ =
        JobScheduler.callWithClassLoader(
            JarDrivers.class.getClassLoader(), DriverManager::getDrivers);
    try {
      var _ =
          JobScheduler.callWithClassLoader(
              loader,
              () ->
                  ServiceLoader.load(Driver.class, loader).stream()
                      .map(ServiceLoader.Provider::get)
                      .toList());
    } catch (ServiceConfigurationError | LinkageError error) {
      // DriverManager ignores this too, because the job may not use the driver.
      LOG.warn("Cannot load a JDBC driver of the job's jar: {}", error.toString());
    }
  }

  /** Removes every driver that {@code loader} has defined, however it was registered. */
  static void deregisterDrivers(JarClassLoader loader) {
    try {
      Class<?> deregistration = loader.defineCopy(DriverDeregistration.class);
      deregistration.getMethod("deregisterDrivers").invoke(null);
    } catch (IOException | ReflectiveOperationException | LinkageError failure) {
      LOG.warn("Cannot deregister the JDBC drivers of a job's jar", failure);
    }
  }
}
