package dev.weir.testkit.operator;

import static dev.weir.testkit.operator.SampleInput.TICK_MILLIS;
import static dev.weir.testkit.operator.SampleInput.assertRows;
import static dev.weir.testkit.operator.SampleInput.partitionSamples;

import dev.weir.api.DataStream;
import dev.weir.api.IntervalJoin;
import dev.weir.api.JoinResultStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.StreamJoin;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.operator.SampleInput.Entry;
import dev.weir.testkit.operator.SampleInput.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

/** Compares each join with nested loops, including the position and watermark of each result. */
class JoinPropertyTest {
  private static final long NONE = -1;

  record Pair(long leftId, long rightId) {
    static Pair fromSamples(@Nullable Sample left, @Nullable Sample right) {
      return new Pair(left == null ? NONE : left.id(), right == null ? NONE : right.id());
    }
  }

  private record Row(long leftId, long rightId, long watermark, long partition, long offset) {
    Row(long leftId, long rightId, long watermark) {
      this(leftId, rightId, watermark, NONE, NONE);
    }
  }

  enum Kind {
    INNER,
    LEFT,
    RIGHT,
    FULL;

    JoinResultStream<Sample, Sample, Pair> applyJoin(IntervalJoin<Sample, Sample> join) {
      return switch (this) {
        case INNER -> join.joinInner("join", Pair::fromSamples);
        case LEFT -> join.joinLeftOuter("join", Pair::fromSamples);
        case RIGHT -> join.joinRightOuter("join", Pair::fromSamples);
        case FULL -> join.joinFullOuter("join", Pair::fromSamples);
      };
    }
  }

  /** The deadlines return the watermark of a record without a match. */
  private record Rule(
      Predicate<Entry> isLate,
      BiPredicate<Sample, Sample> isMatch,
      ToLongFunction<Sample> leftDeadline,
      ToLongFunction<Sample> rightDeadline) {}

  /** The two inputs, which are one in a self-join. */
  private record Inputs(SampleInput left, SampleInput right) {
    static Inputs createInputs(SplittableRandom random) {
      SampleInput left = new SampleInput(random);
      return new Inputs(left, random.nextInt(5) == 0 ? left : new SampleInput(random));
    }

    JobResult runJoin(
        SplittableRandom random,
        BiFunction<KeyedStream<Long, Sample>, KeyedStream<Long, Sample>, DataStream<Pair>> join) {
      return SampleInput.runJob(
          random,
          (pipeline, connectors) -> {
            var lefts = partitionSamples(left.readSamples("left", pipeline, connectors));
            var rights =
                right.equals(left)
                    ? lefts
                    : partitionSamples(right.readSamples("right", pipeline, connectors));
            DataStream<Pair> pairs = join.apply(lefts, rights);
            pairs
                .<Row>applyFunction(
                    "position",
                    (pair, context) ->
                        context.emitRecord(
                            new Row(
                                pair.leftId(),
                                pair.rightId(),
                                context.getRecordWatermark(),
                                context.getPartition(),
                                context.getOffset())))
                .writeAppends("rows", Row.class);
            if (pairs instanceof JoinResultStream<?, ?, Pair> results) {
              results
                  .getLateLeftRecords()
                  .mapRecords(Sample.class::cast)
                  .writeAppends("late-left", Sample.class);
              results
                  .getLateRightRecords()
                  .mapRecords(Sample.class::cast)
                  .writeAppends("late-right", Sample.class);
            }
          });
    }

    void assertLateRecords(JobResult result, Predicate<Entry> isLate) {
      assertRows(result, "late-left", left.listSamples(isLate));
      assertRows(result, "late-right", right.listSamples(isLate));
    }
  }

  @Property(tries = 12, seed = "1", shrinking = ShrinkingMode.OFF)
  void joinsByInterval(@ForAll long seed, @ForAll Kind kind) {
    SplittableRandom random = new SplittableRandom(seed);
    Inputs inputs = Inputs.createInputs(random);
    long lower = random.nextInt(-25, 15) * TICK_MILLIS;
    long upper = lower + random.nextInt(random.nextBoolean() ? 3 : 30) * TICK_MILLIS;
    JobResult result =
        inputs.runJoin(
            random,
            (left, right) ->
                kind.applyJoin(
                    left.matchInterval(
                        right,
                        Sample::time,
                        Sample::time,
                        Duration.ofMillis(lower),
                        Duration.ofMillis(upper))));
    Rule rule =
        new Rule(
            Entry::isLate,
            (left, right) ->
                right.time() >= left.time() + lower && right.time() <= left.time() + upper,
            left -> Math.max(left.time(), left.time() + upper),
            right -> Math.max(right.time(), right.time() - lower));
    assertRows(result, "rows", computeRows(inputs, rule, kind));
    inputs.assertLateRecords(result, rule.isLate());
  }

