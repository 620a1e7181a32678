package dev.weir.tools.io;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PostgresOutputTest {
  @ParameterizedTest
  @ValueSource(strings = {";password=SECRET", "&pwd=SECRET", "%3Fpassword%3DSECRET"})
  void refusesPasswordWithoutRepeatingIt(String suffix) {
    assertThatThrownBy(() -> new PostgresOutput("postgresql://user@localhost/bills" + suffix))
        .hasMessageContaining("with no password")
        .hasMessageNotContaining("SECRET");
  }
}
