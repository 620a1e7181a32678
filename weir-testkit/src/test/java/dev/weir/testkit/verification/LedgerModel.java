package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.LedgerJob.ALLOWED_DELAY_MILLIS;
import static dev.weir.testkit.verification.LedgerJob.EXPIRED;
import static dev.weir.testkit.verification.LedgerJob.NO_WINDOW;
import static dev.weir.testkit.verification.LedgerJob.RETENTION_MILLIS;
import static dev.weir.testkit.verification.LedgerJob.extendHash;
import static dev.weir.testkit.verification.LedgerJob.getBranch;
import static dev.weir.testkit.verification.LedgerJob.getSourceName;
import static dev.weir.testkit.verification.LedgerJob.getWindowEnd;

import dev.weir.api.sink.CommitRecord;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Computes the rows of the {@link LedgerJob} for each commit record, sequentially and in memory.
 */
final class LedgerModel {
  private static final class Log {
    int offset;
    long clock = Long.MIN_VALUE;
    long watermark;
    final List<Long> firstTimes = new ArrayList<>();
  }

  private static final class Account {
    long paymentCount;
    long openWindowCount;
    final Map<Integer, Long> hashesByLog = new HashMap<>();
    final Map<Long, Long> history = new HashMap<>();
  }

  private final List<SimulatedSource<Payment>> sources;
  private final LedgerJob.Options options;
  private final long[] sourceWatermarks;
  private final Map<String, Log> logs = new TreeMap<>();
  private final Map<Long, Account> accounts = new HashMap<>();
  private final Map<Long, Long> branchTotals = new HashMap<>();
  private final NavigableMap<Long, Map<Long, Long>> accountSumsByWindowEnd = new TreeMap<>();
  private final NavigableMap<Long, Map<Long, Long>> branchSumsByWindowEnd = new TreeMap<>();
  private final Set<Long> changedAccounts = new TreeSet<>();
  private final Set<Long> changedBranches = new TreeSet<>();
  private final Set<Long> unpublishedAccounts = new TreeSet<>();
  private final Set<Long> repeatedAccounts = new TreeSet<>();
  private boolean isScanning;
  private Map<String, List<List<Object>>> rowsByStream = new TreeMap<>();

  LedgerModel(List<SimulatedSource<Payment>> sources, LedgerJob.Options options) {
    this.sources = sources;
    this.options = options;
    sourceWatermarks = new long[sources.size()];
    Arrays.fill(sourceWatermarks, Long.MIN_VALUE);
  }

  static String getOffsetKey(int sourceIndex, int partition) {
    return sourceIndex == 0
        ? Integer.toString(partition)
        : getSourceName(sourceIndex) + "/" + partition;
  }

  /** Applies the input between the previous commit and {@code commit}, and returns its rows. */
  Map<String, List<List<Object>>> advanceTo(CommitRecord commit) {
    return advanceTo(commit, Set.of());
  }

  /** Starts a new output, which must get each account that exists now. */
  void startScan() {
    unpublishedAccounts.addAll(accounts.keySet());
    isScanning = true;
  }

