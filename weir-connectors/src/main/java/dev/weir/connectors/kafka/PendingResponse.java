package dev.weir.connectors.kafka;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** The outcome of one request. It completes once, inside {@link BrokerClient#pollNetwork}. */
public final class PendingResponse<R extends AbstractResponse> {
  final Node broker;
  final AbstractRequest.Builder<?> request;
  private final long timeoutMillis;
  private long progressMillis;

  private final Class<R> responseType;
  private @Nullable R response;
  private @Nullable Exception failure;

  PendingResponse(
      Node broker,
      AbstractRequest.Builder<?> request,
      Class<R> responseType,
      long nowMillis,
      long timeoutMillis) {
    this.broker = broker;
    this.request = request;
    this.responseType = responseType;
    this.timeoutMillis = timeoutMillis;
    progressMillis = nowMillis;
  }

  /** Returns when the request was queued, or the later time of its connection's last progress. */
  public long getProgressMillis() {
    return progressMillis;
  }

  long getDeadlineMillis() {
    return progressMillis + timeoutMillis;
  }

  public boolean isDone() {
    return response != null || failure != null;
  }

  /**
   * Returns the response of a request that {@link #isDone}. Its error codes are not checked.
   *
   * @throws IOException if the connection failed or timed out; the broker may have run the request,
   *     or may still run it
   * @throws dev.weir.api.JobHaltedException if authentication failed or the broker is too old
   */
  public R getResponse() throws IOException {
    if (response != null) {
      return response;
    }
    switch (failure) {
      case IOException exception -> throw exception;
      case RuntimeException exception -> throw exception;
      case null, default -> throw new IllegalStateException(request.apiKey() + " is not done");
    }
  }

  @Override
  public String toString() {
    return "%s at broker %s"
        .formatted(request.apiKey(), KafkaLocation.formatAddress(broker.host(), broker.port()));
  }

  /** Returns a request for the broker's cluster id, with the same deadline as this one. */
  PendingResponse<MetadataResponse> createClusterIdQuery() {
    return new PendingResponse<>(
        broker,
        new MetadataRequest.Builder(List.of(), false),
        MetadataResponse.class,
        progressMillis,
        timeoutMillis);
  }

  void restartTimeout(long startMillis) {
    progressMillis = Math.max(progressMillis, startMillis);
  }

  void setResponse(AbstractResponse body) {
    response = responseType.cast(body);
  }

  void setFailure(Exception exception) {
    failure = exception;
  }
}
