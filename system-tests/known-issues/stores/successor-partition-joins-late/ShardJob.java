import dev.weir.api.*;
import dev.weir.api.source.*;
import dev.weir.api.window.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** Counts by minute. Segment 0 has the seconds 0 to 99, its successor 2 has 100 to 199, and segment 1 has 200 to 299. */
public final class ShardJob implements Job {
  static final long RECORD_COUNT = 100;

  public record Row(long segment, long pos) {
    long getTimestamp() {
      return 1_700_000_040_000L + (new long[] {0, 200, 100}[(int) segment] + pos) * 1000;
    }
  }

  public record Count(long count) {}

  @Override
  public String getName() {
    return "segments";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Row> rows = pipeline
        .readSource("log", new SegmentSource(Path.of(arguments.findSetting("segments").orElseThrow())),
            EventTime.fromClock(Row::getTimestamp, Duration.ZERO));
    rows.writeAppends("rows", Row.class);
    var counts = rows.windowByKey(_ -> "all", String.class, Row::getTimestamp, Windows.ofTumbling(Duration.ofMinutes(1)))
        .aggregateRecords("count", Aggregates.countRecords(), (_, _, count) -> new Count(count));
    counts.getLateRecords().writeAppends("late", Row.class);
    counts.writeAppends("counts", Count.class);
    return pipeline;
  }

  /** Segment N exists if directory has the file N. With the file keep-open, no segment ends. */
  record SegmentSource(Path directory) implements Source<Row> {
    private boolean hasSegment(int index) {
      return Files.exists(directory.resolve(Integer.toString(index)));
    }

    @Override
    public String describeLocation() {
      return directory.toString();
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      List<PartitionPosition> positions = new ArrayList<>(saved);
      while (hasSegment(positions.size()))
        positions.add(new PartitionPosition(positions.size(), 0, false, ""));
      return positions;
    }

    @Override
    public SourceReader<Row> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      Map<Integer, PartitionPosition> positionsByPartition = new HashMap<>();
      positions.forEach(position -> positionsByPartition.put(position.partition(), position));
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
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Row> consumer) {
          long offset = getPosition(partition).offset();
          long endOffset = Math.min(RECORD_COUNT, offset + maxRecordCount);
          while (offset < endOffset && consumer.acceptRecord(offset, new Row(partition, offset))) offset++;
          boolean isFinished = offset == RECORD_COUNT && partition == 0 && hasSegment(2) && !Files.exists(directory.resolve("keep-open"));
          positionsByPartition.put(partition, new PartitionPosition(partition, offset, isFinished, ""));
          if (isFinished) return ReadStatus.FINISHED;
          return offset < RECORD_COUNT ? ReadStatus.AVAILABLE : ReadStatus.CAUGHT_UP;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return positionsByPartition.get(partition);
        }

        @Override
        public void close() {
          timer.cancel();
        }
      };
    }
  }
}
