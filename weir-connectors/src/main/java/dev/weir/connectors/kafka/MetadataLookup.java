package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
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
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks all brokers for the metadata of some topics, and selects the newest response.
 *
 * <p>A broker that is cut off from the controller keeps answering, and names itself as the leader
 * of the partitions that it has lost. Every broker's metadata is a prefix of the controller's log,
 * so the response with the highest leader epochs is the newest for all partitions.
 *
 * <p>A response is confirmed if the brokers that have answered are a majority of each partition's
 * in-sync replicas, and of all its replicas: an eligible leader replica (KIP-966) can succeed a
 * leader that was alone in sync. A {@link ControllerCheck} replaces the second majority, so that a
 * broker whose peers are really down stays usable.
 */
public final class MetadataLookup {
  /** How long the other brokers may delay a response that is confirmed. */
  private static final long CONFIRMED_WAIT_MILLIS = 250;

  /** How long they may delay one that is not, after the last progress of their responses. */
  private static final long UNCONFIRMED_WAIT_MILLIS = 1_000;

  /** How long the brokers that a response omits may take to replace a {@link ControllerCheck}. */
  private static final long CONTROLLER_CHECK_DELAY_MILLIS = 50;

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
  private boolean needsConfirmation = true;

  /** Whether a {@link ControllerCheck} has passed in this round, or null if none has run. */
  private @Nullable Boolean hasReachedController;

  public MetadataLookup(BrokerClient client, List<String> topicNames, Duration timeout) {
    this.client = client;
    request = new MetadataRequest.Builder(topicNames, false);
    deadlineMillis = getNowMillis() + timeout.toMillis();
  }

  /** See {@link BrokerClient#fetchMetadata}. */
  MetadataResponse fetchForRouting() throws IOException {
    needsConfirmation = false;
    return fetchNewest();
  }

  /** Returns the newest response, whether or not it could be confirmed. */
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

  /**
   * Like {@link #fetchConfirmed}, for the conclusion that a topic has no further partition. Its
   * replicas may be any brokers, so it takes a majority of all brokers in place of the replicas,
   * and a {@link ControllerCheck} unless all have answered: a single one may have the controller.
   */
  public MetadataResponse fetchFromBrokerMajority() throws IOException {
    needsBrokerMajority = true;
    return fetchConfirmed();
  }

  /** See {@link BrokerClient#fetchConfirmedMetadata}. */
  MetadataResponse fetchConfirmed() throws IOException {
    long waitMillis = UNCONFIRMED_WAIT_MILLIS;
    while (true) {
      View newest = askBrokers(waitMillis);
      Optional<String> unconfirmedCause = describeUnconfirmed(findMissingQuorum(newest));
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
    hasReachedController = null;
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
      boolean lacksOnlyFencedBrokers =
          findMissingQuorum(newest, /* countsFencedBrokers= */ false).isEmpty();
      if (needsConfirmation
          && !isConfirmed
          && lacksOnlyFencedBrokers
          && isControllerCheckDue(startMillis)) {
        checkController(newest);
        continue;
      }
      long waitMillis = isConfirmed ? CONFIRMED_WAIT_MILLIS : unconfirmedWaitMillis;
      long endMillis = Math.min(deadlineMillis, startMillis + waitMillis);
      if (!isConfirmed) {
        for (PendingResponse<?> pending : pendingByBroker.values())
          endMillis = Math.max(endMillis, pending.getProgressMillis() + UNCONFIRMED_WAIT_MILLIS);
      }
      long remainingMillis = endMillis - getNowMillis();
      if (remainingMillis <= 0
          || pendingByBroker.keySet().stream()
              .noneMatch(broker -> !isConfirmed || isAwaited(broker))) {
        client.recordAnswer(newest.broker(), newest.metadata());
        return newest;
      }
      client.pollNetwork(Math.min(remainingMillis, CONTROLLER_CHECK_DELAY_MILLIS));
      collectResponses();
    }
  }

  private boolean isControllerCheckDue(long startMillis) {
    return hasReachedController == null
        && (pendingByBroker.isEmpty()
            || getNowMillis() - startMillis >= CONTROLLER_CHECK_DELAY_MILLIS);
  }

