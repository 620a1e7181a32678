package dev.weir.connectors.kafka.sink.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.Test;

final class KafkaErrorsTest {
  @Test
  void expiredTokenMayBeRetriedButWrongPasswordHalts() {
    assertThat(translateRefusal("{\"status\":\"invalid_token\"}"))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("invalid_token");
    assertThatThrownBy(() -> translateRefusal("Invalid username or password"))
        .isInstanceOf(JobHaltedException.class);
  }

  private static IOException translateRefusal(String message) {
    return KafkaErrors.translateFailure(
        "write", new KafkaException(new SaslAuthenticationException(message)));
  }
}
