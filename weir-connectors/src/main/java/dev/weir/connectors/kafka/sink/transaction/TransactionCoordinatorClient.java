package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/**
 * Drives the transactions of one transactional id with the protocol that precedes {@code
 * transaction.version} 2, which every broker accepts.
 *
 * <p>Invariant: a producer epoch is used for at most one transaction. A delayed or repeated request
 * therefore cannot affect a later transaction, and a transaction that the broker has aborted cannot
 * continue, because the abort raises the epoch. The epoch after a transaction's stays unused: a
 * coordinator that has lost the commit sends abort markers with it.
 */
public final class TransactionCoordinatorClient {
  private static final int MIN_NEGOTIATED_TIMEOUT_MILLIS = 1_000;
  private static final int EPOCHS_PER_TRANSACTION = 2;
  private static final ProducerIdentity NO_PRODUCER =
      new ProducerIdentity(RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH);

  private final RetryingClient client;
  private final String transactionalId;
  private int timeoutMillis;
  private ProducerIdentity producer = NO_PRODUCER;

  public TransactionCoordinatorClient(
      RetryingClient client, String transactionalId, Duration maxTimeout) {
    this.client = client;
    this.transactionalId = transactionalId;
    timeoutMillis = Math.toIntExact(maxTimeout.toMillis());
  }

  public String getTransactionalId() {
    return transactionalId;
  }

  public ProducerIdentity getProducer() {
    return producer;
  }

  /** Returns the transaction timeout that the broker accepted in {@link #advanceEpoch}. */
  public int getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Returns the current producer id, which may differ from this one after a stock producer. */
  public long readProducerId() throws IOException {
    var request =
        new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
    return client.executeWithRetries(
        "describe transactional id " + transactionalId,
        () ->
            client
                .executeRequest(
                    client.findCoordinator(transactionalId),
                    new DescribeTransactionsRequest.Builder(request),
                    DescribeTransactionsResponse.class)
                .data()
                .transactionStates()
                .getFirst()
                .producerId());
  }

  /** Is like {@link #advanceEpoch}, but fences whichever producer has the current epoch. */
  public void fenceProducers() throws IOException {
    producer = NO_PRODUCER;
    advanceEpoch();
  }

  /**
   * Obtains a new producer epoch, once the coordinator has completed the previous transaction. It
   * fails if this producer is fenced.
   */
  public void advanceEpoch() throws IOException {
    for (int step = 0; step < EPOCHS_PER_TRANSACTION; step++) {
      InitProducerIdResponseData response =
          client.executeWithRetries(
              "initialize transactional id " + transactionalId, this::requestProducerEpoch);
      producer = new ProducerIdentity(response.producerId(), response.producerEpoch());
    }
  }

  /** Begins a transaction. Brokers accept its batches only for {@code partitions}. */
  public void addPartitions(List<TopicPartition> partitions) throws IOException {
    executeOnCoordinator(
        "begin a transaction of ",
        AddPartitionsToTxnRequest.Builder.forClient(
            transactionalId, producer.id(), producer.epoch(), partitions));
  }

  /** Commits the transaction. It is idempotent until the next {@link #advanceEpoch}. */
  public void commitTransaction() throws IOException {
    endTransaction(true);
  }

  /** Aborts the transaction, and whatever else of this producer id is open in its partitions. */
  public void abortTransaction() throws IOException {
    endTransaction(false);
  }

  private void endTransaction(boolean isCommitted) throws IOException {
    EndTxnRequestData request =
        new EndTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.id())
            .setProducerEpoch(producer.epoch())
            .setCommitted(isCommitted);
    executeOnCoordinator(
        isCommitted ? "commit a transaction of " : "abort a transaction of ",
        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ false));
  }

  /** Halves the timeout until it is within the broker's {@code transaction.max.timeout.ms}. */
  private InitProducerIdResponseData requestProducerEpoch() throws IOException {
    while (true) {
      InitProducerIdRequestData request =
          new InitProducerIdRequestData()
              .setTransactionalId(transactionalId)
              .setTransactionTimeoutMs(timeoutMillis)
              .setProducerId(producer.id())
              .setProducerEpoch(producer.epoch());
      try {
        return client
            .executeRequest(
                client.findCoordinator(transactionalId),
                new InitProducerIdRequest.Builder(request),
                InitProducerIdResponse.class)
            .data();
      } catch (InvalidTxnTimeoutException exception) {
        if (timeoutMillis <= MIN_NEGOTIATED_TIMEOUT_MILLIS) throw exception;
        timeoutMillis /= 2;
      }
    }
  }

  private void executeOnCoordinator(String actionPrefix, AbstractRequest.Builder<?> request)
      throws IOException {
    client.executeWithRetries(
        actionPrefix + transactionalId,
        () ->
            client.executeRequest(
                client.findCoordinator(transactionalId), request, AbstractResponse.class));
  }
}
