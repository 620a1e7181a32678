package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Pipeline;
import dev.weir.api.Summation;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SummationTest {
  private static final int SEED_COUNT = 10;
  private static final int AMOUNTS_PER_SEED = 20_000;

  private record Amount(long key, long time, long value) {}

  private static final Summation<Amount> SUMMATION =
      new Summation<>() {
        @Override
        public long getKey(Amount amount) {
          return amount.key();
        }

        @Override
        public long getTime(Amount amount) {
          return amount.time();
        }

        @Override
        public long getValue(Amount amount) {
          return amount.value();
        }

        @Override
        public Amount createRecord(long key, long time, long sum) {
          return new Amount(key, time, sum);
        }
      };

  /** Includes the group of key 0 and time 0, which an empty slot must not be taken for. */
  private static List<Amount> createAmounts(long seed, int keyCount, int timeCount) {
    Random random = new Random(seed);
    return Stream.generate(
            () ->
                new Amount(
                    random.nextInt(keyCount) - keyCount / 2,
                    random.nextInt(timeCount),
                    random.nextLong()))
        .limit(AMOUNTS_PER_SEED)
        .toList();
  }

  /** The values cover the range of {@code long}, so many sums exceed it. */
  private static Map<List<Long>, BigInteger> sumByGroup(Stream<Amount> amounts) {
    return amounts.collect(
        Collectors.toMap(
            amount -> List.of(amount.key(), amount.time()),
            amount -> BigInteger.valueOf(amount.value()),
            BigInteger::add));
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "30, 3", "3000, 3", "1, 3000"})
  void keepsTheSumOfEachGroupInFewerRecords(int keyCount, int timeCount) {
    List<Long> seeds = LongStream.range(0, SEED_COUNT).boxed().toList();
    TestInput<Long> input = TestInput.fromRecords(seeds);

    List<Map<String, Object>> rows =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  pipeline
                      .readSource("seeds", connectors.getSource(input))
                      .flatMapRecords(seed -> createAmounts(seed, keyCount, timeCount))
                      .sumRecords(SUMMATION)
                      .writeAppends("sums", Amount.class);
                  return pipeline;
                })
            .withFailures(keyCount)
            .runJob()
            .getRows("sums");

    assertThat(
            sumByGroup(
                rows.stream()
                    .map(
                        row ->
                            new Amount(
                                (Long) row.get("key"),
                                (Long) row.get("time"),
                                (Long) row.get("value")))))
        .isEqualTo(
            sumByGroup(
                seeds.stream().flatMap(seed -> createAmounts(seed, keyCount, timeCount).stream())));
    assertThat(rows).hasSizeLessThan(SEED_COUNT * AMOUNTS_PER_SEED * 2 / 3);
  }
}
