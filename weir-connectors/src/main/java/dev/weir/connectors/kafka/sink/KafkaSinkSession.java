package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.sink.chunk.BatchBuilder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.EndsAndMarkers;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.client.TopicSync;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitFields;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowLossDetector;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import dev.weir.connectors.kafka.sink.inspection.KeyCountCheck;
import dev.weir.connectors.kafka.sink.inspection.OutputInspector;
import dev.weir.connectors.kafka.sink.inspection.OutputState;
import dev.weir.connectors.kafka.sink.inspection.SlowCommitCheck;
import dev.weir.connectors.kafka.sink.transaction.OtherTransactions;
import dev.weir.connectors.kafka.sink.transaction.TransactionCoordinatorClient;
import dev.weir.connectors.kafka.sink.transaction.TransactionRecovery;
import dev.weir.connectors.kafka.sink.writer.BatchSizeLimit;
import dev.weir.connectors.kafka.sink.writer.DirectWriter;
import dev.weir.connectors.kafka.sink.writer.ProducerTimeoutFactor;
import dev.weir.connectors.kafka.sink.writer.ProducerWriter;
import dev.weir.connectors.kafka.sink.writer.TransactionalWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commit protocol, which is the same for both writers.
 *
 * <p>Opening fences earlier writers and settles their transaction, then checks the job's epoch, and
 * only then reads the last commit record. Any process can fence, a stale one too; it then fails the
 * epoch check, and the current one opens a new session.
 *
 * <p>Invariants: a transaction commits only if its commit record directly follows the last commit
 * that this session knows of. That holds even if the session read from a deposed partition leader.
 * Rows are written only to partitions in which {@code PublicationRule} has found them absent, and
 * committed only while no other producer has an open transaction before their end. After any
 * failure, the session begins and commits nothing.
 */
