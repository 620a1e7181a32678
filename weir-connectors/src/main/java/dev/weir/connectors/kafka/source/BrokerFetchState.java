package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.PendingResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Decides when the {@link DirectFetcher} asks one leader, and for what. One fetch is in flight. */
final class BrokerFetchState {
  static final int MAX_RESPONSE_RECORD_BYTES = 4 << 20;

  private static final int MIN_RESPONSE_RECORD_BYTES = 64 << 10;
  private static final int MIN_THROTTLED_RECORD_BYTES = 1 << 10;

  /** The first version that names topics by id. */
  private static final short MIN_FETCH_VERSION = 13;

  /** Long polls. The live one is short, because a silent leader is noticed only after its end. */
  private static final int LIVE_POLL_MILLIS = 500;

  private static final int IDLE_POLL_MILLIS = 4_000;

  /**
   * The wait of a fetch that asks for no minimum of bytes, which only a read from tiered storage
   * uses. Kafka 3.6 and 3.7 cancel such a read when the request's wait ends.
   */
  private static final int REMOTE_READ_MILLIS = 8_000;

  private static final long OVERDUE_MILLIS = 2_000;
  private static final long OVERDUE_REPEAT_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 10_000;

  final Node node;

  /** Least recently served first, because the broker fills a response in request order. */
  private final List<PartitionFetchState> partitions = new ArrayList<>();

  /** The partitions for which the response of {@link #pending} is still expected and valid. */
  private final Map<Integer, PartitionFetchState> requestedPartitions = new HashMap<>();

  private @Nullable PendingResponse<FetchResponse> pending;
  private long sendMillis;
  private long overdueMillis;

  /**
   * Shrinks while responses are overdue, so that they arrive in time on a slow link, and while they
   * are throttled: a broker sends no record of a response that exceeds the rest of a quota.
   */
  private int responseRecordBytes = MAX_RESPONSE_RECORD_BYTES;

  /** Whether the last response had no records, so that an immediate repeat would be a busy loop. */
  private boolean wasEmpty;

  BrokerFetchState(Node node) {
    this.node = node;
  }

  void addPartition(PartitionFetchState partition) {
    partitions.add(partition);
    wasEmpty = false;
  }

  void removePartition(PartitionFetchState partition) {
    partitions.remove(partition);
    requestedPartitions.remove(partition.position.getPartition());
  }

  /** Sends a fetch if one is due, and returns the time at which this broker next needs a check. */
  long sendFetchIfDue(BrokerClient client, FetchSchedule schedule, long nowMillis) {
    if (pending != null) {
      return pending.isDone() ? nowMillis : overdueMillis;
    }
    List<PartitionFetchState> fetchablePartitions = new ArrayList<>();
    boolean hasBacklog = false;
    for (PartitionFetchState partition : partitions) {
      if (partition.isFetchable()) {
        fetchablePartitions.add(partition);
        hasBacklog |= partition.queue.hasBacklog();
      }
    }
    if (fetchablePartitions.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (!hasBacklog || wasEmpty) {
      long dueMillis = schedule.computeDueMillis(sendMillis);
      if (nowMillis < dueMillis) return dueMillis;
    }
    // A long poll delays all later requests to its broker, so it must leave out no partition.
    int longPollMillis = 0;
    if (!hasBacklog && fetchablePartitions.size() == partitions.size()) {
      longPollMillis = wasEmpty ? IDLE_POLL_MILLIS : LIVE_POLL_MILLIS;
    }
    pending =
        client.sendRequest(
            node,
            createRequest(fetchablePartitions, longPollMillis),
            FetchResponse.class,
            Duration.ofMillis(longPollMillis + TIMEOUT_MILLIS));
    sendMillis = nowMillis;
    schedule.recordFetch(nowMillis, hasBacklog);
    overdueMillis = nowMillis + longPollMillis + OVERDUE_MILLIS;
    return overdueMillis;
  }

  /**
   * Returns whether the pending fetch is overdue and not arriving; it does so again at intervals.
   */
  boolean pollOverdue(long nowMillis) {
    if (pending == null || pending.isDone() || nowMillis < overdueMillis) {
      return false;
    }
    overdueMillis = nowMillis + OVERDUE_REPEAT_MILLIS;
    shrinkResponses(MIN_RESPONSE_RECORD_BYTES);
    return nowMillis - pending.getProgressMillis() >= OVERDUE_MILLIS;
  }

  /** Returns the pending fetch and forgets it, if it is done. */
  @Nullable PendingResponse<FetchResponse> pollCompletedFetch() {
    PendingResponse<FetchResponse> fetch = pending;
    if (fetch == null || !fetch.isDone()) {
      return null;
    }
    pending = null;
    return fetch;
  }

  /** Returns a live view of the partitions whose results are outstanding. */
  Collection<PartitionFetchState> getRequestedPartitions() {
    return requestedPartitions.values();
  }

  @Nullable PartitionFetchState removeRequestedPartition(int partition) {
    return requestedPartitions.remove(partition);
  }

  void recordThrottledResponse() {
    shrinkResponses(MIN_THROTTLED_RECORD_BYTES);
  }

  private void shrinkResponses(int minBytes) {
    responseRecordBytes =
        Math.min(responseRecordBytes, Math.max(minBytes, responseRecordBytes / 4));
  }

  void recordResponse(List<PartitionFetchState> servedPartitions) {
    wasEmpty = servedPartitions.isEmpty();
    responseRecordBytes = Math.min(MAX_RESPONSE_RECORD_BYTES, 2 * responseRecordBytes);
    partitions.removeAll(servedPartitions);
    for (PartitionFetchState partition : servedPartitions) {
      if (!partition.position.isFinished()) {
        partitions.add(partition);
      }
    }
  }

  FetchRequest.Builder createRequest(
      List<PartitionFetchState> fetchablePartitions, int longPollMillis) {
    Map<TopicPartition, FetchRequest.PartitionData> queries = new LinkedHashMap<>();
    for (PartitionFetchState partition : fetchablePartitions) {
      ReadPosition position = partition.position;
      requestedPartitions.put(position.getPartition(), partition);
      queries.put(
          new TopicPartition(position.getTopicName(), position.getPartition()),
          partition.createQuery());
    }
    return new FetchRequest.Builder(
            MIN_FETCH_VERSION,
            ApiKeys.FETCH.latestVersion(false),
            FetchRequest.CONSUMER_REPLICA_ID,
            /* replicaEpoch= */ -1,
            /* maxWait= */ longPollMillis > 0 ? longPollMillis : REMOTE_READ_MILLIS,
            /* minBytes= */ longPollMillis > 0 ? 1 : 0,
            queries)
        .isolationLevel(IsolationLevel.READ_COMMITTED)
        .setMaxBytes(responseRecordBytes);
  }
}
