package dev.weir.benchmarks.state;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.util.List;

/** {@link ProfileWorkload} as a job. Each record gives a row with a hash of the replaced value. */
final class ProfileJob implements Job {
  private record Replacement(long recordIndex, long hash) {}

  @Override
  public String getName() {
    return "profile";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    int keyCount = (int) arguments.getLong("keys", 0);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("records", new CountingSource(arguments.getLong("records", 0)))
        .partitionByKey(
            index -> ProfileWorkload.createKey(index, keyCount), Codecs.STRING, Codecs.LONG)
        .<Replacement>applyFunction(
            "profiles", registry -> new ProfileFunction(new ProfileWorkload(registry, keyCount)))
        .writeAppends(
            "replacements",
            new RowFormat<Replacement>()
                .withLong("record", Replacement::recordIndex)
                .withLong("hash", Replacement::hash));
    return pipeline;
  }

  private record ProfileFunction(ProfileWorkload workload)
      implements KeyedFunction<String, Long, Replacement> {
    @Override
    public void processRecord(Long recordIndex, KeyedContext<String, Replacement> context) {
      context.emitRecord(new Replacement(recordIndex, workload.replaceValue(recordIndex)));
    }
  }

  /** One partition whose records are their offsets. */
  private record CountingSource(long recordCount) implements Source<Long> {
    @Override
    public String describeLocation() {
      return recordCount + " numbers";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
      return savedPositions.isEmpty()
          ? List.of(new PartitionPosition(0, 0, false, ""))
          : savedPositions;
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      return new SourceReader<>() {
        private long offset = positions.isEmpty() ? recordCount : positions.getFirst().offset();

        @Override
        public ReadStatus readRecords(int partition, int maxCount, RecordConsumer<Long> consumer) {
          long endOffset = Math.min(recordCount, offset + maxCount);
          while (offset < endOffset && consumer.acceptRecord(offset, offset)) offset++;
          return offset == recordCount ? ReadStatus.FINISHED : ReadStatus.AVAILABLE;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(0, offset, offset == recordCount, "");
        }

        @Override
        public void close() {}
      };
    }
  }
}