final class KafkaSinkSession implements SinkSession {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSinkSession.class);
  private static final Shard COMMITS_SHARD = new Shard(OutputTopics.COMMITS, 0);

  /** The offsets that a commit takes: the record and the transaction marker. */
  private static final int OFFSETS_PER_COMMIT = 2;

  static final Duration SYNC_CHECK_PERIOD = Duration.ofSeconds(3);

  private final RetryingClient client;
  private final TransactionCoordinatorClient coordinator;
  private final TransactionalWriter writer;
  private final CommitLog commitLog;
  private final Map<String, OutputTopic> topicsByStream;
  private final RowLossDetector lossDetector;
  private final OutputInspector inspector;
  private final SinkSettings settings;
  private final TransactionTimeoutGuard timeoutGuard;
  private final RequestedCommit requestedCommit;
  private final SessionContext context;
  private final Optional<CommitRecord> lastCommitAtOpening;
  private OutputState state;
  private boolean canBeginTransaction = true;
  private long syncCheckNanos = System.nanoTime();
  private @Nullable Transaction uncommitted;

  private KafkaSinkSession(
      RetryingClient client,
      TransactionCoordinatorClient coordinator,
      TransactionalWriter writer,
      Map<String, OutputTopic> topicsByStream,
      SinkSettings settings,
      TransactionTimeoutGuard timeoutGuard,
      RequestedCommit requestedCommit,
      SessionContext context)
      throws IOException {
    this.client = client;
    this.coordinator = coordinator;
    this.writer = writer;
    this.topicsByStream = topicsByStream;
    this.settings = settings;
    this.timeoutGuard = timeoutGuard;
    this.requestedCommit = requestedCommit;
    this.context = context;
    List<TopicPartition> rowPartitions = OutputTopics.listRowPartitions(topicsByStream);
    commitLog = new CommitLog(client, settings.getCommitsTopicName());
    lossDetector = new RowLossDetector(client, rowPartitions, settings.isSynced());
    inspector =
        new OutputInspector(client, commitLog, rowPartitions, settings.collectStartOffsets());
    state = inspector.readState(context.getJobId(), settings, lossDetector);
    lastCommitAtOpening = state.lastCommit().map(CommitEntry::commit);
    if (lastCommitAtOpening.isPresent()) {
      checkNotReplaced(lastCommitAtOpening.get());
    } else if (!state.hasAbortedCommit()) {
      checkNoRows(settings.selectPrefixPartitions(rowPartitions));
    }
  }

  static KafkaSinkSession openSession(
      SinkSettings flags,
      BatchSizeLimit sizeLimit,
      ProducerTimeoutFactor timeoutFactor,
      TransactionTimeoutGuard timeoutGuard,
      RequestedCommit requestedCommit,
      SessionContext context)
      throws IOException {
    context.checkEpoch(); // A process that is known to be stale need not fence the current one.
    RetryingClient client = RetryingClient.createReusing(flags.location(), flags.clientConfig());
    TransactionalWriter writer = null;
    try {
      Map<String, OutputTopic> topics =
          new OutputTopics(flags, client)
              .describeTopics(context.getStreams(), JobHaltedException::new);
      SinkSettings settings =
          new TopicSync(flags, client, context.getStreams()).enableSync(JobHaltedException::new);
      TransactionCoordinatorClient coordinator =
          new TransactionRecovery(client, settings, OutputTopic.listPartitions(topics.values()))
              .settleTransactions();
      writer = openWriter(settings, client, sizeLimit, timeoutFactor, coordinator, topics, context);
      context.checkEpoch();
      return new KafkaSinkSession(
          client, coordinator, writer, topics, settings, timeoutGuard, requestedCommit, context);
    } catch (IOException | RuntimeException exception) {
      if (writer != null) writer.close();
      client.close();
      throw exception;
    }
  }

  private static TransactionalWriter openWriter(
      SinkSettings settings,
      RetryingClient client,
      BatchSizeLimit sizeLimit,
      ProducerTimeoutFactor timeoutFactor,
      TransactionCoordinatorClient coordinator,
      Map<String, OutputTopic> topics,
      SessionContext context)
      throws IOException {
    return switch (settings.writerType()) {
      case DIRECT -> new DirectWriter(settings, client, coordinator, topics, sizeLimit);
      case PRODUCER ->
          new ProducerWriter(settings, client, coordinator, topics, timeoutFactor, context);
    };
  }

  @Override
  public Optional<CommitRecord> getLastCommit() {
    return lastCommitAtOpening;
  }

  @Override
  public boolean isLastCommitPartial() {
    return state.isLastCommitPartial();
  }

  @Override
  public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException {
    if (!canBeginTransaction) {
      throw new IOException(
          "The Kafka session is closed, or its previous transaction did not complete");
    }
    canBeginTransaction = false;
    checkSyncIfDue();
    timeoutGuard.checkNextTry(
        commit.checkpoint(),
        rowCounts.values().stream().mapToLong(Long::longValue).sum(),
        getTimeout());
    Map<TopicPartition, Long> rowCountsByPartition = new HashMap<>();
    rowCounts.forEach((shard, rowCount) -> rowCountsByPartition.put(getPartition(shard), rowCount));
    OutputState.Plan plan;
    try {
      plan =
          state.planTransaction(
              commit, rowCountsByPartition, context.mayBeCommitted(commit.checkpoint()), settings);
      requestedCommit.checkRecordExists(commit, state);
    } catch (JobHaltedException halt) {
      // A write proves that the last commit record was not read from a deposed leader.
      writer.beginTransaction(List.of(COMMITS_SHARD));
      var _ = writeCommitRecord(commit, Map.of());
      throw halt;
    }
    List<Shard> writtenShards = new ArrayList<>(rowCounts.keySet());
    writtenShards.removeIf(shard -> !plan.missingRowCounts().containsKey(getPartition(shard)));
    boolean isRepair =
        !plan.hasCommitRecord()
            || writtenShards.size() < rowCounts.size()
            || !plan.keyChecks().isEmpty();
    if (plan.hasCommitRecord()) writtenShards.add(COMMITS_SHARD);
    if (isRepair) {
      LOG.warn(
          "Writing checkpoint {} again to {} partitions, in which Kafka has aborted its partly committed transaction",
          commit.checkpoint(),
          writtenShards.size());
    }
    if (!writtenShards.isEmpty()) writer.beginTransaction(writtenShards);
    uncommitted = new Transaction(commit, rowCounts.keySet(), plan, isRepair);
    return uncommitted;
  }

  private Duration getTimeout() {
    return Duration.ofMillis(coordinator.getTimeoutMillis());
  }

  @Override
  public void close() {
    canBeginTransaction = false;
    if (uncommitted != null)
      timeoutGuard.recordFailure(
          uncommitted.commit.checkpoint(), uncommitted.measureWriteTime(), getTimeout());
    uncommitted = null;
    writer.close();
    client.close();
  }

  private void checkNotReplaced(CommitRecord last) throws FencedException {
    if (last.jobId().equals(context.getJobId()) && last.epoch() > context.getEpoch()) {
      throw new FencedException(
          "A session of epoch %d cannot publish, because epoch %d has published checkpoint %d"
              .formatted(context.getEpoch(), last.epoch(), last.checkpoint()));
    }
  }

  /** Refuses an output with records to which the job has never attempted a commit. */
  private void checkNoRows(List<TopicPartition> rowPartitions) throws IOException {
    Optional<TopicPartition> partitionWithRows = commitLog.findPartitionWithRows(rowPartitions);
    if (partitionWithRows.isEmpty()) return;
    // A later epoch may have published them since the commit log was read.
    context.checkEpoch();
    throw new JobHaltedException(commitLog.describeRowsWithoutCommit(partitionWithRows.get()));
  }

  private TopicPartition getPartition(Shard shard) {
    return Objects.requireNonNull(topicsByStream.get(shard.stream())).getPartition(shard.index());
  }

  /** Returns the record's offset, after checking that it directly follows the last known commit. */
  private long writeCommitRecord(CommitRecord commit, Map<String, RowPosition> positions)
      throws IOException {
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    chunks.add(
        BatchBuilder.encodeValue(
            CommitRecordJson.encodeCommit(
                commit, new CommitFields(positions, settings.isSynced())::writeFields)));
    long recordOffset =
        Objects.requireNonNull(
            writer.writeChunks(Map.of(COMMITS_SHARD, chunks::poll)).get(COMMITS_SHARD));
    commitLog.checkNoCommitBetween(state.endOffset(), recordOffset);
    return recordOffset;
  }

  /** Checks the rows of the open transaction again, unless they existed just now. */
  private Optional<String> findRowsDeletedSince(long checkNanos) throws IOException {
    if (System.nanoTime() - checkNanos <= SlowCommitCheck.MAX_UNCHECKED_TIME.toNanos())
      return Optional.empty();
    return lossDetector.findDeletedRows(
        new CommittedRecordReader(client)
            .readStartOffsets(OutputTopics.listRowPartitions(topicsByStream)));
  }

  private static void checkNoDeletion(Optional<String> deletion) throws IOException {
    if (deletion.isPresent()) {
      throw new IOException(
          deletion.get()
              + ", before their commit. Raise the topic's retention above the time and size of a publication.");
    }
  }

  /** The next session sets {@code flush.messages=1} again, or halts the job. */
  private void checkSyncIfDue() throws IOException {
    if (!settings.isSynced() || System.nanoTime() - syncCheckNanos < SYNC_CHECK_PERIOD.toNanos())
      return;
    checkSync();
  }

  /** Runs while Kafka writes a commit's markers, so that the next begin need not wait for it. */
  private void renewSyncCheck() {
    if (!settings.isSynced()
        || System.nanoTime() - syncCheckNanos < SYNC_CHECK_PERIOD.toNanos() / 2) return;
    try {
      checkSync();
    } catch (IOException | JobHaltedException _) {
      syncCheckNanos -= SYNC_CHECK_PERIOD.toNanos(); // The next begin repeats it and fails.
    }
  }

  private void checkSync() throws IOException {
    long startNanos = System.nanoTime();
    if (!new TopicSync(settings, client, context.getStreams()).readSyncMode().isSynced())
      throw new IOException(
          "A topic of %s no longer has flush.messages=1".formatted(settings.location()));
    syncCheckNanos = startNanos;
  }

  private final class Transaction implements SinkTransaction {
    private final CommitRecord commit;
    private final OutputState.Plan plan;
    private final boolean isRepair;
    private final Set<Shard> unwrittenShards = ConcurrentHashMap.newKeySet();
    private final Map<TopicPartition, Long> firstOffsets = new ConcurrentHashMap<>();

    private final long beginNanos = System.nanoTime();
    private @Nullable Duration writeTime;

    /** Counts the writes that are in progress or have failed, and the commit. */
    private final AtomicInteger incompleteCallCount = new AtomicInteger();

    Transaction(CommitRecord commit, Set<Shard> shards, OutputState.Plan plan, boolean isRepair) {
      this.commit = commit;
      this.plan = plan;
      this.isRepair = isRepair;
      unwrittenShards.addAll(shards);
    }

    /** Excludes the commit, which may wait for the transactions of other producers. */
    Duration measureWriteTime() {
      return writeTime == null ? Duration.ofNanos(System.nanoTime() - beginNanos) : writeTime;
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      writeShards(Map.of(shard, chunks));
    }

    @Override
    public void writeShards(Map<Shard, ChunkIterator> chunksByShard) throws IOException {
      incompleteCallCount.incrementAndGet();
      Map<Shard, ChunkIterator> missingChunks = new LinkedHashMap<>(chunksByShard);
      for (Shard shard : chunksByShard.keySet()) {
        if (!unwrittenShards.remove(shard)) {
          throw new IllegalStateException(
              shard + " is not an unwritten shard of checkpoint " + commit.checkpoint());
        }
        if (!plan.missingRowCounts().containsKey(getPartition(shard))) missingChunks.remove(shard);
        KeyCountCheck check = plan.keyChecks().get(getPartition(shard));
        if (check != null)
          missingChunks.computeIfPresent(
              shard, (_, chunks) -> check.countKeys(chunks, getPartition(shard).topic()));
      }
      writer
          .writeChunks(missingChunks)
          .forEach((shard, offset) -> firstOffsets.put(getPartition(shard), offset));
      incompleteCallCount.decrementAndGet();
    }

    @Override
    public OptionalLong countDeliveredBytes() {
      return writer.countDeliveredBytes();
    }

    @Override
    public Optional<String> findSlowServer() {
      return writer.findSlowServer();
    }

    @Override
    public int getMaxGroupBytes() {
      return writer.getMaxGroupBytes();
    }

    @Override
    public int getMaxConcurrency() {
      return writer.getMaxConcurrency();
    }

    @Override
    public Optional<byte[]> getSharedHandle() {
      // Other workers would not know which shards to skip.
      return isRepair ? Optional.empty() : writer.getSharedHandle();
    }

    @Override
    public Optional<Duration> findTimeout() {
      return Optional.of(Duration.ofMillis(coordinator.getTimeoutMillis()));
    }

    @Override
    public void commitTransaction() throws IOException {
      writeTime = measureWriteTime();
      unwrittenShards.clear();
      if (incompleteCallCount.getAndIncrement() != 0) {
        throw new IOException(
            "Cannot commit checkpoint %d after a failed write or an earlier commit"
                .formatted(commit.checkpoint()));
      }
      plan.keyChecks().values().forEach(KeyCountCheck::checkKeyCount);
      long checkNanos = System.nanoTime();
      EndsAndMarkers logs =
          inspector.readEndsAndMarkers(state.lastCommit().filter(_ -> plan.hasCommitRecord()));
      RowLossDetector.PreparedCommit prepared =
          lossDetector.prepareCommit(
              commit.checkpoint(),
              plan.missingRowCounts(),
              logs.ends(),
              coordinator::readProducerId);
      checkNoDeletion(lossDetector.findDeletedRows(logs.startOffsets()));
      boolean hasOtherRecords = !prepared.sharedEndOffsets().isEmpty();
      if (hasOtherRecords) {
        OtherTransactions.awaitTransactions(
            client, prepared.sharedEndOffsets(), coordinator.readProducerId());
      }
      long recordOffset;
      if (plan.hasCommitRecord()) {
        // A truncated transaction log can grant this session's epoch again, after an abort.
        if (state.lastCommit().isPresent()) {
          inspector.checkPublishedRows(
              state.lastCommit().get(), hasOtherRecords ? Map.of() : logs.markers());
        }
        recordOffset =
            writeCommitRecord(
                commit, RowPosition.assignRowCounts(prepared.positions(), plan.rowCounts()));
      } else {
        inspector.checkNoRowsBetween(state, firstOffsets);
        recordOffset = state.lastCommit().orElseThrow().offset();
      }
      boolean hasWrites = plan.hasCommitRecord() || !plan.missingRowCounts().isEmpty();
      checkNoDeletion(findRowsDeletedSince(checkNanos));
      requestedCommit.recordRequest(commit);
      if (hasWrites) writer.commitTransaction();
      renewSyncCheck();
      // The coordinator's decision is not synced to disk; only the partitions can confirm it.
      CommitEntry entry = commitLog.confirmCommit(recordOffset);
      entry = entry.withPositions(RowPosition.assignRowCounts(entry.positions(), plan.rowCounts()));
      if (state.isLossAccepted() && !plan.hasCommitRecord())
        entry =
            entry.selectPositions(
                plan.missingRowCounts().keySet().stream().map(TopicPartition::toString).toList());
      inspector.confirmRows(entry, lossDetector.getRowEndOffsets());
      Optional<String> deletion = findRowsDeletedSince(checkNanos);
      if (deletion.isPresent())
        throw new JobHaltedException(
            SlowCommitCheck.formatHaltMessage(deletion.get(), commit.checkpoint()));
      if (hasWrites) writer.advanceEpoch();
      state =
          OutputState.createComplete(
              Math.max(state.endOffset(), recordOffset + OFFSETS_PER_COMMIT), entry);
      uncommitted = null;
      canBeginTransaction = true;
    }
  }
}
