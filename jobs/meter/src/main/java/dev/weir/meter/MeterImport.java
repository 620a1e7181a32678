package dev.weir.meter;

import static dev.weir.meter.Reading.checkArgument;

import dev.weir.api.ImportContext;
import dev.weir.api.ImportInput;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds the job's state from an old system's rows. A meter's totals arrive first, and then its
 * windows, each in time order. After a month's windows its totals arrive again, to be compared with
 * them; until then the latest window's {@code readingMask} holds the count of their readings.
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
  private final ZoneId timeZone;
  private final long watermark;

  /** The start of the first window that has not expired. */
  private final long retainedStart;

  /** The start of the month that has {@link #retainedStart}. */
  private final long countedStart;

  private MeterImport(ImportContext context, MeterParameters parameters) {
    meterState = context.getValueState("latest");
    closedWindows = context.getTimeMapState("closed-windows");
    earlierPeriods = context.getTimeMapState("earlier-periods");
    calendar = new TariffCalendar(parameters.timeZone());
    watermark = context.getWatermark();
    timeZone = parameters.timeZone();
    long retentionMillis =
        context.isTimeMapOmitted("closed-windows") ? 0 : parameters.retention().toMillis();
    long expiryLimit =
        Math.clamp(
            Math.max(watermark, 0) - retentionMillis, Intervals.MIN_TIME, Intervals.END_TIME);
    retainedStart = expiryLimit - expiryLimit % Intervals.WINDOW_MILLIS;
    countedStart = findPeriod(retainedStart).computeStart(timeZone);
  }

  static List<ImportInput<?>> listInputs(
      MeterParameters parameters, boolean windowsCoverRetention) {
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
            .withTime(ImportedWindow::windowStart)
            .withTimeMap("closed-windows"),
        ImportInput.forRecord(
                "totals",
                ImportedTotals.class,
                "meters",
                ImportedTotals::meterId,
                context -> {
                  MeterImport importer = new MeterImport(context, parameters);
                  return row -> importer.checkWindows(row, windowsCoverRetention);
                })
            .withTime(
                row -> BillingPeriod.parseName(row.period()).computeEnd(parameters.timeZone()) - 1),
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
    if (row.windowStart() < countedStart) return;
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    checkArgument(
        windowIndex >= state.windowIndex(), "an earlier row has this meter_id and window_start");
    boolean isRetained = row.windowStart() >= retainedStart;
    if (!hasTotals(state, findPeriod(row.windowStart()))) {
      checkArgument(
          !isRetained, "--totals has no row for this meter_id in the month of window_start");
      return;
    }
    if (isRetained) closedWindows.putValue(windowEnd, row.createWindow());
    long readingCount = state.window().readingMask() + row.readingCount();
    meterState.setValue(
        state.withWindow(windowIndex + 1, new Window(readingCount, 0, 0, (byte) 0)));
  }

  /** A reading that the totals count, and whose window is absent, would be billed again. */
  private void checkWindows(ImportedTotals row, boolean windowsCoverRetention) {
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    long readingCount = state.window().readingMask();
    if (readingCount > 0) meterState.setValue(state.withWindow(state.windowIndex(), Window.EMPTY));
    if (readingCount == row.readingCount()) return;
    BillingPeriod period = BillingPeriod.parseName(row.period());
    if (readingCount == 0 && period.computeEnd(timeZone) <= retainedStart) return;
    String cause =
        "reading_count is %d, but --windows has %d readings of this meter_id and period"
            .formatted(row.readingCount(), readingCount);
    checkArgument(readingCount < row.readingCount(), cause);
    if (Math.min(period.computeEnd(timeZone), watermark) <= retainedStart) return;
    boolean beginsBeforeRetention = period.computeStart(timeZone) < retainedStart;
    if (beginsBeforeRetention && windowsCoverRetention) return;
    throw new IllegalArgumentException(
        "%s, so the others would be billed again if they arrived again. Add the missing windows%s"
            .formatted(
                cause,
                beginsBeforeRetention
                    ? ", or add --windows-cover-retention if all of them start before %s"
                        .formatted(Instant.ofEpochMilli(retainedStart))
                    : ""));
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