  /** {@code publishedAccounts} tell which saved keys the job has chosen for {@code commit}. */
  Map<String, List<List<Object>>> advanceTo(CommitRecord commit, Set<Long> publishedAccounts) {
    rowsByStream = new TreeMap<>();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      long previousWatermark = sourceWatermarks[sourceIndex];
      sourceWatermarks[sourceIndex] = Long.MAX_VALUE;
      for (int partition = 0;
          partition < sources.get(sourceIndex).getPartitionCount();
          partition++) {
        String key = getOffsetKey(sourceIndex, partition);
        Long endOffset = commit.offsets().get(key);
        if (endOffset == null) continue;
        Log log = logs.computeIfAbsent(key, _ -> createLog(previousWatermark));
        List<LogEntry<Payment>> entries = sources.get(sourceIndex).getEntries(partition);
        boolean isFinished = sourceIndex == 0 && commit.finished().contains(partition);
        Checks.checkThat(
            log.offset <= endOffset
                && (isFinished ? endOffset == entries.size() : endOffset <= entries.size()),
            "P2: partition %s of %d entries moves from offset %d to %s",
            key,
            entries.size(),
            log.offset,
            commit);
        for (; log.offset < endOffset; log.offset++) {
          switch (entries.get(log.offset)) {
            case LogEntry.Valid<Payment> valid when isClockJump(valid.value(), log) ->
                addRow("invalid" + sourceIndex, partition, log.offset);
            case LogEntry.Valid<Payment> valid -> applyPayment(valid.value(), partition, log);
            case LogEntry.Invalid<Payment> _ ->
                addRow("invalid" + sourceIndex, partition, log.offset);
            case LogEntry.Gap<Payment> _ -> {}
          }
        }
        if (!isFinished)
          sourceWatermarks[sourceIndex] = Math.min(sourceWatermarks[sourceIndex], log.watermark);
      }
    }
    Checks.checkThat(
        commit.offsets().keySet().equals(logs.keySet()),
        "P2: expected the partitions %s in %s",
        logs.keySet(),
        commit);
    closeWindows(Arrays.stream(sourceWatermarks).min().orElseThrow());
    advanceScan(commit, publishedAccounts);
    writeUpserts();
    return rowsByStream;
  }

  /** A partition joins at the watermark of its source in the previous checkpoint. */
  private static Log createLog(long watermark) {
    Log log = new Log();
    log.watermark = watermark;
    if (watermark != Long.MIN_VALUE) log.clock = watermark + ALLOWED_DELAY_MILLIS;
    return log;
  }

  /** The operator rejects every clock jump. */
  private static boolean isClockJump(Payment payment, Log log) {
    long clock = getReferenceClock(payment, log);
    return clock != Long.MIN_VALUE && payment.time() - clock > LedgerJob.MAX_CLOCK_JUMP_MILLIS;
  }

  /** A clock starts at the median of its first three times. */
  private static long getReferenceClock(Payment payment, Log log) {
    if (log.clock != Long.MIN_VALUE || log.firstTimes.size() < 2) return log.clock;
    return Stream.concat(log.firstTimes.stream(), Stream.of(payment.time()))
        .sorted()
        .toList()
        .get(1);
  }

  private void applyPayment(Payment payment, int partition, Log log) {
    long clock = getReferenceClock(payment, log);
    if (clock == Long.MIN_VALUE) {
      log.firstTimes.add(payment.time());
    } else {
      log.clock = Math.max(clock, payment.time());
      log.watermark = Math.max(log.watermark, log.clock - ALLOWED_DELAY_MILLIS);
    }
    Account account = accounts.computeIfAbsent(payment.account(), _ -> new Account());
    changedAccounts.add(payment.account());
    account.paymentCount++;
    long hash =
        extendHash(account.hashesByLog.getOrDefault(payment.logIndex(), 0L), payment.amount());
    account.hashesByLog.put(payment.logIndex(), hash);
    long windowEnd = getWindowEnd(payment.time());
    long historyTime = windowEnd + payment.logIndex();
    long historySum =
        historyTime + RETENTION_MILLIS > log.watermark
            ? account.history.merge(historyTime, payment.amount(), Long::sum)
            : EXPIRED;
    addRow(
        "updates",
        payment.account(),
        payment.logIndex(),
        log.offset,
        partition,
        hash,
        log.watermark,
        historySum);
    if (options.hasBypass()) addTransfer(payment.account(), NO_WINDOW, payment.amount());
    if (windowEnd <= log.watermark) return;
    Map<Long, Long> sums = accountSumsByWindowEnd.computeIfAbsent(windowEnd, _ -> new TreeMap<>());
    if (!sums.containsKey(payment.account())) account.openWindowCount++;
    sums.merge(payment.account(), payment.amount(), Long::sum);
    addTransfer(payment.account(), windowEnd, payment.amount());
  }

  private void addTransfer(long account, long windowEnd, long amount) {
    long branch = getBranch(account);
    changedBranches.add(branch);
    branchTotals.merge(branch, amount, Long::sum);
    if (windowEnd == NO_WINDOW) return;
    branchSumsByWindowEnd
        .computeIfAbsent(windowEnd, _ -> new TreeMap<>())
        .merge(branch, amount, Long::sum);
  }

  private void closeWindows(long jobWatermark) {
    while (!accountSumsByWindowEnd.isEmpty() && accountSumsByWindowEnd.firstKey() <= jobWatermark) {
      long windowEnd = accountSumsByWindowEnd.firstKey();
      accountSumsByWindowEnd
          .remove(windowEnd)
          .forEach(
              (account, sum) -> {
                addRow("windows", account, windowEnd, sum);
                accounts.get(account).openWindowCount--;
                changedAccounts.add(account);
                addTransfer(account, windowEnd, sum);
              });
      branchSumsByWindowEnd
          .remove(windowEnd)
          .forEach((branch, sum) -> addRow("branch-windows", branch, windowEnd, sum));
    }
  }

  private void advanceScan(CommitRecord commit, Set<Long> publishedAccounts) {
    for (long key : publishedAccounts) {
      if (isScanning && !changedAccounts.contains(key) && repeatedAccounts.add(key))
        changedAccounts.add(key);
    }
    unpublishedAccounts.removeAll(changedAccounts);
    Checks.checkThat(
        commit.isComplete() ? unpublishedAccounts.isEmpty() : isScanning,
        "P2: %s has the wrong isComplete; the output lacks the saved accounts %s",
        commit,
        unpublishedAccounts);
    isScanning = !commit.isComplete();
  }

  private void writeUpserts() {
    for (long key : changedAccounts) {
      Account account = accounts.get(key);
      long hashSum = account.hashesByLog.values().stream().mapToLong(Long::longValue).sum();
      addRow("accounts", key, account.paymentCount, hashSum, account.openWindowCount);
      if (!options.hasReadOnlyCallback()) addTransfer(key, NO_WINDOW, 1);
    }
    changedBranches.forEach(branch -> addRow("branches", branch, branchTotals.get(branch)));
    changedAccounts.clear();
    changedBranches.clear();
  }

  private void addRow(String stream, long... values) {
    List<Object> row = new ArrayList<>(values.length);
    for (long value : values) row.add(value);
    rowsByStream.computeIfAbsent(stream, _ -> new ArrayList<>()).add(row);
  }
}
