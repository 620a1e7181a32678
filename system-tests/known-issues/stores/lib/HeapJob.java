import dev.weir.api.*;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.*;
import java.time.Duration;
import java.util.List;

/** Has no records. Its time maps raise the estimated heap to 0.6 MiB for each unit of parallelism. */
public final class HeapJob implements Job {
  private static final int TIME_MAP_COUNT = 95;
  private static final PartitionPosition START = new PartitionPosition(0, 0, false, "");

  public record Event(long millis) {}

  @Override
  public String getName() {
    return "heap";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("events", new EmptySource(), EventTime.fromClock(Event::millis, Duration.ZERO))
        .partitionByKey(Event::millis, Long.class, Event.class)
        .applyFunction("forward", HeapJob::createFunction)
        .writeAppends("events", Event.class);
    return pipeline;
  }

  private static KeyedFunction<Long, Event, Event> createFunction(dev.weir.api.state.StateRegistry registry) {
    for (int index = 0; index < TIME_MAP_COUNT; index++)
      registry.declareTimeMapState("map" + index, Codecs.forClass(Long.class), Duration.ofSeconds(20));
    return (event, context) -> context.emitRecord(event);
  }

  record EmptySource() implements Source<Event> {
    @Override
    public String describeLocation() {
      return "the empty source";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      return List.of(START);
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public SourceReader<Event> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Event> consumer) {
          return ReadStatus.CAUGHT_UP;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return START;
        }

        @Override
        public void close() {}
      };
    }
  }
}
