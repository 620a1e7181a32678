package dev.weir.testkit.verification;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.List;

/** A source of one partition that halts with a connector's advice at {@code step}. */
record HaltingSource<T>(Source<T> log, Step step) implements Source<T> {
  enum Step {
    OPEN_READER,
    READ_RECORDS,
    CHECK_FINISHED_PARTITIONS
  }

  @Override
  public String describeLocation() {
    return log.describeLocation();
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    return log.discoverPartitions(savedPositions);
  }

  @Override
  public boolean isBounded() {
    return log.isBounded();
  }

  @Override
  public void checkFinishedPartitions(List<PartitionPosition> positions) {
    throwAtStep(Step.CHECK_FINISHED_PARTITIONS);
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener) {
    throwAtStep(Step.OPEN_READER);
    return new SourceReader<>() {
      @Override
      public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer) {
        throwAtStep(Step.READ_RECORDS);
        return ReadStatus.CAUGHT_UP;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        return positions.getFirst();
      }

      @Override
      public void close() {}
    };
  }

  private void throwAtStep(Step currentStep) {
    if (currentStep == step) throw new JobHaltedException("The log was truncated; start a new job");
  }
}
