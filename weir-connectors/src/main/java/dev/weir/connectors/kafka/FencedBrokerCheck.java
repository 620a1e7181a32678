package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other brokers, while a response is overdue, whether the controller has fenced the broker
 * that owes it. A fenced broker leads no partition, so its timeout need not be awaited. A broker
 * that is only slow stays in the metadata.
 */
public final class FencedBrokerCheck {
  private static final long INTERVAL_MILLIS = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final BrokerClient client;
  private final Node broker;
  private long nextRequestMillis = MonotonicTime.INSTANCE.milliseconds() + INTERVAL_MILLIS;
  private @Nullable AnyBrokerRequest<MetadataResponse> request;

  public FencedBrokerCheck(BrokerClient client, Node broker) {
    this.client = client;
    this.broker = broker;
  }

  /** Returns whether metadata without the broker has arrived. It does not block. */
  public boolean pollFenced() {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    if (request == null) {
      if (nowMillis < nextRequestMillis) return false;
      request =
          new AnyBrokerRequest<>(
              client,
              client.listOtherBrokers(broker),
              new MetadataRequest.Builder(List.of(), false),
              MetadataResponse.class,
              TIMEOUT);
    }
    try {
      MetadataResponse metadata = request.pollResponse();
      if (metadata == null) return false;
      if (!metadata.brokers().isEmpty() && !metadata.brokersById().containsKey(broker.id()))
        return true;
    } catch (IOException | JobHaltedException _) {
      // No other broker is usable, so the timeout of the overdue request applies.
    }
    request = null;
    nextRequestMillis = nowMillis + INTERVAL_MILLIS;
    return false;
  }
}
