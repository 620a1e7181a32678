package dev.weir.tools.verify;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.InputReader;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.ParallelTasks;
import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.SinkOutput;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.load.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every commit record of an output has exactly the rows that the rules give for its
 * input prefix. It reads the input and the output once, and holds the meters of one partition for
 * each thread. A violation is a {@link VerificationException}.
 */
public final class Verifier {
  private static final int MAX_LISTED_ROW_COUNT = 10;

  private final InputReader input;
  private final OutputReader output;
  private final Set<RowStream> streams;

  /** Whether the first of {@link #commits} is that of an earlier sink of the streams. */
  private final boolean isContinued;

  private final Rules rules;
  private final InitialState initialState;
  private final SavedBills savedBills;
  private final boolean hasHistory;
  private final int threadCount;
  private final List<Commit> commits;
  private final Map<Long, Integer> commitIndexes = new HashMap<>();

  /**
   * The size of an exact output. {@code unpublishedRecordCount} records lie past its last commit.
   * If {@code isTrailing}, the watermark of that commit is below that of its offsets.
   */
  public record Summary(
      int commitCount,
      long recordCount,
      long rowCount,
      long unpublishedRecordCount,
      boolean isTrailing) {}

  /**
   * Reads the commit records; {@code history} is what the job had imported before {@code input}.
   */
  public Verifier(
      InputReader input,
      OutputReader output,
      Rules rules,
      @Nullable History history,
      int threadCount)
      throws IOException {
    this(input, new SinkOutput(output), null, rules, history, threadCount);
  }

  /**
   * Checks only the streams of {@code sink}, which continue those of the commit {@code origin}, if
   * there is one.
   */
  public Verifier(
      InputReader input,
      SinkOutput sink,
      @Nullable Commit origin,
      Rules rules,
      @Nullable History history,
      int threadCount)
      throws IOException {
    this.input = input;
    output = sink.reader();
    streams = sink.streams();
    isContinued = origin != null;
    this.rules = rules;
    this.initialState = new InitialState(history, rules);
    this.threadCount = threadCount;
    hasHistory = history != null;
    commits = new ArrayList<>(output.readCommits());
    if (commits.isEmpty())
      throw new VerificationException(
          "the output has no commit record: --output is wrong, or the job has published nothing");
    for (Commit commit : commits) {
      if (commit.hasErasures())
        throw new ConfigurationException(
            "Cannot verify this output: checkpoint %d has erased a key, so its rows do not follow from the input alone"
                .formatted(commit.checkpoint()));
    }
    if (origin != null) commits.addFirst(origin);
    for (int index = 0; index < commits.size(); index++) {
      commitIndexes.put(commits.get(index).checkpoint(), index);
      if (index > 0) checkSuccession(commits.get(index - 1), commits.get(index));
      checkAdvances(index);
    }
    savedBills = new SavedBills(history, initialState, rules, commits);
  }

  /** Verifies the whole output. After a mismatch it scans again, to list some of the rows. */
  public Summary verifyOutput() throws IOException {
    Digest digest = scanShard(0, 1, each -> each);
    boolean isTrailing = applyStatedWatermarks(digest);
    List<Digest.Bucket> mismatches = findMismatches(digest);
    if (!mismatches.isEmpty()) {
      throw new VerificationException(
          describeMismatches(mismatches) + listDifferences(digest, mismatches.getFirst()));
    }
    return createSummary(digest, isTrailing);
  }

  /**
   * Scans one shard of the input partitions and of the output. {@code ruleText} describes the
   * rules.
   */
  public Digest computeDigest(int shardIndex, int shardCount, String ruleText) throws IOException {
    Digest result = scanShard(shardIndex, shardCount, digest -> digest);
    result.shard = new Digest.Shard(shardIndex, shardCount, computeCheckHash(ruleText));
    return result;
  }

