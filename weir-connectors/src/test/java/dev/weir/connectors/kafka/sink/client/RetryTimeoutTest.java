package dev.weir.connectors.kafka.sink.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class RetryTimeoutTest {
  /** A quota or a slow link can keep an attempt alive for longer than the retry timeout. */
  @Test
  void retriesAfterLongFirstAttempt() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    KafkaLocation unusedLocation = KafkaLocation.parseLocation("kafka://localhost:1/topic");
    try (RetryingClient client = new RetryingClient(unusedLocation, KafkaClientConfig.EMPTY)) {
      String result =
          client.executeWithRetries(
              "write",
              () -> {
                if (attemptCount.incrementAndGet() > 1) return "written";
                client.getBrokerClient().waitForMillis(26_000);
                throw new IOException("the connection failed");
              });

      assertThat(result).isEqualTo("written");
    }
  }
}
