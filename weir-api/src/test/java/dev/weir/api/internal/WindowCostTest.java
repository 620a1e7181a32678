package dev.weir.api.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.AggregateFunction;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.HeapStateRegistry;
import dev.weir.api.state.MapState;
import dev.weir.api.window.TimeWindow;
import dev.weir.api.window.WindowFunction;
import dev.weir.api.window.Windows;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the window operators for one key, and counts what they read and write. */
class WindowCostTest {
  /** The distinct values of some records, and the count of those, which reveals a double merge. */
  private record Summary(Set<Long> values, long recordCount) {}

  private record Result(TimeWindow window, Summary summary) {}

  private static final class Summarizer implements AggregateFunction<Long, Summary> {
    @Override
    public Summary createAccumulator() {
      return new Summary(new HashSet<>(), 0);
    }

    @Override
    public Summary addRecord(Summary summary, Long value) {
      return mergeAccumulators(summary, new Summary(Set.of(value), 1));
    }

    @Override
    public Summary mergeAccumulators(Summary first, Summary second) {
      first.values().addAll(second.values());
      return new Summary(first.values(), first.recordCount() + second.recordCount());
    }

    @Override
    public Codec<Summary> getAccumulatorCodec() {
      return Codecs.createCodec(
          "summary",
          (summary, output) -> {
            output.writeInt(summary.values().size());
            summary.values().forEach(output::writeLong);
            output.writeLong(summary.recordCount());
          },
          input -> {
            Set<Long> values = new HashSet<>();
            for (int count = input.readInt(); count > 0; count--) values.add(input.readLong());
            return new Summary(values, input.readLong());
          });
    }
  }

  private static final Summarizer AGGREGATE = new Summarizer();

  private final HeapStateRegistry registry = new HeapStateRegistry();
  private final NavigableSet<Long> timers = new TreeSet<>();
  private final NavigableMap<Long, List<Long>> valuesByTime = new TreeMap<>();
  private final List<Result> results = new ArrayList<>();
  private KeyedFunction<String, Pane<String, Summary>, Result> operator;
  private long paneMillis;