  @Property(tries = 4, seed = "2", shrinking = ShrinkingMode.OFF)
  void joinsByWindow(@ForAll long seed, @ForAll Kind kind) {
    SplittableRandom random = new SplittableRandom(seed);
    Inputs inputs = Inputs.createInputs(random);
    long size = random.nextInt(1, 20) * TICK_MILLIS;
    JobResult result =
        inputs.runJoin(
            random,
            (left, right) ->
                kind.applyJoin(
                    left.matchWindow(right, Sample::time, Sample::time, Duration.ofMillis(size))));
    ToLongFunction<Sample> lastTime = sample -> (Math.floorDiv(sample.time(), size) + 1) * size - 1;
    Rule rule =
        new Rule(
            entry -> lastTime.applyAsLong(entry.sample()) < entry.watermark(),
            (left, right) -> lastTime.applyAsLong(left) == lastTime.applyAsLong(right),
            lastTime,
            lastTime);
    assertRows(result, "rows", computeRows(inputs, rule, kind));
    inputs.assertLateRecords(result, rule.isLate());
  }

  @Property(tries = 2, seed = "3", shrinking = ShrinkingMode.OFF)
  void joinsWithoutBounds(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Inputs inputs = Inputs.createInputs(random);
    JobResult result =
        inputs.runJoin(
            random,
            (left, right) ->
                left.<Sample, Pair>joinUnbounded("join", right, Pair::fromSamples)
                    .mapRecords(pair -> pair));
    Rule rule = new Rule(_ -> false, (_, _) -> true, _ -> 0, _ -> 0);
    assertRows(result, "rows", computeRows(inputs, rule, Kind.INNER));
  }

  @Property(tries = 6, seed = "4", shrinking = ShrinkingMode.OFF)
  void joinsAsOfTheLeftTime(@ForAll long seed, @ForAll boolean isOuter) {
    SplittableRandom random = new SplittableRandom(seed);
    Inputs inputs = Inputs.createInputs(random);
    long maxAge = random.nextInt(4) == 0 ? Long.MAX_VALUE : random.nextInt(12) * TICK_MILLIS;
    JobResult result =
        inputs.runJoin(
            random,
            (left, right) -> {
              StreamJoin<Sample, Sample> join =
                  maxAge == Long.MAX_VALUE
                      ? left.matchAsOf(right, Sample::time, Sample::time)
                      : left.matchAsOf(
                          right, Sample::time, Sample::time, Duration.ofMillis(maxAge));
              return isOuter
                  ? join.joinLeftOuter("join", Pair::fromSamples)
                  : join.joinInner("join", Pair::fromSamples);
            });
    List<Row> expectedRows = new ArrayList<>();
    List<Sample> versions = inputs.right().listSamples(entry -> !entry.isLate());
    for (Sample left : inputs.left().listSamples(entry -> !entry.isLate())) {
      long versionId =
          versions.stream()
              .filter(version -> version.key() == left.key() && version.time() <= left.time())
              .filter(version -> left.time() - version.time() <= maxAge)
              .max(Comparator.comparingLong(Sample::time).thenComparingLong(Sample::id))
              .map(Sample::id)
              .orElse(NONE);
      if (isOuter || versionId != NONE)
        expectedRows.add(new Row(left.id(), versionId, left.time()));
    }
    assertRows(result, "rows", expectedRows);
    inputs.assertLateRecords(result, Entry::isLate);
  }

  private static List<Row> computeRows(Inputs inputs, Rule rule, Kind kind) {
    List<Entry> lefts = inputs.left().entries.stream().filter(rule.isLate().negate()).toList();
    List<Entry> rights = inputs.right().entries.stream().filter(rule.isLate().negate()).toList();
    Set<Sample> unmatchedLefts = new HashSet<>(lefts.stream().map(Entry::sample).toList());
    Set<Sample> unmatchedRights = new HashSet<>(rights.stream().map(Entry::sample).toList());
    List<Row> rows = new ArrayList<>();
    for (Entry left : lefts) {
      for (Entry right : rights) {
        if (left.sample().key() != right.sample().key()
            || !rule.isMatch().test(left.sample(), right.sample())) continue;
        long watermark = Math.max(left.watermark(), right.watermark());
        rows.add(new Row(left.sample().id(), right.sample().id(), watermark));
        unmatchedLefts.remove(left.sample());
        unmatchedRights.remove(right.sample());
      }
    }
    if (kind == Kind.LEFT || kind == Kind.FULL) {
      for (Sample left : unmatchedLefts)
        rows.add(new Row(left.id(), NONE, rule.leftDeadline().applyAsLong(left)));
    }
    if (kind == Kind.RIGHT || kind == Kind.FULL) {
      for (Sample right : unmatchedRights)
        rows.add(new Row(NONE, right.id(), rule.rightDeadline().applyAsLong(right)));
    }
    return rows;
  }
}
