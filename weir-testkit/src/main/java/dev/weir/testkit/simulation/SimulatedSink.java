package dev.weir.testkit.simulation;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * A transactional sink with the semantics of Kafka. The last caller of {@link #openSession} wins,
 * whatever its epoch, and aborts the open transaction. The sink does not inspect what it commits: a
 * shard that is written twice has its rows twice.
 */
public final class SimulatedSink implements Sink {
  /** Stands for null among a row's values. */
  public static final Object NULL_VALUE = Optional.empty();

  /** Follows the values of a delete. */
  static final Object DELETE_MARK = true;

  private static final int MAX_GROUP_BYTES = 256;
  private static final Comparator<Shard> SHARD_ORDER =
      Comparator.comparing(Shard::stream).thenComparingInt(Shard::index);

  /**
   * The capabilities of the sink.
   *
   * @param compressionRatio multiplies the size that an encoder reports, so that a few rows fill a
   *     chunk
   */
  public record Settings(int shardCount, boolean hasSharedTransactions, int compressionRatio) {}

  private final EventLoop loop;
  private final RemoteService service;
  private final Settings settings;
  private final Map<String, OutputSchema<?>> schemas = new LinkedHashMap<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<Publication> publications = new ArrayList<>();
  private Consumer<Publication> publicationObserver = _ -> {};
  private long rowNanos;
  private Optional<Duration> transactionTimeout = Optional.empty();
  private ObjLongConsumer<CommitRecord> transactionObserver = (_, _) -> {};
  private Consumer<CommitRecord> writeObserver = _ -> {};
  private Duration commitInterval = Duration.ZERO;
  private String location = "the simulated output";
  private int sessionCount;
  private boolean refusesCommits;
  private boolean abortsNextRows;
  private Optional<CommitRecord> partialCommit = Optional.empty();

  SimulatedSink(EventLoop loop, RemoteService service, Settings settings) {
    this.loop = loop;
    this.service = service;
    this.settings = settings;
  }

  /** Sets who is told of each publication at the moment at which it becomes visible. */
  public void setPublicationObserver(Consumer<Publication> observer) {
    publicationObserver = observer;
  }

  /**
   * Sets who is told of each transaction that begins, with the time at which its session opened.
   */
  public void setTransactionObserver(ObjLongConsumer<CommitRecord> observer) {
    transactionObserver = observer;
  }

  /** Sets who is told whenever rows of a transaction are sent, even if they are refused. */
  public void setWriteObserver(Consumer<CommitRecord> observer) {
    writeObserver = observer;
  }

  /** Makes the next commit fail after exposing its commit record without its rows. */
  public void abortNextRows() {
    abortsNextRows = true;
  }

  /** While it is set, each commit fails and has no effect. */
  public void setRefusesCommits(boolean refuses) {
    refusesCommits = refuses;
  }

  /** Makes each row take {@code rowTime}, and aborts a transaction that exceeds {@code timeout}. */
  public void setSpeed(Duration rowTime, Duration timeout) {
    rowNanos = rowTime.toNanos();
    transactionTimeout = Optional.of(timeout);
  }

  public void setLocation(String newLocation) {
    location = newLocation;
  }

  public void setCommitInterval(Duration interval) {
    commitInterval = interval;
  }

  @Override
  public Duration getCommitInterval() {
    return commitInterval;
  }

  /** Returns the checkpoints after the last publication for which a commit was called. */
  public List<Long> listTriedCheckpoints() {
    long published = publications.isEmpty() ? 0 : publications.getLast().commit().checkpoint();
    return transactions.stream()
        .filter(transaction -> transaction.isCommitCalled)
        .map(transaction -> transaction.commit.checkpoint())
        .filter(checkpoint -> checkpoint > published)
        .distinct()
        .toList();
  }

  public RemoteService getService() {
    return service;
  }

  public List<Publication> getPublications() {
    return Collections.unmodifiableList(publications);
  }

  public Collection<OutputSchema<?>> getSchemas() {
    return Collections.unmodifiableCollection(schemas.values());
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return location;
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    return service.callServer(
        "prepare",
        "streams",
        () -> {
          Map<String, Integer> shardCounts = new TreeMap<>();
          for (OutputSchema<?> stream : streams) {
            schemas.put(stream.name(), stream);
            shardCounts.put(stream.name(), settings.shardCount());
          }
          return shardCounts;
        });
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    return service.callServer("read", "last commit", this::findLastCommit);
  }

  private Optional<CommitRecord> findLastCommit() {
    if (partialCommit.isPresent()) return partialCommit;
    return publications.isEmpty() ? Optional.empty() : Optional.of(publications.getLast().commit());
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return RowChunks.createEncoder(stream, settings.compressionRatio());
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    return service.callServer("open session", context.getEpoch(), () -> new Session(context));
  }

  @Override
  public boolean hasSharedTransactions() {
    return settings.hasSharedTransactions();
  }

  @Override
  public ShardWriter openWriter(byte[] sharedHandle) throws IOException {
    ShardWriter writer = new SharedWriter();
    return service.callServer("open writer", writer.joinTransaction(sharedHandle), () -> writer);
  }

  private final class SharedWriter implements ShardWriter {
    private int transactionIndex;
    private int activeWriteCount;

    @Override
    public boolean joinTransaction(byte[] sharedHandle) {
      if (activeWriteCount > 0) {
        loop.failSimulation(new AssertionError("A writer that is in use joined a transaction"));
      }
      transactionIndex = new ByteArrayInput(sharedHandle).readInt();
      return true;
    }

    @Override
    public int getMaxConcurrency() {
      return settings.shardCount();
    }

    @Override
    public int getMaxGroupBytes() {
      return MAX_GROUP_BYTES;
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      activeWriteCount++;
      try {
        transactions.get(transactionIndex).writeShard(shard, chunks);
      } finally {
        activeWriteCount--;
      }
    }
  }

  private final class Session implements SinkSession {
    private final int number = ++sessionCount;
    private final long openNanos = loop.getNanos();
    private final Optional<CommitRecord> lastCommit = findLastCommit();
    private boolean isLastCommitPartial = partialCommit.isPresent();
    private final SessionContext context;

    Session(SessionContext context) {
      this.context = context;
    }

    @Override
    public Optional<CommitRecord> getLastCommit() {
      return lastCommit;
    }

    @Override
    public boolean isLastCommitPartial() {
      return isLastCommitPartial;
    }

    @Override
    public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
        throws IOException {
      boolean mayBeCommitted = context.mayBeCommitted(commit.checkpoint());
      return service.callServer(
          "begin",
          commit,
          () -> {
            checkNotFenced();
            if (!mayBeCommitted) checkNoEarlierCommitCall(commit);
            Transaction transaction = new Transaction(this, transactions.size(), commit, rowCounts);
            transactions.add(transaction);
            transactionObserver.accept(commit, openNanos);
            return transaction;
          });
    }

    /** A later epoch may be that of a copy of the state, of which the job cannot know. */
    private void checkNoEarlierCommitCall(CommitRecord commit) {
      for (Transaction other : transactions) {
        if (other.isCommitCalled
            && other.commit.epoch() <= commit.epoch()
            && Objects.equals(other.commit.checkpointId(), commit.checkpointId())) {
          loop.failSimulation(
              new AssertionError(
                  "mayBeCommitted is false for checkpoint %d, which epoch %d has tried to commit"
                      .formatted(commit.checkpoint(), other.commit.epoch())));
        }
      }
    }

    void checkNotFenced() throws FencedException {
      if (number == sessionCount) return;
      loop.getTrace().countEvent("fenced sink write", number);
      throw new FencedException("Session %d was fenced by %d".formatted(number, sessionCount));
    }

    /** Does nothing: a commit that was already sent may still take effect. */
    @Override
    public void close() {}
  }

  private final class Transaction implements SinkTransaction {
    private final Session session;
    private final int index;
    private final CommitRecord commit;
    private final Map<Shard, Long> rowCounts;
    private final Map<Shard, List<List<Object>>> rowsByShard = new TreeMap<>(SHARD_ORDER);
    private final long beginNanos = loop.getNanos();
    private boolean isOpen = true;
    private boolean isCommitCalled;

    Transaction(Session session, int index, CommitRecord commit, Map<Shard, Long> rowCounts) {
      this.rowCounts = rowCounts;
      this.session = session;
      this.index = index;
      this.commit = commit;
    }

    @Override
    public Optional<Duration> findTimeout() {
      return transactionTimeout;
    }

    @Override
    public Optional<byte[]> getSharedHandle() {
      if (!settings.hasSharedTransactions()) return Optional.empty();
      ByteArrayOutput handle = new ByteArrayOutput(Integer.BYTES);
      handle.writeInt(index);
      return Optional.of(handle.toByteArray());
    }

    @Override
    public int getMaxConcurrency() {
      return settings.shardCount();
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      OutputSchema<?> schema = Objects.requireNonNull(schemas.get(shard.stream()));
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        List<List<Object>> rows = RowChunks.decodeRows(schema, chunk);
        Arrays.fill(chunk, (byte) 0); // A sink may change a chunk, so the engine must not reuse it.
        if (rowNanos > 0) loop.sleepFor(rowNanos * rows.size());
        if (transactionTimeout
            .filter(timeout -> loop.getNanos() - beginNanos > timeout.toNanos())
            .isPresent()) throw new IOException("Simulated timeout of a transaction");
        service.callServer(
            "write",
            shard,
            () -> {
              writeObserver.accept(commit);
              checkOpen();
              return rowsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).addAll(rows);
            });
      }
    }

    @Override
    public void commitTransaction() throws IOException {
      isCommitCalled = true;
      service.callServer(
          "commit",
          commit,
          () -> {
            if (refusesCommits || service.drawFault("transaction timeout")) isOpen = false;
            checkOpen();
            isOpen = false;
            if (abortsNextRows) {
              abortsNextRows = false;
              partialCommit = Optional.of(commit);
              throw new IOException("The rows of transaction " + index + " were aborted");
            }
            partialCommit = Optional.empty();
            session.isLastCommitPartial = false;
            Publication publication = new Publication(commit, rowsByShard);
            loop.getTrace().mixValue(rowsByShard.values().stream().toList().hashCode());
            loop.getTrace().countEvent("publication", commit.checkpoint());
            publications.add(publication);
            publicationObserver.accept(publication);
            checkRowCounts();
            return true;
          });
    }

    /** Kafka refuses a commit with fewer rows than announced, and misses a loss with more. */
    private void checkRowCounts() {
      Map<Shard, Long> writtenCounts = new TreeMap<>(SHARD_ORDER);
      rowsByShard.forEach((shard, rows) -> writtenCounts.put(shard, (long) rows.size()));
      if (!writtenCounts.equals(rowCounts)) {
        loop.failSimulation(
            new AssertionError(
                "Checkpoint %d has the row counts %s, expected %s"
                    .formatted(commit.checkpoint(), writtenCounts, rowCounts)));
      }
    }

    private void checkOpen() throws IOException {
      session.checkNotFenced();
      if (!isOpen) throw new IOException("Transaction " + index + " has ended");
    }
  }
}
