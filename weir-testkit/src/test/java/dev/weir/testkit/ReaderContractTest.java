package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's own source, of which one method throws. */
final class ReaderContractTest {
  private record Row(long value) {}

  private static final TestInput<Row> INPUT =
      TestInput.fromRecords(LongStream.range(0, 100).mapToObj(Row::new).toList());

  private int outageCallCount;
  private int foreignOutageCallCount;

  private JobResult runJob(String failingMethod) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              pipeline
                  .readSource(
                      "input", new FailingSource(connectors.getSource(INPUT), failingMethod))
                  .writeAppends("rows", Row.class);
              return pipeline;
            })
        .runJob();
  }

  @Test
  void asksForOutageOnlyWithinTheReadingTask() {
    assertThat(runJob("none").getRows("rows")).hasSize(100);
    assertThat(outageCallCount).isPositive();
    assertThat(foreignOutageCallCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"findOutage", "listEndOffsets", "findOffsetListener"})
  void haltsOnlyTheJobIfAnOptionalMethodThrows(String method) {
    assertThatThrownBy(() -> runJob(method))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(method + " fails");
  }

  private final class FailingSource implements Source<Row> {
    private final Source<Row> source;
    private final String failingMethod;

    FailingSource(Source<Row> source, String failingMethod) {
      this.source = source;
      this.failingMethod = failingMethod;
    }

    private void checkMethod(String method) {
      if (method.equals(failingMethod)) throw new JobHaltedException(method + " fails");
    }

    @Override
    public String describeLocation() {
      return source.describeLocation();
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
        throws IOException {
      return source.discoverPartitions(savedPositions);
    }

    @Override
    public Optional<OffsetListener> findOffsetListener() {
      checkMethod("findOffsetListener");
      return Optional.empty();
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public SourceReader<Row> openReader(List<PartitionPosition> positions, Runnable dataListener)
        throws IOException {
      SourceReader<Row> reader = source.openReader(positions, dataListener);
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(int partition, int maxCount, RecordConsumer<Row> consumer)
            throws IOException {
          return reader.readRecords(partition, maxCount, consumer);
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return reader.getPosition(partition);
        }

        @Override
        public Optional<String> findOutage() {
          checkMethod("findOutage");
          outageCallCount++;
          if (!isInTask()) foreignOutageCallCount++;
          return Optional.empty();
        }

        @Override
        public List<EndOffset> listEndOffsets() {
          if (!isInTask()) checkMethod("listEndOffsets");
          return List.of();
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }
  }

  /** The simulator runs one action at a time, so only the stack tells who calls. */
  private static boolean isInTask() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("runSlice")));
  }
}