  @SuppressWarnings("unchecked")
  private final KeyedContext<String, Result> context =
      (KeyedContext<String, Result>)
          Proxy.newProxyInstance(
              KeyedContext.class.getClassLoader(),
              new Class<?>[] {KeyedContext.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "getKey" -> "key";
                    case "registerTimer" -> timers.add((Long) arguments[0]);
                    case "emitRecord" -> results.add((Result) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                  });

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 15, 16, 17, 100, 128, 1031})
  void slidingWindowsMatchTheirDefinition(int paneCount) {
    Windows.Sliding windows = new Windows.Sliding(3L * paneCount, 3);
    createOperator(windows);
    addRandomRecords(new Random(paneCount), windows.sizeMillis());
    assertThat(results).isEqualTo(computeSlidingResults(windows));
    assertThat(registry.getValueCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 40})
  void sessionsMatchTheirDefinition(int gapMillis) {
    createOperator(new Windows.Sessions(gapMillis));
    addRandomRecords(new Random(gapMillis), gapMillis);
    List<Result> expectedResults = new ArrayList<>();
    for (Long start = valuesByTime.firstKey(); start != null; ) {
      long end = start + gapMillis;
      while (valuesByTime.lowerKey(end) + gapMillis > end)
        end = valuesByTime.lowerKey(end) + gapMillis;
      expectedResults.add(computeResult(start, end));
      start = valuesByTime.ceilingKey(end);
    }
    assertThat(results).isEqualTo(expectedResults);
    assertThat(registry.getValueCount()).isZero();
  }

  /** Times are up to 20 ms ahead of the watermark, and some panes are large enough for parts. */
  private void addRandomRecords(Random random, long maxPauseMillis) {
    long watermark = -2 * maxPauseMillis;
    for (int step = 0; step < 400; step++) {
      watermark += random.nextInt(100) == 0 ? random.nextLong(2 * maxPauseMillis + 30) : step % 2;
      fireTimers(watermark);
      long time = watermark + random.nextInt(20);
      int paneCount = random.nextInt(10) == 0 ? 8 : 1;
      for (int index = 0; index < paneCount; index++)
        addRecords(time, random.longs(paneCount == 1 ? 1 : random.nextInt(1, 250), 0, 400));
    }
    fireTimers(Long.MAX_VALUE);
  }

  /** Earlier releases stored only the panes, also those whose first windows had ended. */
  @Test
  void continuesFromPanesWithoutGroups() {
    Windows.Sliding windows = new Windows.Sliding(200, 1);
    MapState<Long, Summary> savedPanes =
        registry.declareMapState(
            "panes",
            Codecs.createCodec("", (end, output) -> output.writeLong(end), BinaryInput::readLong),
            AGGREGATE.getAccumulatorCodec());
    for (long time = 0; time < 150; time += 7) {
      valuesByTime.put(time, List.of(time));
      savedPanes.putValue(time + 1, new Summary(Set.of(time), 1));
    }
    timers.add(171L);
    createOperator(windows);
    addRecords(180, LongStream.of(180));
    fireTimers(Long.MAX_VALUE);
    assertThat(results)
        .isEqualTo(
            computeSlidingResults(windows).stream()
                .filter(result -> result.window().end() >= 171)
                .toList());
    assertThat(registry.getValueCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void readsFewEntriesForEachResultOfALongWindow(int recordCount) {
    createOperator(new Windows.Sliding(3600, 1));
    for (long time = 0; time < recordCount; time++) addRecords(time, LongStream.of(0));
    fireTimers(Long.MAX_VALUE);
    assertThat(results).hasSize(3599 + recordCount);
    assertThat(registry.getAccessCount()).isLessThan(20L * results.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accessesBytesInProportionToTheInputOfASet(boolean isSession) {
    createOperator(isSession ? new Windows.Sessions(10) : new Windows.Sliding(10, 10));
    long valueCount = 100_000;
    for (long value = 0; value < valueCount; value += 100)
      addRecords(0, LongStream.range(value, value + 100));
    fireTimers(Long.MAX_VALUE);
    assertThat(results).containsExactly(computeResult(0, 10));
    assertThat(registry.getAccessedBytes()).isLessThan(30 * valueCount * Long.BYTES);
  }

  @Test
  void storesRepeatedValuesAtMostTwice() {
    createOperator(new Windows.Sliding(10, 10));
    long maxBytes = 0;
    for (long step = 0; step < 500; step++) {
      addRecords(0, LongStream.range(step % 10 * 200, step % 10 * 200 + 200));
      maxBytes = Math.max(maxBytes, registry.getStoredBytes());
    }
    assertThat(maxBytes).isLessThan(2200 * 2 * Long.BYTES);
  }

  private void createOperator(Windows windows) {
    WindowFunction<String, Summary, Result> function =
        (_, window, summary) -> new Result(window, summary);
    switch (windows) {
      case Windows.Sliding sliding -> {
        paneMillis = sliding.slideMillis();
        operator = new SlidingWindowOperator<>(registry, sliding, AGGREGATE, function);
      }
      case Windows.Sessions sessions -> {
        paneMillis = sessions.gapMillis();
        operator = new SessionWindowOperator<>(registry, sessions, AGGREGATE, function);
      }
    }
  }

  private void addRecords(long time, LongStream values) {
    List<Long> list = values.boxed().toList();
    valuesByTime.computeIfAbsent(time, _ -> new ArrayList<>()).addAll(list);
    long paneEnd = time - Math.floorMod(time, paneMillis) + paneMillis;
    Summary summary = new Summary(new HashSet<>(list), list.size());
    operator.processRecord(new Pane<>("key", paneEnd, time, summary), context);
  }

  private void fireTimers(long watermark) {
    while (!timers.isEmpty() && timers.first() <= watermark)
      operator.processTimer(timers.removeFirst(), context);
  }

  private List<Result> computeSlidingResults(Windows.Sliding windows) {
    return LongStream.rangeClosed(
            valuesByTime.firstKey() - windows.sizeMillis(), valuesByTime.lastKey())
        .filter(start -> start % windows.slideMillis() == 0)
        .mapToObj(start -> computeResult(start, start + windows.sizeMillis()))
        .filter(result -> result.summary().recordCount() > 0)
        .toList();
  }

  private Result computeResult(long start, long end) {
    List<Long> values = new ArrayList<>();
    valuesByTime.subMap(start, end).values().forEach(values::addAll);
    return new Result(
        new TimeWindow(start, end), new Summary(new HashSet<>(values), values.size()));
  }
}
