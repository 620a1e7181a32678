package dev.weir.benchmarks.nexmark;

import dev.weir.examples.nexmark.Event;
import dev.weir.examples.nexmark.EventGenerator;
import dev.weir.examples.nexmark.NexmarkJob;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.datagen.source.GeneratorFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query on a Flink cluster inside this process. The arguments are {@code sql|datastream
 * checksum|discard QUERY EVENTS EVENTS_PER_SECOND PARALLELISM DIRECTORY [OPTION=VALUE]...}. With
 * {@code checksum}, it prints that of the rows which no update or delete has replaced.
 */
public final class FlinkRunner {
  private FlinkRunner() {}

  public static void main(String[] arguments) throws Exception {
    boolean isSql = arguments[0].equals("sql");
    boolean hasChecksum = arguments[1].equals("checksum");
    String query = arguments[2];
    int parallelism = Integer.parseInt(arguments[5]);
    long eventsPerPartition = Long.parseLong(arguments[3]) / parallelism;
    long eventsPerSecond = Long.parseLong(arguments[4]);
    String directory = arguments[6];
    Map<String, String> options = new HashMap<>();
    options.put("parallelism.default", String.valueOf(parallelism));
    options.put("pipeline.object-reuse", "true");
    options.put("state.backend.type", "hashmap");
    options.put("execution.checkpointing.interval", "10s");
    options.put("execution.checkpointing.dir", "file://" + directory);
    options.put("execution.checkpointing.write-buffer-size", "262144");
    options.put("taskmanager.memory.segment-size", "128kb");
    options.put("taskmanager.memory.network.min", "256m");
    options.put("taskmanager.memory.network.max", "256m");
    options.put("restart-strategy.type", "none");
    options.put("io.tmp.dirs", directory);
    options.put("rest.bind-address", "127.0.0.1");
    options.put("jobmanager.bind-host", "127.0.0.1");
    if (isSql) options.putAll(FlinkSqlQueries.OPTIONS);
    for (int index = 7; index < arguments.length; index++) {
      String[] nameAndValue = arguments[index].split("=", 2);
      options.put(nameAndValue[0], nameAndValue[1]);
    }
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(options));
    if (isSql) {
      DataStream<RowData> events =
          environment.fromSource(
              new DataGeneratorSource<>(
                  new EventFunction<>(
                      parallelism,
                      eventsPerSecond,
                      eventsPerPartition,
                      FlinkSqlQueries::convertEvent),
                  eventsPerPartition * parallelism,
                  FlinkSqlQueries.createEventType()),
              WatermarkStrategy.noWatermarks(),
              "events");
      StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
      Table rows = FlinkSqlQueries.addQuery(query, tables, events);
      if (!hasChecksum) {
        rows.executeInsert(TableDescriptor.forConnector("blackhole").build()).await();
        return;
      }
      tables.toChangelogStream(rows).sinkTo(_ -> new ChecksumWriter<>());
    } else {
      // Event is a generic type, but it is never serialized: objects are reused within the chain.
      DataStream<Event> events =
          environment.fromSource(
              new DataGeneratorSource<>(
                  new EventFunction<>(
                      parallelism, eventsPerSecond, eventsPerPartition, event -> event),
                  eventsPerPartition * parallelism,
                  Types.GENERIC(Event.class)),
              WatermarkStrategy.<Event>forBoundedOutOfOrderness(NexmarkJob.ALLOWED_DELAY)
                  .withTimestampAssigner((event, _) -> event.time()),
              "events");
      addSink(FlinkDataStreamQueries.addQuery(query, events), hasChecksum);
    }
    environment.execute();
    if (hasChecksum) RowChecksum.printTotal();
  }

  private static <T> void addSink(DataStream<T> rows, boolean hasChecksum) {
    if (hasChecksum) rows.sinkTo(_ -> new ChecksumWriter<>());
    else rows.sinkTo(new DiscardingSink<>());
  }

  /** Each split of the source is one range of indexes, which is one partition. */
  private static final class EventFunction<T> implements GeneratorFunction<Long, T> {
    private static final long serialVersionUID = 1;

    private final int partitionCount;
    private final long eventsPerSecond;
    private final long eventsPerPartition;
    private final MapFunction<Event, T> converter;
    private int partition;

    @SuppressWarnings("NullAway.Init")
    private transient EventGenerator generator;

    EventFunction(
        int partitionCount,
        long eventsPerSecond,
        long eventsPerPartition,
        MapFunction<Event, T> converter) {
      this.converter = converter;
      this.partitionCount = partitionCount;
      this.eventsPerSecond = eventsPerSecond;
      this.eventsPerPartition = eventsPerPartition;
    }

    @Override
    public void open(SourceReaderContext context) {
      generator = new EventGenerator(partitionCount, eventsPerSecond);
    }

    @Override
    public T map(Long index) throws Exception {
      long offset = index - partition * eventsPerPartition;
      if (offset < 0 || offset >= eventsPerPartition) {
        partition = (int) (index / eventsPerPartition);
        offset = index % eventsPerPartition;
      }
      return converter.map(generator.createEvent(partition, offset));
    }
  }

  private static final class ChecksumWriter<T> implements SinkWriter<T> {
    private final RowChecksum rows = new RowChecksum();

    @Override
    public void write(T record, Context context) {
      if (record instanceof Row row) {
        for (int index = 0; index < row.getArity(); index++) addValue(row.getField(index));
        boolean isAdded = row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER;
        rows.addRow(rows.takeRowHash(), isAdded ? 1 : -1);
      } else {
        Tuple tuple = (Tuple) record;
        for (int index = 0; index < tuple.getArity(); index++) addValue(tuple.getField(index));
        rows.addRow(rows.takeRowHash(), 1);
      }
    }

    private void addValue(@Nullable Object value) {
      rows.addColumn(
          switch (value) {
            case null -> 0; // Only in a row that is replaced later.
            case Long number -> number;
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC).toEpochMilli();
            case BigDecimal decimal -> decimal.toPlainString().hashCode();
            default -> value.toString().hashCode();
          });
    }

    @Override
    public void flush(boolean isEndOfInput) {}

    @Override
    public void close() {
      RowChecksum.addToTotal(rows.rowCount, rows.checksum);
    }
  }
}
