package dev.weir.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestConnectors;
import dev.weir.testkit.TestInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The union of two sources with disordered partitions, skewed keys, many equal times and several
 * samples in one input record.
 */
final class SampleInput {
  private static final int ALLOWED_DELAY_MILLIS = 500;
  private static final int BATCH_COUNT = 60;

  /** The times are multiples of it, so that many are equal, and span several cleanup timers. */
  static final long TICK_MILLIS = 100;

  /** In the order of their names, which is not that of their declarations. */
  private static final List<String> SOURCE_NAMES = List.of("a", "b");

  /** Ids ascend with the source, the partition, the offset and the index in the batch. */
  record Sample(long id, long key, long time, long amount) {}

  /** A sample and the watermark that it carries. */
  record Entry(Sample sample, long watermark) {
    boolean isLate() {
      return sample.time() < watermark;
    }
  }

  private record Batch(long clock, List<Sample> samples) {}

  final List<Entry> entries = new ArrayList<>();
  private final List<TestInput<Batch>> inputs = new ArrayList<>();

  SampleInput(SplittableRandom random) {
    while (inputs.size() < SOURCE_NAMES.size()) {
      int partitionCount = random.nextInt(1, 3);
      TestInput<Batch> input = new TestInput<>(partitionCount);
      for (int partition = 0; partition < partitionCount; partition++)
        input.addRecords(partition, createBatches(random));
      inputs.add(input);
    }
  }

  private List<Batch> createBatches(SplittableRandom random) {
    List<Batch> batches = new ArrayList<>();
    long clock = random.nextInt(-60, -50) * TICK_MILLIS;
    while (batches.size() < BATCH_COUNT) {
      clock += random.nextInt(random.nextInt(20) == 0 ? 40 : 3) * TICK_MILLIS;
      List<Sample> samples = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        long time = clock - random.nextInt(random.nextInt(8) == 0 ? 40 : 6) * TICK_MILLIS;
        // Some times are 1 ms beside the bound of a range or window.
        if (random.nextInt(4) == 0) time += random.nextInt(-1, 2);
        Sample sample =
            new Sample(
                entries.size(), random.nextInt(1 + random.nextInt(8)), time, random.nextInt(-6, 6));
        samples.add(sample);
        entries.add(new Entry(sample, clock - ALLOWED_DELAY_MILLIS));
      }
      batches.add(new Batch(clock, samples));
    }
    return batches;
  }

  DataStream<Sample> readSamples(String name, Pipeline pipeline, TestConnectors connectors) {
    List<DataStream<Batch>> streams = new ArrayList<>();
    for (int index = inputs.size() - 1; index >= 0; index--) {
      streams.add(
          pipeline.readSource(
              name + "-" + SOURCE_NAMES.get(index),
              connectors.getSource(inputs.get(index)),
              EventTime.fromClock(Batch::clock, Duration.ofMillis(ALLOWED_DELAY_MILLIS))));
    }
    return streams.getFirst().unionWith(streams.getLast()).flatMapRecords(Batch::samples);
  }

  static KeyedStream<Long, Sample> partitionSamples(DataStream<Sample> samples) {
    return samples.partitionByKey(Sample::key, Long.class, Sample.class);
  }

  List<Sample> listSamples(Predicate<Entry> filter) {
    return entries.stream().filter(filter).map(Entry::sample).toList();
  }

  /** Runs a job at a random parallelism, and in half of the cases through failures. */
  static JobResult runJob(SplittableRandom random, BiConsumer<Pipeline, TestConnectors> builder) {
    JobHarness harness = createHarness(builder).withParallelism(random.nextInt(1, 5));
    return (random.nextBoolean() ? harness.withFailures(random.nextLong()) : harness).runJob();
  }

  static JobHarness createHarness(BiConsumer<Pipeline, TestConnectors> builder) {
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          builder.accept(pipeline, connectors);
          return pipeline;
        });
  }

  /** Asserts that {@code stream} has exactly {@code expectedRows}, which are records of longs. */
  static void assertRows(JobResult result, String stream, List<? extends Record> expectedRows) {
    assertThat(listRows(result, stream))
        .as(stream)
        .isEqualTo(
            expectedRows.stream()
                .map(row -> row.toString().replaceAll("^\\w+|\\w+=", ""))
                .sorted()
                .toList());
  }

  static List<String> listRows(JobResult result, String stream) {
    return result.getRows(stream).stream().map(row -> row.values().toString()).sorted().toList();
  }
}
