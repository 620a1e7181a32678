package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Sends requests to Kafka brokers through the library's own network layer, which negotiates
 * versions and handles TLS, SASL and re-authentication. One thread uses it; others may call only
 * the methods that are marked as thread-safe.
 *
 * <p>Invariants: there is one connection for each broker address, and requests to it are sent in
 * call order. When one of them fails or times out, all later ones for that address fail too.
 * Nothing is ever sent twice, so retries are the caller's. After a refused login, a request waits
 * for its {@link LoginBackoff}. A connection carries only metadata requests until one of them has
 * returned the expected cluster id.
 */
public final class BrokerClient implements AutoCloseable {
  /** The most requests that a broker deduplicates for an idempotent producer. */
  public static final int MAX_IN_FLIGHT_REQUEST_COUNT = 5;

  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final long STALE_POLL_MILLIS = 100;

  /** A firewall may have dropped an earlier user's connection, where a new one would work. */
  private static final long INHERITED_TIMEOUT_MILLIS = 1_000;

  private static final MonotonicTime TIME = MonotonicTime.INSTANCE;

  /** The logger of the runtime's timeline, which a connector cannot reference. */
  private static final Logger TIMELINE = LoggerFactory.getLogger("dev.weir.timeline");

  /** One broker address. Its node id is local to this client. */
  private static final class Connection {
    final Node node;
    final ArrayDeque<PendingResponse<?>> unsentRequests = new ArrayDeque<>();
    final ArrayDeque<PendingResponse<?>> sentRequests = new ArrayDeque<>();
    final SendQueueMonitor sendQueue = new SendQueueMonitor();
    boolean wasOpened;
    boolean isInBackoff;

    /** Whether an earlier user has opened it, and nothing has been answered since. */
    boolean isInherited;

    long lastResponseMillis;

    /** The {@link #countConnections} at which the cluster id was last found right, or -1. */
    long verifiedConnectionCount = -1;

    /** How much of an incomplete response had arrived at the last poll. */
    int receivedByteCount;

    /** The refusal of an earlier connection, which the library reports until one succeeds. */
    @Nullable AuthenticationException earlierRefusal;

    Connection(Node node) {
      this.node = node;
    }

    long computeDeadlineMillis(PendingResponse<?> sent) {
      return isInherited
          ? Math.min(sent.getDeadlineMillis(), sent.getProgressMillis() + INHERITED_TIMEOUT_MILLIS)
          : sent.getDeadlineMillis();
    }

    void restartTimeouts(long nowMillis) {
      sentRequests.forEach(pending -> pending.restartTimeout(nowMillis));
      unsentRequests.forEach(pending -> pending.restartTimeout(nowMillis));
    }
  }

  /** Failures reach the caller as exceptions, so the library need not log each attempt. */
  private static final class SilentLogContext extends LogContext {
    @Override
    public Logger logger(Class<?> owner) {
      return LoggerFactory.getLogger(owner).isDebugEnabled()
          ? super.logger(owner)
          : NOPLogger.NOP_LOGGER;
    }
  }

  private final ReplaceableMemoryPool receivePool = new ReplaceableMemoryPool();
  private final Metrics metrics = new Metrics(TIME);
  private final RenewableChannelBuilder channelBuilder;
  private final LoginBackoff.Limits backoffLimits;
  private final long maxIdleMillis;
  private final Selector selector;
  private final NetworkClient networkClient;
  private final Map<String, Connection> connectionsByAddress = new LinkedHashMap<>();
  private final List<ByteBuffer> receiveBuffers = new ArrayList<>();
  private final Set<String> verifiedClusterIds = new HashSet<>();
  private KafkaLocation location;
  private List<Node> knownBrokers = List.of();
  private @Nullable Node preferredBroker;
  private @Nullable String savedClusterId;
  private long lastPollMillis;
  private long completionCount;
  private volatile long queuedByteCount;
  private volatile boolean isAborted;

