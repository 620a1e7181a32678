package dev.weir.connectors.kafka;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;

/** The requests that one broker of a cluster supports. */
public final class ServerApis {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final KafkaLocation location;
  private final ApiVersionsResponse response;

  private ServerApis(KafkaLocation location, ApiVersionsResponse response) {
    this.location = location;
    this.response = response;
  }

  public static ServerApis fetchApis(BrokerClient client) throws IOException {
    ApiVersionsResponse response =
        client.executeOnAnyBroker(
            new ApiVersionsRequest.Builder(), ApiVersionsResponse.class, TIMEOUT);
    Errors error = Errors.forCode(response.data().errorCode());
    if (error != Errors.NONE)
      throw new IOException("Kafka at %s answered %s".formatted(client.getLocation(), error));
    return new ServerApis(client.getLocation(), response);
  }

  /** Returns whether the broker has {@code minVersion} of {@code api}, or a later one. */
  public boolean hasVersion(ApiKeys api, int minVersion) {
    ApiVersion versions = response.apiVersion(api.id);
    return versions != null && versions.maxVersion() >= minVersion;
  }

  /** Throws {@link ConfigurationException}, with {@code advice}, if a version is missing. */
  public void checkVersions(Map<ApiKeys, Integer> minVersions, String advice) {
    List<String> missingApis =
        minVersions.entrySet().stream()
            .filter(api -> !hasVersion(api.getKey(), api.getValue()))
            .map(api -> api.getKey().name + (api.getValue() == 0 ? "" : " v" + api.getValue()))
            .sorted()
            .toList();
    if (!missingApis.isEmpty()) {
      throw new ConfigurationException(
          "The server at %s lacks the Kafka APIs %s. %s"
              .formatted(location, String.join(", ", missingApis), advice));
    }
  }
}
