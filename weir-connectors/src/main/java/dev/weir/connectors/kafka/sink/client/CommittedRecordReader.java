package dev.weir.connectors.kafka.sink.client;

import dev.weir.connectors.kafka.NativeCodecs;
import dev.weir.connectors.kafka.PendingResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Reads offsets and a few records as a {@code read_committed} consumer sees them. */
public final class CommittedRecordReader {
  /** A transaction's last batch is followed by its marker, which the coordinator may repeat. */
  private static final int TAIL_OFFSET_COUNT = 8;

  /** The last version that identifies topics by name. */
  private static final short MAX_FETCH_VERSION = 12;

  private static final int MAX_FETCH_BYTES = 1 << 20;
  private static final int MAX_FETCHED_PARTITION_COUNT = 64;
  private static final int MAX_FETCH_WAIT_MILLIS = 500;

  /** The size of a control batch with a transaction marker. */
  private static final int MARKER_BYTES = 78;

  /** A condition on a batch; {@code isVisible} says whether a consumer returns its records. */
  @FunctionalInterface
  public interface BatchMatcher {
    boolean matchesBatch(RecordBatch batch, boolean isVisible);
  }

  /** The offsets from {@code startOffset} up to, but excluding, {@code endOffset}. */
  public record OffsetRange(long startOffset, long endOffset) {
    /** Returns the last {@code offsetCount} offsets, or all if there are fewer. */
    OffsetRange getTail(long offsetCount) {
      return new OffsetRange(Math.max(startOffset, endOffset - offsetCount), endOffset);
    }
  }

  /** The producer of a batch, and the offset that follows the batch. */
  public record BatchEnd(ProducerIdentity producer, long nextOffset) {}

  /** The results of {@link #readStartOffsets}, {@link #readLogEnds} and {@link #readMarkers}. */
  public record EndsAndMarkers(
      Map<TopicPartition, Long> startOffsets,
      Map<TopicPartition, ListOffsetsPartitionResponse> ends,
      Map<TopicPartition, RecordBatch> markers) {}

  private final RetryingClient client;

  public CommittedRecordReader(RetryingClient client) {
    this.client = client;
  }

  public long readStartOffset(TopicPartition partition) throws IOException {
    return Objects.requireNonNull(readStartOffsets(List.of(partition)).get(partition));
  }

  public Map<TopicPartition, Long> readStartOffsets(List<TopicPartition> partitions)
      throws IOException {
    return getOffsets(
        listOffsets(
            partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED));
  }

  public long readEndOffset(TopicPartition partition, IsolationLevel isolation) throws IOException {
    return Objects.requireNonNull(readEndOffsets(List.of(partition), isolation).get(partition));
  }