  /** Creates a client. It connects when it sends a request. */
  public BrokerClient(KafkaLocation location, KafkaClientConfig config) throws IOException {
    this.location = location;
    ConnectionSettings settings =
        config.createClient(location, ConnectionSettings::parseProperties);
    channelBuilder = new RenewableChannelBuilder(location, config, settings);
    backoffLimits = settings.backoffLimits();
    maxIdleMillis = settings.maxIdleMillis();
    LogContext logContext = new SilentLogContext();
    selector =
        new Selector(
            MAX_RESPONSE_BYTES,
            /* connectionMaxIdleMs= */ Selector.NO_IDLE_TIMEOUT_MS,
            metrics,
            TIME,
            "weir",
            Map.of(),
            /* metricsPerConnection= */ false,
            /* recordTimePerConnection= */ false,
            channelBuilder,
            receivePool,
            logContext);
    networkClient =
        new NetworkClient(
            selector,
            new ManualMetadataUpdater(),
            settings.clientId(),
            MAX_IN_FLIGHT_REQUEST_COUNT,
            /* reconnectBackoffMs= */ 0,
            /* reconnectBackoffMax= */ 0,
            settings.sendBufferBytes(),
            settings.receiveBufferBytes(),
            /* defaultRequestTimeoutMs= */ CONNECT_TIMEOUT_MILLIS,
            /* connectionSetupTimeoutMs= */ CONNECT_TIMEOUT_MILLIS,
            /* connectionSetupTimeoutMaxMs= */ CONNECT_TIMEOUT_MILLIS,
            TIME,
            /* discoverBrokerVersions= */ true,
            new ApiVersions(),
            logContext,
            MetadataRecoveryStrategy.NONE,
            BootstrapConfiguration.DISABLED,
            /* metadataClusterCheckEnable= */ false);
  }

  /**
   * Queues a request without blocking. It makes progress only while the network is polled. {@code
   * timeout} restarts whenever a part of the response, or of an earlier one on its connection,
   * arrives, and whenever the peer's TCP stack acknowledges a part of a produce request. It
   * includes connecting, but not the time for which a quota throttles the connection.
   */
  public <R extends AbstractResponse> PendingResponse<R> sendRequest(
      Node broker, AbstractRequest.Builder<?> request, Class<R> responseType, Duration timeout) {
    PendingResponse<R> pending =
        new PendingResponse<>(
            broker, request, responseType, TIME.milliseconds(), timeout.toMillis());
    getConnection(broker).unsentRequests.add(pending);
    return pending;
  }

  /**
   * Polls until {@code pending} is done, and returns {@link PendingResponse#getResponse}. It fails
   * before the timeout if the cluster has fenced the broker.
   */
  public <R extends AbstractResponse> R awaitResponse(PendingResponse<R> pending)
      throws IOException {
    FencedBrokerCheck check = new FencedBrokerCheck(this, pending.broker);
    while (!pending.isDone()) {
      if (check.pollFenced()) {
        IOException failure =
            new IOException(
                "the broker at %s does not respond and has left its cluster"
                    .formatted(formatAddress(pending.broker)));
        closeConnection(getConnection(pending.broker), failure);
        pollOnce(0); // Completes the requests in flight, whose failure would also fail later ones.
        throw failure;
      }
      pollNetwork(AnyBrokerRequest.POLL_INTERVAL_MILLIS);
    }
    return pending.getResponse();
  }

  /** Sends a request and waits for its response. */
  public <R extends AbstractResponse> R executeRequest(
      Node broker, AbstractRequest.Builder<?> request, Class<R> responseType, Duration timeout)
      throws IOException {
    return awaitResponse(sendRequest(broker, request, responseType, timeout));
  }

  /**
   * Returns the first response to a read-only request that any broker can answer. It tries each
   * known broker once, and goes on to the next when one fails or is slow.
   */
  public <R extends AbstractResponse> R executeOnAnyBroker(
      AbstractRequest.Builder<?> request, Class<R> responseType, Duration timeout)
      throws IOException {
    AnyBrokerRequest<R> call =
        new AnyBrokerRequest<>(this, listCandidateBrokers(), request, responseType, timeout);
    while (true) {
      R response = call.pollResponse();
      if (response != null) {
        return response;
      }
      pollNetwork(AnyBrokerRequest.POLL_INTERVAL_MILLIS);
    }
  }

  /**
   * Looks up {@code topicNames} on all brokers, and returns the newest response that arrives within
   * a second of the first. It serves to route requests, and never creates a topic.
   */
  public MetadataResponse fetchMetadata(List<String> topicNames, Duration timeout)
      throws IOException {
    return new MetadataLookup(this, topicNames, timeout).fetchForRouting();
  }

