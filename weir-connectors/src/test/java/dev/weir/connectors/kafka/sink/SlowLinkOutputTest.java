package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A link on which one large batch takes longer than the timeout of any request. */
class SlowLinkOutputTest extends TransactionLogFixture {
  private static final int MAX_PROTOCOL_OVERHEAD_BYTES = 4096;
  private static final List<Row> ROWS =
      List.of(
          new Row(0, TestOutput.generateText(new Random(1), 2 * RequestProxy.LARGE_FRAME_BYTES)));

  @BeforeAll
  static void limitLink() throws IOException {
    proxy.setLargeFrameDuration(Duration.ofSeconds(11));
  }

  @Test
  void readsLargeBatchOfEarlierSession() throws Exception {
    TestOutput output = createOutput("read", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, ROWS).commitTransaction();
    }
    assertThat(readFirstBatchSize("read")).isGreaterThan(RequestProxy.LARGE_FRAME_BYTES);
  }

  private static int readFirstBatchSize(String outputName) throws IOException {
    KafkaLocation location =
        KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/" + outputName);
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      TopicPartition partition = new TopicPartition(outputName + ".rows", 0);
      return new CommittedRecordReader(client).readUncommittedBatch(partition, 0).sizeInBytes();
    }
  }

  @Test
  void directWriterPublishesInFirstAttemptWhileRequestIsTransmitted() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("transmitted", "direct"));
    Row row = new Row(0, TestOutput.generateText(new Random(1), 256 << 10));
    long deliveredBytes;
    try (SinkSession session = output.openSession(1)) {
      var transaction = output.writeRows(session, 1, List.of(row));
      deliveredBytes = transaction.countDeliveredBytes().orElseThrow();
      assertThat(transaction.findSlowServer()).contains("broker " + proxy.getAddress());
      transaction.commitTransaction();
    }
    long batchBytes = readFirstBatchSize("transmitted");
    assertThat(deliveredBytes).isBetween(batchBytes, batchBytes + MAX_PROTOCOL_OVERHEAD_BYTES);
    assertThat(output.readTopic("rows"))
        .containsExactly(TestOutput.createExpectedRecord(0, row, 1));
  }

  @Test
  void expiresRequestWhoseTransmissionHasStalled() throws Exception {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[256 << 10]));
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName("stalled")
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    KafkaLocation location =
        KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/stalled");
    proxy.setLargeFrameDuration(Duration.ofDays(1));
    try (BrokerClient client = new BrokerClient(location, KafkaClientConfig.EMPTY)) {
      assertThatThrownBy(
              () ->
                  client.executeOnAnyBroker(
                      ProduceRequest.builder(request, /* useTransactionV1Version= */ true),
                      ProduceResponse.class,
                      Duration.ofSeconds(4)))
          .hasMessageContaining("timed out");
    } finally {
      limitLink();
    }
  }

  @ParameterizedTest
  @CsvSource({"9000, 16384", "16384, 9000"})
  void probeRequiresLargeRequestsAndResponses(int maxRequestBytes, int maxResponseBytes)
      throws Exception {
    TestOutput output = createProxiedOutput(createOutput("probe" + maxRequestBytes, "direct"));
    try {
      proxy.setFrameLimits(16 << 10, 16 << 10);
      output.createSink().checkReachable(List.of(TestOutput.STREAM));
      proxy.setFrameLimits(maxRequestBytes, maxResponseBytes);
      assertThatThrownBy(() -> output.createSink().checkReachable(List.of(TestOutput.STREAM)))
          .isInstanceOf(IOException.class);
    } finally {
      proxy.setFrameLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
    assertThat(listSegments(output)).allSatisfy(segment -> assertThat(segment).isEmptyFile());
  }

  @Test
  void producerHasLongerTimeoutsInNextSession() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("write", "producer"));
    output.keepSink();
    try (SinkSession session = output.openSession(1)) {
      assertThatThrownBy(() -> output.writeRows(session, 1, ROWS)).isInstanceOf(IOException.class);
    }
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, ROWS).commitTransaction();
    }
    assertThat(output.readTopic("rows"))
        .containsExactly(TestOutput.createExpectedRecord(0, ROWS.getFirst(), 1));
  }
}
