package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowLossDetector;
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
 * <p>Invariant: a transaction that one partition has committed is committed in the others that
 * still have all of its rows.
 */
public final class TransactionRecovery {
  private final RetryingClient client;
  private final SinkSettings settings;
  private final List<TopicPartition> partitions;
  private final TransactionalIds ids;
  private final CommitLog commitLog;

  public TransactionRecovery(
      RetryingClient client, SinkSettings settings, List<TopicPartition> partitions) {
    this.client = client;
    this.settings = settings;
    this.partitions = partitions;
    commitLog = new CommitLog(client, settings.getCommitsTopicName());
    ids = new TransactionalIds(client, settings.getTransactionalId());
  }

  /** Returns a client with an unused epoch, above all that the partitions have seen. */
  public TransactionCoordinatorClient settleTransactions() throws IOException {
    List<PartitionProducer> producers = describeProducers();
    if (producers.stream().anyMatch(PartitionProducer::hasOpenTransaction)) checkNoLostMarker();
    TransactionState state = ids.chooseId(producers);
    // Fencing aborts an ongoing transaction.
    if (TransactionalIds.isOngoing(state)) completeCommits(producers, state.producerId());
    TransactionCoordinatorClient coordinator = fenceWriters(state.transactionalId());
    producers = describeProducers();
    endOwnTransactions(coordinator, producers);
    for (OpenTransaction transaction : listTransactions(producers)) {
      long producerId = transaction.getProducerId();
      if (producerId == coordinator.getProducer().id() || !transaction.isWrittenByWeir()) {
        continue;
      }
      Optional<String> owner = ids.findOwner(producerId, producers);
      if (owner.isEmpty()) {
        transaction.writeMarkers(transaction.isPartlyCommitted());
      } else {
        completeCommits(producers, producerId);
        endOwnTransactions(fenceWriters(owner.get()), describeProducers());
      }
    }
    return coordinator;
  }

  /**
   * An abort marker would take the lost marker's offset. Nothing would then show the loss, because
   * a broker before Kafka 4 can restart without a new leader epoch.
   */
  private void checkNoLostMarker() throws IOException {
    Optional<CommitEntry> last = commitLog.findLastStableCommit();
    if (last.isEmpty()) return;
    long checkpoint = last.get().commit().checkpoint();
    if (checkpoint == settings.acceptedLossCheckpoint()) return;
    // A transaction that was open before the commit record was read may have ended since.
    for (OpenTransaction transaction : listTransactions(describeProducers())) {
      Optional<String> loss = transaction.findLostMarker(last.get());
      if (loss.isPresent()) {
        throw new JobHaltedException(RowLossDetector.formatHaltMessage(loss.get(), checkpoint));
      }
    }
  }

  private List<PartitionProducer> describeProducers() throws IOException {
    return PartitionProducer.describeProducers(client, partitions);
  }

  private List<OpenTransaction> listTransactions(List<PartitionProducer> producers) {
    return producers.stream()
        .filter(PartitionProducer::hasOpenTransaction)
        .map(PartitionProducer::getIdentity)
        .distinct()
        .map(producer -> new OpenTransaction(client, commitLog, producer, partitions, producers))
        .toList();
  }

  private TransactionCoordinatorClient fenceWriters(String transactionalId) throws IOException {
    TransactionCoordinatorClient coordinator =
        new TransactionCoordinatorClient(client, transactionalId, settings.transactionTimeout());
    coordinator.fenceProducers();
    return coordinator;
  }

  private void completeCommits(List<PartitionProducer> producers, long producerId)
      throws IOException {
    for (OpenTransaction transaction : listTransactions(producers)) {
      if (transaction.getProducerId() == producerId && transaction.isPartlyCommitted()) {
        transaction.writeMarkers(/* isCommitted= */ true);
      }
    }
  }

  /**
   * A marker ends all open batches of its producer id, whatever their epoch, so the next commit
   * would expose them. Unlike writing markers, an abort through the coordinator needs no permission
   * on the cluster.
   */
  private void endOwnTransactions(
      TransactionCoordinatorClient coordinator, List<PartitionProducer> producers)
      throws IOException {
    long producerId = coordinator.getProducer().id();
    completeCommits(producers, producerId);
    // A partition refuses a marker of an earlier epoch, which would block the transactional id.
    int maxEpoch = PartitionProducer.findMaxEpoch(producers, producerId);
    while (coordinator.getProducer().epoch() <= maxEpoch + 1) {
      coordinator.advanceEpoch();
      if (coordinator.getProducer().id() != producerId) {
        throw new IOException("Kafka has replaced producer_id=%d".formatted(producerId));
      }
    }
    List<TopicPartition> openPartitions =
        PartitionProducer.listOpenPartitions(producers, producerId);
    if (openPartitions.isEmpty()) return;
    coordinator.addPartitions(openPartitions);
    coordinator.abortTransaction();
    coordinator.advanceEpoch();
    // A coordinator that has restarted meanwhile may have skipped the markers.
    openPartitions = PartitionProducer.listOpenPartitions(describeProducers(), producerId);
    if (!openPartitions.isEmpty()) {
      throw new IOException(
          "Kafka has not aborted the transaction of producer_id=%d in %s"
              .formatted(producerId, openPartitions.getFirst()));
    }
  }
}