  /** Verifies the output from the digests of all shards. */
  public Summary verifyDigests(List<Path> digestFiles, String ruleText) throws IOException {
    Digest digest = new Digest(commits.size());
    long checkHash = computeCheckHash(ruleText);
    Set<Integer> shardIndexes = new TreeSet<>();
    for (Path file : digestFiles) {
      Digest part = Digest.readFile(file);
      digest.mergeDigest(part);
      if (part.shard.checkHash() != checkHash) {
        throw new ConfigurationException(
            "The digest %s belongs to other commit records or other parameters; compute it again"
                .formatted(file));
      }
      if (part.shard.count() != digestFiles.size() || !shardIndexes.add(part.shard.index())) {
        throw new ConfigurationException(
            "The digest %s is shard %d of %d, and --merge has %d files; expected one for each shard"
                .formatted(file, part.shard.index(), part.shard.count(), digestFiles.size()));
      }
    }
    if (digest.partitionCount != input.countPartitions()) {
      throw new ConfigurationException(
          "The digests cover %d partitions, but the input has %d"
              .formatted(digest.partitionCount, input.countPartitions()));
    }
    boolean isTrailing = applyStatedWatermarks(digest);
    List<Digest.Bucket> mismatches = findMismatches(digest);
    if (!mismatches.isEmpty()) throw new VerificationException(describeMismatches(mismatches));
    return createSummary(digest, isTrailing);
  }

  /**
   * Replaces each commit's minimum partition watermark with the job watermark that it states, and
   * returns whether the last one trails.
   */
  private boolean applyStatedWatermarks(Digest digest) {
    boolean isTrailing = false;
    long previous = Long.MIN_VALUE;
    for (int index = 0; index < commits.size(); index++) {
      long highest = digest.watermarks[index];
      long lowest =
          previous == Long.MIN_VALUE
              ? Long.MIN_VALUE
              : Math.min(highest, Math.max(previous, previous + Rules.WINDOW_MILLIS));
      long stated = Objects.requireNonNullElse(commits.get(index).watermark(), highest);
      if (stated < lowest || stated > highest) {
        throw new VerificationException(
            "checkpoint %d has watermark=%d, expected %d to %d"
                .formatted(commits.get(index).checkpoint(), stated, lowest, highest));
      }
      isTrailing = stated < highest;
      digest.watermarks[index] = stated;
      previous = stated;
    }
    return isTrailing;
  }

  private long computeCheckHash(String ruleText) {
    long hash = (ruleText + streams).chars().asLongStream().reduce(0, Hashes::addValue);
    for (Commit commit : commits) {
      hash = Hashes.addValue(hash, commit.checkpoint());
      for (long offset : commit.offsets()) hash = Hashes.addValue(hash, offset);
    }
    return hash;
  }

  private void checkAdvances(int commitIndex) {
    Commit commit = commits.get(commitIndex);
    for (Commit.Advance advance : commit.advances()) {
      if (!rules.hasIdleTimeout()) {
        throw new VerificationException(
            "checkpoint %d advances an idle partition, but --idle-timeout is off"
                .formatted(commit.checkpoint()));
      }
      int partition = advance.partition();
      long firstOffset = commitIndex == 0 ? 0 : commits.get(commitIndex - 1).getOffset(partition);
      if (!commit.hasPartition(partition)
          || advance.offset() < firstOffset
          || advance.offset() > commit.getOffset(partition)) {
        throw new VerificationException(
            "checkpoint %d has %s, which is outside its input"
                .formatted(commit.checkpoint(), advance));
      }
    }
  }

  private static void checkSuccession(Commit previous, Commit next) {
    boolean isSuccessor =
        next.checkpoint() > previous.checkpoint()
            && next.finished().containsAll(previous.finished())
            && (!Boolean.TRUE.equals(previous.isComplete())
                || !next.jobId().equals(previous.jobId())
                || Boolean.TRUE.equals(next.isComplete()))
            && IntStream.range(0, previous.offsets().size())
                .allMatch(
                    partition ->
                        next.hasPartition(partition)
                            && (previous.finished().contains(partition)
                                ? next.getOffset(partition) == previous.getOffset(partition)
                                : next.getOffset(partition) >= previous.getOffset(partition)));
    if (!isSuccessor) throw new VerificationException(next + " cannot follow " + previous);
  }