  /** Returns last stable offsets for {@code READ_COMMITTED}, and high watermarks otherwise. */
  public Map<TopicPartition, Long> readEndOffsets(
      List<TopicPartition> partitions, IsolationLevel isolation) throws IOException {
    return getOffsets(listOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP, isolation));
  }

  private static Map<TopicPartition, Long> getOffsets(
      Map<TopicPartition, ListOffsetsPartitionResponse> results) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    results.forEach((partition, result) -> offsets.put(partition, result.offset()));
    return offsets;
  }

  /** Returns when no partition has an open transaction before its entry in {@code minOffsets}. */
  public void awaitStableOffsets(Map<TopicPartition, Long> minOffsets) throws IOException {
    Map<TopicPartition, Long> pendingOffsets = new HashMap<>(minOffsets);
    client.executeWithRetries(
        "confirm a commit",
        () -> {
          Map<TopicPartition, Long> offsets =
              readEndOffsets(List.copyOf(pendingOffsets.keySet()), IsolationLevel.READ_COMMITTED);
          pendingOffsets
              .entrySet()
              .removeIf(
                  entry -> Objects.requireNonNull(offsets.get(entry.getKey())) >= entry.getValue());
          if (pendingOffsets.isEmpty()) return offsets;
          throw new ConcurrentTransactionsException(
              "a transaction is open in " + pendingOffsets.keySet().iterator().next());
        });
  }

  /** Returns each partition's high watermark and current leader epoch. */
  public Map<TopicPartition, ListOffsetsPartitionResponse> readLogEnds(
      List<TopicPartition> partitions) throws IOException {
    return listOffsets(
        partitions, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
  }

  /**
   * Returns the transaction marker at each of {@code offsets}, with one request to each broker. It
   * omits the partitions that have another batch there, none, or an error.
   *
   * @param awaitsMarkers whether a broker waits briefly until all of its partitions have ended the
   *     transactions before {@code offsets}. The partitions that have not are omitted.
   */
  public Map<TopicPartition, RecordBatch> readMarkers(
      Map<TopicPartition, Long> offsets, boolean awaitsMarkers) throws IOException {
    return client.executeWithRetries(
        "read transaction markers",
        () -> receiveMarkers(requestMarkers(offsets, awaitsMarkers), awaitsMarkers));
  }

  /** Reads all of its result in one round trip, without a wait. */
  public EndsAndMarkers readEndsAndMarkers(
      List<TopicPartition> partitions, Map<TopicPartition, Long> markerOffsets) throws IOException {
    return client.executeWithRetries(
        "list the offsets and read the transaction markers of the output",
        () -> {
          var starts =
              requestOffsets(
                  partitions,
                  ListOffsetsRequest.EARLIEST_TIMESTAMP,
                  IsolationLevel.READ_UNCOMMITTED);
          var ends =
              requestOffsets(
                  partitions, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
          var markers = requestMarkers(markerOffsets, /* awaitsMarkers= */ false);
          return new EndsAndMarkers(
              getOffsets(receiveOffsets(starts)),
              receiveOffsets(ends),
              receiveMarkers(markers, /* needsStableOffset= */ false));
        });
  }

  /** A broker would not delay a {@code READ_COMMITTED} fetch beyond the last stable offset. */
  private List<PendingResponse<FetchResponse>> requestMarkers(
      Map<TopicPartition, Long> offsets, boolean awaitsMarkers) throws IOException {
    return client.sendToLeaders(
        offsets.keySet(),
        group ->
            FetchRequest.Builder.forConsumer(
                MAX_FETCH_VERSION,
                awaitsMarkers ? MAX_FETCH_WAIT_MILLIS : 0,
                awaitsMarkers ? group.size() * MARKER_BYTES : 0,
                createPositions(group, offsets, 2 * MARKER_BYTES)),
        FetchResponse.class);
  }

  private Map<TopicPartition, RecordBatch> receiveMarkers(
      List<PendingResponse<FetchResponse>> requests, boolean needsStableOffset) throws IOException {
    Map<TopicPartition, RecordBatch> markers = new HashMap<>();
    for (FetchResponse response : client.awaitResponses(requests)) {
      for (var fetched : response.responseData(Map.of(), MAX_FETCH_VERSION).entrySet()) {
        var batches = FetchResponse.recordsOrFail(fetched.getValue()).batchIterator();
        if (batches.hasNext()
            && batches.peek().isControlBatch()
            && (!needsStableOffset
                || fetched.getValue().lastStableOffset() >= batches.peek().nextOffset())) {
          markers.put(fetched.getKey(), batches.next());
        }
      }
    }
    return markers;
  }

  /** Compaction can leave a control batch without its marker. */
  public static boolean isMarker(RecordBatch batch, ControlRecordType type) {
    return batch.isControlBatch()
        && batch.iterator().hasNext()
        && ControlRecordType.parse(batch.iterator().next().key()) == type;
  }

  /** Returns the batch at {@code offset}, whatever its transaction's state. */
  public RecordBatch readUncommittedBatch(TopicPartition partition, long offset)
      throws IOException {
    return FetchResponse.recordsOrFail(
            Objects.requireNonNull(
                fetchBatches(Map.of(partition, offset), IsolationLevel.READ_UNCOMMITTED)
                    .get(partition)))
        .batchIterator()
        .next();
  }

  /**
   * Returns for each partition the last batch of a committed transaction that {@code filter}
   * accepts, before its entry in {@code endOffsets}. It reads all partitions at the same time, and
   * does not wait for open transactions.
   */
  public Map<TopicPartition, BatchEnd> findLastCommittedBatches(
      Map<TopicPartition, Long> endOffsets, Predicate<RecordBatch> filter) throws IOException {
    Map<TopicPartition, OffsetRange> logRanges = new HashMap<>();
    readStartOffsets(
            endOffsets.entrySet().stream()
                .filter(end -> end.getValue() > 0)
                .map(Map.Entry::getKey)
                .toList())
        .forEach(
            (partition, startOffset) ->
                logRanges.put(
                    partition,
                    new OffsetRange(
                        startOffset, Objects.requireNonNull(endOffsets.get(partition)))));
    Map<TopicPartition, BatchEnd> lastBatches = new HashMap<>();
    for (long offsetCount = TAIL_OFFSET_COUNT; !logRanges.isEmpty(); offsetCount *= 4) {
      Map<TopicPartition, OffsetRange> tails = new HashMap<>();
      Map<TopicPartition, BatchMatcher> trackers = new HashMap<>();
      for (var log : logRanges.entrySet()) {
        tails.put(log.getKey(), log.getValue().getTail(offsetCount));
        trackers.put(
            log.getKey(), createCommitTracker(filter, end -> lastBatches.put(log.getKey(), end)));
      }
      var _ =
          findBatches(
              tails,
              IsolationLevel.READ_UNCOMMITTED,
              partition -> Objects.requireNonNull(trackers.get(partition)));
      logRanges.entrySet().removeAll(tails.entrySet());
      logRanges.keySet().removeAll(lastBatches.keySet());
    }
    return lastBatches;
  }

  /** Matches no batch, and passes the end of each committed transaction to {@code endHandler}. */
  private static BatchMatcher createCommitTracker(
      Predicate<RecordBatch> filter, Consumer<BatchEnd> endHandler) {
    Map<Long, BatchEnd> openEndsByProducerId = new HashMap<>();
    return (batch, _) -> {
      BatchEnd end = openEndsByProducerId.remove(batch.producerId());
      if (!batch.isControlBatch() && filter.test(batch)) {
        openEndsByProducerId.put(
            batch.producerId(),
            new BatchEnd(ProducerIdentity.readIdentity(batch), batch.nextOffset()));
      } else if (end != null && isMarker(batch, ControlRecordType.COMMIT)) {
        endHandler.accept(end);
      }
      return false;
    };
  }

  /** Is like {@link #findBatch}, but returns every batch that {@code matcher} accepts. */
  public List<RecordBatch> listBatches(
      TopicPartition partition,
      long startOffset,
      long endOffset,
      IsolationLevel isolation,
      BatchMatcher matcher)
      throws IOException {
    List<RecordBatch> batches = new ArrayList<>();
    var _ =
        findBatch(
            partition,
            startOffset,
            endOffset,
            isolation,
            (batch, isVisible) -> {
              if (matcher.matchesBatch(batch, isVisible)) batches.add(batch);
              return false;
            });
    return batches;
  }

  /**
   * Returns the first batch that {@code matcher} accepts, of those that overlap {@code startOffset}
   * up to, but excluding, {@code endOffset}. With {@code READ_COMMITTED} it waits for open
   * transactions in that range to end.
   */
  public Optional<RecordBatch> findBatch(
      TopicPartition partition,
      long startOffset,
      long endOffset,
      IsolationLevel isolation,
      BatchMatcher matcher)
      throws IOException {
    return Optional.ofNullable(
        findBatches(
                Map.of(partition, new OffsetRange(startOffset, endOffset)), isolation, _ -> matcher)
            .get(partition));
  }

  /** Is like {@link #findBatch} for several partitions, which it reads at the same time. */
  public Map<TopicPartition, RecordBatch> findBatches(
      Map<TopicPartition, OffsetRange> ranges,
      IsolationLevel isolation,
      Function<TopicPartition, BatchMatcher> matchers)
      throws IOException {
    Map<TopicPartition, RecordBatch> matches = new HashMap<>();
    Map<TopicPartition, OffsetRange> unreadRanges = new LinkedHashMap<>(ranges);
    while (true) {
      unreadRanges.values().removeIf(range -> range.startOffset() >= range.endOffset());
      unreadRanges.keySet().removeAll(matches.keySet());
      if (unreadRanges.isEmpty()) return matches;
      Map<TopicPartition, Long> offsets =
          unreadRanges.entrySet().stream()
              .limit(MAX_FETCHED_PARTITION_COUNT)
              .collect(
                  Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().startOffset()));
      for (var fetched : fetchBatches(offsets, isolation).entrySet()) {
        TopicPartition partition = fetched.getKey();
        long endOffset = Objects.requireNonNull(ranges.get(partition)).endOffset();
        long nextOffset = 0;
        for (RecordBatch batch : FetchResponse.recordsOrFail(fetched.getValue()).batches()) {
          nextOffset = batch.nextOffset();
        }
        unreadRanges.put(partition, new OffsetRange(nextOffset, endOffset));
        findFetchedBatch(fetched.getValue(), endOffset, matchers.apply(partition))
            .ifPresent(batch -> matches.put(partition, batch));
      }
    }
  }

  private static Optional<RecordBatch> findFetchedBatch(
      FetchResponseData.PartitionData fetched, long endOffset, BatchMatcher matcher) {
    List<AbortedTransaction> abortedTransactions =
        new ArrayList<>(Objects.requireNonNullElse(fetched.abortedTransactions(), List.of()));
    for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
      if (batch.baseOffset() >= endOffset) break;
      batch.ensureValid();
      if (batch.isControlBatch()) {
        abortedTransactions.removeIf(transaction -> isInTransaction(batch, transaction));
      }
      boolean isAborted =
          batch.isTransactional()
              && abortedTransactions.stream()
                  .anyMatch(transaction -> isInTransaction(batch, transaction));
      if (matcher.matchesBatch(batch, !batch.isControlBatch() && !isAborted)) {
        return Optional.of(batch);
      }
    }
    return Optional.empty();
  }

  /** Valid until the transaction's marker, which is the producer's next control batch. */
  private static boolean isInTransaction(RecordBatch batch, AbortedTransaction transaction) {
    return transaction.producerId() == batch.producerId()
        && transaction.firstOffset() <= batch.baseOffset();
  }

  /** Returns the partitions that have a batch to read, of which there is at least one. */
  private Map<TopicPartition, FetchResponseData.PartitionData> fetchBatches(
      Map<TopicPartition, Long> offsets, IsolationLevel isolation) throws IOException {
    Map.Entry<TopicPartition, Long> first = offsets.entrySet().iterator().next();
    Map<TopicPartition, FetchResponseData.PartitionData> fetchedByPartition =
        client.executeWithRetries(
            "read %s at offset %d".formatted(first.getKey(), first.getValue()),
            () -> {
              Map<TopicPartition, FetchResponseData.PartitionData> results = new HashMap<>();
              for (FetchResponse response :
                  client.executeOnLeaders(
                      offsets.keySet(),
                      group ->
                          FetchRequest.Builder.forConsumer(
                                  MAX_FETCH_VERSION,
                                  MAX_FETCH_WAIT_MILLIS,
                                  1,
                                  createPositions(group, offsets, MAX_FETCH_BYTES))
                              .isolationLevel(isolation),
                      FetchResponse.class)) {
                KafkaErrors.checkResponse(response);
                results.putAll(response.responseData(Map.of(), MAX_FETCH_VERSION));
              }
              results
                  .values()
                  .removeIf(
                      fetched -> !FetchResponse.recordsOrFail(fetched).batchIterator().hasNext());
              if (results.isEmpty()) throw new IOException("a transaction is open there");
              return results;
            });
    for (Map.Entry<TopicPartition, FetchResponseData.PartitionData> fetched :
        fetchedByPartition.entrySet()) {
      NativeCodecs.PROCESS.loadCodecs(
          fetched.getKey().topic(), FetchResponse.recordsOrFail(fetched.getValue()).batches());
    }
    return fetchedByPartition;
  }

  private Map<TopicPartition, FetchRequest.PartitionData> createPositions(
      List<TopicPartition> partitions, Map<TopicPartition, Long> offsets, int maxBytes) {
    Map<TopicPartition, FetchRequest.PartitionData> positions = new HashMap<>();
    for (TopicPartition partition : partitions) {
      positions.put(
          partition,
          new FetchRequest.PartitionData(
              Uuid.ZERO_UUID,
              Objects.requireNonNull(offsets.get(partition)),
              FetchRequest.INVALID_LOG_START_OFFSET,
              maxBytes,
              Optional.of(client.getLeaderEpoch(partition))));
    }
    return positions;
  }

  private Map<TopicPartition, ListOffsetsPartitionResponse> listOffsets(
      List<TopicPartition> partitions, long timestamp, IsolationLevel isolation)
      throws IOException {
    if (partitions.isEmpty()) return Map.of();
    return client.executeWithRetries(
        "list the offsets of " + partitions.getFirst().topic(),
        () -> receiveOffsets(requestOffsets(partitions, timestamp, isolation)));
  }

  private List<PendingResponse<ListOffsetsResponse>> requestOffsets(
      List<TopicPartition> partitions, long timestamp, IsolationLevel isolation)
      throws IOException {
    return client.sendToLeaders(
        partitions,
        group -> createOffsetQuery(group, timestamp, isolation),
        ListOffsetsResponse.class);
  }

  private Map<TopicPartition, ListOffsetsPartitionResponse> receiveOffsets(
      List<PendingResponse<ListOffsetsResponse>> requests) throws IOException {
    Map<TopicPartition, ListOffsetsPartitionResponse> offsets = new HashMap<>();
    for (ListOffsetsResponse response : client.awaitResponses(requests)) {
      KafkaErrors.checkResponse(response);
      for (var topic : response.topics()) {
        for (var result : topic.partitions()) {
          offsets.put(new TopicPartition(topic.name(), result.partitionIndex()), result);
        }
      }
    }
    return offsets;
  }

  private ListOffsetsRequest.Builder createOffsetQuery(
      List<TopicPartition> partitions, long timestamp, IsolationLevel isolation) {
    Map<TopicPartition, ListOffsetsPartition> queries = new HashMap<>();
    for (TopicPartition partition : partitions) {
      queries.put(
          partition,
          new ListOffsetsPartition()
              .setPartitionIndex(partition.partition())
              .setCurrentLeaderEpoch(client.getLeaderEpoch(partition))
              .setTimestamp(timestamp));
    }
    return ListOffsetsRequest.Builder.forConsumer(false, isolation)
        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(queries));
  }
}
