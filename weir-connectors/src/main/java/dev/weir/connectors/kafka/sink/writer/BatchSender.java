package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Writes shards as ready-made batches. Thread-safe: each concurrent call has its own client,
 * because a broker handles the requests of one connection one at a time.
 */
public final class BatchSender implements AutoCloseable {
  static final int MAX_CONCURRENCY = 8;

  /** A larger shard needs several requests, so it gets a connection of its own. */
  static final int MAX_GROUP_BYTES = 1 << 20;

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final ArrayDeque<RetryingClient> idleClients = new ArrayDeque<>();
  private final Set<RetryingClient> activeClients = new HashSet<>();
  private boolean isClosed;

  public BatchSender(KafkaLocation location, KafkaClientConfig config) {
    this.location = location;
    this.config = config;
  }

  /** Implements {@link TransactionalWriter#writeChunks} for {@code transaction}. */
  Map<Shard, Long> writeChunks(
      TransactionHandle transaction, Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    RetryingClient client = acquireClient();
    try {
      return new ProducePipeline(client, transaction, chunksByShard).writeChunks();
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
    if (isClosed) throw new IOException("The writer for " + location + " is closed");
    RetryingClient client =
        idleClients.isEmpty() ? new RetryingClient(location, config) : idleClients.pop();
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
