package dev.weir.runtime.storage;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** One SDK client for each endpoint that the environment names. */
record S3Clients(List<S3Endpoint> endpoints, @Nullable MinioLayout layout)
    implements AutoCloseable {
  static S3Clients createClients(Map<String, String> variables) throws IOException {
    AwsEnvironment environment = new AwsEnvironment(variables);
    List<URI> uris =
        environment.parseEndpoints("WEIR_S3_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    uris.forEach(environment::checkEncryption);
    MinioLayout layout =
        environment
            .findVariable(MinioLayout.VARIABLE)
            .map(text -> new MinioLayout(text, uris.size()))
            .orElse(null);
    Region region = environment.findRegion(!uris.isEmpty());
    AwsCredentialsProvider credentials = AwsIdentity.createProvider(environment);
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
      S3Endpoint endpoint = new S3Endpoint("AWS region " + region, clientFactory);
      try { // The SDK also takes an endpoint from the profile or from a system property.
        endpoint
            .getClient()
            .serviceClientConfiguration()
            .endpointOverride()
            .ifPresent(environment::checkEncryption);
      } catch (ConfigurationException e) {
        endpoint.close();
        throw e;
      }
      endpoints.add(endpoint);
    }
    return new S3Clients(endpoints, layout);
  }

  @Override
  public void close() {
    endpoints.forEach(S3Endpoint::close);
  }
}
