package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks all brokers for the metadata of some topics, and selects the newest response.
 *
 * <p>A broker that is cut off from the controller keeps answering, and names itself as the leader
 * of the partitions that it has lost. Every broker's metadata is a prefix of the controller's log,
 * so the response with the highest leader epochs is the newest for all partitions.
 */
public final class MetadataLookup {
  /** How long the other brokers may delay a response that is confirmed. */
  private static final long CONFIRMED_WAIT_MILLIS = 250;

  /** How long they may delay one that is not, after the last progress of their responses. */
  private static final long UNCONFIRMED_WAIT_MILLIS = 1_000;

  private static final long RETRY_DELAY_MILLIS = 100;

  /** The response of {@code broker}. */
  private record View(Node broker, MetadataResponse metadata) {
    Optional<Node> findBroker(Node other) {
      return metadata.brokers().stream()
          .filter(node -> node.port() == other.port() && node.host().equals(other.host()))
          .findFirst();
    }

    /** Also grows with each new partition and topic. */
    long sumLeaderEpochs() {
      return metadata.data().topics().stream()
          .flatMap(topic -> topic.partitions().stream())
          .mapToLong(partition -> partition.leaderEpoch() + 2L) // An unknown epoch is -1.
          .sum();
    }

    Map<String, Uuid> getTopicIds() {
      return metadata.data().topics().stream()
          .collect(Collectors.toMap(MetadataResponseTopic::name, MetadataResponseTopic::topicId));
    }
  }

  private final BrokerClient client;
  private final MetadataRequest.Builder request;
  private final long deadlineMillis;
  private final List<View> views = new ArrayList<>();
  private final Set<String> askedAddresses = new HashSet<>();
  private final Map<Node, PendingResponse<MetadataResponse>> pendingByBroker =
      new LinkedHashMap<>();

  /** Why brokers have not answered in the last round. */
  private final Set<String> failures = new TreeSet<>();

  private boolean needsBrokerMajority;

  public MetadataLookup(BrokerClient client, List<String> topicNames, Duration timeout) {
    this.client = client;
    request = new MetadataRequest.Builder(topicNames, false);
    deadlineMillis = getNowMillis() + timeout.toMillis();
  }

  /** See {@link BrokerClient#fetchMetadata}. */
  public MetadataResponse fetchNewest() throws IOException {
    return askBrokers(UNCONFIRMED_WAIT_MILLIS).metadata();
  }

  /** Returns why the response that was fetched may be outdated, unless it is confirmed. */
  public Optional<String> findUnconfirmedCause() {
    return describeUnconfirmed(findMissingQuorum(selectNewestView()));
  }

  private Optional<String> describeUnconfirmed(Optional<String> missingQuorum) {
    return missingQuorum.map(
        cause ->
            ("Cannot confirm that the metadata of Kafka at %s is current: %s%s; the brokers"
                    + " that answer may be cut off from their cluster")
                .formatted(
                    client.getLocation(),
                    cause,
                    failures.isEmpty() ? "" : " (" + String.join(", ", failures) + ")"));
  }

  /** See {@link BrokerClient#fetchConfirmedMetadata}. */
  MetadataResponse fetchConfirmed() throws IOException {
    return fetchWithQuorum(this::findMissingQuorum);
  }

  /**
   * Like {@link #fetchNewest}, for the conclusion that a topic has no further partition. Its
   * replicas may be any brokers, so a majority of all brokers must answer within the timeout.
   */
  public MetadataResponse fetchFromBrokerMajority() throws IOException {
    needsBrokerMajority = true;
    return fetchWithQuorum(this::findMissingBrokerMajority);
  }

  private MetadataResponse fetchWithQuorum(Function<View, Optional<String>> quorumCheck)
      throws IOException {
    long waitMillis = UNCONFIRMED_WAIT_MILLIS;
    while (true) {
      View newest = askBrokers(waitMillis);
      Optional<String> unconfirmedCause = describeUnconfirmed(quorumCheck.apply(newest));
      if (unconfirmedCause.isEmpty()) return newest.metadata();
      if (!pendingByBroker.isEmpty()) waitMillis *= 2; // The links may only be slow.
      client.waitForMillis(RETRY_DELAY_MILLIS);
      if (deadlineMillis - getNowMillis() < UNCONFIRMED_WAIT_MILLIS) {
        throw new IOException(unconfirmedCause.get());
      }
    }
  }

  private View askBrokers(long unconfirmedWaitMillis) throws IOException {
    views.clear();
    failures.clear();
    askedAddresses.clear();
    pendingByBroker.clear();
    MetadataResponse first =
        client.executeOnAnyBroker(request, MetadataResponse.class, computeRemainingTime());
    Node firstBroker = client.getPreferredBroker();
    askedAddresses.add(BrokerClient.formatAddress(firstBroker));
    addView(new View(firstBroker, first));
    client.listOtherBrokers(firstBroker).forEach(this::askBroker);
    long startMillis = getNowMillis();
    while (true) {
      View newest = selectNewestView();
      boolean isConfirmed = findMissingQuorum(newest).isEmpty();
      long waitMillis = isConfirmed ? CONFIRMED_WAIT_MILLIS : unconfirmedWaitMillis;
      long endMillis = Math.min(deadlineMillis, startMillis + waitMillis);
      if (!isConfirmed) {
        for (PendingResponse<?> pending : pendingByBroker.values())
          endMillis = Math.max(endMillis, pending.getProgressMillis() + UNCONFIRMED_WAIT_MILLIS);
      }
      long remainingMillis = endMillis - getNowMillis();
      if (remainingMillis <= 0 || pendingByBroker.keySet().stream().noneMatch(this::isAwaited)) {
        client.recordAnswer(newest.broker(), newest.metadata());
        return newest;
      }
      client.pollNetwork(remainingMillis);
      collectResponses();
    }
  }

