package dev.weir.meter;

import static dev.weir.meter.Reading.checkArgument;

import dev.weir.api.ImportContext;
import dev.weir.api.ImportInput;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds the job's state from an old system's rows. A meter's totals arrive first, and then its
 * windows, each in time order.
 *
 * <p>Invariant: a meter's latest window is empty, and directly follows its last imported one.
 * {@link MeterFunction} therefore looks for each imported window among the closed ones.
 */
final class MeterImport {
  /** A row of {@code --raised-feeders}: the last alarm of a feeder that is not cleared. */
  record RaisedFeeder(long feederId, long minuteStart) {
    RaisedFeeder {
      checkArgument(feederId > 0, "feeder_id is not positive");
      Intervals.checkTime("minute_start", minuteStart);
    }
  }

  private final ValueState<MeterState> meterState;
  private final TimeMapState<Window> closedWindows;
  private final TimeMapState<BillingTotals> earlierPeriods;
  private final TariffCalendar calendar;
  private final long watermark;
  private final long retentionMillis;

  private MeterImport(ImportContext context, MeterParameters parameters) {
    meterState = context.getValueState("latest");
    closedWindows = context.getTimeMapState("closed-windows");
    earlierPeriods = context.getTimeMapState("earlier-periods");
    calendar = new TariffCalendar(parameters.timeZone());
    watermark = context.getWatermark();
    retentionMillis = parameters.retention().toMillis();
  }

  static List<ImportInput<?>> listInputs(MeterParameters parameters) {
    return List.of(
        // The index of a period is below the start of every window.
        ImportInput.forRecord(
                "totals",
                ImportedTotals.class,
                "meters",
                ImportedTotals::meterId,
                context -> new MeterImport(context, parameters)::importTotals)
            .withTime(row -> BillingPeriod.parseName(row.period()).index()),
        ImportInput.forRecord(
                "windows",
                ImportedWindow.class,
                "meters",
                ImportedWindow::meterId,
                context -> new MeterImport(context, parameters)::importWindow)
            .withTime(ImportedWindow::windowStart),
        ImportInput.forRecord(
            "raised-feeders",
            RaisedFeeder.class,
            "feeders",
            RaisedFeeder::feederId,
            MeterImport::createFeederImporter));
  }

  private static Consumer<RaisedFeeder> createFeederImporter(ImportContext context) {
    ValueState<Long> raisedMinuteStart = context.getValueState("raised");
    return row -> {
      checkArgument(raisedMinuteStart.getValue() == null, "an earlier row has this feeder_id");
      raisedMinuteStart.setValue(row.minuteStart());
    };
  }

  private void importTotals(ImportedTotals row) {
    BillingTotals totals = row.createTotals();
    checkArgument(watermark != Long.MIN_VALUE, "the import has no --watermark");
    Intervals.checkTime("--watermark", watermark);
    checkArgument(
        totals.periodIndex() <= findPeriod(watermark - 1).index(),
        "period does not begin before --watermark");
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    BillingTotals previous = state.billing();
    if (previous.readingCount() > 0) {
      checkArgument(
          previous.periodIndex() < totals.periodIndex(),
          "an earlier row has this meter_id and period");
      earlierPeriods.putValue(
          BillingPeriod.fromIndex(previous.periodIndex()).archiveTime(), previous);
    }
    meterState.setValue(state.withBilling(totals));
  }

  private void importWindow(ImportedWindow row) {
    int windowIndex = Intervals.computeWindowIndex(row.windowStart());
    long windowEnd = Intervals.computeWindowEnd(windowIndex);
    checkArgument(windowEnd <= watermark, "the window ends after --watermark");
    if (watermark - windowEnd >= retentionMillis) return;
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    checkArgument(
        windowIndex >= state.windowIndex(), "an earlier row has this meter_id and window_start");
    checkArgument(
        hasTotals(state, findPeriod(row.windowStart())),
        "--totals has no row for this meter_id in the month of window_start");
    closedWindows.putValue(windowEnd, row.createWindow());
    meterState.setValue(state.withWindow(windowIndex + 1, Window.EMPTY));
  }

  /** Reads the time map only for a meter's first window in a period. */
  private boolean hasTotals(MeterState state, BillingPeriod period) {
    if (state.billing().readingCount() == 0) return false;
    long previousWindowStart = (state.windowIndex() - 1) * Intervals.WINDOW_MILLIS;
    return period.index() == state.billing().periodIndex()
        || (state.windowIndex() > 0 && findPeriod(previousWindowStart).index() == period.index())
        || earlierPeriods.getValue(period.archiveTime()) != null;
  }

  private BillingPeriod findPeriod(long timestamp) {
    return calendar.getTariff(timestamp).period();
  }
}
