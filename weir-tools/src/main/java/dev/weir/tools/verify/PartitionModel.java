package dev.weir.tools.verify;

import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Reading;
import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules to one partition's records, and emits the rejected, usage and billing rows that
 * each commit must have. It assumes that a meter's records are all in one partition.
 */
final class PartitionModel {
  private final int partition;
  private final Rules rules;
  private final InitialState initialState;
  private final SavedBills savedBills;
  private final List<Commit> commits;
  private final boolean emitsEveryBill; // Otherwise only the last row of each key.
  private final Digest digest;
  private final RowCollector collector;
  private final Map<Long, Meter> meters = new HashMap<>();
  private final Map<Long, Rules.Tariff> tariffsByTimestamp = new HashMap<>();
  private final List<Totals.Bill> changedBills = new ArrayList<>();
  private final ClockModel clock;
  private final Deque<Commit.Advance> advances = new ArrayDeque<>(); // Of the current commit.
  private int commitIndex;

  /** Both lists are in ascending time order. */
  private record Meter(List<Totals.Window> windows, List<Totals.Bill> bills) {}

  PartitionModel(
      int partition,
      long initialWatermark,
      Rules rules,
      InitialState initialState,
      SavedBills savedBills,
      List<Commit> commits,
      boolean emitsEveryBill,
      Digest digest,
      RowCollector collector) {
    this.partition = partition;
    this.clock = new ClockModel(partition, initialWatermark, rules, System.currentTimeMillis());
    this.rules = rules;
    this.initialState = initialState;
    this.savedBills = savedBills;
    this.commits = commits;
    this.emitsEveryBill = emitsEveryBill;
    this.digest = digest;
    this.collector = collector;
    loadAdvances();
  }

  void processRecord(Reading reading, long offset) {
    while (commitIndex < commits.size()
        && offset >= commits.get(commitIndex).getOffset(partition)) {
      finishCommit();
    }
    if (commitIndex == commits.size()) {
      digest.unpublishedRecordCount++;
      return;
    }
    digest.publishedRecordCount++;
    applyAdvances(offset);
    String reason = applyRules(reading, offset);
    if (reason != null)
      emitRow(new Row(RowStream.REJECTED, partition, offset, Row.encodeLabel(reason), 0));
  }

  /** Emits the rows that are due after the partition's last record. */
  void finishPartition() {
    while (commitIndex < commits.size()) finishCommit();
    for (Meter meter : meters.values()) {
      meter.windows().forEach(this::emitRevisionZero);
      if (emitsEveryBill) continue;
      for (Totals.Bill bill : meter.bills()) {
        collector.addRow(bill.createRow(), bill.lastCommitIndex, RowCollector.NO_CLOSING_TIME, 1);
      }
    }
    digest.partitionCount++;
  }

  /** Returns why the record is rejected, or null. */
  private @Nullable String applyRules(Reading reading, long offset) {
    if (!reading.isValid() || !clock.applyRecord(reading, offset)) return "invalid";
    long watermark = clock.getWatermark();
    if (reading.isHeartbeat()) return null;
    long timestamp = reading.timestamp();
    if (timestamp > reading.receivedAt() + 5 * Rules.MINUTE_MILLIS) return "future";
    long windowStart = timestamp - timestamp % Rules.WINDOW_MILLIS;
    if (windowStart + Rules.WINDOW_MILLIS + rules.retention().toMillis() <= watermark)
      return "expired";

    long meterId = reading.meterId();
    Meter meter =
        meters.computeIfAbsent(meterId, _ -> new Meter(new ArrayList<>(1), new ArrayList<>(1)));
    Totals.Window window =
        findOrInsert(
            meter.windows(),
            windowStart,
            other -> other.start,
            () -> initialState.createWindow(meterId, windowStart));
    if (!window.addTimestamp(timestamp)) return "duplicate";
    if (windowStart + Rules.WINDOW_MILLIS <= watermark) {
      emitRevisionZero(window);
      window.addEnergy(reading.energyMilliwh(), false);
      window.revision++;
      emitRow(window.createRow());
    } else {
      window.addEnergy(reading.energyMilliwh(), false);
      window.isRevisionZeroPending = true;
    }

    Rules.Tariff tariff = tariffsByTimestamp.computeIfAbsent(timestamp, rules::computeTariff);
    Totals.Bill bill =
        findOrInsert(
            meter.bills(),
            tariff.period(),
            other -> other.period,
            () -> createBill(meterId, tariff.period()));
    bill.addEnergy(reading.energyMilliwh(), tariff.isPeak());
    bill.latestTimestamp = Math.max(bill.latestTimestamp, timestamp);
    if (!bill.isChanged) changedBills.add(bill);
    bill.isChanged = true;

    long minuteStart = timestamp - timestamp % Rules.MINUTE_MILLIS;
    if (minuteStart + Rules.MINUTE_MILLIS > watermark) {
      digest.feederEnergies.merge(
          new Digest.FeederMinute(reading.feederId(), minuteStart),
          reading.energyMilliwh(),
          Long::sum);
    }
    return null;
  }

