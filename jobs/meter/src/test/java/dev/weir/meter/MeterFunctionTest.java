package dev.weir.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.OutputTag;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.read.ReadRequest;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The cases that depend on the order between two partitions, which only a direct call can fix. */
class MeterFunctionTest {
  private static final long START = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();
  private static final long END = START + Intervals.WINDOW_MILLIS;

  /** In the first state format: 3 readings in 2027-01, with 19 imported, 4 at peak, 9 exported. */
  private static final String JANUARY_TOTALS =
      "03001405" + "1300000000000000" + "0400000000000000" + "0900000000000000";

  /** In the first state format, after the window's end: one reading, with 7 imported. */
  private static final String OPEN_WINDOW =
      "0100000000000000" + "0700000000000000" + "0000000000000000";

  private final OneMeterTask task = new OneMeterTask();

  @Test
  void readingFromSlowerPartitionIsLateOnceWindowWasEmitted() {
    task.processReading(START, START);
    task.processReading(START + 15_000, END);
    task.processReading(START + 30_000, START);
    task.processReading(START, START);
    task.fireTimers();

    assertThat(task.selectRows(UsageRow.class))
        .containsExactly(
            new UsageRow(1, START, 0, 1, 0, 1),
            new UsageRow(1, START, 1, 2, 0, 2),
            new UsageRow(1, START, 2, 3, 0, 3));
    assertThat(task.selectRows(RejectedRow.class))
        .extracting(RejectedRow::reason)
        .containsExactly("duplicate");
  }

  @Test
  void duplicateStartsNoPeriodAfterTheTimeZoneChanges() {
    long timestamp = Instant.parse("2027-01-31T15:00:00Z").toEpochMilli();
    long earlierTimestamp = timestamp - Intervals.WINDOW_MILLIS;
    task.processReading(earlierTimestamp, earlierTimestamp);
    task.processReading(timestamp, earlierTimestamp);
    task.runCheckpointCallback();

    task.changeTimeZone("Pacific/Auckland");
    for (long duplicateTimestamp : new long[] {earlierTimestamp, timestamp}) {
      task.processReading(duplicateTimestamp, timestamp);
      task.runCheckpointCallback();
    }
    assertThat(task.selectRows(RejectedRow.class)).hasSize(2);
    assertThat(task.selectRows(BillingRow.class)).hasSize(1);

    task.processReading(timestamp + 15_000, timestamp);
    task.runCheckpointCallback();
    assertThat(task.selectRows(BillingRow.class))
        .extracting(BillingRow::readingCount)
        .map(Number::longValue)
        .containsExactly(2L, 1L);
  }

  @Test
  void readingFromSlowerPartitionOpensWindowThatWasNotEmitted() {
    task.processReading(END, END + Intervals.WINDOW_MILLIS);
    task.processReading(START, START);
    assertThat(task.selectRows(UsageRow.class)).containsExactly(new UsageRow(1, END, 1, 1, 0, 1));

    task.fireTimers();
    assertThat(task.selectRows(UsageRow.class))
        .endsWith(new UsageRow(1, START, 0, 1, 0, 1))
        .hasSize(2);
  }

  @Test
  void countsAcceptedReadingWhoseMinuteHasEnded() {
    task.processReading(START, START + Intervals.MINUTE_MILLIS - 1);
    assertThat(task.events).isEmpty();

    task.processReading(START + 15_000, START + Intervals.MINUTE_MILLIS);
    task.processReading(START + 15_000, START + Intervals.MINUTE_MILLIS);
    assertThat(task.events).containsExactly("reading_left_out_of_alarms", "rejected_duplicate");
  }

