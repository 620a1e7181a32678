package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.Pipeline;
import dev.weir.api.Summation;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** One call emits many distinct keys into a table. The job's heap limit is 64 MiB. */
final class TaskBudgetTest {
  private static final TestInput<Long> INPUT = TestInput.fromRecords(List.of(0L));

  private record Row(long value) {}

  private long heldCount;
  private long maxHeldCount;

  /** Each further stream makes the share of a buffer smaller. */
  private JobResult runJob(
      int keyCount, int streamCount, UnaryOperator<DataStream<Long>> operators) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              DataStream<Long> input = pipeline.readSource("input", connectors.getSource(INPUT));
              for (int index = 0; index < streamCount; index++)
                input.mapRecords(Row::new).writeAppends("other-" + index, Row.class);
              operators
                  .apply(
                      input.applyFunction(
                          "emit",
                          (_, context) -> {
                            for (long key = 0; key < keyCount; key++) {
                              maxHeldCount = Math.max(maxHeldCount, ++heldCount);
                              context.emitRecord(key);
                            }
                          }))
                  .mapRecords(Row::new)
                  .writeAppends("rows", Row.class);
              return pipeline;
            })
        .withParallelism(1)
        .runJob();
  }

  @Test
  void countsKeysOfWindow() {
    String padding = "k".repeat(2000);
    Codec<String> keyCodec =
        Codecs.createCodec(
            "counted-string",
            (key, output) -> {
              heldCount--;
              output.writeString(key);
            },
            BinaryInput::readString);

    JobResult result =
        runJob(
            6000,
            30,
            keys -> {
              var counts =
                  keys.windowByKey(
                          key -> padding + key,
                          keyCodec,
                          _ -> 0,
                          Windows.ofTumbling(Duration.ofDays(1)))
                      .aggregateRecords("count", Aggregates.countRecords(), (_, _, count) -> count);
              counts.discardLateRecords();
              return counts;
            });

    assertThat(result.getRows("rows")).hasSize(6000);
    assertThat(maxHeldCount * padding.length()).isLessThan(2 << 20);
  }

  @Test
  void limitsTableOfSummationToItsShare() {
    JobResult result = runJob(90_000, 100, keys -> keys.sumRecords(new CountingSummation()));

    assertThat(result.getRows("rows")).hasSize(90_000);
    // The share is about 320 KiB, and a group takes 48 bytes.
    assertThat(maxHeldCount).isLessThan(7000);
  }

  /** One share has room for 1,024 groups. */
  @Test
  void mergesMoreGroupsThanFitIntoOneShare() {
    int keyCount = 3000;
    AtomicLong encodedCount = new AtomicLong();
    Codec<Long> keyCodec =
        Codecs.createCodec(
            "counted-long",
            (key, output) -> {
              encodedCount.incrementAndGet();
              output.writeLong(key);
            },
            BinaryInput::readLong);

    JobResult result =
        runJob(
            100 * keyCount,
            30,
            keys -> {
              var counts =
                  keys.windowByKey(
                          key -> key % keyCount,
                          keyCodec,
                          _ -> 0,
                          Windows.ofTumbling(Duration.ofDays(1)))
                      .aggregateRecords("count", Aggregates.countRecords(), (_, _, count) -> count);
              counts.discardLateRecords();
              return counts;
            });

    assertThat(result.getRows("rows")).hasSize(keyCount);
    assertThat(encodedCount).hasValueLessThan(30L * keyCount);
  }

  private final class CountingSummation implements Summation<Long> {
    @Override
    public long getKey(Long key) {
      return key;
    }

    @Override
    public long getTime(Long key) {
      return 0;
    }

    @Override
    public long getValue(Long key) {
      return 1;
    }

    @Override
    public Long createRecord(long key, long time, long value) {
      heldCount--;
      return value;
    }
  }
}
