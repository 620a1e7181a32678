package dev.weir.meter;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.meter.TariffCalendar.Tariff;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * Rejects a meter's duplicates, and adds its other readings to billing, usage and its feeder's load
 * (rules 5 and 6).
 *
 * <p>The latest window and billing period are in the {@link MeterState}, so a usual reading touches
 * nothing else. An earlier window is in {@link #openWindows} until it closes, and then in {@link
 * #closedWindows}. Each open window has a timer at its end. A checkpoint callback is scheduled if
 * and only if the latest billing period changed since the last checkpoint.
 *
 * <p>All meters' windows close in one checkpoint, which would also store every meter's row if the
 * timers changed it. So a timer leaves the window before the latest in {@link #openWindows}, where
 * the job watermark marks it as obsolete, and a later reading removes it (journal/window-close.md).
 */
final class MeterFunction implements KeyedFunction<Long, Reading, FeederEnergy> {
  /** A period's totals never expire, so that a copy of the state can publish every bill. */
  static final Duration TOTALS_RETENTION = ChronoUnit.FOREVER.getDuration();

  /**
   * The time of a bill that was the meter's latest when an earlier release let its period expire. A
   * meter has at most one, because readings of that period are expired too.
   */
  private static final long EXPIRED_PERIOD_TIME = 2 * Intervals.END_TIME;

  private final ValueState<MeterState> meterState;
  private final OpenWindows openWindows;
  private final TimeMapState<Window> closedWindows;
  private final TimeMapState<BillingTotals> earlierPeriods;
  private final ErasureMark erasureMark;
  private final TariffCalendar calendar;

  MeterFunction(StateRegistry registry, MeterParameters parameters) {
    Duration retention = parameters.retention();
    meterState = registry.declareValueState("latest", MeterState.class);
    openWindows = new OpenWindows(registry);
    closedWindows =
        FirstStateFormat.migrateWindows(
            registry,
            retention,
            registry.declareTimeMapState(
                "closed-windows", Codecs.forCompactRecord(Window.class), retention));
    earlierPeriods =
        FirstStateFormat.migratePeriods(
            registry,
            registry.declareTimeMapState(
                "earlier-periods", Codecs.forCompactRecord(BillingTotals.class), TOTALS_RETENTION));
    FirstStateFormat.migrateMeters(registry, meterState, openWindows);
    erasureMark = new ErasureMark(registry, retention);
    calendar = new TariffCalendar(parameters.timeZone());
  }

  @Override
  public void prefetchState(Reading reading, KeyedContext<Long, FeederEnergy> context) {
    long windowEnd = reading.computeWindowEnd();
    if (windowEnd <= context.getRecordWatermark()) {
      closedWindows.prefetchValue(windowEnd);
      earlierPeriods.prefetchValue(calendar.getTariff(reading.timestamp()).period().archiveTime());
    }
  }

  @Override
  public void processRecord(Reading reading, KeyedContext<Long, FeederEnergy> context) {
    Tariff tariff = calendar.getTariff(reading.timestamp());
    if (!addUsualReading(reading, tariff, context) && !addUnusualReading(reading, tariff, context))
      return;
    long windowStart = reading.computeWindowEnd() - Intervals.WINDOW_MILLIS;
    if (context.getJobWatermark() >= windowStart
        && context.getJobWatermark() < windowStart + Intervals.MINUTE_MILLIS
        && openWindows.hasPreviousWindow()) removeObsoleteWindow(getState().windowIndex(), context);
    long minuteEnd = Intervals.computeMinuteEnd(reading.timestamp());
    if (minuteEnd > context.getRecordWatermark()) {
      context.emitRecord(new FeederEnergy(reading.feederId(), minuteEnd, reading.energyMilliwh()));
    } else {
      context.countEvent("reading_left_out_of_alarms");
    }
  }

  /** Returns false if it has rejected the reading. A usual one never has an erased window. */
  private boolean addUnusualReading(Reading reading, Tariff tariff, KeyedContext<Long, ?> context) {
    if (erasureMark.coversWindow(reading.computeWindowIndex())) {
      RejectedRow.rejectReading(reading, RejectedRow.Reason.ERASED, context);
      return false;
    }
    boolean isAccepted =
        (advanceState(reading, tariff, context) && addUsualReading(reading, tariff, context))
            || addOtherReading(reading, tariff, context);
    if (!isAccepted) RejectedRow.rejectReading(reading, RejectedRow.Reason.DUPLICATE, context);
    return isAccepted;
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<Long, FeederEnergy> context) {
    if (ErasureMark.isExpiryTime(timestamp)) erasureMark.processTimer(timestamp, context);
    else processWindowEnd(timestamp, context);
  }

  private void processWindowEnd(long windowEnd, KeyedContext<Long, FeederEnergy> context) {
    int windowIndex = Intervals.computeWindowIndex(windowEnd - 1);
    int latestIndex = meterState.getValueOrDefault(MeterState.INITIAL).windowIndex();
    if (windowIndex == latestIndex - 1) {
      Window window = findEarlierWindow(windowIndex, latestIndex, context.getJobWatermark());
      closedWindows.putValue(windowEnd, emitRevision(window, windowIndex, context));
    } else {
      Window window = findWindow(windowIndex, context.getJobWatermark());
      storeWindow(windowIndex, emitRevision(window, windowIndex, context));
    }
  }

  @Override
  public void processCheckpoint(KeyedContext<Long, FeederEnergy> context) {
    long meterId = context.getKey();
    BillingTotals billing = meterState.getValueOrDefault(MeterState.INITIAL).billing();
    context.emitRecord(BillingRow.TAG, billing.createRow(meterId));
  }

  @Override
  public void processSavedKey(KeyedContext<Long, FeederEnergy> context) {
    listBills(context.getKey()).forEach(row -> context.emitRecord(BillingRow.TAG, row));
  }

  /** Deletes the bill of every period up to the latest, because an earlier release expired some. */
  @Override
  public void processErasure(KeyedContext<Long, FeederEnergy> context) {
    MeterState state = getState();
    // An import leaves an empty window after the last one that it kept.
    erasureMark.keepThroughErasure(
        state.windowIndex() - (state.window().isEmpty() ? 1 : 0), context);
    if (meterState.getValue() == null) return;
    for (int index = getState().billing().periodIndex(); index >= 0; index--)
      context.emitRecord(
          BillingRow.TAG,
          BillingRow.createDelete(context.getKey(), BillingPeriod.fromIndex(index)));
  }

  /** Returns the current row of each period, latest first. */
  List<BillingRow> listBills(long meterId) {
    List<BillingRow> rows = new ArrayList<>();
    BillingTotals latest = getState().billing();
    if (latest.readingCount() > 0) rows.add(latest.createRow(meterId));
    long minTime = earlierPeriods.getMinTime();
    for (int index = latest.periodIndex() - 1; index >= 0; index--) {
      long archiveTime = BillingPeriod.fromIndex(index).archiveTime();
      if (archiveTime < minTime || earlierPeriods.hasExpired(archiveTime)) break;
      BillingTotals earlier = earlierPeriods.getValue(archiveTime);
      if (earlier != null) rows.add(earlier.createRow(meterId));
    }
    BillingTotals earliest = earlierPeriods.getValue(EXPIRED_PERIOD_TIME);
    if (earliest != null) rows.add(earliest.createRow(meterId));
    return rows;
  }

  /** Lets a read load all of {@link #listBills} together. */
  void prefetchBills() {
    long minTime = earlierPeriods.getMinTime();
    for (int index = getState().billing().periodIndex() - 1;
        index >= 0 && BillingPeriod.fromIndex(index).archiveTime() >= minTime;
        index--) earlierPeriods.prefetchValue(BillingPeriod.fromIndex(index).archiveTime());
  }

  @Override
  public boolean isCheckpointCallbackReadOnly() {
    return true;
  }

  MeterState getState() {
    return meterState.getValueOrDefault(MeterState.INITIAL);
  }

  /** Starts the reading's window and period, and returns false if it starts neither. */
  private boolean advanceState(Reading reading, Tariff tariff, KeyedContext<Long, ?> context) {
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    if (!state.precedesReading(reading, tariff)) return false;
    // A duplicate changes no state, also if another time zone puts it into a later period.
    if (reading.computeWindowIndex() <= state.windowIndex()
        && findWindow(reading.computeWindowIndex(), context.getJobWatermark()).hasReading(reading))
      return false;
    if (reading.computeWindowIndex() > state.windowIndex()) {
      removeObsoleteWindow(state.windowIndex(), context);
      openWindows.movePreviousWindow(state.windowIndex());
      if (!state.window().isEmpty())
        storeEarlierWindow(state.windowIndex(), reading.computeWindowIndex(), state.window());
      state = state.withWindow(reading.computeWindowIndex(), Window.EMPTY);
    }
    BillingTotals billing = state.billing();
    if (tariff.period().index() > billing.periodIndex()) {
      boolean hasUnreportedChange = !context.requestCheckpointCallback();
      if (hasUnreportedChange)
        context.emitRecord(BillingRow.TAG, billing.createRow(reading.meterId()));
      if (billing.readingCount() > 0) storeEarlierPeriod(billing);
      state = state.withBilling(BillingTotals.createEmpty(tariff.period().index()));
    }
    meterState.setValue(state);
    return true;
  }

  /**
   * Adds a reading that is new, on time, and in the latest window and period, and returns false for
   * any other. Its records reach no rarely called method, so the JIT does not allocate them.
   */
  private boolean addUsualReading(Reading reading, Tariff tariff, KeyedContext<Long, ?> context) {
    MeterState state = meterState.getValueOrDefault(MeterState.INITIAL);
    Window window = state.window();
    if (!state.coversReading(reading, tariff)
        || window.hasReading(reading)
        || isLate(reading, window, context)) return false;
    if (window.isEmpty()) context.registerTimer(reading.computeWindowEnd());
    meterState.setValue(
        new MeterState(
            state.billing().addReading(reading, tariff.isPeak()),
            state.windowIndex(),
            window.addReading(reading)));
    context.requestCheckpointCallback();
    return true;
  }

  /** Adds a reading to any window and period, and returns false if it is a duplicate. */
  private boolean addOtherReading(Reading reading, Tariff tariff, KeyedContext<Long, ?> context) {
    int windowIndex = reading.computeWindowIndex();
    Window window = findWindow(windowIndex, context.getJobWatermark());
    if (window.hasReading(reading)) return false;
    if (isLate(reading, window, context)) {
      window = closeWindow(window, reading, context).addReading(reading);
      storeWindow(windowIndex, emitRevision(window, windowIndex, context));
    } else {
      if (window.isEmpty()) context.registerTimer(reading.computeWindowEnd());
      storeWindow(windowIndex, window.addReading(reading));
    }
    addBilling(reading, tariff, context);
    return true;
  }

  /** A window is closed before its end only if the meter moved from a partition that is ahead. */
  private static boolean isLate(Reading reading, Window window, KeyedContext<Long, ?> context) {
    return reading.computeWindowEnd() <= context.getRecordWatermark() || window.isClosed();
  }

  /** Returns the window of a late reading after its revision 0, which an empty window skips. */
  private static Window closeWindow(Window window, Reading reading, KeyedContext<Long, ?> context) {
    if (window.isClosed()) return window;
    if (window.isEmpty()) return window.advanceRevision();
    context.deleteTimer(reading.computeWindowEnd());
    return emitRevision(window, reading.computeWindowIndex(), context);
  }

  private static Window emitRevision(
      Window window, int windowIndex, KeyedContext<Long, ?> context) {
    context.emitRecord(UsageRow.TAG, window.createRow(context.getKey(), windowIndex));
    return window.advanceRevision();
  }

  Window findWindow(int windowIndex, long jobWatermark) {
    MeterState state = getState();
    if (windowIndex == state.windowIndex()) return state.window();
    return findEarlierWindow(windowIndex, state.windowIndex(), jobWatermark);
  }

  private Window findEarlierWindow(int windowIndex, int latestIndex, long jobWatermark) {
    Window window =
        hasEnded(windowIndex, jobWatermark)
            ? null
            : openWindows.findWindow(windowIndex, latestIndex);
    if (window == null) window = closedWindows.getValue(Intervals.computeWindowEnd(windowIndex));
    return window == null ? Window.EMPTY : window;
  }

  void prefetchWindow(int windowIndex) {
    closedWindows.prefetchValue(Intervals.computeWindowEnd(windowIndex));
  }

  boolean hasWindowExpired(int windowIndex) {
    return closedWindows.hasExpired(Intervals.computeWindowEnd(windowIndex));
  }

  private void removeObsoleteWindow(int latestIndex, KeyedContext<Long, ?> context) {
    if (hasEnded(latestIndex - 1, context.getJobWatermark()))
      openWindows.removeWindow(latestIndex - 1, latestIndex);
  }

  private static boolean hasEnded(int windowIndex, long jobWatermark) {
    return Intervals.computeWindowEnd(windowIndex) <= jobWatermark;
  }

  private void storeWindow(int windowIndex, Window window) {
    MeterState state = getState();
    if (windowIndex == state.windowIndex()) {
      meterState.setValue(state.withWindow(windowIndex, window));
    } else {
      storeEarlierWindow(windowIndex, state.windowIndex(), window);
    }
  }

  private void storeEarlierWindow(int windowIndex, int latestIndex, Window window) {
    if (window.isClosed()) {
      openWindows.removeWindow(windowIndex, latestIndex);
      closedWindows.putValue(Intervals.computeWindowEnd(windowIndex), window);
    } else {
      openWindows.putWindow(windowIndex, latestIndex, window);
    }
  }

  private void addBilling(Reading reading, Tariff tariff, KeyedContext<Long, ?> context) {
    MeterState state = getState();
    if (tariff.period().index() == state.billing().periodIndex()) {
      meterState.setValue(state.withBilling(state.billing().addReading(reading, tariff.isPeak())));
      context.requestCheckpointCallback();
      return;
    }
    BillingTotals earlier = earlierPeriods.getValue(tariff.period().archiveTime());
    if (earlier == null) earlier = BillingTotals.createEmpty(tariff.period().index());
    earlier = earlier.addReading(reading, tariff.isPeak());
    storeEarlierPeriod(earlier);
    context.emitRecord(BillingRow.TAG, earlier.createRow(reading.meterId()));
  }

  private void storeEarlierPeriod(BillingTotals totals) {
    long time = BillingPeriod.fromIndex(totals.periodIndex()).archiveTime();
    earlierPeriods.putValue(earlierPeriods.hasExpired(time) ? EXPIRED_PERIOD_TIME : time, totals);
  }
}