  private void checkController(View newest) throws IOException {
    // A bootstrap address may be an alias, whose broker id is unknown.
    Optional<Node> broker =
        Stream.concat(Stream.of(newest), views.stream())
            .flatMap(view -> newest.findBroker(view.broker()).stream())
            .findFirst();
    hasReachedController =
        broker.isPresent() && ControllerCheck.isBrokerCurrent(client, broker.get());
    if (hasReachedController) {
      // The earlier responses may precede the broker's return to the controller.
      views.addFirst(
          new View(
              broker.orElseThrow(),
              client.executeRequest(
                  broker.orElseThrow(), request, MetadataResponse.class, computeRemainingTime())));
    } else {
      failures.add(
          "the controller has not confirmed " + BrokerClient.formatAddress(newest.broker()));
    }
    collectResponses();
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

  /**
   * A broker that some response omits is down or fenced, so it must not delay a confirmed look-up.
   */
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
    return findMissingQuorum(newest, !Boolean.TRUE.equals(hasReachedController));
  }

  private Optional<String> findMissingQuorum(View newest, boolean countsFencedBrokers) {
    if (newest.metadata().brokers().isEmpty()) return Optional.of("no broker has joined it");
    Set<Integer> answeringIds = listAnsweringIds();
    Set<Integer> listedIds = newest.metadata().brokersById().keySet();
    boolean hasUnknownTopic = newest.metadata().data().topics().isEmpty();
    for (MetadataResponseTopic topic : newest.metadata().data().topics()) {
      hasUnknownTopic |= topic.partitions().isEmpty();
      if (needsBrokerMajority) continue;
      for (MetadataResponsePartition partition : topic.partitions()) {
        IntPredicate isSilent = id -> id != partition.leaderId() && !answeringIds.contains(id);
        Optional<String> cause =
            findSilentHalf(
                    "in-sync replicas",
                    partition.isrNodes(),
                    id -> isSilent.test(id) && listedIds.contains(id))
                .or(
                    () ->
                        countsFencedBrokers
                            ? findSilentHalf("replicas", partition.replicaNodes(), isSilent)
                            : Optional.empty());
        if (cause.isPresent()) {
          return Optional.of(
              "for topic %s partition=%d, %s"
                  .formatted(topic.name(), partition.partitionIndex(), cause.get()));
        }
      }
    }
    if (!hasUnknownTopic && !needsBrokerMajority) return Optional.empty();
    IntPredicate isSilent = id -> !answeringIds.contains(id);
    List<Integer> silentIds = listKnownIds(newest).stream().filter(isSilent::test).toList();
    return findSilentHalf("brokers", listedIds, isSilent)
        .or(
            () ->
                countsFencedBrokers && !silentIds.isEmpty()
                    ? Optional.of("the brokers %s did not answer".formatted(silentIds))
                    : Optional.empty());
  }

  private static Optional<String> findSilentHalf(
      String subject, Collection<Integer> brokerIds, IntPredicate isSilent) {
    List<Integer> silentIds = brokerIds.stream().filter(isSilent::test).toList();
    return silentIds.isEmpty() || 2 * silentIds.size() < brokerIds.size()
        ? Optional.empty()
        : Optional.of("of the %s %s, %s did not answer".formatted(subject, brokerIds, silentIds));
  }

  /**
   * A response does not name its sender, so the id is the one that any response has for its
   * address.
   */
  private Set<Integer> listAnsweringIds() {
    Map<String, Integer> idsByAddress = new HashMap<>();
    Stream.concat(
            client.getLocation().cluster().listBrokers().stream(),
            views.stream().flatMap(view -> view.metadata().brokers().stream()))
        .forEach(broker -> idsByAddress.put(BrokerClient.formatAddress(broker), broker.id()));
    return views.stream()
        .filter(view -> !view.metadata().brokers().isEmpty())
        .flatMap(
            view -> Stream.ofNullable(idsByAddress.get(BrokerClient.formatAddress(view.broker()))))
        .collect(Collectors.toSet());
  }

  /** Includes the replicas that {@code newest} regards as fenced, and no retired broker. */
  private Set<Integer> listKnownIds(View newest) {
    Set<Integer> ids = new TreeSet<>(newest.metadata().brokersById().keySet());
    for (MetadataResponseTopic topic : newest.metadata().data().topics())
      topic.partitions().forEach(partition -> ids.addAll(partition.replicaNodes()));
    return ids;
  }

  private Duration computeRemainingTime() {
    return Duration.ofMillis(Math.max(UNCONFIRMED_WAIT_MILLIS, deadlineMillis - getNowMillis()));
  }

  private static long getNowMillis() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
