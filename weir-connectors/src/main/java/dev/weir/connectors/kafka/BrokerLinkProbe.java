package dev.weir.connectors.kafka;

import dev.weir.connectors.ProbeSize;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/**
 * Checks that the links to brokers carry {@linkplain ProbeSize full-size packets}. It reads a
 * topic's settings, which needs no records and counts against no byte-rate quota.
 */
public final class BrokerLinkProbe {
  /** The settings of a topic take about 1.3 KB, so the response exceeds a jumbo frame. */
  private static final int SETTINGS_COPY_COUNT = 9;

  private BrokerLinkProbe() {}

  /**
   * Sends each broker a request with its padding, and awaits a large response. It ignores error
   * codes, which say nothing about the link.
   */
  public static void checkLinks(
      BrokerClient client,
      String topicName,
      Map<Node, Integer> paddingBytesByBroker,
      Duration timeout)
      throws IOException {
    List<PendingResponse<?>> responses = new ArrayList<>();
    paddingBytesByBroker.forEach(
        (broker, paddingBytes) ->
            responses.add(
                client.sendRequest(
                    broker,
                    createRequest(topicName, paddingBytes),
                    DescribeConfigsResponse.class,
                    timeout)));
    for (PendingResponse<?> response : responses) client.awaitResponse(response);
  }

  private static DescribeConfigsRequest.Builder createRequest(String topicName, int paddingBytes) {
    DescribeConfigsResource allSettings =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topicName)
            .setConfigurationKeys(null);
    // A string of Kafka's protocol has less than 32 KiB.
    List<String> unknownKeys = new ArrayList<>();
    for (int remaining = paddingBytes; remaining > 0; remaining -= ProbeSize.FULL_PACKET_BYTES)
      unknownKeys.add("x".repeat(Math.min(remaining, ProbeSize.FULL_PACKET_BYTES)));
    DescribeConfigsRequestData request = new DescribeConfigsRequestData();
    request.resources().add(allSettings.duplicate().setConfigurationKeys(unknownKeys));
    for (int index = 0; index < SETTINGS_COPY_COUNT; index++) request.resources().add(allSettings);
    return new DescribeConfigsRequest.Builder(request);
  }
}
