package dev.weir.tools.verify;

import dev.weir.tools.load.History;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that the job had before the verified input: empty, or an imported {@link History},
 * recomputed on demand.
 */
final class InitialState {
  private final @Nullable History history;
  private final List<Rules.Tariff> tariffsByRound = new ArrayList<>();

  InitialState(@Nullable History history, Rules rules) {
    this.history = history;
    if (history == null) return;
    for (int round = 0; round < history.roundCount(); round++) {
      tariffsByRound.add(rules.computeTariff(history.schedule().computeTimestamp(round)));
    }
  }

  long computeWatermark() {
    return history == null ? Long.MIN_VALUE : history.computeEndTime();
  }

  Totals.Window createWindow(long meterId, long start) {
    Totals.Window window = new Totals.Window(meterId, start);
    int meter = history == null ? -1 : history.fleet().findMeter(meterId);
    if (history == null || meter < 0) return window;
    int feederId = history.fleet().computeFeederId(meter);
    for (int round = findRound(history, start);
        round < findRound(history, start + Rules.WINDOW_MILLIS);
        round++) {
      long timestamp = history.schedule().computeTimestamp(round);
      window.addTimestamp(timestamp);
      window.addEnergy(history.fleet().computeEnergyMilliwh(meter, feederId, timestamp), false);
    }
    return window;
  }

  Totals.Bill createBill(long meterId, long period) {
    Totals.Bill bill = new Totals.Bill(meterId, period);
    int meter = history == null ? -1 : history.fleet().findMeter(meterId);
    if (history == null || meter < 0) return bill;
    int feederId = history.fleet().computeFeederId(meter);
    for (int round = 0; round < history.roundCount(); round++) {
      Rules.Tariff tariff = tariffsByRound.get(round);
      if (tariff.period() != period) continue;
      bill.addEnergy(
          history
              .fleet()
              .computeEnergyMilliwh(meter, feederId, history.schedule().computeTimestamp(round)),
          tariff.isPeak());
    }
    return bill;
  }

  private static int findRound(History history, long time) {
    return Math.clamp(history.schedule().findFirstRound(time), 0, history.roundCount());
  }
}
