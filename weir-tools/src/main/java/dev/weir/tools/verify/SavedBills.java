package dev.weir.tools.verify;

import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.ParallelTasks;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.load.History;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The bills that a job publishes because it has started with them, from a history or from the job
 * before it in a concatenated output. The job chooses the commit of each, up to the first complete
 * one, so that choice is read from the output. A bill may be published once without a change, with
 * its totals at that commit.
 */
final class SavedBills {
  static final int NO_COMMIT = -1;

  /**
   * The commits in which one job publishes its saved bills.
   *
   * @param isExhaustive whether the scan began with the job and has ended, so that it must cover
   *     all of them; an earlier release began none
   */
  record Scan(int firstIndex, int lastIndex, boolean isExhaustive) {}

  private final @Nullable History history;
  private final InitialState initialState;
  private final List<Commit> commits;

  private final List<Scan> scans = new ArrayList<>();

  private final Set<Long> historyPeriods = new TreeSet<>();

  /** The sorted hashes of the key and checkpoint of each billing row in those commits. */
  private long[] rowHashes = {};

  SavedBills(
      @Nullable History history, InitialState initialState, Rules rules, List<Commit> commits) {
    this.history = history;
    this.initialState = initialState;
    this.commits = commits;
    for (int index = 0; index < commits.size(); index++) {
      if (index == 0 ? history != null : !hasSameJob(index - 1, index)) addScan(index);
    }
    for (int round = 0; history != null && round < history.roundCount(); round++) {
      long timestamp = history.schedule().computeTimestamp(round);
      historyPeriods.add(rules.computeTariff(timestamp).period());
    }
  }

  private boolean hasSameJob(int index, int otherIndex) {
    return otherIndex < commits.size()
        && commits.get(index).jobId().equals(commits.get(otherIndex).jobId());
  }

  private void addScan(int jobStartIndex) {
    int first = jobStartIndex;
    while (commits.get(first).isComplete() == null) {
      if (!hasSameJob(first, first + 1)) return;
      first++;
    }
    int last = first;
    while (!isComplete(last) && hasSameJob(last, last + 1)) last++;
    scans.add(new Scan(first, last, first == jobStartIndex && isComplete(last)));
  }

  private boolean isComplete(int commitIndex) {
    return Boolean.TRUE.equals(commits.get(commitIndex).isComplete());
  }

  /** Reads which bills the commits of the scans have. Every shard needs all of them. */
  void readOutput(OutputReader output, int threadCount) throws IOException {
    if (scans.isEmpty()) return;
    List<Commit> scanCommits =
        scans.stream()
            .flatMap(scan -> commits.subList(scan.firstIndex(), scan.lastIndex() + 1).stream())
            .toList();
    Set<Long> checkpoints =
        scanCommits.stream().map(Commit::checkpoint).collect(Collectors.toSet());
    Queue<long[]> parts = new ConcurrentLinkedQueue<>();
    List<ParallelTasks.Task> tasks = new ArrayList<>();
    for (OutputReader.Split split : output.listSplits(scanCommits, Set.of(RowStream.BILLING))) {
      tasks.add(
          () -> {
            LongStream.Builder hashes = LongStream.builder();
            split.scanRowsUpTo(
                scanCommits.getLast().checkpoint(),
                (row, checkpoint) -> {
                  if (checkpoints.contains(checkpoint))
                    hashes.add(computeHash(row.getValue(0), row.getValue(1), checkpoint));
                });
            parts.add(hashes.build().toArray());
          });
    }
    ParallelTasks.runTasks(tasks, threadCount);
    rowHashes = parts.stream().flatMapToLong(Arrays::stream).toArray();
    Arrays.parallelSort(rowHashes);
  }

  private static long computeHash(long meterId, long period, long checkpoint) {
    return Hashes.addValue(Hashes.addValue(Hashes.addValue(0, meterId), period), checkpoint);
  }

  List<Scan> getScans() {
    return scans;
  }

  /** Returns whether the commit of the scan at {@code commitIndex} has a row of {@code bill}. */
  boolean hasRow(Totals.Bill bill, int commitIndex) {
    long hash = computeHash(bill.meterId, bill.period, commits.get(commitIndex).checkpoint());
    return Arrays.binarySearch(rowHashes, hash) >= 0;
  }

  /**
   * Returns the commit in which {@link #emitInitialBills} expects {@code bill}, which has its
   * initial totals: the first of the scan that has its key, or else the complete one if it is due.
   */
  int findInitialCommit(Totals.Bill bill, Scan scan) {
    if (bill.readingCount == 0) return NO_COMMIT;
    for (int index = scan.firstIndex(); index <= scan.lastIndex(); index++) {
      if (hasRow(bill, index)) return index;
    }
    boolean isDue =
        scan.firstIndex() == 0 && scan.isExhaustive() && historyPeriods.contains(bill.period);
    return isDue ? scan.lastIndex() : NO_COMMIT;
  }

  /**
   * Emits the bills of the history's meters {@code sliceIndex + i * sliceCount} as if no reading
   * had changed them. {@link PartitionModel} retracts those that one has.
   */
  void emitInitialBills(int sliceIndex, int sliceCount, RowCollector collector) {
    if (history == null || scans.isEmpty()) return;
    for (int meter = sliceIndex; meter < history.fleet().meterCount(); meter += sliceCount) {
      for (long period : historyPeriods) {
        Totals.Bill bill = initialState.createBill(history.fleet().computeMeterId(meter), period);
        for (Scan scan : scans) {
          int commitIndex = findInitialCommit(bill, scan);
          if (commitIndex != NO_COMMIT)
            collector.addRow(bill.createRow(), commitIndex, RowCollector.NO_CLOSING_TIME, 1);
        }
      }
    }
  }
}
