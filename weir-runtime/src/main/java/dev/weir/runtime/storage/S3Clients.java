package dev.weir.runtime.storage;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** One SDK client for each endpoint that the environment names. */
record S3Clients(List<S3Endpoint> endpoints) implements AutoCloseable {
  static S3Clients createClients(Map<String, String> environment) throws IOException {
    List<URI> uris = parseEndpoints(environment);
    Region region = findRegion(environment, !uris.isEmpty());
    AwsCredentialsProvider credentials = findCredentials(environment);
    S3ClientBuilder builder =
        S3Client.builder()
            .region(region)
            .credentialsProvider(credentials)
            .putAuthScheme(new UnsignedUploadScheme())
            .addPlugin(LegacyMd5Plugin.create()) // Older servers need Content-MD5 on a delete.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()));
    Function<SdkHttpClient, S3Client> clientFactory = http -> builder.httpClient(http).build();
    List<S3Endpoint> endpoints = new ArrayList<>();
    for (URI uri : uris) {
      builder.endpointOverride(uri).forcePathStyle(true);
      endpoints.add(new S3Endpoint(uri.toString(), clientFactory));
    }
    if (uris.isEmpty()) {
      endpoints.add(new S3Endpoint("AWS region " + region, clientFactory));
    }
    return new S3Clients(endpoints);
  }

  @Override
  public void close() {
    endpoints.forEach(S3Endpoint::close);
  }

  private static List<URI> parseEndpoints(Map<String, String> environment) throws IOException {
    List<URI> uris = new ArrayList<>();
    Optional<String> setting =
        findVariable(environment, "WEIR_S3_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    for (String text : setting.map(list -> List.of(list.split(","))).orElse(List.of())) {
      try {
        URI uri = new URI(text.strip());
        if (!text.strip().matches("https?://[^@]+") || uri.getHost() == null) {
          throw new URISyntaxException(text, "unsupported form");
        }
        uris.add(uri);
      } catch (URISyntaxException e) {
        // Neither the value nor the cause is repeated, because they may hold credentials.
        throw new IOException(
            "Each S3 endpoint in AWS_ENDPOINT_URL or WEIR_S3_ENDPOINTS must have the form"
                + " http[s]://host[:port]");
      }
    }
    return uris;
  }

  private static Region findRegion(Map<String, String> environment, boolean hasEndpoint)
      throws IOException {
    Optional<String> name = findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
    if (name.isPresent() || hasEndpoint) {
      return name.map(Region::of).orElse(Region.US_EAST_1);
    }
    try {
      return DefaultAwsRegionProviderChain.builder().build().getRegion();
    } catch (SdkException e) {
      throw new IOException("S3 needs AWS_REGION, or AWS_ENDPOINT_URL for another server", e);
    }
  }

  private static AwsCredentialsProvider findCredentials(Map<String, String> environment)
      throws IOException {
    Optional<String> accessKey = findVariable(environment, "AWS_ACCESS_KEY_ID");
    Optional<String> secretKey = findVariable(environment, "AWS_SECRET_ACCESS_KEY");
    if (accessKey.isPresent() && secretKey.isPresent()) {
      Optional<String> token = findVariable(environment, "AWS_SESSION_TOKEN");
      return StaticCredentialsProvider.create(
          token.isPresent()
              ? AwsSessionCredentials.create(accessKey.get(), secretKey.get(), token.get())
              : AwsBasicCredentials.create(accessKey.get(), secretKey.get()));
    }
    AwsCredentialsProvider chain = DefaultCredentialsProvider.builder().build();
    try {
      chain.resolveCredentials();
      return chain;
    } catch (SdkException e) {
      throw new IOException(
          "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE",
          e);
    }
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }
}