  @Property(tries = 200, seed = "1")
  void countsEachTimestampOnceInAnyOrder(@ForAll long seed) {
    OneMeterTask randomTask = new OneMeterTask();
    Random random = new Random(seed);
    Set<Long> timestamps = new HashSet<>();
    for (int count = 0; count < 300; count++) {
      long timestamp =
          START + random.nextInt(30) * Intervals.WINDOW_MILLIS + random.nextInt(8) * 15_000L;
      timestamps.add(timestamp);
      randomTask.processReading(timestamp, random.nextInt(20) == 0 ? Long.MAX_VALUE : START);
    }
    randomTask.fireTimers();

    Map<Long, UsageRow> lastRows = new HashMap<>();
    for (UsageRow row : randomTask.selectRows(UsageRow.class)) {
      UsageRow previous = lastRows.put(row.windowStart(), row);
      if (previous != null) assertThat(row.revision()).isEqualTo(previous.revision() + 1);
    }
    assertThat(lastRows.values().stream().mapToInt(UsageRow::readingCount).sum())
        .isEqualTo(timestamps.size());
    assertThat(randomTask.selectRows(RejectedRow.class)).hasSize(300 - timestamps.size());
    assertThat(randomTask.maxValueLength).isLessThan(300);
  }

  /** The readings cross the end of the peak hours or of a billing period. */
  @Property(tries = 200, seed = "2")
  void billsEachPeriodAndTariffInAnyOrder(@ForAll long seed) {
    Random random = new Random(seed);
    OneMeterTask randomTask = new OneMeterTask();
    boolean endsPeak = random.nextBoolean();
    long boundary =
        Instant.parse(endsPeak ? "2027-01-04T19:00:00Z" : "2027-02-01T00:00:00Z").toEpochMilli();
    Map<Long, Integer> energiesByTimestamp = new HashMap<>();
    for (int count = 0; count < 200; count++) {
      long timestamp = boundary + (count - 100 + random.nextInt(-40, 10)) * 15_000L;
      int energyMilliwh = random.nextInt(-99, 99);
      energiesByTimestamp.putIfAbsent(timestamp, energyMilliwh);
      randomTask.processReading(
          timestamp, random.nextInt(100) == 0 ? Long.MAX_VALUE : START, energyMilliwh);
      if (random.nextInt(5) == 0) randomTask.runCheckpointCallback();
    }
    randomTask.runCheckpointCallback();

    Map<String, BillingRow> expectedRows = new HashMap<>();
    energiesByTimestamp.forEach(
        (timestamp, energy) -> {
          String period = endsPeak || timestamp < boundary ? "2027-01" : "2027-02";
          BillingRow row = expectedRows.getOrDefault(period, new BillingRow(1, period, 0, 0, 0, 0));
          int imported = Math.max(0, energy);
          expectedRows.put(
              period,
              new BillingRow(
                  1,
                  period,
                  row.importMilliwh() + imported,
                  row.peakImportMilliwh() + (endsPeak && timestamp < boundary ? imported : 0),
                  row.exportMilliwh() + imported - energy,
                  row.readingCount() + 1));
        });
    Map<String, BillingRow> lastRows = new HashMap<>();
    randomTask.selectRows(BillingRow.class).forEach(row -> lastRows.put(row.period(), row));
    assertThat(lastRows).isEqualTo(expectedRows);
  }

  @Test
  void closeLeavesMeterRowUnchangedUntilNextReading() {
    task.processReading(START, START);
    task.processReading(END, START);
    byte[] previous = task.encodedValues.get("previous-window0");
    byte[] latest = task.encodedValues.get("latest0");

    task.fireTimers(END);
    assertThat(task.selectRows(UsageRow.class)).containsExactly(new UsageRow(1, START, 0, 1, 0, 1));
    assertThat(task.encodedValues.get("previous-window0")).isNotNull().isSameAs(previous);
    assertThat(task.countOpenWindows()).isEqualTo(1);
    assertThat(task.encodedValues.get("latest0")).isSameAs(latest);

    task.processReading(END + 15_000, END);
    assertThat(task.countOpenWindows()).isZero();
  }

