package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code weir state get} shows a keyed table's rows as the job reads them. */
class TableStateTest extends ProcessTest {
  /** At its end, it has had an empty reread that proves the deletions from offset 1 on. */
  private record ListSource<T>(List<T> records) implements Source<T> {
    @Override
    public String describeLocation() {
      return "list";
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved) {
      return saved.isEmpty() ? List.of(new PartitionPosition(0, 0, false, "")) : saved;
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public RereadHistory getRereadHistory(PartitionPosition position) {
      return position.isFinished() ? new RereadHistory(List.of(1L), -1) : RereadHistory.EMPTY;
    }

    @Override
    public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      return new SourceReader<>() {
        private int offset = positions.isEmpty() ? 0 : (int) positions.getFirst().offset();

        @Override
        public ReadStatus readRecords(int partition, int maxCount, RecordConsumer<T> consumer) {
          if (offset < records.size() && consumer.acceptRecord(offset, records.get(offset)))
            offset++;
          return offset < records.size() ? ReadStatus.AVAILABLE : ReadStatus.FINISHED;
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return new PartitionPosition(partition, offset, offset == records.size(), "");
        }

        @Override
        public void close() {}
      };
    }
  }

  public static final class RereadJob implements Job {
    @Override
    public String getName() {
      return "reread";
    }

    @Override
    public Pipeline buildPipeline(JobArguments arguments) {
      Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
      var rates = new ListSource<>(List.of(new TableChange<>(1L, 10L), new TableChange<>(2L, 20L)));
      pipeline
          .readSource("input", new ListSource<>(List.of(1L)))
          .partitionByKey(key -> key, Long.class, Long.class)
          .connectTable(pipeline.readKeyedTable("rates", rates, Long.class, Long.class))
          .applyFunction(
              "copy",
              _ -> (KeyedFunction<Long, Long, Long>) (key, context) -> context.emitRecord(key))
          .writeAppends("rows", new RowFormat<Long>().withLong("number", key -> key));
      return pipeline;
    }
  }

  @Test
  void omitsRowThatRereadHasDeleted() throws Exception {
    CountingJobFiles.writeJar(directory, RereadJob.class, "job.jar", "TableStateTest");
    weir.runCommand("run reread --jar job.jar --output output --directory state");

    assertThat(readRow(1)).hasToString("10");
    assertThat(readRow(2)).hasToString("null");
  }

  private JsonNode readRow(long key) throws Exception {
    return weir.readJson("state get reread --directory state --function copy --key " + key)
        .at("/states/table:rates/row");
  }
}
