package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.ClientCredentials;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.transaction.TransactionCoordinatorClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of staged rows through the stock transactional producer.
 *
 * <p>Before {@code transaction.version} 2, the producer keeps its epoch across transactions, so a
 * delayed commit request could end a later one. Each transaction therefore has a new producer.
 */
public final class ProducerWriter implements TransactionalWriter {
  private static final int MAX_CONCURRENCY = 4;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int BUFFER_BYTES = 64 << 20;
  private static final int BLOCK_TIMEOUT_MILLIS = 30_000;
  private static final int MIN_DELIVERY_TIMEOUT_MILLIS = 35_000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final SinkSettings settings;
  private final Compression compression;
  private final RetryingClient client;
  private final TransactionCoordinatorClient coordinator;
  private final Map<String, OutputTopic> topicsByStream;
  private final SessionContext context;
  private final UnacknowledgedRecords unacknowledgedRecords;
  private final ProducerTimeoutFactor sinkTimeoutFactor;
  private final int timeoutFactor;
  private volatile @Nullable ClientCredentials credentials;
  private volatile KafkaProducer<byte[], byte[]> producer;

  public ProducerWriter(
      SinkSettings settings,
      RetryingClient client,
      TransactionCoordinatorClient coordinator,
      Map<String, OutputTopic> topicsByStream,
      ProducerTimeoutFactor sinkTimeoutFactor,
      SessionContext context)
      throws IOException {
    this.settings = settings;
    compression = settings.chooseCompression(client.getBrokerCount(), topicsByStream.values());
    this.client = client;
    this.coordinator = coordinator;
    this.topicsByStream = topicsByStream;
    this.context = context;
    this.sinkTimeoutFactor = sinkTimeoutFactor;
    timeoutFactor = sinkTimeoutFactor.getFactor();
    unacknowledgedRecords = new UnacknowledgedRecords(timeoutFactor);
    producer = openProducer();
  }

  @Override
  public void beginTransaction(List<Shard> shards) throws IOException {
    try {
      producer.beginTransaction();
    } catch (KafkaException | IllegalStateException exception) {
      throw translateFailure(
          "begin a transaction of " + coordinator.getTransactionalId(), exception);
    }
  }

  @Override
  public Map<Shard, Long> writeChunks(Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    Map<Shard, Long> firstOffsets = new HashMap<>();
    for (Map.Entry<Shard, ChunkIterator> entry : chunksByShard.entrySet()) {
      try {
        firstOffsets.put(entry.getKey(), writeShard(entry.getKey(), entry.getValue()));
      } catch (JobHaltedException halt) {
        OutputTopics.checkLimitsUnchanged(settings, topicsByStream.values());
        throw halt;
      }
    }
    return firstOffsets;
  }

  /** The producer itself combines the shards of concurrent calls. */
  @Override
  public int getMaxGroupBytes() {
    return 0;
  }

