package dev.weir.connectors.kafka;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's connections between periodic calls, because managed services limit the rate of
 * new connections. It needs no closing: an unused client is closed after a timeout. Thread-safe.
 */
public final class ReusableClient {
  private static final long IDLE_TIMEOUT_SECONDS = 15;

  /** A call that has the client to itself. */
  @FunctionalInterface
  public interface Call<R> {
    R executeCall(BrokerClient client) throws IOException;
  }

  /** Each release has its own instance, so that an earlier one's timeout closes nothing. */
  private record IdleClient(BrokerClient client) {}

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final AtomicReference<@Nullable IdleClient> idleClient = new AtomicReference<>();

  public ReusableClient(KafkaLocation location, KafkaClientConfig config) {
    this.location = location;
    this.config = config;
  }

  /** Runs {@code call} with the kept client or a new one. A failure closes the client. */
  public <R> R executeCall(Call<R> call) throws IOException {
    IdleClient idle = idleClient.getAndSet(null);
    BrokerClient client = idle == null ? new BrokerClient(location, config) : idle.client();
    boolean isKept = false;
    try {
      R result = call.executeCall(client);
      isKept = keepClient(client);
      return result;
    } finally {
      if (!isKept) client.close();
    }
  }

  private boolean keepClient(BrokerClient client) {
    IdleClient idle = new IdleClient(client);
    if (!idleClient.compareAndSet(null, idle)) return false;
    CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (idleClient.compareAndSet(idle, null)) client.close();
            });
    return true;
  }
}
