package dev.weir.runtime.storage;

import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import org.apache.http.client.methods.HttpUriRequest;
import org.apache.http.client.methods.RequestBuilder;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Addresses requests to a bucket at one endpoint, and signs them with the SDK's signature version
 * 4. It signs the headers, which include the checksum of a body, and not the body. Thread-safe.
 */
final class S3Signer {
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final SdkHttpRequest bucketRequest;
  private final String regionName;
  private final AwsCredentialsProvider credentials;

  /** The endpoint's clock minus this machine's. */
  private volatile Duration clockOffset = Duration.ZERO;

  S3Signer(URI bucketUri, Region region, AwsCredentialsProvider credentials) {
    bucketRequest = SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(bucketUri).build();
    regionName = (region.equals(Region.AWS_GLOBAL) ? Region.US_EAST_1 : region).id();
    this.credentials = credentials;
  }

  Duration getClockOffset() {
    return clockOffset;
  }

  void adjustClock(Instant serverTime) {
    clockOffset = Duration.between(Instant.now(), serverTime);
  }

  HttpUriRequest signRequest(S3Request request, Runnable progressListener) {
    String path = bucketRequest.encodedPath();
    if (!request.key().isEmpty() || path.isEmpty()) {
      path += "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(request.key());
    }
    SdkHttpRequest.Builder unsigned =
        bucketRequest.toBuilder().method(request.method()).encodedPath(path);
    request.query().forEach(unsigned::putRawQueryParameter);
    request.headers().forEach(unsigned::putHeader);
    SdkHttpRequest signed =
        signer
            .sign(
                SignRequest.builder(credentials.resolveCredentials())
                    .request(unsigned.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, regionName)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(
                        AwsV4HttpSigner.SIGNING_CLOCK, Clock.offset(Clock.systemUTC(), clockOffset))
                    .build())
            .request();
    RequestBuilder builder = RequestBuilder.create(request.method().name()).setUri(signed.getUri());
    signed.forEachHeader((name, values) -> builder.addHeader(name, String.join(",", values)));
    if (request.method() == SdkHttpMethod.PUT || request.method() == SdkHttpMethod.POST) {
      builder.setEntity(new UploadEntity(request.body(), progressListener));
    }
    return builder.build();
  }
}