  private long writeShard(Shard shard, ChunkIterator chunks) throws IOException {
    OutputTopic topic = Objects.requireNonNull(topicsByStream.get(shard.stream()), shard.stream());
    // It detects a row above the topic's limit, with the same message for both writers.
    BatchIterator batches = new BatchIterator(chunks, topic, compression);
    AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
    AtomicLong firstOffset = new AtomicLong(-1);
    KafkaProducer<byte[], byte[]> current = producer;
    TopicPartition partition = topic.getPartition(shard.index());
    try {
      Future<RecordMetadata> lastResult = null;
      for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
        Iterable<Record> records = BatchFormat.viewRecords(batch).records();
        lastResult =
            callWithTimeout(
                () -> sendRecords(current, partition, records, firstOffset, firstFailure));
      }
      if (lastResult != null) {
        var _ = callWithTimeout(lastResult::get);
      }
      if (firstFailure.get() != null) throw new ExecutionException(firstFailure.get());
      return firstOffset.get();
    } catch (KafkaException
        | IllegalStateException
        | ExecutionException
        | TimeoutException
        | InterruptedException exception) {
      Throwable failure = Objects.requireNonNullElse(firstFailure.get(), exception);
      if (exception instanceof TimeoutException
          || failure instanceof org.apache.kafka.common.errors.TimeoutException)
        sinkTimeoutFactor.recordTimeout(timeoutFactor);
      if (failure instanceof RecordTooLargeException) {
        throw new JobHaltedException(
            "The producer refused a record for topic %s: %s Raise that limit, or use --kafka-writer direct, and resume the job."
                .formatted(topic.name(), failure.getMessage()),
            failure);
      }
      throw translateFailure("write to " + partition, failure);
    }
  }

  @Override
  public int getMaxConcurrency() {
    return MAX_CONCURRENCY;
  }

  @Override
  public Optional<byte[]> getSharedHandle() {
    return Optional.empty();
  }

  @Override
  public void commitTransaction() throws IOException {
    try {
      producer.commitTransaction();
      sinkTimeoutFactor.recordCommit();
    } catch (KafkaException | IllegalStateException exception) {
      throw translateFailure(
          "commit a transaction of " + coordinator.getTransactionalId(), exception);
    }
  }

  @Override
  public void advanceEpoch() throws IOException {
    close();
    coordinator.fenceProducers(); // The new producer would otherwise use the very next epoch.
    producer = openProducer();
    context.checkEpoch(); // The new producer has fenced all others, the current epoch's included.
  }

  @Override
  public void close() {
    closeProducer(producer);
  }

  /** A refusal of credentials that were replaced since must not halt the job. */
  private IOException translateFailure(String action, Throwable failure) throws IOException {
    try {
      return KafkaErrors.translateFailure(action, failure);
    } catch (JobHaltedException halt) {
      ClientCredentials used = credentials;
      if (used == null || !used.isOutdated(settings.location(), settings.clientConfig()))
        throw halt;
      return new IOException(
          "Cannot %s with credentials that were replaced since".formatted(action), failure);
    }
  }

  /** Returns the result of the last of {@code records}, of which there is at least one. */
  private Future<RecordMetadata> sendRecords(
      KafkaProducer<byte[], byte[]> producer,
      TopicPartition partition,
      Iterable<Record> records,
      AtomicLong firstOffset,
      AtomicReference<@Nullable Exception> firstFailure)
      throws ExecutionException, InterruptedException {
    Callback callback =
        (metadata, failure) -> {
          if (failure != null) firstFailure.compareAndSet(null, failure);
          else firstOffset.compareAndSet(-1, metadata.offset());
        };
    Future<RecordMetadata> lastResult = null;
    for (Record record : records) {
      lastResult =
          producer.send(
              new ProducerRecord<>(
                  partition.topic(),
                  partition.partition(),
                  Utils.toNullableArray(record.key()),
                  Utils.toNullableArray(record.value()),
                  Arrays.asList(record.headers())),
              unacknowledgedRecords.reserveRecord(record.sizeInBytes(), callback));
      // A failed send can block for the whole timeout, so the next one must not start.
      if (firstFailure.get() != null) throw new ExecutionException(firstFailure.get());
    }
    return Objects.requireNonNull(lastResult);
  }

  private <R> R callWithTimeout(Callable<R> call)
      throws ExecutionException, InterruptedException, TimeoutException {
    return unacknowledgedRecords.callWithTimeout(call, this::readThrottleMillis);
  }

  /** Returns the longest delay that a broker has recently imposed because of a quota. */
  private long readThrottleMillis() {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
        .mapToLong(metric -> ((Number) metric.metricValue()).longValue()) // NaN becomes 0.
        .max()
        .orElse(0);
  }

  private KafkaProducer<byte[], byte[]> openProducer() throws IOException {
    int maxMessageBytes =
        topicsByStream.values().stream().mapToInt(OutputTopic::maxMessageBytes).min().orElseThrow();
    // The configured servers may include a fenced one, whose metadata the producer would trust.
    List<String> servers =
        client
            .executeWithRetries("list the brokers", () -> client.fetchMetadata(List.of()))
            .brokers()
            .stream()
            .map(BrokerClient::formatAddress)
            .toList();
    KafkaProducer<byte[], byte[]> newProducer =
        settings
            .clientConfig()
            .createClient(
                settings.location(),
                properties -> {
                  properties.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, servers);
                  properties.put(
                      ProducerConfig.TRANSACTIONAL_ID_CONFIG, coordinator.getTransactionalId());
                  properties.put(
                      ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, coordinator.getTimeoutMillis());
                  properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, BLOCK_TIMEOUT_MILLIS);
                  properties.put(
                      ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                      Math.max(
                          timeoutFactor * MIN_DELIVERY_TIMEOUT_MILLIS,
                          coordinator.getTimeoutMillis()));
                  properties.put(
                      ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
                      timeoutFactor * (int) RetryingClient.REQUEST_TIMEOUT.toMillis());
                  properties.putIfAbsent(
                      ProducerConfig.COMPRESSION_TYPE_CONFIG, compression.type().name);
                  properties.putIfAbsent(
                      ProducerConfig.BATCH_SIZE_CONFIG,
                      Math.min(MAX_BATCH_BYTES, maxMessageBytes / 2));
                  properties.putIfAbsent(ProducerConfig.BUFFER_MEMORY_CONFIG, BUFFER_BYTES);
                  properties.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, BUFFER_BYTES);
                  properties.putIfAbsent(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, 10);
                  credentials = new ClientCredentials(properties);
                  return new KafkaProducer<>(
                      properties, new ByteArraySerializer(), new ByteArraySerializer());
                });
    try {
      newProducer.initTransactions();
      return newProducer;
    } catch (KafkaException exception) {
      closeProducer(newProducer);
      throw translateFailure(
          "initialize transactional id " + coordinator.getTransactionalId(), exception);
    }
  }

  /** Closing joins the producer's thread, which may be in a stalled wait. */
  private static void closeProducer(KafkaProducer<?, ?> producer) {
    try {
      var _ = Thread.startVirtualThread(() -> producer.close(Duration.ZERO)).join(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
