import dev.weir.api.*;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.*;
import java.time.Duration;
import java.util.List;
import java.util.Timer;
import java.util.TimerTask;

/** Copies 10 records/s. Its time maps raise the estimated heap to 0.6 MiB for each unit of parallelism. */
public final class WritingHeapJob implements Job {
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
        .readSource("events", new TickSource(), EventTime.fromClock(Event::millis, Duration.ZERO))
        .partitionByKey(_ -> 0L, Long.class, Event.class)
        .applyFunction("forward", WritingHeapJob::createFunction)
        .writeAppends("events", Event.class);
    return pipeline;
  }

  private static KeyedFunction<Long, Event, Event> createFunction(dev.weir.api.state.StateRegistry registry) {
    for (int index = 0; index < TIME_MAP_COUNT; index++)
      registry.declareTimeMapState("map" + index, Codecs.forClass(Long.class), Duration.ofSeconds(20));
    return (event, context) -> context.emitRecord(event);
  }

  record TickSource() implements Source<Event> {
    @Override
    public String describeLocation() {
      return "the tick source";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      return saved.isEmpty() ? List.of(START) : saved;
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public SourceReader<Event> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      Timer timer = positions.isEmpty() ? null : new Timer(true);
      if (timer != null)
        timer.schedule(
            new TimerTask() {
              @Override
              public void run() {
                dataListener.run();
              }
            },
            100,
            100);
      return new SourceReader<>() {
        private long offset = positions.isEmpty() ? 0 : positions.getFirst().offset();
        private long nextRecordMillis;

        @Override
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Event> consumer) {
          if (System.currentTimeMillis() >= nextRecordMillis && consumer.acceptRecord(offset, new Event(offset))) {
            offset++;
            nextRecordMillis = System.currentTimeMillis() + 90;
          }
          return ReadStatus.CAUGHT_UP;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(partition, offset, false, "");
        }

        @Override
        public void close() {
          if (timer != null) timer.cancel();
        }
      };
    }
  }
}
