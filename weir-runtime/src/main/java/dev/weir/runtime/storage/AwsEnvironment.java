package dev.weir.runtime.storage;

import dev.weir.api.ConfigurationException;
import dev.weir.client.internal.Hosts;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;

/** The environment variables that configure S3. A blank variable counts as absent. */
record AwsEnvironment(Map<String, String> variables) {
  private static final String MISSING_REGION_MESSAGE =
      "S3 needs AWS_REGION, or AWS_ENDPOINT_URL for another server";

  /** Returns the value of the first of {@code names} that is set. */
  Optional<String> findVariable(String... names) {
    return Stream.of(names)
        .map(name -> variables.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }

  /** Returns the endpoints in the first of the variables {@code names} that is set. */
  List<URI> parseEndpoints(String... names) throws IOException {
    List<URI> uris = new ArrayList<>();
    for (String text :
        findVariable(names).map(list -> List.of(list.split(","))).orElse(List.of())) {
      try {
        URI uri = new URI(text.strip());
        if (!text.strip().matches("https?://[^@]+") || uri.getHost() == null) {
          throw new URISyntaxException(text, "unsupported form");
        }
        uris.add(uri);
      } catch (URISyntaxException e) {
        // Neither the value nor the cause is repeated, because they may hold credentials.
        throw new StoreRefusedException(
            "Each endpoint in %s must have the form http[s]://host[:port]"
                .formatted(String.join(" or ", names)),
            null);
      }
    }
    return uris;
  }

  /** Refuses plain HTTP to another machine, unless the operator has chosen it. */
  void checkEncryption(URI endpoint) {
    if ("https".equalsIgnoreCase(endpoint.getScheme())
        || Hosts.isLoopback(String.valueOf(endpoint.getHost()))
        || findVariable("WEIR_S3_ALLOW_HTTP").filter(Boolean::parseBoolean).isPresent()) return;
    throw new ConfigurationException(
        ("The endpoint http://%s is not on loopback, so whoever is on the network path could read"
                + " job state and replace job code. Use https://, or set WEIR_S3_ALLOW_HTTP=true.")
            .formatted(endpoint.getHost()));
  }

  Region findRegion(boolean hasEndpoint, boolean isIsolated) throws IOException {
    Optional<String> name = findVariable("AWS_REGION", "AWS_DEFAULT_REGION");
    if (name.isPresent() || hasEndpoint) {
      return name.map(Region::of).orElse(Region.US_EAST_1);
    }
    if (isIsolated) throw new StoreRefusedException(MISSING_REGION_MESSAGE, null);
    try {
      return DefaultAwsRegionProviderChain.builder().build().getRegion();
    } catch (SdkException e) {
      throw new StoreRefusedException(MISSING_REGION_MESSAGE, e);
    }
  }

  /** Omits the variables, which hold secrets. */
  @Override
  public String toString() {
    return "AwsEnvironment";
  }
}