  /**
   * Like {@link #fetchMetadata}, for a decision that is stored or that halts. It waits until the
   * response is {@link MetadataLookup confirmed}, so the leaders have the records that Kafka
   * confirmed before the call.
   *
   * @throws IOException if too few brokers answer within {@code timeout}
   */
  public MetadataResponse fetchConfirmedMetadata(List<String> topicNames, Duration timeout)
      throws IOException {
    return new MetadataLookup(this, topicNames, timeout).fetchConfirmed();
  }

  /** Polls the network for {@code durationMillis}, unless the requests are aborted. */
  public void waitForMillis(long durationMillis) throws IOException {
    long deadlineMillis = TIME.milliseconds() + durationMillis;
    while (TIME.milliseconds() < deadlineMillis) pollNetwork(deadlineMillis - TIME.milliseconds());
  }

  /**
   * Sends and receives. It returns after {@code timeoutMillis} at the latest, and earlier when a
   * request completes, on any other network event, and on {@link #wakeUp}.
   *
   * @throws InterruptedIOException if the thread is interrupted, or after {@link #abortRequests}
   */
  public void pollNetwork(long timeoutMillis) throws IOException {
    if (isAborted || Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("The requests to " + location + " were cancelled");
    }
    long previousCompletionCount = completionCount;
    if (TIME.milliseconds() - lastPollMillis > STALE_POLL_MILLIS
        && !networkClient.hasInFlightRequests()) {
      pollOnce(0); // Notices idle connections that a broker has closed, before they are used.
    }
    long waitMillis = timeoutMillis;
    for (Connection connection : connectionsByAddress.values()) {
      closeIfIdle(connection);
      waitMillis = Math.min(waitMillis, sendUnsentRequests(connection));
    }
    if (networkClient.hasInFlightRequests()) {
      waitMillis = Math.min(waitMillis, 1_000); // Timeouts are checked only after a poll.
    }
    List<Connection> activeConnections = new ArrayList<>();
    for (Connection connection : connectionsByAddress.values()) {
      // A delayed connection is not reopened yet, so its state is that of an earlier failure.
      if (!connection.unsentRequests.isEmpty()
          && !connection.isInBackoff
          && getThrottleMillis(connection.node) == 0) {
        activeConnections.add(connection);
      }
    }
    pollOnce(completionCount == previousCompletionCount ? waitMillis : 0);
    for (Connection connection : activeConnections) {
      if (networkClient.connectionFailed(connection.node)) {
        failUnsentRequests(connection, createConnectionFailure(connection));
      }
    }
    expireSentRequests();
  }

  /** Returns for how long {@code broker} accepts no request, because a quota was exceeded. */
  public long getThrottleMillis(Node broker) {
    Connection connection = connectionsByAddress.get(formatAddress(broker));
    return connection == null
        ? 0
        : networkClient.throttleDelayMs(connection.node, TIME.milliseconds());
  }

  /** Returns how often this client has connected to {@code broker}, which may have restarted. */
  public long countConnections(Node broker) {
    return channelBuilder.countChannels(getConnection(broker).node.idString());
  }

  /** Returns the bytes written to sockets, less their sampled send queues. Thread-safe. */
  public long countDeliveredBytes() {
    KafkaMetric writtenBytes =
        metrics.metric(metrics.metricName("outgoing-byte-total", "weir-metrics"));
    return ((Number) writtenBytes.metricValue()).longValue() - queuedByteCount;
  }

  /**
   * Makes this client receive into buffers of {@code pool}, before its user's first request. The
   * records of a fetch response are then valid only until {@link #releaseReceiveBuffers}.
   */
  public void setReceivePool(MemoryPool pool) {
    receivePool.setTarget(pool);
  }

  /** Returns the buffers of all responses received so far to the pool. */
  public void releaseReceiveBuffers() {
    receiveBuffers.forEach(receivePool::release);
    receiveBuffers.clear();
  }

  /** Lets {@link #executeOnAnyBroker} try {@code brokers}, which another client has discovered. */
  public void setKnownBrokers(List<Node> brokers) {
    knownBrokers = brokers;
  }

  /**
   * Like {@link #setKnownBrokers}, in a random order. All workers open their readers at once, and a
   * connection that overflows one broker's accept queue takes a second longer.
   */
  public void shuffleKnownBrokers(List<Node> brokers) {
    List<Node> shuffled = new ArrayList<>(brokers);
    Collections.shuffle(shuffled);
    setKnownBrokers(shuffled);
  }

