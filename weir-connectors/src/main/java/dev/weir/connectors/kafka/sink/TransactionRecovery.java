package dev.weir.connectors.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;

/**
 * Fences the earlier writers of an output and ends their transactions, also those that the
 * transaction coordinator has forgotten: its log is not synced, so a power loss truncates it at any
 * record, and a broker that is starting can complete a transaction without its markers. See
 * journal/kafka-power-loss.md.
 *
 * <p>Invariant: a transaction that one partition has committed is committed in the others.
 */
final class TransactionRecovery {
  private final RetryingClient client;
  private final SinkSettings settings;
  private final List<TopicPartition> partitions;
  private final TransactionalIds ids;

  TransactionRecovery(
      RetryingClient client, SinkSettings settings, List<TopicPartition> partitions) {
    this.client = client;
    this.settings = settings;
    this.partitions = partitions;
    ids = new TransactionalIds(client, settings.getTransactionalId());
  }

  /** Returns a client with an unused epoch, above all that the partitions have seen. */
  TransactionCoordinatorClient settleTransactions() throws IOException {
    TransactionCoordinatorClient coordinator = fenceWriters(chooseTransactionalId());
    List<PartitionProducer> producers = PartitionProducer.describeProducers(client, partitions);
    for (OpenTransaction transaction : OpenTransaction.listTransactions(client, producers)) {
      if (transaction.getProducerId() == coordinator.getProducer().id()) {
        completeCommit(transaction);
      } else if (transaction.isWrittenByWeir()) {
        Optional<String> owner = ids.findOwner(transaction.getProducerId(), producers);
        if (owner.isEmpty()) {
          transaction.writeMarkers(transaction.isPartlyCommitted());
        } else {
          completeCommit(transaction);
          fenceWriters(owner.get());
        }
      }
    }
    abortOwnTransactions(coordinator, producers);
    return coordinator;
  }

  /** Returns an id that can be fenced without aborting the rest of a committed transaction. */
  private String chooseTransactionalId() throws IOException {
    List<PartitionProducer> producers = PartitionProducer.describeProducers(client, partitions);
    TransactionState state = ids.chooseId(producers);
    if (TransactionalIds.isOngoing(state)) {
      for (OpenTransaction transaction : OpenTransaction.listTransactions(client, producers)) {
        if (transaction.getProducerId() == state.producerId()) completeCommit(transaction);
      }
    }
    return state.transactionalId();
  }

  private TransactionCoordinatorClient fenceWriters(String transactionalId) throws IOException {
    TransactionCoordinatorClient coordinator =
        new TransactionCoordinatorClient(client, transactionalId, settings.transactionTimeout());
    coordinator.advanceEpoch();
    return coordinator;
  }

  private static void completeCommit(OpenTransaction transaction) throws IOException {
    if (transaction.isPartlyCommitted()) transaction.writeMarkers(/* isCommitted= */ true);
  }

  /**
   * A marker ends all open batches of its producer id, whatever their epoch, so the next commit
   * would expose them. Unlike writing markers, this needs no permission on the cluster.
   */
  private void abortOwnTransactions(
      TransactionCoordinatorClient coordinator, List<PartitionProducer> producers)
      throws IOException {
    long producerId = coordinator.getProducer().id();
    // A partition refuses a marker of an earlier epoch, which would block the transactional id.
    int maxEpoch = PartitionProducer.findMaxEpoch(producers, producerId).orElse(-1);
    while (coordinator.getProducer().epoch() <= maxEpoch + 1) {
      coordinator.advanceEpoch();
      if (coordinator.getProducer().id() != producerId) {
        throw new IOException("Kafka has replaced producer_id=%d".formatted(producerId));
      }
    }
    List<TopicPartition> openPartitions = listOpenPartitions(producers, producerId);
    if (openPartitions.isEmpty()) return;
    coordinator.addPartitions(openPartitions);
    coordinator.abortTransaction();
    coordinator.advanceEpoch();
    // A coordinator that has restarted meanwhile may have skipped the markers.
    openPartitions =
        listOpenPartitions(PartitionProducer.describeProducers(client, partitions), producerId);
    if (!openPartitions.isEmpty()) {
      throw new IOException(
          "Kafka has not aborted the transaction of producer_id=%d in %s"
              .formatted(producerId, openPartitions.getFirst()));
    }
  }

  private static List<TopicPartition> listOpenPartitions(
      List<PartitionProducer> producers, long producerId) {
    return producers.stream()
        .filter(entry -> entry.state().producerId() == producerId && entry.hasOpenTransaction())
        .map(PartitionProducer::partition)
        .toList();
  }
}
