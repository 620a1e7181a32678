package dev.weir.iceberg;

import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;

/** A JDBC catalog in PostgreSQL, and its independent reader. */
final class CatalogDatabase implements AutoCloseable {
  final PostgresServer postgres = PostgresServer.start();
  private final String options;
  final IndependentReader reader;

  CatalogDatabase(Path directory, String warehouse, Map<String, String> s3Properties)
      throws IOException {
    String address = "127.0.0.1:" + postgres.getPort() + "/postgres";
    Map<String, String> properties = new HashMap<>(s3Properties);
    properties.put("jdbc.password", postgres.getPassword());
    options =
        "catalog=postgresql://%s@%s&warehouse=%s&config=%s"
            .formatted(
                postgres.getUser(),
                address,
                warehouse,
                CommitContract.writeConfigFile(directory, properties));
    properties.put(
        "uri",
        "postgresql+psycopg2://%s:%s@%s"
            .formatted(postgres.getUser(), postgres.getPassword(), address));
    // Both clients would create the catalog's tables at once.
    properties.put("init_catalog_tables", "false");
    reader = new IndependentReader(properties);
  }

  TestOutput createOutput(String extraOptions) throws IOException {
    return new TestOutput(options + extraOptions, reader);
  }

  void dropTable(TestOutput output, String name) throws SQLException {
    executeStatement(
        "DELETE FROM iceberg_tables WHERE table_namespace = '%s' AND table_name = '%s'"
            .formatted(output.namespace, name));
  }

  /** Returns the number of rows that {@code sql} has changed. */
  int executeStatement(String sql) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
    postgres.close();
  }
}
