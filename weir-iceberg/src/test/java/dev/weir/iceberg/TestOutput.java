package dev.weir.iceberg;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Table;

/** A sink on a new namespace, with the calls that the engine would make. */
final class TestOutput implements AutoCloseable {
  record Row(long id, String text) {}

  static final RowFormat<Row> FORMAT =
      new RowFormat<Row>().withLong("id", Row::id).withString("text", Row::text);
  static final OutputSchema<Row> EVENTS = new OutputSchema<>("events", FORMAT, List.of(), false);
  static final OutputSchema<Row> TOTALS =
      new OutputSchema<>("totals", FORMAT, FORMAT.findColumns(List.of("id")), true);
  static final List<OutputSchema<?>> STREAMS = List.of(EVENTS, TOTALS);

  private static final AtomicInteger namespaceCount = new AtomicInteger();

  record Context(String jobId, long epoch, List<OutputSchema<?>> streams)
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

    /** Passes, as it does for a process that pauses after the check. */
    @Override
    public void checkEpoch() {}
  }

  final String namespace = "output" + namespaceCount.incrementAndGet();
  final Sink sink;
  private final IcebergCatalog catalog;
  private final IndependentReader reader;
  private List<OutputSchema<?>> streams = List.of();

  TestOutput(String options, IndependentReader reader) throws IOException {
    IcebergLocation location =
        IcebergLocation.parseLocation("iceberg://" + namespace + "?" + options, Path::of);
    sink = new IcebergSink(location);
    catalog = new IcebergCatalog(location);
    this.reader = reader;
  }

  static CommitRecord createCommit(long checkpoint) {
    return new CommitRecord(
        checkpoint, Map.of("0", 10 * checkpoint), List.of(), "job", "id-" + checkpoint, 1);
  }

  static <T> ChunkIterator encodeRows(Sink sink, OutputSchema<T> stream, List<T> rows) {
    ChunkEncoder<T> encoder = sink.createEncoder(stream, 1);
    Deque<byte[]> chunks = new ArrayDeque<>();
    for (int rowCount = 1; rowCount <= rows.size(); rowCount++) {
      encoder.appendRow(rows.get(rowCount - 1));
      if (rowCount % 1000 == 0 || rowCount == rows.size()) chunks.add(encoder.finishChunk());
    }
    return chunks::poll;
  }

  void prepareStreams(List<OutputSchema<?>> newStreams) throws IOException {
    sink.prepareStreams(newStreams, 2);
    streams = newStreams;
  }

  SinkSession openSession(long epoch) throws IOException {
    return sink.openSession(new Context("job", epoch, streams));
  }

  /**
   * Appends one event, and upserts the key 0 and the key {@code checkpoint} from another writer.
   */
  SinkTransaction stageCheckpoint(SinkSession session, long checkpoint, String text)
      throws IOException {
    Shard events = new Shard("events", 0);
    Shard totals = new Shard("totals", 1);
    SinkTransaction transaction =
        session.beginTransaction(createCommit(checkpoint), Map.of(events, 1L, totals, 2L));
    transaction.writeShard(events, encodeRows(sink, EVENTS, List.of(new Row(checkpoint, text))));
    try (ShardWriter writer = sink.openWriter(transaction.getSharedHandle().orElseThrow())) {
      writer.writeShard(
          totals, encodeRows(sink, TOTALS, List.of(new Row(0, text), new Row(checkpoint, text))));
    }
    return transaction;
  }

  void publishCheckpoint(SinkSession session, long checkpoint) throws IOException {
    stageCheckpoint(session, checkpoint, "new").commitTransaction();
  }

  /** Publishes {@code rows} in a session of their own. */
  <T> void publishRows(long checkpoint, OutputSchema<T> stream, List<T> rows) throws IOException {
    Shard shard = new Shard(stream.name(), 0);
    try (SinkSession session = openSession(1)) {
      SinkTransaction transaction =
          session.beginTransaction(createCommit(checkpoint), Map.of(shard, (long) rows.size()));
      transaction.writeShard(shard, encodeRows(sink, stream, rows));
      transaction.commitTransaction();
    }
  }

  Table loadTable(String name) {
    return catalog.loadTable(name);
  }

  /** Returns each row's values, separated by bars. The last is {@code weir_checkpoint}. */
  List<String> readRows(String table) throws IOException {
    return queryTable("read_rows", table, "true");
  }

  List<String> queryTable(String action, String table, String filter) throws IOException {
    return reader.sendRequest(action, namespace + "." + table, filter);
  }

  @Override
  public void close() {
    catalog.close();
  }
}