  /** Makes this client expect {@code clusterId} in place of the id in its {@link ClusterView}. */
  public void expectClusterId(String clusterId) {
    savedClusterId = clusterId;
  }

  /** Makes the current or the next {@link #pollNetwork} return at once. Thread-safe. */
  public void wakeUp() {
    networkClient.wakeup();
  }

  /** Makes all current and later blocking calls fail at once. Thread-safe. */
  public void abortRequests() {
    isAborted = true;
    networkClient.wakeup();
  }

  @Override
  public void close() {
    networkClient.close();
    metrics.close();
  }

  /**
   * Ends the current use. Returns the cluster of all connections, or null if no other user may get
   * this client. Only the metadata requests that a look-up has not awaited may be left for that
   * user.
   */
  @Nullable String endUse() {
    boolean hasOtherRequests =
        connectionsByAddress.values().stream()
            .flatMap(
                each -> Stream.concat(each.sentRequests.stream(), each.unsentRequests.stream()))
            .anyMatch(
                pending -> receivePool.hasTarget() || pending.request.apiKey() != ApiKeys.METADATA);
    if (hasOtherRequests || verifiedClusterIds.size() != 1) return null;
    releaseReceiveBuffers();
    receivePool.setTarget(MemoryPool.NONE);
    isAborted = false;
    return verifiedClusterIds.iterator().next();
  }

  /**
   * Passes this client to a user of {@code nextLocation}, which has the same servers and expects
   * the cluster of {@link #endUse}. Returns false if its properties have changed.
   */
  boolean tryReassign(KafkaLocation nextLocation) throws IOException {
    location = nextLocation;
    savedClusterId = null;
    for (Connection connection : connectionsByAddress.values())
      connection.isInherited =
          connection.wasOpened && !networkClient.connectionFailed(connection.node);
    return channelBuilder.hasCurrentProperties();
  }

  /** See {@link ClientCredentials#isTransferable}. */
  boolean isTransferable() {
    return channelBuilder.hasTransferableCredentials();
  }

  KafkaLocation getLocation() {
    return location;
  }

  /** Returns the broker whose response to a request for any broker was used last. */
  Node getPreferredBroker() {
    return Objects.requireNonNull(preferredBroker);
  }

  /**
   * Returns the preferred broker, the other known brokers, the other bootstrap servers, which may
   * be fenced, and last the brokers that other clients have discovered, which may be outdated.
   */
  private List<Node> listCandidateBrokers() {
    Map<String, Node> brokersByAddress = new LinkedHashMap<>();
    if (preferredBroker != null) {
      brokersByAddress.put(formatAddress(preferredBroker), preferredBroker);
    }
    knownBrokers.forEach(broker -> brokersByAddress.putIfAbsent(formatAddress(broker), broker));
    for (InetSocketAddress server : location.servers()) {
      Node broker = new Node(-1, server.getHostString(), server.getPort());
      brokersByAddress.putIfAbsent(formatAddress(broker), broker);
    }
    for (Node broker : location.cluster().listBrokers()) {
      brokersByAddress.putIfAbsent(formatAddress(broker), broker);
    }
    return List.copyOf(brokersByAddress.values());
  }

  List<Node> listOtherBrokers(Node broker) {
    return listCandidateBrokers().stream()
        .filter(other -> !formatAddress(other).equals(formatAddress(broker)))
        .toList();
  }

  void recordAnswer(Node broker, AbstractResponse response) {
    preferredBroker = broker;
    if (response instanceof MetadataResponse metadata && !metadata.brokers().isEmpty()) {
      knownBrokers = List.copyOf(metadata.brokers());
      location.cluster().recordBrokers(getClusterId(metadata), knownBrokers);
    }
  }

  /** Returns the empty string for a service that reports no id. */
  public static String getClusterId(MetadataResponse metadata) {
    return Objects.requireNonNullElse(metadata.clusterId(), "");
  }

  private Connection getConnection(Node broker) {
    return connectionsByAddress.computeIfAbsent(
        formatAddress(broker),
        _ -> new Connection(new Node(connectionsByAddress.size(), broker.host(), broker.port())));
  }

