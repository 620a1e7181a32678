package dev.weir.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.OutputTag;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The cases that depend on the order between two partitions, which only a direct call can fix. */
class MeterFunctionTest {
  private static final long START = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();
  private static final long END = START + Intervals.WINDOW_MILLIS;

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
    assertThat(task.events).containsExactly("reading_left_out_of_alarms");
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
  void givesTheSameRowsAndStateInPlace(@ForAll long seed) {
    OneMeterTask inPlaceTask = runRandomReadings(seed, true);
    OneMeterTask decodingTask = runRandomReadings(seed, false);

    assertThat(inPlaceTask.rows).isEqualTo(decodingTask.rows);
    assertThat(inPlaceTask.encodedValues).containsExactlyEntriesOf(decodingTask.encodedValues);
  }

  private static OneMeterTask runRandomReadings(long seed, boolean editsInPlace) {
    Random random = new Random(seed);
    OneMeterTask randomTask = new OneMeterTask();
    randomTask.editsInPlace = editsInPlace;
    long boundary =
        Instant.parse(random.nextBoolean() ? "2027-01-04T19:00:00Z" : "2027-02-01T00:00:00Z")
            .toEpochMilli();
    for (int count = 0; count < 200; count++) {
      long timestamp = boundary + (count - 100 + random.nextInt(-40, 10)) * 15_000L;
      randomTask.processReading(
          timestamp, random.nextInt(100) == 0 ? Long.MAX_VALUE : START, random.nextInt(-99, 99));
      if (random.nextInt(5) == 0) randomTask.runCheckpointCallback();
    }
    randomTask.fireTimers();
    return randomTask;
  }

  private static final class ArrayValue implements EncodedValue {
    private final byte[] bytes;

    ArrayValue(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public int getInt(int offset) {
      return LittleEndian.getInt(bytes, offset);
    }

    @Override
    public long getLong(int offset) {
      return LittleEndian.getLong(bytes, offset);
    }

    @Override
    public void putInt(int offset, int value) {
      LittleEndian.putInt(bytes, offset, value);
    }

    @Override
    public void putLong(int offset, long value) {
      LittleEndian.putLong(bytes, offset, value);
    }
  }

  /** Runs the function for meter 1, with state that passes through its codecs. */
  private static final class OneMeterTask
      implements StateRegistry, KeyedContext<Long, FeederEnergy> {
    private final List<String> events = new ArrayList<>();
    private final Map<String, byte[]> encodedValues = new HashMap<>();
    private final TreeSet<Long> timers = new TreeSet<>();
    private final List<Object> rows = new ArrayList<>();
    private final MeterFunction function =
        new MeterFunction(this, MeterParameters.parseArguments(new JobArguments(Map.of())));
    private long watermark;
    private int maxValueLength;
    private boolean editsInPlace = true;
    private boolean isMarked;

    void processReading(long timestamp, long recordWatermark) {
      processReading(timestamp, recordWatermark, 1);
    }

    void processReading(long timestamp, long recordWatermark, int energyMilliwh) {
      watermark = recordWatermark;
      function.processRecord(
          new Reading().setFields(1, 1, timestamp, timestamp, energyMilliwh), this);
    }

    void runCheckpointCallback() {
      if (isMarked) function.processCheckpoint(this);
      isMarked = false;
    }

    void fireTimers() {
      timers.forEach(timestamp -> function.processTimer(timestamp, this));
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
        public EncodedValue editInPlace() {
          byte[] bytes = encodedValues.get(name + 0);
          return bytes == null || !editsInPlace ? null : new ArrayValue(bytes);
        }

        @Override
        public void clearValue() {
          throw new UnsupportedOperationException();
        }
      };
    }

    @Override
    public <K, V> MapState<K, V> declareMapState(
        String name, Codec<K> keyCodec, Codec<V> valueCodec) {
      throw new UnsupportedOperationException();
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
    public long getExpiryLimit() {
      throw new IllegalStateException();
    }

    @Override
    public void countEvent(String name) {
      events.add(name);
    }

    @Override
    public void emitRecord(FeederEnergy energy) {
      rows.add(List.of(energy.getMinuteEnd(), energy.getEnergyMilliwh()));
    }

    @Override
    public <S> void emitRecord(OutputTag<S> tag, S row) {
      rows.add(row);
    }
  }
}
