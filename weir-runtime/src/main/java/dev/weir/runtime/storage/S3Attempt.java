package dev.weir.runtime.storage;

import dev.weir.runtime.platform.Timeline;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.http.Header;
import org.apache.http.HttpEntity;
import org.apache.http.HttpResponse;
import org.apache.http.client.methods.CloseableHttpResponse;
import org.apache.http.client.methods.HttpUriRequest;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One attempt of an operation at one endpoint. One thread sends its HTTP requests, each of which
 * times out only while no byte moves, and any thread may abort it. An error response is thrown as
 * an {@link S3Exception}.
 */
final class S3Attempt {
  static final String NO_SUCH_KEY = "NoSuchKey";

  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);

  /** The timeout also covers the bytes in socket buffers, and the work of the server. */
  private static final long MIN_BYTES_PER_MILLI = 4 << 10;

  /** Sets the timeout of a chunked download, which a proxy may send. It has no Content-Length. */
  private static final long ASSUMED_BODY_BYTES = 32 << 20;

  /** An upload is fast if it takes this part of its timeout. */
  private static final int FAST_UPLOAD_DIVISOR = 4;

  private final S3Endpoint endpoint;
  private final int index;
  private final int timeoutDoublingCount;
  private final long creationNanos = System.nanoTime();
  private final IdleTimer timer = new IdleTimer(this::abortRequests);
  private volatile boolean isUrgent;
  private volatile @Nullable HttpUriRequest currentRequest;
  private volatile @Nullable String abortReason;

  /** {@code index} counts the failures before this attempt. */
  S3Attempt(S3Endpoint endpoint, int index, int timeoutDoublingCount) {
    this.endpoint = endpoint;
    this.index = index;
    this.timeoutDoublingCount = timeoutDoublingCount;
  }

  int getIndex() {
    return index;
  }

  boolean isCreatedBefore(long nanos) {
    return creationNanos - nanos < 0;
  }

  /** Returns for how long no byte of the current request has moved, or 0 if none is sent. */
  long getIdleNanos() {
    return timer.getIdleNanos();
  }

  /** Lets this attempt pass the {@link UploadLimit}, which hung uploads may fill. */
  void markUrgent() {
    isUrgent = true;
  }

  /** Closes the connection of the current request, and fails each later one. */
  void abortRequests(String reason) {
    abortReason = reason;
    HttpUriRequest request = currentRequest;
    if (request != null) request.abort();
  }

  /** Returns the body of the response. */
  byte[] sendRequest(S3Request request) throws IOException {
    return exchangeMessages(request).body;
  }

  /** Returns the response as XML. S3 may report an error in it after the status 200. */
  XmlElement requestDocument(S3Request request) throws IOException {
    Response response = exchangeMessages(request);
    XmlElement document = S3Xml.parseDocument(response.body);
    if ("Error".equals(document.elementName())) throw createFailure(request, response);
    return document;
  }

  private static final class Response {
    final HttpResponse head;
    final byte[] body;

    Response(HttpResponse head, byte[] body) {
      this.head = head;
      this.body = body;
    }
  }

  private Response exchangeMessages(S3Request request) throws IOException {
    if (request.body().remaining() < UploadLimit.MIN_LIMITED_BYTES) return exchangeAtOnce(request);
    endpoint.getUploadLimit().beginUpload(isUrgent);
    long startNanos = System.nanoTime();
    UploadLimit.Outcome outcome = UploadLimit.Outcome.UNKNOWN;
    try {
      Response response = exchangeAtOnce(request);
      long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      outcome =
          millis < computeTimeoutMillis(request.expectedBytes()) / FAST_UPLOAD_DIVISOR
              ? UploadLimit.Outcome.FAST
              : UploadLimit.Outcome.SLOW;
      return response;
    } finally {
      endpoint
          .getUploadLimit()
          .endUpload(timer.hasExpired() ? UploadLimit.Outcome.TIMED_OUT : outcome);
    }
  }

  private Response exchangeAtOnce(S3Request request) throws IOException {
    HttpUriRequest signedRequest = endpoint.getSigner().signRequest(request, timer::recordProgress);
    currentRequest = signedRequest;
    if (abortReason != null) signedRequest.abort();
    timer.restartTimer(computeTimeoutMillis(request.expectedBytes()));
    long startNanos = System.nanoTime();
    Response response;
    try (CloseableHttpResponse head = endpoint.getConnections().sendRequest(signedRequest)) {
      HttpEntity entity = head.getEntity();
      if (entity != null && request.isDownload()) {
        long length = entity.getContentLength();
        timer.restartTimer(computeTimeoutMillis(length < 0 ? ASSUMED_BODY_BYTES : length));
      }
      response = new Response(head, entity == null ? new byte[0] : readBody(entity));
    } catch (IOException | IllegalStateException e) { // A closed pool throws the latter.
      Throwable cause = e.getMessage() == null ? Objects.requireNonNullElse(e.getCause(), e) : e;
      throw new IOException(
          Objects.requireNonNullElse(abortReason, "The request failed: " + cause.getMessage()), e);
    } finally {
      timer.close();
      currentRequest = null;
    }
    if (Timeline.isEnabled()) {
      Timeline.logEvent(
          "store_request method=%s server=%s bytes=%d ms=%d"
              .formatted(
                  request.method(),
                  signedRequest.getURI().getAuthority(),
                  request.body().remaining() + response.body.length,
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }
    if (response.head.getStatusLine().getStatusCode() / 100 != 2) {
      throw createFailure(request, response);
    }
    return response;
  }

  private long computeTimeoutMillis(long byteCount) {
    return (BASE_TIMEOUT.toMillis() + byteCount / MIN_BYTES_PER_MILLI) << timeoutDoublingCount;
  }

  /** The stream returns its connection to the pool when it is closed after the last byte. */
  private byte[] readBody(HttpEntity entity) throws IOException {
    InputStream stream =
        new FilterInputStream(entity.getContent()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int byteCount = super.read(buffer, offset, length);
            timer.recordProgress();
            return byteCount;
          }
        };
    long length = entity.getContentLength();
    byte[] bytes = length < 0 ? stream.readAllBytes() : new byte[Math.toIntExact(length)];
    if (length >= 0 && stream.readNBytes(bytes, 0, bytes.length) < length) {
      throw new EOFException("The response ended before its Content-Length of " + length);
    }
    stream.close();
    return bytes;
  }

  private S3Exception createFailure(S3Request request, Response response) {
    int statusCode = response.head.getStatusLine().getStatusCode();
    SdkHttpResponse.Builder headBuilder = SdkHttpResponse.builder().statusCode(statusCode);
    for (Header header : response.head.getAllHeaders()) {
      headBuilder.appendHeader(header.getName(), header.getValue());
    }
    SdkHttpResponse head = headBuilder.build();
    XmlElement document = S3Xml.parseDocument(response.body);
    boolean isAbsent = // The response to HEAD has no body that could name the code.
        request.method() == SdkHttpMethod.HEAD && statusCode == HttpStatusCode.NOT_FOUND;
    AwsErrorDetails details =
        AwsErrorDetails.builder()
            .serviceName("S3")
            .sdkHttpResponse(head)
            .errorCode(isAbsent ? NO_SUCH_KEY : S3Xml.findText(document, "Code"))
            .errorMessage(
                Objects.requireNonNullElse(
                    S3Xml.findText(document, "Message"),
                    response.head.getStatusLine().getReasonPhrase()))
            .build();
    S3Exception failure =
        (S3Exception)
            S3Exception.builder()
                .awsErrorDetails(details)
                .statusCode(statusCode)
                .requestId(
                    head.firstMatchingHeader("x-amz-request-id")
                        .orElseGet(() -> S3Xml.findText(document, "RequestId")))
                .clockSkew(endpoint.getSigner().getClockOffset().negated())
                .writableStackTrace(false)
                .build();
    if (failure.isClockSkewException()) {
      ClockSkew.getServerTime(head).ifPresent(endpoint.getSigner()::adjustClock);
    }
    return failure;
  }
}
