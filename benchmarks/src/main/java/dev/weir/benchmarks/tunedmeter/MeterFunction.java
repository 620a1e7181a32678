package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.meter.BillingPeriod;
import dev.weir.meter.BillingRow;
import dev.weir.meter.FeederEnergy;
import dev.weir.meter.Intervals;
import dev.weir.meter.MeterParameters;
import dev.weir.meter.RejectedRow;
import dev.weir.meter.TariffCalendar;
import dev.weir.meter.UsageRow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a meter's duplicates, and adds its other readings to billing, usage and its feeder's load
 * (rules 5 and 6).
 *
 * <p>A reading that is on time touches only the {@link MeterState}. A window or billing period that
 * is not in that state is in an archive; if it is in both, the archived copy is stale. Each open
 * window has a timer at its end. A checkpoint callback is scheduled if and only if the current
 * billing period changed since the last checkpoint.
 */
final class MeterFunction implements KeyedFunction<Long, Reading, FeederEnergy> {
  private final ValueState<MeterState> meterState;
  private final TimeMapState<Window.Archived> archivedWindows;
  private final TimeMapState<BillingTotals> archivedPeriods;
  private final TariffCalendar calendar;

  /** Emitted for every reading; a summation keeps no record. */
  MeterFunction(StateRegistry registry, MeterParameters parameters) {
    meterState = registry.declareValueState("meter", MeterState.createReusingCodec());
    archivedWindows =
        registry.declareTimeMapState("windows", Window.Archived.CODEC, parameters.retention());
    archivedPeriods =
        registry.declareTimeMapState("periods", BillingTotals.CODEC, parameters.retention());
    calendar = new TariffCalendar(parameters.timeZone());
  }

  @Override
  public void prefetchState(Reading reading, KeyedContext<Long, FeederEnergy> context) {
    long windowEnd = reading.computeWindowEnd();
    if (windowEnd <= context.getRecordWatermark()) {
      archivedWindows.prefetchValue(windowEnd);
      archivedPeriods.prefetchValue(
          calendar.getTariff(reading.getTimestamp()).period().archiveTime());
    }
  }

  @Override
  public void processRecord(Reading reading, KeyedContext<Long, FeederEnergy> context) {
    if (!tryAddInPlace(reading, context) && !tryAddDecoded(reading, context)) {
      RejectedRow.rejectFields(reading.describeFields(), RejectedRow.Reason.DUPLICATE, context);
      return;
    }
    long minuteEnd = Intervals.computeMinuteEnd(reading.getTimestamp());
    if (minuteEnd > context.getRecordWatermark()) {
      context.emitRecord(
          new FeederEnergy(reading.getFeederId(), minuteEnd, reading.getEnergyMilliwh()));
    } else {
      context.countEvent("reading_left_out_of_alarms");
    }
  }

  /** Adds the usual reading: new, on time, and in the meter's latest window and billing period. */
  private boolean tryAddInPlace(Reading reading, KeyedContext<Long, ?> context) {
    if (reading.computeWindowEnd() <= context.getRecordWatermark()) return false;
    EncodedValue state = meterState.editInPlace();
    if (state == null
        || !MeterState.tryAddInPlace(state, reading, calendar.getTariff(reading.getTimestamp())))
      return false;
    context.requestCheckpointCallback();
    return true;
  }

  /** Adds any reading, and returns false if it is a duplicate. */
  private boolean tryAddDecoded(Reading reading, KeyedContext<Long, ?> context) {
    MeterState state = meterState.getValue();
    if (state == null) state = new MeterState();
    Window window = findWindow(state, reading.computeWindowEnd());
    if (window != null && window.hasReading(reading)) return false;
    // A window is closed before its end only if the meter moved from a partition that is ahead.
    if (reading.computeWindowEnd() <= context.getRecordWatermark()
        || (window != null && !window.isOpen())) {
      addLateUsage(state, window, reading, context);
    } else {
      addOnTimeUsage(state, window, reading, context);
    }
    addBilling(state, reading, context);
    meterState.setValue(state);
    return true;
  }

  @Override
  public void processTimer(long windowEnd, KeyedContext<Long, FeederEnergy> context) {
    MeterState state = Objects.requireNonNull(meterState.getValue());
    Window window = Objects.requireNonNull(findWindow(state, windowEnd));
    context.emitRecord(UsageRow.TAG, window.createNextRevision(context.getKey()));
    archiveWindow(state, window);
    meterState.setValue(state);
  }

  @Override
  public void processCheckpoint(KeyedContext<Long, FeederEnergy> context) {
    MeterState state = Objects.requireNonNull(meterState.getValue());
    context.emitRecord(BillingRow.TAG, state.getBilling().createRow(context.getKey()));
  }

  @Override
  public boolean isCheckpointCallbackReadOnly() {
    return true;
  }

  private @Nullable Window findWindow(MeterState state, long windowEnd) {
    Window window = state.findWindow(windowEnd);
    if (window != null || !state.mayHaveArchived(windowEnd)) return window;
    Window.Archived archived = archivedWindows.getValue(windowEnd);
    return archived == null ? null : new Window(windowEnd, archived);
  }

  private void addOnTimeUsage(
      MeterState state, @Nullable Window window, Reading reading, KeyedContext<Long, ?> context) {
    if (window == null) {
      window = new Window(reading.computeWindowEnd());
      context.registerTimer(window.getEnd());
    }
    window.addReading(reading);
    Window excessWindow = state.putWindow(window);
    if (excessWindow != null) archiveWindow(state, excessWindow);
  }

  private void addLateUsage(
      MeterState state, @Nullable Window window, Reading reading, KeyedContext<Long, ?> context) {
    if (window == null) {
      window = Window.createClosedWindow(reading.computeWindowEnd());
    } else if (window.isOpen()) {
      context.deleteTimer(window.getEnd());
      context.emitRecord(UsageRow.TAG, window.createNextRevision(reading.getMeterId()));
    }
    window.addReading(reading);
    context.emitRecord(UsageRow.TAG, window.createNextRevision(reading.getMeterId()));
    archiveWindow(state, window);
  }

  private void archiveWindow(MeterState state, Window window) {
    archivedWindows.putValue(window.getEnd(), window.createArchived());
    state.markArchived(window.getEnd());
  }

  private void addBilling(MeterState state, Reading reading, KeyedContext<Long, ?> context) {
    TariffCalendar.Tariff tariff = calendar.getTariff(reading.getTimestamp());
    BillingTotals current = state.getBilling();
    if (tariff.period().index() < current.getPeriodIndex()) {
      BillingTotals earlier = archivedPeriods.getValue(tariff.period().archiveTime());
      if (earlier == null) earlier = new BillingTotals(tariff.period().index());
      earlier.addReading(reading, tariff.isPeak());
      archivePeriod(earlier);
      context.emitRecord(BillingRow.TAG, earlier.createRow(reading.getMeterId()));
      return;
    }
    boolean hasUnreportedChange = !context.requestCheckpointCallback();
    if (tariff.period().index() > current.getPeriodIndex()) {
      if (hasUnreportedChange)
        context.emitRecord(BillingRow.TAG, current.createRow(reading.getMeterId()));
      if (!current.isEmpty()) archivePeriod(current);
      current = new BillingTotals(tariff.period().index());
      state.setBilling(current);
    }
    current.addReading(reading, tariff.isPeak());
  }

  private void archivePeriod(BillingTotals totals) {
    archivedPeriods.putValue(
        BillingPeriod.fromIndex(totals.getPeriodIndex()).archiveTime(), totals);
  }
}
