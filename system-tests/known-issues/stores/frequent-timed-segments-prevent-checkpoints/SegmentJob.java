import dev.weir.api.*;
import dev.weir.api.source.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** Copies an unbounded log of segments. Each segment is a partition, and ends once its successor exists. */
public final class SegmentJob implements Job {
  static final long RECORD_COUNT = 100;

  public record Row(long segment, long pos) {}

  @Override
  public String getName() {
    return "segments";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("log", new SegmentSource(Path.of(arguments.findSetting("segments").orElseThrow())),
            EventTime.fromClock((Row row) -> row.segment() * RECORD_COUNT + row.pos(), Duration.ZERO))
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  /** Segment N exists if directory has the file N. */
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
      try {
        Thread.sleep(1200);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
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
          boolean isFinished = offset == RECORD_COUNT && hasSegment(partition + 1);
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
