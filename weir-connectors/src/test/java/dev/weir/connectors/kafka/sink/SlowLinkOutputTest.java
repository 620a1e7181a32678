package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.SinkSession;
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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A link on which one large batch takes longer than the timeout of any request. */
class SlowLinkOutputTest extends TransactionLogFixture {
  private static final List<Row> ROWS =
      List.of(
          new Row(0, TestOutput.generateText(new Random(1), 2 * RequestProxy.LARGE_FRAME_BYTES)));

  @BeforeAll
  static void limitLink() {
    proxy.setLargeFrameDuration(Duration.ofSeconds(11));
  }

  @Test
  void readsLargeBatchOfEarlierSession() throws Exception {
    TestOutput output = createOutput("read", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, ROWS).commitTransaction();
    }
    KafkaLocation location = KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/read");
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      TopicPartition partition = new TopicPartition("read.rows", 0);
      assertThat(new CommittedRecordReader(client).readUncommittedBatch(partition, 0).sizeInBytes())
          .isGreaterThan(RequestProxy.LARGE_FRAME_BYTES);
    }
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
