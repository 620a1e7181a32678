package dev.weir.benchmarks.nexmark;

import static java.util.stream.Collectors.toMap;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The output {@code checksum://}, which prints the {@link RowChecksum} total at each commit. It is
 * neither durable nor fenced, so it serves only a run in one process without failures.
 */
public final class ChecksumSink implements Sink {
  private static final AtomicReference<CommitRecord> LAST_COMMIT = new AtomicReference<>();

  /** Registers the scheme. */
  public static final class Factory implements ConnectorFactory {
    @Override
    public String getScheme() {
      return "checksum";
    }

    @Override
    public Sink createSink(String location, JobArguments arguments) {
      return new ChecksumSink();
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
      private RowChecksum chunk = new RowChecksum();

      @Override
      public void appendRow(T row) {
        for (Column<T> column : stream.format().columns()) {
          chunk.addColumn(
              switch (column) {
                case Column.OfLong<T> number -> number.getter().applyAsLong(row);
                case Column.OfString<T> text -> text.getter().apply(row).hashCode();
                default ->
                    throw new IllegalArgumentException("Unsupported column " + column.name());
              });
        }
        chunk.finishRow();
      }

      @Override
      public int getBufferedByteCount() {
        return 2 * Long.BYTES;
      }

      @Override
      public byte[] finishChunk() {
        ByteBuffer bytes =
            ByteBuffer.allocate(2 * Long.BYTES).putLong(chunk.rowCount).putLong(chunk.checksum);
        chunk = new RowChecksum();
        return bytes.array();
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
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        ByteBuffer bytes = ByteBuffer.wrap(chunk);
        RowChecksum.addToTotal(bytes.getLong(), bytes.getLong());
      }
    }

    @Override
    public void commitTransaction() {
      LAST_COMMIT.set(commit);
      RowChecksum.printTotal();
    }
  }
}
