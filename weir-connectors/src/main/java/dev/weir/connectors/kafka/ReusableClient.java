package dev.weir.connectors.kafka;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the connections of unused clients for the next user in this process: a periodic call, or
 * the next attempt or version of a job. A new client needs a handshake with each broker, and
 * managed services limit their rate. It needs no closing: an unused client is closed after a
 * timeout. Thread-safe. See journal/kept-connections.md.
 *
 * <p>Invariant: a user gets only a client with its servers and its current properties, all of whose
 * connections are to the cluster that it expects.
 */
public final class ReusableClient {
  private static final long IDLE_TIMEOUT_SECONDS = 15;

  /** The most recently released client is the last. Guarded by itself. */
  private static final List<IdleClient> IDLE_CLIENTS = new ArrayList<>();

  /** A call that has the client to itself. */
  @FunctionalInterface
  public interface Call<R> {
    R executeCall(BrokerClient client) throws IOException;
  }

  private record Key(
      List<InetSocketAddress> servers,
      @Nullable Path configFile,
      String clusterId,
      String purpose) {}

  /** Each release has its own instance, so that an earlier one's timeout closes nothing. */
  private static final class IdleClient {
    final Key key;
    final BrokerClient client;
    final ReusableClient lastUser;

    IdleClient(Key key, BrokerClient client, ReusableClient lastUser) {
      this.lastUser = lastUser;
      this.key = key;
      this.client = client;
    }
  }

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final String purpose;

  /** Shares the clients that look up an input, and so are connected to all brokers. */
  public ReusableClient(KafkaLocation location, KafkaClientConfig config) {
    this(location, config, "look up input");
  }

  /** Shares clients with those of an equal {@code purpose}, which need the same brokers. */
  public ReusableClient(KafkaLocation location, KafkaClientConfig config, String purpose) {
    this.location = location;
    this.config = config;
    this.purpose = purpose;
  }

  /**
   * Runs {@code call} with a kept client or a new one. A failure closes the client. The one of the
   * previous call keeps its credentials, as any open connection does.
   */
  public <R> R executeCall(Call<R> call) throws IOException {
    BrokerClient previous = takeIdleClient(idle -> idle.lastUser.equals(this));
    BrokerClient client = previous == null ? acquireClient() : previous;
    R result;
    try {
      result = call.executeCall(client);
    } catch (Throwable failure) {
      client.close();
      throw failure;
    }
    keepClient(client);
    return result;
  }

  /** Returns a kept client or a new one, which the caller must release or close. */
  public BrokerClient acquireClient() throws IOException {
    String clusterId = location.cluster().getPinnedClusterId();
    return clusterId == null ? new BrokerClient(location, config) : acquireClient(clusterId);
  }

  /** Like {@link #acquireClient()}, for a caller that has saved its {@code clusterId}. */
  public BrokerClient acquireClient(String clusterId) throws IOException {
    while (true) {
      BrokerClient client =
          takeIdleClient(
              idle -> idle.key.equals(createKey(clusterId)) && idle.client.isTransferable());
      if (client == null) return new BrokerClient(location, config);
      boolean isReassigned = false;
      try {
        isReassigned = client.tryReassign(location);
        if (isReassigned) return client;
      } finally {
        if (!isReassigned) client.close();
      }
    }
  }

  /** Keeps or closes a client of {@link #acquireClient}. No thread may use or abort it again. */
  public void releaseClient(BrokerClient client) {
    if (client.isTransferable()) keepClient(client);
    else client.close();
  }

  private void keepClient(BrokerClient client) {
    String clusterId = client.endUse();
    if (clusterId == null) {
      client.close();
      return;
    }
    IdleClient idle = new IdleClient(createKey(clusterId), client, this);
    synchronized (IDLE_CLIENTS) {
      IDLE_CLIENTS.add(idle);
    }
    CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(() -> closeIfIdle(idle));
  }

  private Key createKey(String clusterId) {
    return new Key(location.servers(), config.getFile(), clusterId, purpose);
  }

  private static @Nullable BrokerClient takeIdleClient(Predicate<IdleClient> filter) {
    synchronized (IDLE_CLIENTS) {
      for (int index = IDLE_CLIENTS.size() - 1; index >= 0; index--) {
        if (filter.test(IDLE_CLIENTS.get(index))) return IDLE_CLIENTS.remove(index).client;
      }
    }
    return null;
  }

  private static void closeIfIdle(IdleClient idle) {
    synchronized (IDLE_CLIENTS) {
      if (!IDLE_CLIENTS.remove(idle)) return;
    }
    idle.client.close();
  }
}
