package dev.weir.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LoginFailuresTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[0f]: Too many connects",
        "Cannot change principals during re-authentication from IAM.a: IAM.b"
      })
  void retriesRefusalOfOneConnection(String message) {
    assertThat(translateMessage(message))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(message);
  }

  @Test
  void haltsOnRefusedCredentials() {
    assertThat(translateMessage("[0f]: Access denied")).isInstanceOf(JobHaltedException.class);
  }

  private static Exception translateMessage(String message) {
    return LoginFailures.translateFailure(
        "broker:9098", new SaslAuthenticationException(message), () -> false);
  }
}
