package dev.weir.runtime.storage;

import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.platform.Timeline;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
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
 * One attempt of an operation at one endpoint. One thread sends its HTTP requests, each within a
 * timeout, and any thread may abort it. An error response is thrown as an {@link S3Exception}.
 */
final class S3Attempt {
  static final String NO_SUCH_KEY = "NoSuchKey";

  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_BYTES_PER_MILLI = 4 << 10;

  /** Sets the timeout of a chunked download, which a proxy may send. It has no Content-Length. */
  private static final long ASSUMED_BODY_BYTES = 32 << 20;

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, ThreadScheduler.createThreadFactory("weir-s3-timer-"));

  static {
    TIMER.setRemoveOnCancelPolicy(true); // A timer refers to the body of its request.
  }

  private final S3Endpoint endpoint;
  private final int index;
  private final int timeoutDoublingCount;
  private final long creationNanos = System.nanoTime();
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
    HttpUriRequest signedRequest = endpoint.getSigner().signRequest(request);
    currentRequest = signedRequest;
    if (abortReason != null) signedRequest.abort();
    Future<?> timer = startTimer(request.expectedBytes());
    long startNanos = System.nanoTime();
    Response response;
    try (CloseableHttpResponse head = endpoint.getConnections().sendRequest(signedRequest)) {
      HttpEntity entity = head.getEntity();
      if (entity != null && request.isDownload()) {
        timer.cancel(false);
        long length = entity.getContentLength();
        timer = startTimer(length < 0 ? ASSUMED_BODY_BYTES : length);
      }
      response = new Response(head, entity == null ? new byte[0] : readBody(entity));
    } catch (IOException | IllegalStateException e) { // A closed pool throws the latter.
      Throwable cause = e.getMessage() == null ? Objects.requireNonNullElse(e.getCause(), e) : e;
      throw new IOException(
          Objects.requireNonNullElse(abortReason, "The request failed: " + cause.getMessage()), e);
    } finally {
      timer.cancel(false);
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

  private Future<?> startTimer(long byteCount) {
    long millis =
        (BASE_TIMEOUT.toMillis() + byteCount / MIN_BYTES_PER_MILLI) << timeoutDoublingCount;
    return TIMER.schedule(
        () -> abortRequests("The request exceeded its timeout of " + millis + " ms"),
        millis,
        TimeUnit.MILLISECONDS);
  }

  /** The stream returns its connection to the pool when it is closed after the last byte. */
  private static byte[] readBody(HttpEntity entity) throws IOException {
    InputStream stream = entity.getContent();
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
