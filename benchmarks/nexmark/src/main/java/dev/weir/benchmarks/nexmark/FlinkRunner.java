package dev.weir.benchmarks.nexmark;

import dev.weir.examples.nexmark.Event;
import dev.weir.examples.nexmark.EventGenerator;
import dev.weir.examples.nexmark.NexmarkJob;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.datagen.source.GeneratorFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Runs one query on a Flink cluster inside this process, and prints the checksum of its rows. The
 * arguments are {@code QUERY EVENTS EVENTS_PER_SECOND PARALLELISM DIRECTORY [OPTION=VALUE]...}.
 */
public final class FlinkRunner {
  private FlinkRunner() {}

  public static void main(String[] arguments) throws Exception {
    int parallelism = Integer.parseInt(arguments[3]);
    long eventsPerPartition = Long.parseLong(arguments[1]) / parallelism;
    Map<String, String> options = new HashMap<>();
    options.put("parallelism.default", arguments[3]);
    options.put("pipeline.object-reuse", "true");
    options.put("state.backend.type", "hashmap");
    options.put("execution.checkpointing.interval", "10s");
    options.put("execution.checkpointing.dir", "file://" + arguments[4]);
    options.put("execution.checkpointing.write-buffer-size", "262144");
    options.put("taskmanager.memory.segment-size", "128kb");
    options.put("taskmanager.memory.network.min", "256m");
    options.put("taskmanager.memory.network.max", "256m");
    options.put("restart-strategy.type", "none");
    options.put("io.tmp.dirs", arguments[4]);
    options.put("rest.bind-address", "127.0.0.1");
    options.put("jobmanager.bind-host", "127.0.0.1");
    for (int index = 5; index < arguments.length; index++) {
      String[] nameAndValue = arguments[index].split("=", 2);
      options.put(nameAndValue[0], nameAndValue[1]);
    }
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(options));
    // Event is a generic type, but it is never serialized: objects are reused within the chain.
    DataStream<Event> events =
        environment.fromSource(
            new DataGeneratorSource<>(
                new EventFunction(parallelism, Long.parseLong(arguments[2]), eventsPerPartition),
                eventsPerPartition * parallelism,
                Types.GENERIC(Event.class)),
            WatermarkStrategy.<Event>forBoundedOutOfOrderness(NexmarkJob.ALLOWED_DELAY)
                .withTimestampAssigner((event, _) -> event.time()),
            "events");
    addChecksumSink(FlinkQueries.addQuery(arguments[0], events));
    environment.execute();
    RowChecksum.printTotal();
  }

  private static <T extends Tuple> void addChecksumSink(DataStream<T> rows) {
    rows.sinkTo(_ -> new ChecksumWriter<>());
  }

  /** Each split of the source is one range of indexes, which is one partition. */
  private static final class EventFunction implements GeneratorFunction<Long, Event> {
    private static final long serialVersionUID = 1;

    private final int partitionCount;
    private final long eventsPerSecond;
    private final long eventsPerPartition;
    private int partition;

    @SuppressWarnings("NullAway.Init")
    private transient EventGenerator generator;

    EventFunction(int partitionCount, long eventsPerSecond, long eventsPerPartition) {
      this.partitionCount = partitionCount;
      this.eventsPerSecond = eventsPerSecond;
      this.eventsPerPartition = eventsPerPartition;
    }

    @Override
    public void open(SourceReaderContext context) {
      generator = new EventGenerator(partitionCount, eventsPerSecond);
    }

    @Override
    public Event map(Long index) {
      long offset = index - partition * eventsPerPartition;
      if (offset < 0 || offset >= eventsPerPartition) {
        partition = (int) (index / eventsPerPartition);
        offset = index % eventsPerPartition;
      }
      return generator.createEvent(partition, offset);
    }
  }

  private static final class ChecksumWriter<T extends Tuple> implements SinkWriter<T> {
    private final RowChecksum rows = new RowChecksum();

    @Override
    public void write(T row, Context context) {
      for (int index = 0; index < row.getArity(); index++) {
        Object value = row.getField(index);
        rows.addColumn(value instanceof Long number ? number : value.hashCode());
      }
      rows.finishRow();
    }

    @Override
    public void flush(boolean isEndOfInput) {}

    @Override
    public void close() {
      RowChecksum.addToTotal(rows.rowCount, rows.checksum);
    }
  }
}
