package dev.weir.iceberg;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.PropertiesFile;
import dev.weir.connectors.postgres.JdbcSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to the catalog of one output. Several threads may use it at once. */
public final class IcebergCatalog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IcebergCatalog.class);

  /** Work with the Iceberg library, which reports failed requests as unchecked exceptions. */
  @FunctionalInterface
  public interface Operation<R> {
    R runOperation() throws IOException;
  }

  /** An {@link Operation} without a result. */
  @FunctionalInterface
  interface Action {
    void runAction() throws IOException;
  }

  private final IcebergLocation location;
  private final Namespace namespace;
  private final Catalog catalog;

  /** Null for a JDBC catalog. */
  private final @Nullable CatalogCredentials credentials;

  public IcebergCatalog(IcebergLocation location) throws IOException {
    this.location = location;
    namespace = Namespace.of(location.namespace().split("\\.", -1));
    boolean isJdbc = IcebergLocation.isJdbcCatalog(location.catalog());
    Map<String, String> properties =
        isJdbc ? createJdbcProperties(location) : createRestProperties(location);
    if (location.warehouse() != null)
      properties.put(CatalogProperties.WAREHOUSE_LOCATION, location.warehouse());
    properties.put(CatalogProperties.FILE_IO_IMPL, WarehouseFileIo.class.getName());
    if (location.configFile() != null) properties.putAll(readConfigFile(location.configFile()));
    credentials = isJdbc ? null : new CatalogCredentials(properties);
    catalog =
        isJdbc
            ? new JdbcCatalog(null, DurableClientPool::new, /* initializeCatalogTables= */ true)
            : new RESTCatalog();
    try {
      catalog.initialize(location.catalogName(), properties);
    } catch (RuntimeException failure) {
      close();
      throw convertFailure(failure);
    }
  }

  private static Map<String, String> createJdbcProperties(IcebergLocation location) {
    JdbcSettings settings = JdbcSettings.parseLocation(location.catalog());
    Map<String, String> properties = new HashMap<>();
    properties.put(CatalogProperties.URI, settings.url());
    properties.put("jdbc.connectTimeout", "10");
    properties.put("jdbc.socketTimeout", "30");
    // The library continues a transaction after it has lost the race to create its tables.
    properties.put("jdbc.autosave", "always");
    settings.properties().forEach((name, value) -> properties.put("jdbc." + name, value));
    String password = System.getenv("PGPASSWORD");
    if (password != null) properties.put("jdbc.password", password);
    return properties;
  }

  private static Map<String, String> createRestProperties(IcebergLocation location) {
    return new HashMap<>(
        Map.of(
            CatalogProperties.URI,
            location.catalog(),
            "rest.client.connection-timeout-ms",
            "10000",
            "rest.client.socket-timeout-ms",
            "30000",
            "rest.client.max-retries",
            "1",
            "rest-metrics-reporting-enabled",
            "false"));
  }

  private static Map<String, String> readConfigFile(Path path) {
    try {
      return PropertiesFile.readProperties(path);
    } catch (IOException | IllegalArgumentException failure) {
      throw new ConfigurationException(
          "Cannot read config=%s of the Iceberg output: %s. Every coordinator and worker needs the file."
              .formatted(path, failure),
          failure);
    }
  }

  /**
   * Runs {@code operation}, and turns a failure that a retry may cure into an {@link IOException}.
   */
  public <R> R runOperation(Operation<R> operation) throws IOException {
    try {
      return operation.runOperation();
    } catch (RuntimeException failure) {
      throw convertFailure(failure);
    }
  }

  void runAction(Action action) throws IOException {
    runOperation(
        () -> {
          action.runAction();
          return true;
        });
  }

  private IOException convertFailure(RuntimeException failure) {
    if (failure instanceof JobHaltedException || failure instanceof ConfigurationException)
      throw failure;
    Throwable cause = failure;
    while (cause.getCause() != null) cause = cause.getCause();
    String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    return new IOException(
        cause.equals(failure) ? message : message + ": " + cause.getMessage(), failure);
  }

  IcebergLocation getLocation() {
    return location;
  }

  /** Loads a table's current metadata. */
  public Optional<Table> findTable(String name) {
    try {
      return Optional.of(checkCredentials(catalog.loadTable(TableIdentifier.of(namespace, name))));
    } catch (NoSuchTableException | NoSuchNamespaceException absent) {
      LOG.debug("The table {}.{} does not exist", namespace, name, absent);
      return Optional.empty();
    }
  }

  private Table checkCredentials(Table table) {
    if (credentials != null) credentials.checkVendedCredentials(table.io());
    return table;
  }

  Table loadTable(String name) {
    return findTable(name)
        .orElseThrow(
            () -> createHalt(name, "does not exist. Restore it, or use a new output and state"));
  }

  /** Returns the new table, or the one that another process has created first. */
  Table createTable(
      String name, Schema schema, PartitionSpec spec, Map<String, String> properties) {
    SupportsNamespaces namespaces = (SupportsNamespaces) catalog;
    try {
      if (!namespaces.namespaceExists(namespace)) namespaces.createNamespace(namespace);
    } catch (AlreadyExistsException exception) {
      LOG.debug("Another process has created the namespace {}", namespace, exception);
    }
    try {
      return checkCredentials(
          catalog.createTable(TableIdentifier.of(namespace, name), schema, spec, properties));
    } catch (AlreadyExistsException _) {
      return loadTable(name);
    }
  }

  /** {@code problem} continues a sentence whose subject is the table. */
  JobHaltedException createHalt(String tableName, String problem) {
    return new JobHaltedException(
        "The Iceberg table %s.%s %s.".formatted(namespace, tableName, problem));
  }

  @Override
  public void close() {
    try {
      ((Closeable) catalog).close();
    } catch (IOException | RuntimeException failure) {
      LOG.debug("Cannot close the catalog of {}", location.describeLocation(), failure);
    }
  }
}
