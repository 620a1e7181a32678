package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.chunk.DecodingLimit;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes shards as whole batches. Thread-safe: each concurrent call has its own client, because a
 * broker handles the requests of one connection one at a time.
 */
public final class BatchSender implements AutoCloseable {
  static final int MAX_CONCURRENCY = DecodingLimit.limitThreadCount(8);

  /** A shard with more staged bytes needs several requests, so it gets a connection of its own. */
  private static final int MAX_GROUP_BYTES = 256 << 10;

  private final SinkSettings settings;
  private final BatchSizeLimit sizeLimit;
  private final ArrayDeque<RetryingClient> idleClients = new ArrayDeque<>();
  private final Set<RetryingClient> activeClients = new HashSet<>();

  /** Has all clients, each with the last transaction that it has written. */
  private final Map<RetryingClient, ProducerIdentity> producersByClient = new ConcurrentHashMap<>();

  private boolean isClosed;
  private volatile Optional<String> slowServer = Optional.empty();

  public BatchSender(SinkSettings settings, BatchSizeLimit sizeLimit) {
    this.sizeLimit = sizeLimit;
    this.settings = settings;
  }

  /**
   * Implements {@link TransactionalWriter#getMaxGroupBytes} for {@code transaction}. A request has
   * one batch for each shard of a group, so a held limit must bound the group too. Any other limit
   * must not, because the batches of small shards never raise it.
   */
  int getMaxGroupBytes(TransactionHandle transaction) {
    return sizeLimit.isHeldAtMinimum(transaction.producer())
        ? sizeLimit.getLimitBytes()
        : MAX_GROUP_BYTES;
  }

  /** Takes no lock, because {@link #acquireClient} holds it during a login. */
  long countDeliveredBytes() {
    return producersByClient.keySet().stream().mapToLong(RetryingClient::countDeliveredBytes).sum();
  }

  /** Describes the call of {@link #writeChunks} that has ended last. */
  Optional<String> findSlowServer() {
    return slowServer;
  }

  /** Implements {@link TransactionalWriter#writeChunks} for {@code transaction}. */
  Map<Shard, Long> writeChunks(
      TransactionHandle transaction, Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    RetryingClient client = acquireClient();
    try {
      // Within a transaction, the client's own look-ups are newer than the handle.
      if (!transaction.producer().equals(producersByClient.put(client, transaction.producer())))
        client.addLeaders(transaction.leaders());
      ProducePipeline pipeline = new ProducePipeline(client, transaction, chunksByShard, sizeLimit);
      Map<Shard, Long> firstOffsets = pipeline.writeChunks();
      slowServer = pipeline.findSlowBroker();
      return firstOffsets;
    } catch (JobHaltedException halt) {
      OutputTopics.checkLimitsUnchanged(settings, transaction.topicsByStream().values());
      throw halt;
    } finally {
      releaseClient(client);
    }
  }

  /** Makes calls in progress fail. */
  @Override
  public synchronized void close() {
    isClosed = true;
    activeClients.forEach(client -> client.getBrokerClient().abortRequests());
    idleClients.forEach(RetryingClient::close);
    idleClients.clear();
  }

  private synchronized RetryingClient acquireClient() throws IOException {
    if (isClosed) throw new IOException("The writer for " + settings.location() + " is closed");
    RetryingClient client =
        idleClients.isEmpty()
            ? RetryingClient.createForWrites(settings.location(), settings.clientConfig())
            : idleClients.pop();
    activeClients.add(client);
    return client;
  }

  private synchronized void releaseClient(RetryingClient client) {
    activeClients.remove(client);
    if (isClosed) {
      client.close();
    } else {
      idleClients.push(client);
    }
  }
}
