package dev.weir.benchmarks.alignment.job;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * From {@link CounterJob#ONSET} on, stops {@code sink} for {@code outage} and limits its rate.
 *
 * @param bytesPerSecond 0 for no limit
 */
record ThrottledSink(Sink sink, long bytesPerSecond, Duration outage) implements Sink {
  @Override
  public String describeLocation() {
    return sink.describeLocation();
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    return sink.prepareStreams(streams, parallelism);
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    return sink.readLastCommit();
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return sink.createEncoder(stream, checkpoint);
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    SinkSession session = sink.openSession(context);
    long onsetNanos = System.nanoTime() + CounterJob.ONSET.toNanos();
    return new SinkSession() {
      @Override
      public Optional<CommitRecord> getLastCommit() {
        return session.getLastCommit();
      }

      @Override
      public boolean isLastCommitPartial() {
        return session.isLastCommitPartial();
      }

      @Override
      public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
          throws IOException {
        SinkTransaction transaction = session.beginTransaction(commit, rowCounts);
        if (System.nanoTime() - onsetNanos < 0) return transaction;
        sleepUntil(onsetNanos + outage.toNanos());
        return bytesPerSecond == 0
            ? transaction
            : new ThrottledTransaction(transaction, bytesPerSecond);
      }

      @Override
      public void close() {
        session.close();
      }
    };
  }

  private record ThrottledTransaction(SinkTransaction transaction, long bytesPerSecond)
      implements SinkTransaction {
    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      transaction.writeShard(
          shard,
          () -> {
            byte[] chunk = chunks.readChunk();
            if (chunk != null)
              sleepUntil(System.nanoTime() + chunk.length * 1_000_000_000L / bytesPerSecond);
            return chunk;
          });
    }

    @Override
    public void commitTransaction() throws IOException {
      transaction.commitTransaction();
    }

    @Override
    public void close() {
      transaction.close();
    }
  }

  private static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0)
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
  }
}
