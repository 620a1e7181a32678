package dev.weir.benchmarks.nexmark;

import static java.util.stream.Collectors.toMap;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The output {@code checksum://}, which prints the {@link RowChecksum} total of the current rows at
 * each commit, and {@code checksum://discard}, which reads no row. It is neither durable nor
 * fenced, so it serves only a run in one process without failures.
 */
public final class ChecksumSink implements Sink {
  private static final AtomicReference<CommitRecord> LAST_COMMIT = new AtomicReference<>();

  private static final Map<Long, Long> ROW_HASHES_BY_KEY_HASH = new ConcurrentHashMap<>();

  /** The key hash of a row of an append stream. */
  private static final long NO_KEY = 0;

  private final boolean isDiscarding;

  private ChecksumSink(boolean isDiscarding) {
    this.isDiscarding = isDiscarding;
  }

  /** Registers the scheme. */
  public static final class Factory implements ConnectorFactory {
    @Override
    public String getScheme() {
      return "checksum";
    }

    @Override
    public Sink createSink(String location, JobArguments arguments) {
      return new ChecksumSink(location.endsWith("discard"));
    }
  }

  @Override
  public String describeLocation() {
    return "checksum://";
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism) {
    return streams.stream().collect(toMap(OutputSchema::name, _ -> 1));
  }

  @Override
  public Optional<CommitRecord> readLastCommit() {
    return Optional.ofNullable(LAST_COMMIT.get());
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return new ChunkEncoder<>() {
      private final RowChecksum hasher = new RowChecksum();
      private final ByteArrayOutput chunk = new ByteArrayOutput(1024);

      @Override
      public void appendRow(T row) {
        if (isDiscarding) return;
        chunk.writeLong(stream.isUpsert() ? hashColumns(stream.keyColumns(), row) : NO_KEY);
        chunk.writeLong(hashColumns(stream.format().columns(), row));
      }

      private long hashColumns(List<Column<T>> columns, T row) {
        for (Column<T> column : columns) {
          hasher.addColumn(
              switch (column) {
                case Column.OfLong<T> number -> number.getter().applyAsLong(row);
                case Column.OfString<T> text -> text.getter().apply(row).hashCode();
                default ->
                    throw new IllegalArgumentException("Unsupported column " + column.name());
              });
        }
        return hasher.takeRowHash();
      }

      @Override
      public int getBufferedByteCount() {
        return 1 + chunk.getLength();
      }

      /** Ends with a zero byte, so that no chunk is empty. */
      @Override
      public byte[] finishChunk() {
        chunk.writeByte(0);
        byte[] bytes = chunk.toByteArray();
        chunk.truncateTo(0);
        return bytes;
      }
    };
  }

  @Override
  public SinkSession openSession(SessionContext context) {
    return new SinkSession() {
      @Override
      public Optional<CommitRecord> getLastCommit() {
        return readLastCommit();
      }

      @Override
      public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts) {
        return new Transaction(commit);
      }

      @Override
      public void close() {}
    };
  }

  private record Transaction(CommitRecord commit) implements SinkTransaction {
    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      RowChecksum change = new RowChecksum();
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        ByteBuffer bytes = ByteBuffer.wrap(chunk).order(ByteOrder.LITTLE_ENDIAN);
        while (bytes.remaining() > 1) {
          long keyHash = bytes.getLong();
          long rowHash = bytes.getLong();
          change.addRow(rowHash, 1);
          Long replacedHash =
              keyHash == NO_KEY ? null : ROW_HASHES_BY_KEY_HASH.put(keyHash, rowHash);
          if (replacedHash != null) change.addRow(replacedHash, -1);
        }
      }
      RowChecksum.addToTotal(change.rowCount, change.checksum);
    }

    @Override
    public void commitTransaction() {
      LAST_COMMIT.set(commit);
      RowChecksum.printTotal();
    }
  }
}
