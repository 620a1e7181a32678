package dev.weir.connectors;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Streams and session contexts for the tests of the directory, discard and PostgreSQL sinks. */
public final class SinkFixtures {
  /** One output row. */
  public record Row(long id, String text) {}

  /** A context whose epoch check has a fixed outcome. */
  public record Context(String jobId, long epoch, boolean isCurrent, List<OutputSchema<?>> streams)
      implements SessionContext {
    @Override
    public String getJobId() {
      return jobId;
    }

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public List<OutputSchema<?>> getStreams() {
      return streams;
    }

    @Override
    public void checkEpoch() throws FencedException {
      if (!isCurrent) throw new FencedException("Epoch " + epoch + " is stale");
    }
  }

  public static final RowFormat<Row> FORMAT =
      new RowFormat<Row>().withLong("id", Row::id).withString("text", Row::text);
  public static final OutputSchema<Row> EVENTS =
      new OutputSchema<>("events", FORMAT, List.of(), false);
  public static final OutputSchema<Row> TOTALS =
      new OutputSchema<>("totals", FORMAT, FORMAT.findColumns(List.of("id")), true);
  public static final List<OutputSchema<?>> STREAMS = List.of(EVENTS, TOTALS);
  public static final Shard EVENTS_SHARD = new Shard("events", 0);
  public static final Shard TOTALS_SHARD = new Shard("totals", 0);

  private static final int ROWS_PER_CHUNK = 1000;

  private SinkFixtures() {}

  public static Context createContext(long epoch) {
    return new Context("job", epoch, true, STREAMS);
  }

  public static CommitRecord createCommit(long checkpoint) {
    return new CommitRecord(
        checkpoint, Map.of("0", 10 * checkpoint), List.of(), "job", "id-" + checkpoint, 1);
  }

  /** Returns rows with the ids 0 to {@code rowCount - 1}, and the checkpoint as their text. */
  public static List<Row> createRows(long checkpoint, int rowCount) {
    return LongStream.range(0, rowCount).mapToObj(id -> new Row(id, "" + checkpoint)).toList();
  }

  public static <T> ChunkIterator encodeRows(
      Sink sink, OutputSchema<T> stream, long checkpoint, List<T> rows) {
    ChunkEncoder<T> encoder = sink.createEncoder(stream, checkpoint);
    Deque<byte[]> chunks = new ArrayDeque<>();
    for (int rowCount = 1; rowCount <= rows.size(); rowCount++) {
      encoder.appendRow(rows.get(rowCount - 1));
      if (rowCount % ROWS_PER_CHUNK == 0 || rowCount == rows.size()) {
        chunks.add(encoder.finishChunk());
      }
    }
    return chunks::poll;
  }

  /** Writes {@code rows} to both streams, and returns the uncommitted transaction. */
  public static SinkTransaction stageRows(
      Sink sink, SinkSession session, long checkpoint, List<Row> rows) throws IOException {
    SinkTransaction transaction =
        session.beginTransaction(
            createCommit(checkpoint),
            Map.of(EVENTS_SHARD, (long) rows.size(), TOTALS_SHARD, (long) rows.size()));
    transaction.writeShard(EVENTS_SHARD, encodeRows(sink, EVENTS, checkpoint, rows));
    transaction.writeShard(TOTALS_SHARD, encodeRows(sink, TOTALS, checkpoint, rows));
    return transaction;
  }
}
