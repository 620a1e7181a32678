package dev.weir.meter;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.Objects;

/**
 * Sums a feeder's minutes, and raises or clears its alarm when the job watermark passes each one.
 */
public final class FeederFunction implements KeyedFunction<Long, FeederEnergy, AlarmRow> {
  private final MapState<Long, Long> energyByMinuteEnd;
  private final ValueState<Long> raisedMinuteStart; // Absent while the feeder is clear.
  private final FeederLimits limits;

  public FeederFunction(StateRegistry registry, FeederLimits limits) {
    energyByMinuteEnd = registry.declareMapState("minutes", Codecs.LONG, Codecs.LONG);
    raisedMinuteStart = registry.declareValueState("raised", Codecs.LONG);
    this.limits = limits;
  }

  @Override
  public void processRecord(FeederEnergy energy, KeyedContext<Long, AlarmRow> context) {
    Long sumMilliwh = energyByMinuteEnd.getValue(energy.minuteEnd());
    if (sumMilliwh == null) {
      context.registerTimer(energy.minuteEnd());
      sumMilliwh = 0L;
    }
    energyByMinuteEnd.putValue(energy.minuteEnd(), sumMilliwh + energy.energyMilliwh());
  }

  @Override
  public void processTimer(long minuteEnd, KeyedContext<Long, AlarmRow> context) {
    long sumMilliwh = Objects.requireNonNull(energyByMinuteEnd.getValue(minuteEnd));
    energyByMinuteEnd.removeValue(minuteEnd);
    long feederId = context.getKey();
    long minuteStart = minuteEnd - Intervals.MINUTE_MILLIS;
    long loadW = Math.floorDiv(Math.multiplyExact(sumMilliwh, 60), 1000);
    long limitW = limits.getLimitW(feederId);
    boolean isRaised = raisedMinuteStart.getValue() != null;
    if (!isRaised && Math.abs(loadW) > limitW) {
      raisedMinuteStart.setValue(minuteStart);
      context.emitRecord(new AlarmRow(feederId, minuteStart, "raised", loadW));
    } else if (isRaised && 10 * Math.abs(loadW) <= 9 * limitW) {
      raisedMinuteStart.clearValue();
      context.emitRecord(new AlarmRow(feederId, minuteStart, "cleared", loadW));
    }
  }
}
