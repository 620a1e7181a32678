package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;

final class BrokerFetchStateTest {
  /**
   * Kafka 3.7 cancels a read from tiered storage after {@code maxWait}, and answers any other fetch
   * as soon as it has {@code minBytes}.
   */
  @Test
  void backlogFetchWaitsForRemoteReadsButNotForNewRecords() {
    FetchRequest request =
        new BrokerFetchState(Node.noNode())
            .createRequest(List.of(), /* longPollMillis= */ 0)
            .build();
    assertThat(request.maxWait()).isGreaterThanOrEqualTo(5_000);
    assertThat(request.minBytes()).isZero();
  }

  @Test
  void shrinksThrottledFetchesUntilOneIsServed() {
    BrokerFetchState broker = new BrokerFetchState(Node.noNode());
    for (int count = 0; count < 10; count++) broker.recordThrottledResponse();
    assertThat(broker.createRequest(List.of(), 0).build().maxBytes()).isEqualTo(1 << 10);
    broker.recordResponse(List.of());
    assertThat(broker.createRequest(List.of(), 0).build().maxBytes()).isEqualTo(2 << 10);
  }
}
