package dev.weir.runtime.storage;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The endpoints that the environment names for one bucket, and their shared credentials. */
record S3Clients(
    List<S3Endpoint> endpoints, @Nullable MinioLayout layout, SdkAutoCloseable credentials)
    implements AutoCloseable {
  static S3Clients createClients(Map<String, String> variables, String bucket) throws IOException {
    AwsEnvironment environment = new AwsEnvironment(variables);
    IsolatedAwsSettings isolated = null;
    if (!variables.equals(System.getenv())) {
      isolated = new IsolatedAwsSettings(environment, new AwsEnvironment(System.getenv()));
      environment = isolated.applyProfile();
    }
    List<URI> uris =
        environment.parseEndpoints("WEIR_S3_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    uris.forEach(environment::checkEncryption);
    MinioLayout layout =
        environment
            .findVariable(MinioLayout.VARIABLE)
            .map(text -> new MinioLayout(text, uris.size()))
            .orElse(null);
    Region region = environment.findRegion(!uris.isEmpty(), /* isIsolated= */ isolated != null);
    URI awsBucketUri = null;
    if (uris.isEmpty())
      awsBucketUri =
          isolated == null
              ? resolveBucketUri(environment, region, bucket)
              : isolated.resolveBucketUri(region, bucket);
    AwsIdentity.RefreshingProvider credentials = AwsIdentity.createProvider(environment, isolated);
    List<S3Endpoint> endpoints = new ArrayList<>();
    for (URI uri : uris) {
      URI bucketUri = URI.create(uri.toString().replaceFirst("/*$", "/") + bucket);
      endpoints.add(new S3Endpoint(uri.toString(), bucketUri, region, credentials));
    }
    if (awsBucketUri != null) {
      endpoints.add(new S3Endpoint("AWS region " + region, awsBucketUri, region, credentials));
    }
    return new S3Clients(endpoints, layout, credentials);
  }

  /**
   * Applies the SDK's rules for partitions, FIPS, dual stack and bucket names. The SDK also takes
   * an endpoint from the profile or from a system property. Sends no request.
   */
  private static URI resolveBucketUri(AwsEnvironment environment, Region region, String bucket) {
    try (S3Client client =
        S3Client.builder()
            .region(region)
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .build()) {
      client
          .serviceClientConfiguration()
          .endpointOverride()
          .ifPresent(environment::checkEncryption);
      String objectUrl = client.utilities().getUrl(url -> url.bucket(bucket).key("key")).toString();
      return URI.create(objectUrl.substring(0, objectUrl.lastIndexOf('/')));
    }
  }

  @Override
  public void close() {
    endpoints.forEach(S3Endpoint::close);
    credentials.close();
  }
}
