package dev.weir.cli.chaos.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.chaos.check.VisibleOutput.RowDigest;
import dev.weir.servers.PostgresServer;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads all tables in one {@code REPEATABLE READ} transaction. Billing rows change in place, so
 * they have no digest: with the rejected rows, they must count each record of the last commit once.
 * That needs an input without heartbeats and offset gaps.
 */
public final class PostgresObserver implements OutputObserver {
  private static final String RECORD_COUNT_QUERY =
      "SELECT (SELECT coalesce(sum(reading_count), 0) FROM billing) + (SELECT count(*) FROM rejected)";

  private final PostgresServer server;
  private final String schema;
  private final Set<RowStream> streams;

  public PostgresObserver(PostgresServer server, String schema, Set<RowStream> streams) {
    this.streams = streams;
    this.server = server;
    this.schema = schema;
  }

  @Override
  public VisibleOutput pollOutput() throws IOException {
    try (Connection connection =
            DriverManager.getConnection(
                server.getJdbcUrl(), server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      connection.setSchema(schema);
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      List<Commit> commits = new ArrayList<>();
      try (ResultSet rows =
          statement.executeQuery("SELECT commit_record FROM weir_commits ORDER BY checkpoint")) {
        while (rows.next()) commits.add(Commit.parseJson(rows.getString(1).getBytes(UTF_8)));
      }
      Map<Long, RowDigest> digests = new HashMap<>();
      for (RowStream stream : streams) {
        if (stream == RowStream.BILLING) continue;
        String query =
            "SELECT weir_checkpoint, count(*), sum(hashtext(r::text)) FROM %s r GROUP BY weir_checkpoint"
                .formatted(stream.getName());
        try (ResultSet rows = statement.executeQuery(query)) {
          while (rows.next())
            digests.merge(
                rows.getLong(1),
                new RowDigest(rows.getLong(2), rows.getLong(3)),
                RowDigest::addDigest);
        }
      }
      if (streams.containsAll(List.of(RowStream.BILLING, RowStream.REJECTED)))
        checkRecordCount(statement, commits.isEmpty() ? 0 : commits.getLast().sumOffsets());
      return new VisibleOutput(commits, digests);
    } catch (SQLException exception) {
      throw new IOException("Cannot read the schema " + schema, exception);
    }
  }

  private static void checkRecordCount(Statement statement, long expectedCount)
      throws SQLException {
    try (ResultSet rows = statement.executeQuery(RECORD_COUNT_QUERY)) {
      long recordCount = rows.next() ? rows.getLong(1) : 0;
      if (recordCount != expectedCount) {
        throw new VerificationException(
            "billing and rejected count %d records, but the last commit record covers %d"
                .formatted(recordCount, expectedCount));
      }
    }
  }
}