  /** A row also has a header of 16 bytes, a key of 8, and 8 more for each state. */
  @Test
  void keepsLatestAndPreviousWindowInTwoCacheLines() {
    task.processReading(START, START);
    task.processReading(END, START);

    int valueBytes =
        task.encodedValues.get("latest0").length
            + task.encodedValues.get("previous-window0").length;
    assertThat(16 + 8 + 2 * 8 + valueBytes).isLessThanOrEqualTo(128);
  }

  @Test
  void sumsPreviousWindowBeyondTheRangeOfAnInt() {
    task.processReading(END, START);
    for (int index = 0; index < 60; index++)
      task.processReading(START + index * 15_000L, START, index < 25 ? -100_000_000 : 100_000_000);
    task.fireTimers(END);

    assertThat(task.selectRows(UsageRow.class))
        .containsExactly(new UsageRow(1, START, 0, 3_500_000_000L, 2_500_000_000L, 60));
  }

  @Test
  void continuesPreviousWindowThatTheSecondStateFormatKeptInTheMap() {
    task.processReading(END, START);
    task.mapEntries.put(Intervals.computeWindowIndex(START), new Window(1, 7, 0, (byte) 0));
    task.timers.add(END);

    task.processReading(START, START);
    task.processReading(START + 15_000, START);
    task.fireTimers(END);
    task.processReading(END + 15_000, END);

    assertThat(task.selectRows(RejectedRow.class)).hasSize(1);
    assertThat(task.selectRows(UsageRow.class)).containsExactly(new UsageRow(1, START, 0, 8, 0, 2));
    assertThat(task.countOpenWindows()).isZero();
  }

  @Property(tries = 300, seed = "3")
  void jobWatermarkTimingChangesNoRowAndLeavesOneObsoleteWindowAtMost(@ForAll long seed) {
    Random random = new Random(seed);
    OneMeterTask timely = new OneMeterTask();
    OneMeterTask delayed = new OneMeterTask();
    long watermark = START;
    for (int count = 0; count < 200; count++) {
      watermark += random.nextInt(random.nextInt(20) == 0 ? 150 : 8) * 15_000L;
      long timestamp = watermark + random.nextInt(random.nextInt(5) == 0 ? -130 : -2, 6) * 15_000L;
      timely.processReading(timestamp, watermark);
      delayed.processReading(timestamp, watermark);
      if (random.nextInt(3) == 0) timely.fireTimers(watermark);
    }
    timely.fireTimers();
    delayed.fireTimers();

    assertThat(timely.selectRows(UsageRow.class))
        .containsExactlyInAnyOrderElementsOf(delayed.selectRows(UsageRow.class));
    assertThat(timely.selectRows(RejectedRow.class))
        .isEqualTo(delayed.selectRows(RejectedRow.class));
    assertThat(timely.countOpenWindows()).isLessThanOrEqualTo(1);
  }

  @Test
  void storesFullClosedWindowInFifteenBytes() {
    for (long timestamp = START; timestamp <= END; timestamp += 15_000)
      task.processReading(timestamp, START, 10_000);
    task.fireTimers();

    assertThat(task.encodedValues.get("closed-windows" + END)).hasSize(15);
  }

