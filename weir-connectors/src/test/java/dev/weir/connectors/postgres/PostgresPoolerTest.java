package dev.weir.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.servers.PgBouncerServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledIf;

/** Both layouts behind PgBouncer in transaction mode. */
@EnabledIf("dev.weir.servers.PgBouncerServer#isInstalled")
class PostgresPoolerTest extends PostgresWritersTest {
  private PgBouncerServer pooler;

  @Override
  int getPort() throws IOException {
    if (pooler == null) pooler = new PgBouncerServer(server);
    return pooler.getPort();
  }

  @AfterEach
  void checkSettingsOfOtherClients() throws Exception {
    String url = "jdbc:postgresql://127.0.0.1:%d/postgres?prepareThreshold=0".formatted(getPort());
    try (Connection connection =
            DriverManager.getConnection(url, server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < 10; index++) {
        try (ResultSet rows = statement.executeQuery("SHOW synchronous_commit")) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getString(1)).isEqualTo("off");
        }
      }
    }
  }

  @AfterAll
  void stopPooler() throws IOException {
    pooler.close();
  }
}