  private void pollOnce(long waitMillis) throws IOException {
    try {
      networkClient.poll(Math.max(0, waitMillis), TIME.milliseconds());
    } catch (RuntimeException exception) {
      // A response could not be parsed, so no connection's request order can be trusted.
      IOException failure =
          new IOException("Invalid response from " + location + ": " + exception, exception);
      for (Connection connection : connectionsByAddress.values()) {
        closeConnection(connection, failure);
      }
      throw failure;
    }
    lastPollMillis = TIME.milliseconds();
    if (receivePool.hasTarget()) {
      selector.completedReceives().forEach(receive -> receiveBuffers.add(receive.payload()));
    }
    selector.clearCompletedReceives();
    long byteCount = 0;
    for (Connection connection : connectionsByAddress.values()) {
      recordPartialTransfer(connection);
      // A response shows that its request has left the queue, whatever the last sample was.
      if (!connection.sentRequests.isEmpty()) byteCount += connection.sendQueue.getQueuedBytes();
    }
    queuedByteCount = byteCount;
  }

  private void recordPartialTransfer(Connection connection) {
    KafkaChannel channel = selector.channel(connection.node.idString());
    NetworkReceive receive = channel == null ? null : channel.currentReceive();
    int byteCount = receive == null ? 0 : receive.bytesRead();
    if (channel != null
        && !connection.sentRequests.isEmpty()
        && (byteCount > connection.receivedByteCount
            || connection.sendQueue.pollProgress(channel, lastPollMillis)))
      connection.restartTimeouts(lastPollMillis);
    connection.receivedByteCount = byteCount;
  }

  /** Replaces the library's timeout, which also ends a response that is still arriving. */
  private void expireSentRequests() throws IOException {
    for (Connection connection : connectionsByAddress.values()) {
      if (connection.sentRequests.stream()
          .noneMatch(pending -> connection.computeDeadlineMillis(pending) <= lastPollMillis))
        continue;
      IOException failure = createTimeout(connection.node);
      connection.sentRequests.forEach(pending -> pending.setFailure(failure));
      closeConnection(connection, failure);
      pollOnce(0); // Completes the requests in flight, whose failure would also fail later ones.
    }
  }

  /** Replaces the library's limit, which closes one connection in each poll, and after its use. */
  private void closeIfIdle(Connection connection) {
    long nowMillis = TIME.milliseconds();
    if (nowMillis - connection.lastResponseMillis > maxIdleMillis
        && connection.sentRequests.isEmpty()
        && connection.verifiedConnectionCount == countConnections(connection.node)
        && networkClient.isReady(connection.node, nowMillis))
      networkClient.disconnect(connection.node.idString());
  }

  /** Returns the milliseconds after which {@code connection} must be checked again. */
  private long sendUnsentRequests(Connection connection) {
    Node node = connection.node;
    while (!connection.unsentRequests.isEmpty()) {
      PendingResponse<?> pending = connection.unsentRequests.element();
      long nowMillis = TIME.milliseconds();
      long throttleMillis = networkClient.throttleDelayMs(node, nowMillis);
      if (throttleMillis > 0) {
        connection.unsentRequests.forEach(
            request -> request.restartTimeout(nowMillis + throttleMillis));
        return throttleMillis;
      }
      long remainingMillis = pending.getDeadlineMillis() - nowMillis;
      if (remainingMillis <= 0) {
        closeConnection(connection, createTimeout(node));
        break;
      }
      if (!connection.wasOpened || networkClient.connectionFailed(node)) {
        long backoffMillis =
            location.cluster().loginBackoff.reserveAttempt(formatAddress(node), nowMillis);
        connection.isInBackoff = backoffMillis > 0;
        if (connection.isInBackoff) return Math.min(backoffMillis, remainingMillis);
        connection.lastResponseMillis = nowMillis;
        connection.isInherited = false;
      }
      connection.wasOpened = true;
      if (networkClient.connectionFailed(node))
        connection.earlierRefusal = networkClient.authenticationException(node);
      if (networkClient.ready(node, nowMillis)) {
        // A write needs its whole timeout, so a query first shows that the connection is alive.
        if ((pending.request.apiKey() != ApiKeys.METADATA
                && connection.verifiedConnectionCount != countConnections(node))
            || (pending.request.apiKey() == ApiKeys.PRODUCE && connection.isInherited)) {
          if (!connection.sentRequests.isEmpty()) return remainingMillis;
          connection.unsentRequests.addFirst(pending.createClusterIdQuery());
          continue;
        }
        connection.sentRequests.add(connection.unsentRequests.remove());
        connection.sendQueue.recordRequest(nowMillis, pending.request.apiKey() == ApiKeys.PRODUCE);
        networkClient.send(
            networkClient.newClientRequest(
                node.idString(),
                pending.request,
                nowMillis,
                true,
                /* requestTimeoutMs= */ Integer.MAX_VALUE,
                response -> completeRequest(connection, pending, response)),
            nowMillis);
      } else if (networkClient.connectionFailed(node)) {
        failUnsentRequests(connection, createConnectionFailure(connection));
      } else {
        return remainingMillis;
      }
    }
    return Long.MAX_VALUE;
  }

