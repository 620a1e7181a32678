package dev.weir.tools.verify;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state that the job had before the verified input: empty, or that of a {@link History},
 * recomputed on demand.
 */
final class InitialState {
  private final @Nullable History history;
  private final Rules rules;
  private final List<Rules.Tariff> tariffsByRound = new ArrayList<>();

  InitialState(@Nullable History history, Rules rules) {
    this.history = history;
    this.rules = rules;
    if (history == null) return;
    if (rules.allowedDelay().compareTo(History.MIN_ALLOWED_DELAY) < 0
        || rules.allowedDelay().compareTo(History.MAX_ALLOWED_DELAY) > 0) {
      throw new ConfigurationException("--history needs an --allowed-delay from 15s to 5m");
    }
    Duration confirmation = rules.clockConfirmation();
    if (!confirmation.isZero()
        && (confirmation.compareTo(History.MIN_CLOCK_CONFIRMATION) < 0
            || confirmation.compareTo(History.MAX_CLOCK_CONFIRMATION) > 0)) {
      throw new ConfigurationException(
          "--history needs a --clock-confirmation of 0s, or from 15s to 4m");
    }
    for (int round = 0; round < history.roundCount(); round++) {
      tariffsByRound.add(rules.computeTariff(history.schedule().computeTimestamp(round)));
    }
  }

  long computeWatermark() {
    return history == null
        ? Long.MIN_VALUE
        : history.computeEndTime() - rules.allowedDelay().toMillis();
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

  /**
   * Walks back through the minutes until each feeder has one whose outcome does not depend on the
   * earlier ones.
   */
  Set<Long> findRaisedFeeders() {
    Set<Long> raisedFeeders = new HashSet<>();
    if (history == null) return raisedFeeders;
    Fleet fleet = history.fleet();
    BitSet undecidedFeeders = new BitSet();
    undecidedFeeders.set(1, fleet.countFeeders() + 1);
    for (int endRound = history.roundCount(); endRound > 0 && !undecidedFeeders.isEmpty(); ) {
      long lastTimestamp = history.schedule().computeTimestamp(endRound - 1);
      int firstRound = findRound(history, lastTimestamp - lastTimestamp % Rules.MINUTE_MILLIS);
      long[] energies = new long[fleet.countFeeders() + 1];
      for (int meter = 0; meter < fleet.meterCount(); meter++) {
        int feederId = fleet.computeFeederId(meter);
        for (int round = firstRound; round < endRound && undecidedFeeders.get(feederId); round++) {
          energies[feederId] +=
              fleet.computeEnergyMilliwh(
                  meter, feederId, history.schedule().computeTimestamp(round));
        }
      }
      for (int feederId : undecidedFeeders.stream().toArray()) {
        long loadW = Rules.computeLoadW(energies[feederId]);
        boolean isRaised = rules.isRaisedAfter(feederId, loadW, false);
        if (isRaised) raisedFeeders.add((long) feederId);
        if (isRaised == rules.isRaisedAfter(feederId, loadW, true))
          undecidedFeeders.clear(feederId);
      }
      endRound = firstRound;
    }
    return raisedFeeders;
  }

  private static int findRound(History history, long time) {
    return Math.clamp(history.schedule().findFirstRound(time), 0, history.roundCount());
  }
}