  /** Returns the initial totals of a bill that the current commit changes. */
  private Totals.Bill createBill(long meterId, long period) {
    Totals.Bill bill = initialState.createBill(meterId, period);
    for (SavedBills.Scan scan : savedBills.getScans()) {
      int initialIndex = savedBills.findInitialCommit(bill, scan);
      if (initialIndex == SavedBills.NO_COMMIT) continue;
      if (emitsEveryBill && initialIndex < commitIndex) {
        bill.repeatIndex = initialIndex;
      } else {
        collector.addRow(bill.createRow(), initialIndex, RowCollector.NO_CLOSING_TIME, -1);
      }
    }
    return bill;
  }

  /** Adds the unchanged bills that {@code scan} has published in the current commit, or had to. */
  private void addRepeatedBills(SavedBills.Scan scan) {
    boolean isLastCommit = scan.isExhaustive() && commitIndex == scan.lastIndex();
    for (Meter meter : meters.values()) {
      for (Totals.Bill bill : meter.bills()) {
        if (bill.isChanged || bill.repeatIndex >= scan.firstIndex()) continue;
        boolean isRetained =
            bill.period == meter.bills().getLast().period
                || bill.latestTimestamp + rules.retention().toMillis() > clock.getWatermark();
        boolean isDue = isLastCommit && isRetained && bill.lastCommitIndex < scan.firstIndex();
        if (!isDue && !savedBills.hasRow(bill, commitIndex)) continue;
        bill.repeatIndex = commitIndex;
        changedBills.add(bill);
      }
    }
  }

  private void loadAdvances() {
    if (commitIndex == commits.size()) return;
    for (Commit.Advance advance : commits.get(commitIndex).advances()) {
      if (advance.partition() == partition) advances.add(advance);
    }
  }

  private void applyAdvances(long offset) {
    while (!advances.isEmpty() && advances.getFirst().offset() <= offset)
      clock.raiseClock(advances.removeFirst());
  }

  private void finishCommit() {
    applyAdvances(Long.MAX_VALUE);
    for (SavedBills.Scan scan : savedBills.getScans()) {
      if (scan.firstIndex() <= commitIndex && commitIndex <= scan.lastIndex())
        addRepeatedBills(scan);
    }
    for (Totals.Bill bill : changedBills) {
      if (emitsEveryBill) emitRow(bill.createRow());
      bill.lastCommitIndex = commitIndex;
      bill.isChanged = false;
    }
    changedBills.clear();
    Commit commit = commits.get(commitIndex);
    if (commit.hasPartition(partition) && !commit.finished().contains(partition))
      digest.watermarks[commitIndex] = clock.getWatermark();
    commitIndex++;
    loadAdvances();
  }

  private void emitRevisionZero(Totals.Window window) {
    if (window.isRevisionZeroPending)
      collector.addRow(window.createRow(), commitIndex, window.start + Rules.WINDOW_MILLIS, 1);
    window.isRevisionZeroPending = false;
  }

  private void emitRow(Row row) {
    collector.addRow(row, commitIndex, RowCollector.NO_CLOSING_TIME, 1);
  }

  /** Searches a sorted list from its end, where nearly every reading's entry is. */
  private static <T> T findOrInsert(
      List<T> entries, long time, ToLongFunction<T> timeGetter, Supplier<T> factory) {
    int index = entries.size();
    while (index > 0 && timeGetter.applyAsLong(entries.get(index - 1)) > time) index--;
    if (index > 0 && timeGetter.applyAsLong(entries.get(index - 1)) == time)
      return entries.get(index - 1);
    entries.add(index, factory.get());
    return entries.get(index);
  }
}
