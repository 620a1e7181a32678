import dev.weir.api.*;
import dev.weir.api.source.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Replays 16 partitions, each with one record in about 1 s of event time. A record takes 1 ms. */
public final class ReplayJob implements Job {
  static final int PARTITION_COUNT = 16;

  public record Event(long part, long millis) {}

  @Override
  public String getName() {
    return "replay";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Duration allowedDelay = Duration.ofMinutes(arguments.getSetting("delay-minutes", "1", Long::parseLong));
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("events", new Generator(arguments.getSetting("end-offset", "0", Long::parseLong)), EventTime.fromClock(Event::millis, allowedDelay))
        .mapRecords(
            event -> {
              LockSupport.parkNanos(1_000_000);
              return event;
            })
        .partitionByKey(Event::part, Long.class, Event.class)
        .applyFunction("forward", _ -> (KeyedFunction<Long, Event, Event>) (event, context) -> context.emitRecord(event))
        .writeAppends("events", Event.class);
    return pipeline;
  }

  static Event createEvent(int partition, long offset) {
    long jitterMillis = new SplittableRandom(offset * PARTITION_COUNT + partition).nextLong(1000);
    return new Event(partition, 1_700_000_000_000L + offset * 1000 + jitterMillis);
  }

  record Generator(long endOffset) implements Source<Event> {
    @Override
    public String describeLocation() {
      return "the replay generator";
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
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Event> consumer) {
          long limit = Math.min(endOffset, offsets[partition] + maxRecordCount);
          while (offsets[partition] < limit && consumer.acceptRecord(offsets[partition], createEvent(partition, offsets[partition])))
            offsets[partition]++;
          return offsets[partition] < endOffset ? ReadStatus.AVAILABLE : ReadStatus.CAUGHT_UP;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(partition, offsets[partition], false, "");
        }

        @Override
        public void close() {}
      };
    }
  }
}