  private void completeRequest(
      Connection connection, PendingResponse<?> pending, ClientResponse response) {
    completionCount++;
    connection.sentRequests.remove(pending);
    connection.isInherited = false;
    if (pending.isDone()) return; // It has expired.
    if (response.hasResponse()) {
      connection.lastResponseMillis = TIME.milliseconds();
      if (response.responseBody() instanceof MetadataResponse metadata
          && !verifyClusterId(connection, pending, getClusterId(metadata))) return;
      pending.setResponse(response.responseBody());
      if (TIMELINE.isTraceEnabled()) {
        TIMELINE.trace(
            "broker_request method={} server={} ms={}",
            pending.request.apiKey(),
            formatAddress(connection.node),
            response.requestLatencyMs());
      }
      connection.receivedByteCount = 0;
      long nowMillis = TIME.milliseconds();
      connection.restartTimeouts(
          nowMillis + networkClient.throttleDelayMs(connection.node, nowMillis));
      return;
    }
    Exception failure;
    if (response.versionMismatch() != null) {
      failure =
          new JobHaltedException(
              "The Kafka broker at %s is not supported: %s"
                  .formatted(
                      formatAddress(connection.node), response.versionMismatch().getMessage()),
              response.versionMismatch());
    } else {
      failure =
          response.wasTimedOut()
              ? createTimeout(connection.node)
              : createConnectionFailure(connection);
    }
    pending.setFailure(failure);
    failUnsentRequests(connection, failure);
  }

  /** Returns whether {@code clusterId} is the expected one, and otherwise fails the requests. */
  private boolean verifyClusterId(
      Connection connection, PendingResponse<?> pending, String clusterId) {
    String expectedId =
        savedClusterId != null ? savedClusterId : location.cluster().pinIfAbsent(clusterId);
    if (clusterId.equals(expectedId)) {
      verifiedClusterIds.add(clusterId);
      long connectionCount = countConnections(connection.node);
      if (connection.verifiedConnectionCount != connectionCount)
        location.cluster().loginBackoff.recordLogin(formatAddress(connection.node));
      connection.verifiedConnectionCount = connectionCount;
      return true;
    }
    connection.verifiedConnectionCount = -1;
    String address = formatAddress(connection.node);
    location.cluster().forgetForeignAddress(address, clusterId);
    IOException failure = new ForeignClusterException(address, clusterId, expectedId);
    pending.setFailure(failure);
    failUnsentRequests(connection, failure);
    return false;
  }

  private void closeConnection(Connection connection, IOException failure) {
    if (connection.wasOpened) { // The library throws for a node that it has never seen.
      networkClient.disconnect(connection.node.idString());
    }
    failUnsentRequests(connection, failure);
  }

  private void failUnsentRequests(Connection connection, Exception failure) {
    completionCount += connection.unsentRequests.size();
    connection.unsentRequests.forEach(pending -> pending.setFailure(failure));
    connection.unsentRequests.clear();
  }

  private Exception createConnectionFailure(Connection connection) {
    Node node = connection.node;
    AuthenticationException cause = networkClient.authenticationException(node);
    if (cause == null || cause.equals(connection.earlierRefusal)) {
      return new IOException("the connection to " + formatAddress(node) + " failed");
    }
    location
        .cluster()
        .loginBackoff
        .recordRefusal(formatAddress(node), backoffLimits, TIME.milliseconds());
    return LoginFailures.translateFailure(
        formatAddress(node), cause, () -> channelBuilder.renewCredentials(node.idString(), cause));
  }

  private static IOException createTimeout(Node node) {
    return new IOException("the request to " + formatAddress(node) + " timed out");
  }

  /** Returns {@code HOST:PORT}. */
  public static String formatAddress(Node node) {
    return KafkaLocation.formatAddress(node.host(), node.port());
  }
}
