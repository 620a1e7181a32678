package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.Properties;
import java.util.logging.Logger;
import javax.management.JMException;
import javax.management.ObjectName;

/** Uses process-wide facilities as libraries do, and writes how many jars its process retains. */
public final class CountingLibraryJob implements Job {
  private static final String URL = "jdbc:counting";
  private static final String DRIVER_REPLY = "The driver of the jar was called";

  /** Its value references this class's loader, and so the key: only the thread's end frees it. */
  private static final ThreadLocal<CountingLibraryJob> CACHE = new InheritableThreadLocal<>();

  private record Row(long number, boolean hasDriver, long loaderCount) {}

  /** Registers itself, as JDBC requires, and refuses each connection. */
  public static final class JarDriver implements Driver {
    static {
      try {
        DriverManager.registerDriver(new JarDriver());
      } catch (SQLException exception) {
        throw new IllegalStateException(exception);
      }
    }

    @Override
    public Connection connect(String url, Properties properties) throws SQLException {
      throw new SQLException(DRIVER_REPLY);
    }

    @Override
    public boolean acceptsURL(String url) {
      return url.equals(URL);
    }

    @Override
    public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) {
      return new DriverPropertyInfo[0];
    }

    @Override
    public int getMajorVersion() {
      return 1;
    }

    @Override
    public int getMinorVersion() {
      return 0;
    }

    @Override
    public boolean jdbcCompliant() {
      return false;
    }

    @Override
    public Logger getParentLogger() {
      return Logger.getGlobal();
    }
  }

  @Override
  public String getName() {
    return "library";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    CACHE.set(this);
    var _ = arguments.findSetting("note");
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("numbers", new CountingSource(1, 1))
        .partitionByKey(number -> number % 2, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "libraries",
            _ ->
                (KeyedFunction<Long, Long, Row>)
                    (number, context) -> {
                      CACHE.set(this);
                      context.emitRecord(new Row(number, hasDriver(), countLoaders()));
                    })
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private static boolean hasDriver() {
    try (Connection _ = DriverManager.getConnection(URL)) {
      return false;
    } catch (SQLException exception) {
      return DRIVER_REPLY.equals(exception.getMessage());
    }
  }

  /** Returns the count of jar class loaders after a full garbage collection. */
  private static long countLoaders() {
    try {
      Object histogram =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
      return histogram
          .toString()
          .lines()
          .filter(line -> line.endsWith(".JarClassLoader"))
          .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
          .sum();
    } catch (JMException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
