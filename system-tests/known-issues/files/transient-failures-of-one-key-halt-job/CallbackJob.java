import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.api.state.ValueState;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Copies one record in each checkpoint. The callbacks of records 2, 4 and 6 fail once. It needs a parallelism of 1. */
public final class CallbackJob implements Job {
  private static final long RECORD_COUNT = 7;

  record Entry(long index) {}

  @Override
  public String getName() {
    return "callback";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    String failureDirectory = arguments.getString("failure-directory", "");
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("input", new EntrySource(arguments.getString("reports-ends", "false").equals("true")))
        .partitionByKey(_ -> 0L, Long.class, Entry.class)
        .applyFunction("copy", registry -> new CopyFunction(failureDirectory, registry.declareValueState("index", Long.class)))
        .writeAppends("entries", Entry.class);
    return pipeline;
  }

  private record CopyFunction(String failureDirectory, ValueState<Long> lastIndex) implements KeyedFunction<Long, Entry, Entry> {
    @Override
    public void processRecord(Entry entry, KeyedContext<Long, Entry> context) {
      lastIndex.setValue(entry.index());
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Entry> context) {
      long index = lastIndex.getValue();
      if (index > 0 && index % 2 == 0 && createMarker(index)) throw new IllegalStateException("Service unavailable");
      context.emitRecord(new Entry(index));
    }

    private boolean createMarker(long index) {
      try {
        return new File(failureDirectory, Long.toString(index)).createNewFile();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Partition 1 is empty, and ends with partition 0. */
  private record EntrySource(boolean reportsEnds) implements Source<Entry> {
    @Override
    public String describeLocation() {
      return "entries";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
      return savedPositions.isEmpty()
          ? List.of(new PartitionPosition(0, 0, false, ""), new PartitionPosition(1, 0, false, ""))
          : savedPositions;
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public SourceReader<Entry> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      return new SourceReader<>() {
        private long offset = positions.getFirst().offset();
        private long endOffset = offset + 1;

        @Override
        public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<Entry> consumer) {
          if (offset == RECORD_COUNT) return ReadStatus.FINISHED;
          if (partition == 1 || offset == endOffset) return ReadStatus.CAUGHT_UP;
          if (consumer.acceptRecord(offset, new Entry(offset))) offset++;
          dataListener.run();
          return ReadStatus.AVAILABLE;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(partition, partition == 0 ? offset : 0, offset == RECORD_COUNT, "");
        }

        @Override
        public void recordBarrier() {
          endOffset = offset + 1;
          dataListener.run();
        }

        @Override
        public List<EndOffset> listEndOffsets() {
          return reportsEnds ? List.of(new EndOffset(1, 0, 0)) : List.of();
        }

        @Override
        public void close() {}
      };
    }
  }
}
