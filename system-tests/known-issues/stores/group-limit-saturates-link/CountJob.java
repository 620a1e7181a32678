import dev.weir.api.*;
import dev.weir.api.source.*;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

/** Counts generated events by key and window of 10 s. */
public final class CountJob implements Job {
  static final int PARTITION_COUNT = 2;

  public record Event(long key, long millis) {}

  public record Count(long id, long millis, long count) {}

  @Override
  public String getName() {
    return "count";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Generator generator =
        new Generator(arguments.getLong("keys", 1), arguments.getLong("rate", 1), arguments.getLong("start-millis", 0));
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Event> events = pipeline.readSource("events", generator, EventTime.fromClock(Event::millis, Duration.ZERO));
    var counts =
        events
            .windowByKey(Event::key, Long.class, Event::millis, Windows.ofTumbling(Duration.ofSeconds(10)))
            .aggregateRecords(
                "count", Aggregates.countRecords(), (key, window, count) -> new Count(key, window.getMaxTimestamp(), count));
    counts.discardLateRecords();
    counts.writeAppends("counts", Count.class);
    return pipeline;
  }

  /** Each partition has rate records for each second since startMillis. */
  record Generator(long keyCount, long rate, long startMillis) implements Source<Event> {
    @Override
    public String describeLocation() {
      return "the event generator";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      if (!saved.isEmpty()) return saved;
      return IntStream.range(0, PARTITION_COUNT).mapToObj(partition -> new PartitionPosition(partition, 0, false, "")).toList();
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public SourceReader<Event> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      long[] offsets = new long[PARTITION_COUNT];
      for (PartitionPosition position : positions) offsets[position.partition()] = position.offset();
      Timer timer = new Timer(true);
      timer.schedule(
          new TimerTask() {
            @Override
            public void run() {
              dataListener.run();
            }
          },
          20,
          20);
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Event> consumer) {
          long endOffset = (System.currentTimeMillis() - startMillis) * rate / 1000;
          long offset = offsets[partition];
          long limit = Math.min(endOffset, offset + maxRecordCount);
          while (offset < limit && consumer.acceptRecord(offset, new Event(offset % keyCount, offset * 1000 / rate))) offset++;
          offsets[partition] = offset;
          return offset < endOffset ? ReadStatus.AVAILABLE : ReadStatus.CAUGHT_UP;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(partition, offsets[partition], false, "");
        }

        @Override
        public void close() {
          timer.cancel();
        }
      };
    }
  }
}
