package dev.weir.meter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads the states {@code meter}, {@code windows} and {@code periods}, which the job's first
 * version saved with codecs of its own. A job that never had them does not declare them.
 */
final class FirstStateFormat {
  private static final int READING_COUNT_BITS = 18;

  /** The windows are by index. No window from {@code firstUnarchivedIndex} on is in the archive. */
  private record SavedMeter(
      BillingTotals billing, int firstUnarchivedIndex, NavigableMap<Integer, Window> openWindows) {}

  private static final Codec<SavedMeter> METER_CODEC =
      Codecs.createReadOnlyCodec("meter.MeterState/1", FirstStateFormat::readMeter);
  private static final Codec<BillingTotals> TOTALS_CODEC =
      Codecs.createReadOnlyCodec("meter.BillingTotals/1", FirstStateFormat::readTotals);

  /** An archived window may still be open; its timer then finds it like a closed one. */
  private static final Codec<Window> WINDOW_CODEC =
      Codecs.createReadOnlyCodec(
          "meter.Window/1",
          input ->
              new Window(
                  input.readLong(), input.readVarLong(), input.readVarLong(), input.readByte()));

  private FirstStateFormat() {}

  static TimeMapState<Window> migrateWindows(
      StateRegistry registry, Duration retention, TimeMapState<Window> current) {
    return registry.migrateTimeMapState(
        "windows", WINDOW_CODEC, retention, window -> window, current);
  }

  static TimeMapState<BillingTotals> migratePeriods(
      StateRegistry registry, TimeMapState<BillingTotals> current) {
    return registry.migrateTimeMapState(
        "periods", TOTALS_CODEC, MeterFunction.TOTALS_RETENTION, totals -> totals, current);
  }

  static void migrateMeters(
      StateRegistry registry, ValueState<MeterState> meterState, OpenWindows openWindows) {
    registry.migrateValueState(
        "meter",
        METER_CODEC,
        saved -> {
          NavigableMap<Integer, Window> windows = saved.openWindows();
          // The latest window must be later than all archived ones, and may be empty.
          windows.putIfAbsent(
              Math.max(saved.firstUnarchivedIndex(), windows.isEmpty() ? 0 : windows.lastKey()),
              Window.EMPTY);
          var latest = windows.pollLastEntry();
          meterState.setValue(new MeterState(saved.billing(), latest.getKey(), latest.getValue()));
          windows.forEach((index, window) -> openWindows.putWindow(index, latest.getKey(), window));
        });
  }

  /** A window's end is stored as the index of the next window. */
  private static SavedMeter readMeter(BinaryInput input) {
    SavedMeter meter = new SavedMeter(readTotals(input), input.readInt(), new TreeMap<>());
    for (int count = input.readByte(); count > 0; count--) {
      meter
          .openWindows()
          .put(
              input.readInt() - 1,
              new Window(input.readLong(), input.readLong(), input.readLong(), (byte) 0));
    }
    return meter;
  }

  private static BillingTotals readTotals(BinaryInput input) {
    int periodAndCount = input.readInt();
    return new BillingTotals(
        periodAndCount >>> READING_COUNT_BITS,
        periodAndCount & ((1 << READING_COUNT_BITS) - 1),
        input.readLong(),
        input.readLong(),
        input.readLong());
  }
}
