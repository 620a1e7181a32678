import dev.weir.api.window.*;
import dev.weir.api.*;
import dev.weir.api.source.*;
import java.time.Duration;
import java.util.*;

public final class UnionJob implements Job {
  public record Count(long start, long count) {}
  public record Late(long time) {}
  public String getName() { return "union"; }

  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    EventTime<Long> time = EventTime.fromClock(Long::longValue, Duration.ZERO).withClockLimits(Duration.ofSeconds(10), Duration.ofSeconds(10));
    var counts = pipeline.readSource("live", new ListSource(arguments.findSetting("live").get()), time)
        .unionWith(pipeline.readSource("history", new ListSource(arguments.findSetting("history").get()), time))
        .windowByKey(t -> t % 2, Long.class, Long::longValue, Windows.ofTumbling(Duration.ofMillis(100)))
        .aggregateRecords("count", Aggregates.countRecords(), (key, window, count) -> new Count(window.getStartInstant().toEpochMilli(), count));
    counts.writeAppends("counts", Count.class);
    counts.getLateRecords().mapRecords(Late::new).writeAppends("late", Late.class);
    return pipeline;
  }

  record ListSource(String text) implements Source<Long> {
    public String describeLocation() { return text; }
    public boolean isBounded() { return text.endsWith("."); }
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      return saved.isEmpty() ? List.of(new PartitionPosition(0, 0, false, "")) : saved;
    }
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable listener) {
      String[] values = text.replace(".", "").split(",");
      return new SourceReader<>() {
        int offset = positions.isEmpty() ? 0 : (int) positions.getFirst().offset();
        public ReadStatus readRecords(int partition, int max, RecordConsumer<Long> consumer) {
          if (offset < values.length && consumer.acceptRecord(offset, Long.parseLong(values[offset]))) offset++;
          return offset < values.length ? ReadStatus.AVAILABLE : isBounded() ? ReadStatus.FINISHED : ReadStatus.CAUGHT_UP;
        }
        public PartitionPosition getPosition(int partition) { return new PartitionPosition(0, offset, isBounded() && offset == values.length, ""); }
        public void close() {}
      };
    }
  }
}
