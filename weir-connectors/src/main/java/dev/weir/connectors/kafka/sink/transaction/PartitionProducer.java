package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/** What one partition knows of one producer id, from that producer's batches and markers. */
record PartitionProducer(TopicPartition partition, ProducerState state) {
  ProducerIdentity getIdentity() {
    return new ProducerIdentity(state.producerId(), (short) state.producerEpoch());
  }

  boolean hasOpenTransaction() {
    return state.currentTxnStartOffset() >= 0;
  }

  /** Returns -1 if no partition knows {@code producerId}. */
  static int findMaxEpoch(List<PartitionProducer> producers, long producerId) {
    return producers.stream()
        .filter(entry -> entry.state.producerId() == producerId)
        .mapToInt(entry -> entry.state.producerEpoch())
        .max()
        .orElse(-1);
  }

  static List<TopicPartition> listOpenPartitions(
      List<PartitionProducer> producers, long producerId) {
    return producers.stream()
        .filter(entry -> entry.state().producerId() == producerId && entry.hasOpenTransaction())
        .map(PartitionProducer::partition)
        .toList();
  }

  static List<PartitionProducer> describeProducers(
      RetryingClient client, List<TopicPartition> partitions) throws IOException {
    return client.executeWithRetries(
        "describe the producers of " + partitions.getFirst().topic(),
        () -> requestProducers(client, partitions));
  }

  static List<PartitionProducer> requestProducers(
      RetryingClient client, List<TopicPartition> partitions) throws IOException {
    List<PartitionProducer> producers = new ArrayList<>();
    for (DescribeProducersResponse response :
        client.executeOnLeaders(
            partitions, PartitionProducer::createRequest, DescribeProducersResponse.class)) {
      KafkaErrors.checkResponse(response);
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

  private static DescribeProducersRequest.Builder createRequest(List<TopicPartition> partitions) {
    DescribeProducersRequestData request = new DescribeProducersRequestData();
    for (TopicPartition partition : partitions) {
      request
          .topics()
          .add(
              new TopicRequest()
                  .setName(partition.topic())
                  .setPartitionIndexes(List.of(partition.partition())));
    }
    return new DescribeProducersRequest.Builder(request);
  }
}