  /**
   * The meter has two open windows in its row, and an open and a closed one in the archive. Each
   * has one reading, at its start.
   */
  @Test
  void continuesFromTheFirstStateFormat() {
    long december = Instant.parse("2026-12-31T12:00:00Z").toEpochMilli();
    long earliestStart = START - Intervals.WINDOW_MILLIS;
    Map<String, String> savedValues =
        Map.of(
            "meter0",
            JANUARY_TOTALS
                + "68801e00"
                + "02"
                + "69801e00"
                + OPEN_WINDOW
                + "6a801e00"
                + OPEN_WINDOW,
            "windows" + START,
            "0100000000000000" + "05" + "00" + "00",
            "windows" + (december + Intervals.WINDOW_MILLIS),
            "0100000000000000" + "00" + "ac02" + "01",
            "periods" + Instant.parse("2027-01-02T00:00:00Z").toEpochMilli(),
            "01001005" + "0000000000000000" + "0000000000000000" + "2c01000000000000");
    OneMeterTask upgraded = new OneMeterTask(savedValues);
    upgraded.timers.addAll(List.of(START, END, END + Intervals.WINDOW_MILLIS));

    for (long start : List.of(december, earliestStart, START, END)) {
      upgraded.processReading(start, earliestStart);
      upgraded.processReading(start + 15_000, earliestStart);
    }
    upgraded.fireTimers();
    upgraded.runCheckpointCallback();

    assertThat(upgraded.selectRows(RejectedRow.class)).hasSize(4);
    assertThat(upgraded.selectRows(UsageRow.class))
        .containsExactly(
            new UsageRow(1, december, 1, 1, 300, 2),
            new UsageRow(1, earliestStart, 0, 6, 0, 2),
            new UsageRow(1, START, 0, 8, 0, 2),
            new UsageRow(1, END, 0, 8, 0, 2));
    assertThat(upgraded.selectRows(BillingRow.class))
        .containsExactly(
            new BillingRow(1, "2026-12", 1, 0, 300, 2), new BillingRow(1, "2027-01", 22, 4, 9, 6));
    assertThat(upgraded.encodedValues).doesNotContainKey("meter0");
  }

  @Test
  void findsWindowOfTheFirstStateFormatThatClosedAfterAllOpenOnes() {
    OneMeterTask upgraded =
        new OneMeterTask(
            Map.of(
                "meter0",
                JANUARY_TOTALS + "6a801e00" + "01" + "69801e00" + OPEN_WINDOW,
                "windows" + (END + Intervals.WINDOW_MILLIS),
                "0100000000000000" + "05" + "00" + "02"));
    upgraded.timers.add(END);

    upgraded.fireTimers();
    upgraded.processReading(END + 15_000, START);
    upgraded.processReading(END + Intervals.WINDOW_MILLIS, START);
    upgraded.fireTimers();

    assertThat(upgraded.selectRows(UsageRow.class))
        .containsExactly(
            new UsageRow(1, START, 0, 7, 0, 1),
            new UsageRow(1, END, 2, 6, 0, 2),
            new UsageRow(1, END + Intervals.WINDOW_MILLIS, 0, 1, 0, 1));
  }

  @Test
  void keepsLatestBillOfPeriodThatAnEarlierReleaseLetExpire() {
    long october = Instant.parse("2026-10-10T00:00:00Z").toEpochMilli();
    task.processReading(october, october);
    task.runCheckpointCallback();
    task.expiredTime = START - Duration.ofDays(35).toMillis();

    task.processReading(START, START);

    assertThat(task.function.listBills(1))
        .extracting(BillingRow::period)
        .containsExactly("2027-01", "2026-10");
  }

  @Test
  void readWithoutRangeFindsTheLastImportedWindow() {
    int index = Intervals.computeWindowIndex(START);
    task.declareValueState("latest", MeterState.class)
        .setValue(new MeterState(new BillingTotals(325, 1, 7, 0, 0), index + 1, Window.EMPTY));
    task.declareTimeMapState("closed-windows", Codecs.forCompactRecord(Window.class), Duration.ZERO)
        .putValue(END, new Window(1, 7, 0, (byte) 1));

    MeterRead read =
        new MeterRead(task, MeterParameters.parseArguments(new JobArguments(Map.of())));

    assertThat(read.answerRequest(new ReadRequest<>(1L, null, END)).windows())
        .containsExactly(new MeterAnswer.WindowUsage(Instant.ofEpochMilli(START), 0, 7, 0, 1));
  }

  @Test
  void erasureDeletesTheBillsOfPeriodsThatTheStateHasForgotten() {
    task.function.processErasure(task);
    assertThat(task.selectRows(BillingRow.class)).isEmpty();

    task.processReading(START, START);
    task.runCheckpointCallback();
    task.function.processErasure(task);

    assertThat(task.selectRows(BillingRow.class))
        .filteredOn(BillingRow.ERASABLE_FORMAT::isDelete)
        .extracting(BillingRow::period)
        .doesNotHaveDuplicates()
        .contains("1999-12", "2026-06", "2027-01");
  }

