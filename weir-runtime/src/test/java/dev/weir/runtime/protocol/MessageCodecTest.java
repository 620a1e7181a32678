package dev.weir.runtime.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageCodecTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WorkerHello\n{\"term\": 1}",
        "WorkerHello\nnull",
        "WorkerHello",
        "Heartbeat\n{\"attempts\": [null]}"
      })
  void refusesMessageWithoutRequiredValue(String text) {
    byte[] frame = (MessageCodec.VERSION_PREFIX + text).getBytes(UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MessageCodec.REPORTS.decodeMessage(frame));
  }

  /** Builds with different components in a message have used the version 3. */
  @Test
  void refusesMessageOfAnotherBuildAndNamesBothVersions() {
    byte[] frame = "3 Heartbeat\n{\"attempts\":[]}".getBytes(UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MessageCodec.REPORTS.decodeMessage(frame))
        .withMessageContaining("version is 3, expected " + MessageCodec.VERSION_PREFIX.strip());
  }
}
