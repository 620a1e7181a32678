package dev.weir.benchmarks.alignment;

import dev.weir.api.Durations;
import dev.weir.api.JobArguments;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.benchmarks.alignment.job.PacedMeterJob;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.InputReader;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.Reading;
import dev.weir.tools.load.GeneratorConnectorFactory;
import dev.weir.tools.load.History;
import dev.weir.tools.verify.ClockDecisions;
import dev.weir.tools.verify.Rules;
import dev.weir.tools.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * The meter job on a {@code generate://} input.
 *
 * @param rate readings per second, or 0 for no pacing
 * @param fetchDelay if not zero, only partition 0 is paced, and it starts this late
 */
record MeterLoad(History history, int rate, Duration fetchDelay) implements Load {
  private static final int VERIFIER_THREAD_COUNT = 4;

  MeterLoad(String historyQuery, int rate, Duration fetchDelay) {
    this(History.parseUri("generate://?" + historyQuery), rate, fetchDelay);
  }

  @Override
  public String getJobName() {
    return PacedMeterJob.NAME;
  }

  @Override
  public List<String> createJobFlags() throws IOException {
    List<String> flags = new ArrayList<>(List.of("--input=paced://", "--history=" + history));
    if (rate == 0) return flags;
    List<String> rates = new ArrayList<>();
    for (long meterCount : countMeters()) {
      boolean isPaced = fetchDelay.isZero() || rates.isEmpty();
      rates.add(
          Double.toString(isPaced ? 1.0 * rate * meterCount / history.fleet().meterCount() : 1e9));
    }
    flags.add("--rates=" + String.join(",", rates));
    flags.add("--fetch-delay=" + Durations.formatDuration(fetchDelay));
    return flags;
  }

  /** Also reports how far apart in event time the partitions were at any commit. */
  @Override
  public Map<String, Object> verifyOutput(Path outputDirectory) throws IOException {
    OutputReader output = OutputReader.openOutput(outputDirectory.toString(), null);
    List<Commit> commits = output.readCommits();
    Rules rules =
        new Rules(
            ZoneId.of("Europe/London"),
            Duration.ofSeconds(30),
            Duration.ofDays(35),
            Rules.DEFAULT_CLOCK_CONFIRMATION,
            Duration.ofHours(1),
            /* hasIdleTimeout= */ false,
            2_000_000,
            Map.of(),
            new ClockDecisions(List.of()));
    Verifier.Summary summary =
        new Verifier(
                new GeneratedInput(history, commits.getLast().offsets()),
                output,
                rules,
                null,
                VERIFIER_THREAD_COUNT)
            .verifyOutput();
    long[] meterCounts = countMeters();
    long maxDriftRounds = 0;
    for (Commit commit : commits) {
      LongSummaryStatistics rounds =
          IntStream.range(0, meterCounts.length)
              .mapToLong(partition -> commit.getOffset(partition) / meterCounts[partition])
              .summaryStatistics();
      maxDriftRounds = Math.max(maxDriftRounds, rounds.getMax() - rounds.getMin());
    }
    return Map.of(
        "verified_records",
        summary.recordCount(),
        "max_drift_minutes",
        history.schedule().step().multipliedBy(maxDriftRounds).toMinutes());
  }

  /** Returns each partition's records in one round. */
  private long[] countMeters() throws IOException {
    History firstRound = new History(history.fleet(), history.schedule(), 1);
    InputReader input = new GeneratedInput(firstRound, List.of());
    long[] counts = new long[input.countPartitions()];
    for (int partition = 0; partition < counts.length; partition++)
      counts[partition] = input.scanPartition(partition, (_, _) -> {});
    return counts;
  }

  /** The records of {@code history} before {@code endOffsets}, or all if that is empty. */
  private record GeneratedInput(History history, List<Long> endOffsets)
      implements InputReader, InputFormat<Reading> {
    @Override
    public int countPartitions() {
      return history.fleet().partitionCount();
    }

    @Override
    public long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException {
      long endOffset = endOffsets.isEmpty() ? Long.MAX_VALUE : endOffsets.get(partition);
      RecordConsumer<Reading> consumer =
          new RecordConsumer<>() {
            @Override
            public boolean acceptRecord(long offset, Reading reading) {
              if (offset < endOffset) action.accept(reading, offset);
              return offset < endOffset;
            }

            @Override
            public boolean acceptInvalidRecord(long offset, String detail) {
              throw new IllegalStateException("offset=%d is invalid: %s".formatted(offset, detail));
            }
          };
      try (SourceReader<Reading> reader =
          new GeneratorConnectorFactory()
              .createSource(history.toString(), this, new JobArguments(Map.of()))
              .openReader(List.of(new PartitionPosition(partition, 0, false, "")), () -> {})) {
        long offset = -1;
        while (offset < reader.getPosition(partition).offset()) {
          offset = reader.getPosition(partition).offset();
          reader.readRecords(partition, Integer.MAX_VALUE, consumer);
        }
        return offset;
      }
    }

    @Override
    public List<String> getFieldNames() {
      return Reading.FIELD_NAMES;
    }

    @Override
    public Reading decodeFields(FieldValues values) throws InvalidRecordException {
      if (!values.isPresent(0)) return Reading.createHeartbeat(values.getLong(3));
      return new Reading(
          values.getLong(0),
          values.getLong(1),
          values.getLong(2),
          values.getLong(3),
          values.getLong(4));
    }
  }
}