  /** {@code collectors} returns the receiver of the rows of the task that fills a given digest. */
  private Digest scanShard(
      int shardIndex, int shardCount, Function<Digest, RowCollector> collectors)
      throws IOException {
    int partitionCount = input.countPartitions();
    if (partitionCount < commits.getLast().offsets().size()) {
      throw new VerificationException(
          "the last commit record has %d partitions, but the input has %d"
              .formatted(commits.getLast().offsets().size(), partitionCount));
    }
    if (streams.contains(RowStream.BILLING)) savedBills.readOutput(output, threadCount);
    Digest total = new Digest(commits.size());
    List<ParallelTasks.Task> tasks = new ArrayList<>();
    long initialWatermark = initialState.computeWatermark();
    int firstCommitIndex = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      if (firstCommitIndex < commits.size()
          && !commits.get(firstCommitIndex).hasPartition(partition)) {
        // A new partition starts at the job watermark, which the earlier partitions determine.
        while (firstCommitIndex < commits.size()
            && !commits.get(firstCommitIndex).hasPartition(partition)) firstCommitIndex++;
        if (shardCount > 1)
          throw new ConfigurationException(
              "An input that gained partitions cannot be verified in shards");
        ParallelTasks.runTasks(tasks, threadCount);
        tasks.clear();
        initialWatermark = total.watermarks[firstCommitIndex - 1];
      }
      if (partition % shardCount == shardIndex)
        tasks.add(createInputTask(partition, initialWatermark, total, collectors));
    }
    for (int thread = 0; thread < threadCount; thread++) {
      int sliceIndex = shardIndex + thread * shardCount;
      tasks.add(
          () -> {
            Digest digest = new Digest(commits.size());
            savedBills.emitInitialBills(
                sliceIndex, shardCount * threadCount, collectors.apply(digest));
            total.mergeDigest(digest);
          });
    }
    List<OutputReader.Split> splits = output.listSplits(commits, streams);
    Set<Long> unknownCheckpoints = ConcurrentHashMap.newKeySet();
    for (int index = shardIndex; index < splits.size(); index += shardCount) {
      tasks.add(createOutputTask(splits.get(index), unknownCheckpoints, total, collectors));
    }
    ParallelTasks.runTasks(tasks, threadCount);
    // A job that still runs has published more checkpoints by now.
    if (!unknownCheckpoints.isEmpty())
      output.readCommits().forEach(commit -> unknownCheckpoints.remove(commit.checkpoint()));
    if (!unknownCheckpoints.isEmpty()) {
      throw new VerificationException(
          "rows of the checkpoints "
              + new TreeSet<>(unknownCheckpoints)
              + " have no commit record");
    }
    return total;
  }

  private ParallelTasks.Task createInputTask(
      int partition,
      long initialWatermark,
      Digest total,
      Function<Digest, RowCollector> collectors) {
    return () -> {
      Digest digest = new Digest(commits.size());
      PartitionModel model =
          new PartitionModel(
              partition,
              initialWatermark,
              rules,
              initialState,
              savedBills,
              commits,
              !output.keepsOnlyLatestBilling(),
              digest,
              collectors.apply(digest));
      long startOffset = commits.getLast().startOffsets().getOrDefault(partition, 0L);
      long endOffset = input.scanPartition(partition, startOffset, model::processRecord);
      model.finishPartition();
      if (commits.getLast().getOffset(partition) > endOffset) {
        throw new VerificationException(
            "the last commit record has offset %d for partition %d, which ends at %d"
                .formatted(commits.getLast().getOffset(partition), partition, endOffset));
      }
      total.mergeDigest(digest);
    };
  }

  private ParallelTasks.Task createOutputTask(
      OutputReader.Split split,
      Set<Long> unknownCheckpoints,
      Digest total,
      Function<Digest, RowCollector> collectors) {
    return () -> {
      Digest digest = new Digest(commits.size());
      RowCollector collector = collectors.apply(digest);
      RowOrderChecker orderChecker = new RowOrderChecker();
      split.scanRows(
          (row, checkpoint) -> {
            if (output.hasRowOrder()) orderChecker.checkRow(row, checkpoint);
            Integer commitIndex = commitIndexes.get(checkpoint);
            if (commitIndex == null) {
              unknownCheckpoints.add(checkpoint);
            } else {
              collector.addRow(row, commitIndex, RowCollector.NO_CLOSING_TIME, -1);
              digest.rowCount++;
            }
          });
      total.mergeDigest(digest);
    };
  }

  /** Evaluates each feeder's minutes in time order. */
  private void emitAlarms(Digest digest, RowCollector collector) {
    Set<Long> raisedFeeders = new HashSet<>();
    List<Map.Entry<Digest.FeederMinute, Long>> minutes =
        new ArrayList<>(digest.feederEnergies.entrySet());
    minutes.sort(Comparator.comparingLong(entry -> entry.getKey().start()));
    for (Map.Entry<Digest.FeederMinute, Long> entry : minutes) {
      long feederId = entry.getKey().feederId();
      long minuteStart = entry.getKey().start();
      long loadW = Rules.computeLoadW(entry.getValue());
      boolean isRaised = rules.isRaisedAfter(feederId, loadW, raisedFeeders.contains(feederId));
      if (isRaised ? raisedFeeders.add(feederId) : raisedFeeders.remove(feederId)) {
        Row row =
            new Row(
                RowStream.ALARMS,
                feederId,
                minuteStart,
                Row.encodeLabel(isRaised ? "raised" : "cleared"),
                loadW);
        collector.addRow(row, commits.size(), minuteStart + Rules.MINUTE_MILLIS, 1);
      }
    }
  }

  /**
   * Returns the buckets whose rows do not cancel out, each with its commit index, the earliest
   * first.
   */
  private List<Digest.Bucket> findMismatches(Digest digest) {
    emitAlarms(digest, digest);
    Map<Digest.Bucket, Long> balances = new HashMap<>();
    digest.balances.forEach(
        (bucket, balance) -> {
          int commitIndex =
              digest.findCommitIndex(bucket.latestCommitIndex(), bucket.closingTime());
          balances.merge(
              new Digest.Bucket(
                  commitIndex, RowCollector.NO_CLOSING_TIME, bucket.stream(), bucket.index()),
              balance,
              Long::sum);
        });
    balances
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() == 0
                    || !streams.contains(entry.getKey().stream())
                    || (isContinued && entry.getKey().latestCommitIndex() == 0)
                    || entry.getKey().latestCommitIndex() == commits.size());
    return balances.keySet().stream()
        .sorted(
            Comparator.comparingInt(Digest.Bucket::latestCommitIndex)
                .thenComparing(Digest.Bucket::stream)
                .thenComparingInt(Digest.Bucket::index))
        .toList();
  }

  private String describeMismatches(List<Digest.Bucket> mismatches) {
    if (!hasHistory
        && mismatches.getFirst().latestCommitIndex() == 0
        && commits.getFirst().checkpoint() > 1) {
      return "the output starts at checkpoint %d, whose rows are not those of all input before its offsets. If the job has started from a savepoint, or earlier checkpoints were deleted, this output cannot be verified alone"
          .formatted(commits.getFirst().checkpoint());
    }
    return "rows of %s differ from the reference in %d of %d checkpoints, first in checkpoint %d"
        .formatted(
            mismatches.stream()
                .map(bucket -> bucket.stream().getName())
                .distinct()
                .collect(Collectors.joining(", ")),
            mismatches.stream().map(Digest.Bucket::latestCommitIndex).distinct().count(),
            commits.size(),
            commits.get(mismatches.getFirst().latestCommitIndex()).checkpoint());
  }

  private String listDifferences(Digest digest, Digest.Bucket bucket) throws IOException {
    Map<String, Integer> balances = new ConcurrentSkipListMap<>();
    RowCollector collector =
        (row, latestCommitIndex, closingTime, weight) -> {
          if (row.getStream() == bucket.stream()
              && Digest.computeBucketIndex(row) == bucket.index()
              && digest.findCommitIndex(latestCommitIndex, closingTime)
                  == bucket.latestCommitIndex()) {
            balances.merge(row.toString(), weight, Integer::sum);
          }
        };
    emitAlarms(scanShard(0, 1, _ -> collector), collector);
    return balances.entrySet().stream()
        .filter(entry -> entry.getValue() != 0)
        .limit(MAX_LISTED_ROW_COUNT)
        .map(
            entry ->
                (entry.getValue() > 0 ? "\n  missing:    " : "\n  unexpected: ") + entry.getKey())
        .collect(Collectors.joining("", ", for example:", ""));
  }

  private Summary createSummary(Digest digest, boolean isTrailing) {
    return new Summary(
        commits.size() - (isContinued ? 1 : 0),
        digest.publishedRecordCount,
        digest.rowCount,
        digest.unpublishedRecordCount,
        isTrailing);
  }
}
