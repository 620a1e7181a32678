package dev.weir.connectors.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/**
 * Ends transactions that are open in a partition but unknown to the transaction coordinator, whose
 * log loses its tail when all of its replicas lose power. A marker ends all open batches of its
 * producer id, whatever their epoch, so the next commit would expose those rows beside their
 * repetition. See journal/upstream-review.md.
 */
final class HangingTransactions {
  private record PartitionProducer(TopicPartition partition, ProducerState state) {
    boolean hasOpenTransaction() {
      return state.currentTxnStartOffset() >= 0;
    }
  }

  private HangingTransactions() {}

  /**
   * Returns when the producer of {@code coordinator} has no open transaction in {@code partitions},
   * and an epoch above all that they have seen. {@code coordinator} has an unused epoch before and
   * after the call.
   */
  static void abortTransactions(
      RetryingClient client,
      TransactionCoordinatorClient coordinator,
      List<TopicPartition> partitions)
      throws IOException {
    long producerId = coordinator.getProducer().id();
    List<PartitionProducer> producers =
        client
            .executeWithRetries(
                "describe the producers of " + partitions.getFirst().topic(),
                () -> describeProducers(client, partitions))
            .stream()
            .filter(producer -> producer.state().producerId() == producerId)
            .toList();
    // A partition refuses a marker of an earlier epoch, and the coordinator then never completes
    // the transaction.
    int maxEpoch =
        producers.stream().mapToInt(producer -> producer.state().producerEpoch()).max().orElse(-1);
    while (coordinator.getProducer().id() == producerId
        && coordinator.getProducer().epoch() <= maxEpoch) {
      coordinator.incrementEpoch();
    }
    List<TopicPartition> openPartitions =
        producers.stream()
            .filter(PartitionProducer::hasOpenTransaction)
            .map(PartitionProducer::partition)
            .toList();
    if (openPartitions.isEmpty()) return;
    coordinator.addPartitions(openPartitions);
    coordinator.abortTransaction();
    coordinator.incrementEpoch();
  }

  private static List<PartitionProducer> describeProducers(
      RetryingClient client, List<TopicPartition> partitions) throws IOException {
    List<PartitionProducer> producers = new ArrayList<>();
    for (var group : client.groupByLeader(partitions).entrySet()) {
      DescribeProducersRequestData request = new DescribeProducersRequestData();
      for (TopicPartition partition : group.getValue()) {
        request
            .topics()
            .add(
                new TopicRequest()
                    .setName(partition.topic())
                    .setPartitionIndexes(List.of(partition.partition())));
      }
      DescribeProducersResponse response =
          client.executeRequest(
              group.getKey(),
              new DescribeProducersRequest.Builder(request),
              DescribeProducersResponse.class);
      for (var topic : response.data().topics()) {
        for (var result : topic.partitions()) {
          TopicPartition partition = new TopicPartition(topic.name(), result.partitionIndex());
          result
              .activeProducers()
              .forEach(state -> producers.add(new PartitionProducer(partition, state)));
        }
      }
    }
    return producers;
  }
}
