package dev.weir.cli.chaos.check;

import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.VerificationException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** All that a reader has seen of a job's output: the commit records, and each checkpoint's rows. */
public record VisibleOutput(List<Commit> commits, Map<Long, RowDigest> rowsByCheckpoint) {
  public static final VisibleOutput EMPTY = new VisibleOutput(List.of(), Map.of());

  /** A digest of a multiset of rows. */
  public record RowDigest(long rowCount, long hashSum) {
    public static final RowDigest EMPTY = new RowDigest(0, 0);

    /** {@code location} identifies the file or the partition and offset of the row. */
    public static RowDigest digestRow(long location, byte[] row) {
      CRC32C checksum = new CRC32C();
      checksum.update(row);
      return new RowDigest(1, Hashes.addValue(location, checksum.getValue()));
    }

    public RowDigest addDigest(RowDigest other) {
      return new RowDigest(rowCount + other.rowCount, hashSum + other.hashSum);
    }
  }

  public VisibleOutput {
    commits = List.copyOf(commits);
    rowsByCheckpoint = Map.copyOf(rowsByCheckpoint);
  }

  /** Returns the checkpoints of which a row or the commit record is visible. */
  public SortedSet<Long> listCheckpoints() {
    SortedSet<Long> checkpoints = new TreeSet<>(rowsByCheckpoint.keySet());
    commits.forEach(commit -> checkpoints.add(commit.checkpoint()));
    return checkpoints;
  }

  /** Checks that the commit records ascend, and begin with those of {@code earlier}. */
  public void checkCommitsExtend(VisibleOutput earlier) {
    for (int index = 0; index < earlier.commits.size(); index++) {
      Commit expected = earlier.commits.get(index);
      if (index >= commits.size() || !commits.get(index).equals(expected)) {
        throw new VerificationException("the visible " + expected + " changed or disappeared");
      }
    }
    for (int index = Math.max(1, earlier.commits.size()); index < commits.size(); index++) {
      Commit previous = commits.get(index - 1);
      Commit commit = commits.get(index);
      boolean hasLowerOffset =
          IntStream.range(0, previous.offsets().size())
              .anyMatch(partition -> commit.getOffset(partition) < previous.getOffset(partition));
      if (commit.checkpoint() <= previous.checkpoint() || hasLowerOffset) {
        throw new VerificationException("%s follows %s".formatted(commit, previous));
      }
    }
  }

  /**
   * Checks that each row has its commit record, and that each checkpoint of {@code earlier} has
   * exactly the rows that it had then.
   */
  public void checkRowsExtend(VisibleOutput earlier) {
    Set<Long> uncommitted = new TreeSet<>(rowsByCheckpoint.keySet());
    commits.forEach(commit -> uncommitted.remove(commit.checkpoint()));
    if (!uncommitted.isEmpty()) {
      throw new VerificationException(
          "rows of the checkpoints " + uncommitted + " are visible without a commit record");
    }
    for (long checkpoint : earlier.listCheckpoints()) {
      RowDigest expected = earlier.rowsByCheckpoint.getOrDefault(checkpoint, RowDigest.EMPTY);
      RowDigest actual = rowsByCheckpoint.getOrDefault(checkpoint, RowDigest.EMPTY);
      if (!actual.equals(expected)) {
        throw new VerificationException(
            "the rows of checkpoint=%d changed from %s to %s"
                .formatted(checkpoint, expected, actual));
      }
    }
  }
}
