package dev.weir.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresLocationTest {
  @Test
  void parsesAllComponents() {
    assertThat(
            PostgresLocation.parseLocation(
                "postgresql://a%40b@[::1]:6432/my%3Fdb?schema=x+y&sslmode=verify-full"))
        .isEqualTo(
            new PostgresLocation(
                "a@b", "[::1]", 6432, "my?db", "x+y", 1, Map.of("sslmode", "verify-full")));
    assertThat(PostgresLocation.parseLocation("postgresql://weir@db_1/bills").describeLocation())
        .isEqualTo("postgresql://weir@db_1:5432/bills?schema=public");
  }

  @ParameterizedTest
  @CsvSource({
    "postgresql://weir@db/bills, verify-full",
    "postgresql://weir@127.0.0.1.example.com/bills, verify-full",
    "postgresql://weir@db/bills?sslmode=disable, disable",
    "postgresql://weir@localhost/bills,",
    "postgresql://weir@127.0.0.1/bills,",
  })
  void verifiesServerOffLoopbackByDefault(String location, String expectedMode) {
    assertThat(PostgresLocation.parseLocation(location).tlsOptions().get("sslmode"))
        .isEqualTo(expectedMode);
  }

  @ParameterizedTest
  @CsvSource({
    "postgresql://weir:secret@localhost/bills, PGPASSWORD",
    "postgresql://weir:secret/@x@localhost/bills, PGPASSWORD",
    "postgresql://weir@localhost/bills?password=secret, PGPASSWORD",
    "postgresql://weir@localhost/bills;password=secret, PGPASSWORD",
    "postgresql://weir@localhost/bills?schema=a;Pwd=secret, PGPASSWORD",
    "postgresql://weir@localhost/bills%3Fpassword%3Dsecret, PGPASSWORD",
    "postgresql://weir%3Asecret@localhost/bills, PGPASSWORD",
    "postgresql://weir@localhost/bills?socketFactory=secret, expected postgresql://USER@",
    "postgresql://weir@localhost/bills?schema=%secret, expected postgresql://USER@",
    "postgresql://weir@localhost:99999/bills, expected postgresql://USER@",
    "postgresql://localhost/bills, expected postgresql://USER@",
    "postgresql://weir@localhost/bills?schema=, cannot be a PostgreSQL name",
  })
  void refusesUriWithoutRepeatingIt(String location, String expectedMessage) {
    assertThatThrownBy(
            () -> Connectors.createSink(new JobArguments(Map.of("output", location)), "output"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }
}