  private void askBroker(Node broker) {
    if (askedAddresses.add(BrokerClient.formatAddress(broker))) {
      pendingByBroker.put(
          broker,
          client.sendRequest(broker, request, MetadataResponse.class, computeRemainingTime()));
    }
  }

  private void addView(View view) {
    views.add(view);
    view.metadata().brokers().forEach(this::askBroker);
  }

  private void collectResponses() {
    for (Node broker : List.copyOf(pendingByBroker.keySet())) {
      PendingResponse<MetadataResponse> pending =
          Objects.requireNonNull(pendingByBroker.get(broker));
      if (!pending.isDone()) continue;
      pendingByBroker.remove(broker);
      try {
        addView(new View(broker, pending.getResponse()));
      } catch (IOException | JobHaltedException exception) {
        // This broker confirms nothing. A caller that needs it gets the failure from its request.
        failures.add(String.valueOf(exception.getMessage()));
      }
    }
  }

  /** A broker that some response omits is down or fenced, so it must not delay each look-up. */
  private boolean isAwaited(Node broker) {
    return countOmissions(broker) == 0;
  }

  /** A broker that is starting lists no broker, and is no evidence against any. */
  private long countOmissions(Node broker) {
    return views.stream()
        .filter(view -> !view.metadata().brokers().isEmpty() && view.findBroker(broker).isEmpty())
        .count();
  }

  /**
   * Epochs start again when a topic is recreated. So the broker that most others list decides on
   * the topics' ids, and only the responses with those ids are compared by their epochs.
   */
  private View selectNewestView() {
    Comparator<View> byEpochs = Comparator.comparingLong(View::sumLeaderEpochs);
    Comparator<View> byMembership =
        Comparator.comparing((View view) -> !view.metadata().brokers().isEmpty())
            .thenComparingLong(view -> -countOmissions(view.broker()));
    Map<String, Uuid> topicIds =
        Collections.max(views, byMembership.thenComparing(byEpochs)).getTopicIds();
    return views.stream()
        .filter(view -> view.getTopicIds().equals(topicIds))
        .max(byEpochs.thenComparing(byMembership))
        .orElseThrow();
  }

  /**
   * Returns which brokers have not answered, if too few have to rule out a newer leader. A replica
   * learns of a new leader before it copies records from it. The leader counts without a response,
   * because it refuses the caller's next request if it knows of a successor.
   */
  private Optional<String> findMissingQuorum(View newest) {
    if (newest.metadata().brokers().isEmpty()) return findMissingBrokerMajority(newest);
    Map<Integer, Node> silentBrokers = findSilentBrokers(newest);
    boolean hasUnknownTopic = newest.metadata().data().topics().isEmpty();
    for (MetadataResponseTopic topic : newest.metadata().data().topics()) {
      hasUnknownTopic |= topic.partitions().isEmpty();
      for (MetadataResponsePartition partition : topic.partitions()) {
        List<Integer> silentIds =
            partition.isrNodes().stream()
                .filter(id -> id != partition.leaderId() && silentBrokers.containsKey(id))
                .toList();
        if (!silentIds.isEmpty() && 2 * silentIds.size() >= partition.isrNodes().size()) {
          return Optional.of(
              "of the in-sync replicas %s of topic %s partition=%d, %s did not answer"
                  .formatted(
                      partition.isrNodes(), topic.name(), partition.partitionIndex(), silentIds));
        }
      }
    }
    return hasUnknownTopic || needsBrokerMajority
        ? findMissingBrokerMajority(newest)
        : Optional.empty();
  }

  private Map<Integer, Node> findSilentBrokers(View newest) {
    Map<Integer, Node> silentBrokers = new HashMap<>(newest.metadata().brokersById());
    for (View view : views) {
      if (!view.metadata().brokers().isEmpty())
        newest.findBroker(view.broker()).ifPresent(broker -> silentBrokers.remove(broker.id()));
    }
    return silentBrokers;
  }

  private Optional<String> findMissingBrokerMajority(View newest) {
    int brokerCount = newest.metadata().brokers().size();
    if (brokerCount == 0) return Optional.of("no broker has joined it");
    Map<Integer, Node> silentBrokers = findSilentBrokers(newest);
    return 2 * silentBrokers.size() >= brokerCount
        ? Optional.of(
            "of %d brokers, %s did not answer".formatted(brokerCount, silentBrokers.keySet()))
        : Optional.empty();
  }

  private Duration computeRemainingTime() {
    return Duration.ofMillis(Math.max(UNCONFIRMED_WAIT_MILLIS, deadlineMillis - getNowMillis()));
  }

  private static long getNowMillis() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
