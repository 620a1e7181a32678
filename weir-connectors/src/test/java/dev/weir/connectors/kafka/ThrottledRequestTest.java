package dev.weir.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class ThrottledRequestTest {
  private static final String TOPIC = "throttled";
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private KafkaCluster cluster;
  private BrokerClient client;
  private Node broker;

  @BeforeEach
  void startBrokerWithQuota(@TempDir Path directory) throws Exception {
    cluster = KafkaCluster.start(directory, 1);
    String servers = cluster.getBootstrapServers();
    client =
        new BrokerClient(
            KafkaLocation.parseLocation("kafka://" + servers + "/" + TOPIC),
            KafkaClientConfig.EMPTY);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      // The broker applies metadata records in order, so it has the quota once it has the topic.
      admin
          .alterClientQuotas(
              List.of(
                  new ClientQuotaAlteration(
                      new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "ANONYMOUS")),
                      List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 10_000.0)))))
          .all()
          .get();
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      broker = admin.describeCluster().nodes().get().iterator().next();
    }
    Polling.waitUntil(
        () -> client.awaitResponse(sendRecord(1)).errorCounts(),
        errorCounts -> errorCounts.containsKey(Errors.NONE),
        SETUP_TIMEOUT);
  }

  @AfterEach
  void stopBroker() {
    client.close();
    cluster.close();
  }

  /** The broker reads no request from a connection while it throttles it. */
  @Test
  void excludesThrottleTimeFromTimeoutOfRequestInFlight() throws Exception {
    PendingResponse<ProduceResponse> first = sendRecord(260_000);
    PendingResponse<ProduceResponse> second = sendRecord(1);

    assertThat(client.awaitResponse(first).throttleTimeMs())
        .isGreaterThan((int) REQUEST_TIMEOUT.toMillis());
    assertThat(client.awaitResponse(second).errorCounts()).containsOnlyKeys(Errors.NONE);
  }

  @Test
  void keepsRequestUntilThrottledConnectionCanBeReopened() throws Exception {
    assertThat(client.awaitResponse(sendRecord(900_000)).throttleTimeMs()).isGreaterThan(60_000);
    cluster.getBroker(0).kill();
    client.waitForMillis(500);

    PendingResponse<ProduceResponse> pending = sendRecord(1);
    client.waitForMillis(500);

    assertThat(pending.isDone()).isFalse();
  }

  private PendingResponse<ProduceResponse> sendRecord(int valueBytes) {
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[valueBytes]));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    return client.sendRequest(
        broker,
        ProduceRequest.builder(request, /* useTransactionV1Version= */ true),
        ProduceResponse.class,
        REQUEST_TIMEOUT);
  }
}
