package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking, read-only request that any broker can answer. It is sent to one more broker
 * whenever the earlier ones have failed or are slow, so a silent broker does not delay the answer.
 */
public final class AnyBrokerRequest<R extends AbstractResponse> {
  /** The longest that the caller should wait between calls of {@link #pollResponse}. */
  public static final long POLL_INTERVAL_MILLIS = 250;

  private final BrokerClient client;
  private final AbstractRequest.Builder<?> request;
  private final Class<R> responseType;
  private final List<Node> brokers;
  private final List<PendingResponse<R>> attempts = new ArrayList<>();
  private final long deadlineMillis;
  private long nextAttemptMillis;

  public AnyBrokerRequest(
      BrokerClient client,
      List<Node> brokers,
      AbstractRequest.Builder<?> request,
      Class<R> responseType,
      Duration timeout) {
    this.client = client;
    this.request = request;
    this.responseType = responseType;
    this.brokers = brokers;
    this.deadlineMillis = MonotonicTime.INSTANCE.milliseconds() + timeout.toMillis();
  }

  /**
   * Returns the first response, or null if the network must be polled further.
   *
   * @throws IOException if every broker has failed, or has made no progress within the timeout
   * @throws JobHaltedException if a bootstrap server refuses the client, or if every broker refuses
   *     it or belongs to another cluster. A discovered address alone halts nothing, because another
   *     cluster may have taken it.
   */
  public @Nullable R pollResponse() throws IOException {
    List<String> failures = new ArrayList<>();
    List<JobHaltedException> refusals = new ArrayList<>();
    for (int index = 0; index < attempts.size(); index++) {
      if (attempts.get(index).isDone()) {
        try {
          R response = attempts.get(index).getResponse();
          client.recordAnswer(brokers.get(index), response);
          return response;
        } catch (IOException exception) {
          failures.add(String.valueOf(exception.getMessage()));
          if (exception instanceof ForeignClusterException foreign)
            refusals.add(foreign.createHalt(client.getLocation()));
        } catch (JobHaltedException refusal) {
          if (client.getLocation().isBootstrapServer(brokers.get(index))) throw refusal;
          failures.add(String.valueOf(refusal.getMessage()));
          refusals.add(refusal);
        }
      }
    }
    if (!refusals.isEmpty() && refusals.size() == brokers.size()) throw refusals.getFirst();
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    boolean canTryMore = attempts.size() < brokers.size() && nowMillis < deadlineMillis;
    // An attempt outlasts the deadline only while it makes progress.
    if (!canTryMore && failures.size() == attempts.size()) {
      throw new IOException(
          "Cannot reach Kafka at %s: %s; check the address and --kafka-config"
              .formatted(client.getLocation(), String.join(", ", failures)));
    }
    if (canTryMore && (failures.size() == attempts.size() || nowMillis >= nextAttemptMillis)) {
      Duration timeout = Duration.ofMillis(deadlineMillis - nowMillis);
      attempts.add(
          client.sendRequest(brokers.get(attempts.size()), request, responseType, timeout));
      nextAttemptMillis = nowMillis + POLL_INTERVAL_MILLIS;
    }
    return null;
  }
}
