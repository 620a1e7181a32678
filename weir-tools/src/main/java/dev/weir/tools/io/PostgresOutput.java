package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.PostgresPasswords;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * Output in the tables of one PostgreSQL schema. The driver reads {@code ~/.pgpass} unless {@code
 * PGPASSWORD} is set. The billing table changes in place, so the job must not be publishing.
 */
final class PostgresOutput implements OutputReader {
  private static final int FETCH_SIZE = 10_000;

  private static final String UNDEFINED_TABLE = "42P01";

  private final String jdbcUrl;
  private final Properties properties = new Properties();
  private final String quotedSchema;

  /** Parses {@code postgresql://USER@HOST[:PORT]/DATABASE[?OPTION=VALUE&...]}. */
  PostgresOutput(String location) {
    if (PostgresPasswords.containsPassword(location)) throw createSyntaxException();
    URI uri;
    try {
      uri = new URI(location);
    } catch (URISyntaxException _) {
      throw createSyntaxException();
    }
    if (uri.getHost() == null || uri.getUserInfo() == null || uri.getUserInfo().contains(":"))
      throw createSyntaxException();
    jdbcUrl =
        "jdbc:postgresql://%s:%d%s"
            .formatted(uri.getHost(), uri.getPort() < 0 ? 5432 : uri.getPort(), uri.getRawPath());
    for (String option : uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
      String[] parts = option.split("=", 2);
      if (parts.length != 2 || !parts[0].matches("schema|writers|ssl(mode|rootcert|cert|key)"))
        throw createSyntaxException();
      properties.setProperty(parts[0], parts[1]);
    }
    if (!uri.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]"))
      properties.putIfAbsent("sslmode", "verify-full");
    quotedSchema = '"' + properties.getProperty("schema", "public").replace("\"", "\"\"") + '"';
    properties.setProperty("user", uri.getUserInfo());
    String password = System.getenv("PGPASSWORD");
    if (password != null) properties.setProperty("password", password);
  }

  @Override
  public List<Commit> readCommits() throws IOException {
    List<Commit> commits = new ArrayList<>();
    scanQuery(
        "SELECT commit_record::text, checkpoint FROM %s.weir_commits ORDER BY checkpoint"
            .formatted(quotedSchema),
        /* mayLackTable= */ false,
        (json, _) -> commits.add(Commit.parseJson(json)));
    return commits;
  }

  @Override
  public List<Split> listSplits(List<Commit> commits, Set<RowStream> streams) {
    return streams.stream().map(this::createSplit).toList();
  }

  @Override
  public boolean keepsOnlyLatestBilling() {
    return true;
  }

  private Split createSplit(RowStream stream) {
    String order =
        switch (stream) {
          case USAGE -> ", revision";
          case ALARMS -> ", minute_start";
          case BILLING, REJECTED -> "";
        };
    // Users may add columns.
    String fields =
        stream.getFieldNames().stream()
            .map(name -> "'%1$s', \"%1$s\"".formatted(name))
            .collect(Collectors.joining(", "));
    String query =
        "SELECT jsonb_build_object(%s)::text, weir_checkpoint FROM %s.%s ORDER BY weir_checkpoint%s"
            .formatted(fields, quotedSchema, stream.getName(), order);
    return action ->
        scanQuery(
            query,
            /* mayLackTable= */ true,
            (json, checkpoint) -> action.accept(Row.parseJson(stream, json), checkpoint));
  }

  private void scanQuery(String query, boolean mayLackTable, ObjLongConsumer<byte[]> action)
      throws IOException {
    try (Connection connection = DriverManager.getConnection(jdbcUrl, properties);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false); // The driver streams rows only inside a transaction.
      statement.setFetchSize(FETCH_SIZE);
      try (ResultSet rows = statement.executeQuery(query)) {
        while (rows.next())
          action.accept(rows.getString(1).getBytes(StandardCharsets.UTF_8), rows.getLong(2));
      }
    } catch (SQLException exception) {
      // The schema has only the tables of its sink's streams.
      if (UNDEFINED_TABLE.equals(exception.getSQLState()) && mayLackTable) return;
      throw new IOException(
          "Cannot read %s: %s".formatted(jdbcUrl, exception.getMessage()), exception);
    }
  }

  private static ConfigurationException createSyntaxException() {
    return new ConfigurationException(
        "Invalid PostgreSQL location: expected postgresql://USER@HOST[:PORT]/DATABASE[?schema=SCHEMA], with no password");
  }
}