  @Test
  void rejectsReadingsOfErasedWindowsUntilTheyExpire() {
    long next = START + Intervals.WINDOW_MILLIS;
    task.processReading(START, START);
    task.eraseMeter();
    task.eraseMeter();
    assertThat(task.encodedValues).containsOnlyKeys("erased-window0");

    task.processReading(START, START);
    task.processReading(next, next);
    task.processReading(START - 15_000, next);
    task.runCheckpointCallback();
    task.fireTimers(next + Duration.ofDays(35).toMillis() - 1);

    assertThat(task.selectRows(RejectedRow.class))
        .extracting(RejectedRow::reason)
        .containsExactly("expired", "expired");
    assertThat(task.selectRows(UsageRow.class))
        .extracting(UsageRow::windowStart)
        .containsExactly(next);
    assertThat(task.selectRows(BillingRow.class).getLast().readingCount()).isEqualTo(1);
    assertThat(task.encodedValues).containsKey("erased-window0");
    task.fireTimers(next + Duration.ofDays(35).toMillis() + 1);
    assertThat(task.encodedValues).doesNotContainKey("erased-window0");
  }

  /** Runs the function for meter 1, with state that passes through its codecs. */
  private static final class OneMeterTask
      implements StateRegistry, KeyedContext<Long, FeederEnergy> {
    private final List<String> events = new ArrayList<>();
    private final Map<String, byte[]> encodedValues = new HashMap<>();
    private final TreeSet<Long> timers = new TreeSet<>();
    private final List<Object> rows = new ArrayList<>();
    private final List<Runnable> migrations = new ArrayList<>();
    private MeterFunction function;
    private final Map<Object, Object> mapEntries = new HashMap<>();
    private long watermark;
    private long expiredTime = Long.MIN_VALUE;
    private long jobWatermark = Long.MIN_VALUE;
    private int maxValueLength;
    private boolean isMarked;
    private Runnable actionAfterErasure = () -> {};

    OneMeterTask() {
      this(Map.of());
    }

    /** The keys are a state's name and a time, which is 0 for a value; the values are hex. */
    OneMeterTask(Map<String, String> savedValues) {
      savedValues.forEach((key, hex) -> encodedValues.put(key, HexFormat.of().parseHex(hex)));
      function =
          new MeterFunction(this, MeterParameters.parseArguments(new JobArguments(Map.of())));
    }

    /** Replaces the function and keeps its state, as an upgrade does. */
    void changeTimeZone(String timeZone) {
      function =
          new MeterFunction(
              this,
              MeterParameters.parseArguments(new JobArguments(Map.of("time-zone", timeZone))));
    }

    void processReading(long timestamp, long recordWatermark) {
      processReading(timestamp, recordWatermark, 1);
    }

    void processReading(long timestamp, long recordWatermark, int energyMilliwh) {
      watermark = Math.max(recordWatermark, jobWatermark);
      migrations.forEach(Runnable::run);
      function.processRecord(new Reading(1, 1, timestamp, timestamp, energyMilliwh), this);
    }

    void eraseMeter() {
      function.processErasure(this);
      encodedValues.clear();
      mapEntries.clear();
      timers.clear();
      isMarked = false;
      actionAfterErasure.run();
    }

    @Override
    public void runAfterErasure(Runnable action) {
      actionAfterErasure = action;
    }

    int countOpenWindows() {
      return mapEntries.size() + (encodedValues.containsKey("previous-window0") ? 1 : 0);
    }

    void runCheckpointCallback() {
      if (isMarked) function.processCheckpoint(this);
      isMarked = false;
    }

    /** Advances the job watermark to the last timer. */
    void fireTimers() {
      if (!timers.isEmpty()) fireTimers(timers.last());
    }

    void fireTimers(long newJobWatermark) {
      migrations.forEach(Runnable::run);
      while (!timers.isEmpty() && timers.first() <= newJobWatermark)
        function.processTimer(timers.pollFirst(), this);
      jobWatermark = newJobWatermark;
    }

    <T> List<T> selectRows(Class<T> type) {
      return rows.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
      TimeMapState<V> map = declareTimeMapState(name, codec, Duration.ZERO);
      return new ValueState<>() {
        @Override
        public V getValue() {
          return map.getValue(0);
        }

        @Override
        public void setValue(V value) {
          map.putValue(0, value);
        }

        @Override
        public void clearValue() {
          encodedValues.remove(name + 0);
        }
      };
    }

    @Override
    @SuppressWarnings("unchecked") // The function declares one map.
    public <K, V> MapState<K, V> declareMapState(
        String name, Codec<K> keyCodec, Codec<V> valueCodec) {
      Map<K, V> entries = (Map<K, V>) mapEntries;
      return new MapState<>() {
        @Override
        public V getValue(K key) {
          return entries.get(key);
        }

        @Override
        public void putValue(K key, V value) {
          entries.put(key, value);
        }

        @Override
        public void removeValue(K key) {
          entries.remove(key);
        }

        @Override
        public void forEachEntry(BiConsumer<? super K, ? super V> action) {
          entries.forEach(action);
        }

        @Override
        public void clearEntries() {
          entries.clear();
        }

        @Override
        public void prefetchValue(K key) {}
      };
    }

    @Override
    public boolean hasSavedState(String name) {
      return encodedValues.keySet().stream().anyMatch(key -> key.startsWith(name));
    }

    @Override
    public void addKeyMigration(Runnable migration) {
      migrations.add(migration);
    }

    @Override
    public <V> TimeMapState<V> declareTimeMapState(
        String name, Codec<V> codec, Duration retention) {
      return new TimeMapState<>() {
        @Override
        public V getValue(long time) {
          byte[] bytes = encodedValues.get(name + time);
          return bytes == null ? null : codec.readValue(new ByteArrayInput(bytes));
        }

        @Override
        public void putValue(long time, V value) {
          ByteArrayOutput output = new ByteArrayOutput(64);
          codec.writeValue(value, output);
          encodedValues.put(name + time, output.toByteArray());
          maxValueLength = Math.max(maxValueLength, output.getLength());
        }

        @Override
        public void removeValue(long time) {
          encodedValues.remove(name + time);
        }

        @Override
        public boolean hasExpired(long time) {
          return time <= expiredTime;
        }

        @Override
        public void prefetchValue(long time) {}
      };
    }

    @Override
    public Long getKey() {
      return 1L;
    }

    @Override
    public void registerTimer(long timestamp) {
      timers.add(timestamp);
    }

    @Override
    public void deleteTimer(long timestamp) {
      timers.remove(timestamp);
    }

    @Override
    public boolean isSavedKeyPending() {
      return false;
    }

    @Override
    public boolean requestCheckpointCallback() {
      boolean wasMarked = isMarked;
      isMarked = true;
      return !wasMarked;
    }

    @Override
    public int getPartition() {
      return 0;
    }

    @Override
    public long getOffset() {
      return 0;
    }

    @Override
    public long getRecordWatermark() {
      return watermark;
    }

    @Override
    public long getJobWatermark() {
      return jobWatermark;
    }

    @Override
    public long getExpiryLimit() {
      throw new IllegalStateException();
    }

    @Override
    public void countEvent(String name) {
      events.add(name);
    }

    @Override
    public void emitRecord(FeederEnergy energy) {
      rows.add(List.of(energy.minuteEnd(), energy.energyMilliwh()));
    }

    @Override
    public <S> void emitRecord(OutputTag<S> tag, S row) {
      rows.add(row);
    }
  }
}
