package dev.weir.tools.verify;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * What a scan of some input partitions and output splits found. Digests of disjoint scans merge, in
 * any order, into that of the whole. Rows are kept only as sums of their hashes: the expected and
 * the actual rows of a bucket are equal multisets if they cancel out.
 */
public final class Digest implements RowCollector {
  private static final int FORMAT_VERSION = 2;
  private static final int BUCKET_COUNT = 64;

  /** A part of one stream's rows; see {@link RowCollector#addRow} for the times. */
  record Bucket(int latestCommitIndex, long closingTime, RowStream stream, int index) {}

  /**
   * The part of one check that a digest's file holds.
   *
   * @param checkHash identifies the commit records and the rules
   */
  record Shard(int index, int count, long checkHash) {}

  record FeederMinute(long feederId, long start) {}

  final Map<Bucket, Long> balances = new HashMap<>();
  final Map<FeederMinute, Long> feederEnergies = new HashMap<>();

  /** For each commit, the lowest watermark of the scanned partitions that are not finished. */
  final long[] watermarks;

  Shard shard = new Shard(0, 1, 0);
  long publishedRecordCount;
  long unpublishedRecordCount;
  long rowCount;
  int partitionCount;

  Digest(int commitCount) {
    watermarks = new long[commitCount];
    Arrays.fill(watermarks, Long.MAX_VALUE);
  }

  static int computeBucketIndex(Row row) {
    return (int) Hashes.addValue(row.getValue(0), row.getValue(1)) & (BUCKET_COUNT - 1);
  }

  @Override
  public void addRow(Row row, int latestCommitIndex, long closingTime, int weight) {
    balances.merge(
        new Bucket(latestCommitIndex, closingTime, row.getStream(), computeBucketIndex(row)),
        weight * row.computeHash(),
        Long::sum);
  }

  /**
   * Returns the index of the commit that a row belongs to; the commit count if it is not due yet.
   */
  int findCommitIndex(int latestCommitIndex, long closingTime) {
    if (closingTime == NO_CLOSING_TIME) return latestCommitIndex;
    int low = 0;
    int high = latestCommitIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (watermarks[middle] >= closingTime) high = middle;
      else low = middle + 1;
    }
    return low;
  }

  synchronized void mergeDigest(Digest other) {
    if (other.watermarks.length != watermarks.length) {
      throw new ConfigurationException(
          "A digest covers %d commits, but the output has %d; stop the job before computing the digests"
              .formatted(other.watermarks.length, watermarks.length));
    }
    other.balances.forEach((bucket, balance) -> balances.merge(bucket, balance, Long::sum));
    other.feederEnergies.forEach(
        (minute, energy) -> feederEnergies.merge(minute, energy, Long::sum));
    Arrays.setAll(watermarks, index -> Math.min(watermarks[index], other.watermarks[index]));
    publishedRecordCount += other.publishedRecordCount;
    unpublishedRecordCount += other.unpublishedRecordCount;
    rowCount += other.rowCount;
    partitionCount += other.partitionCount;
  }

  public void writeFile(Path file) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      output.writeInt(FORMAT_VERSION);
      output.writeInt(watermarks.length);
      for (long watermark : watermarks) output.writeLong(watermark);
      output.writeLong(publishedRecordCount);
      output.writeLong(unpublishedRecordCount);
      output.writeLong(rowCount);
      output.writeInt(partitionCount);
      output.writeInt(shard.index());
      output.writeInt(shard.count());
      output.writeLong(shard.checkHash());
      output.writeInt(balances.size());
      for (Map.Entry<Bucket, Long> entry : balances.entrySet()) {
        output.writeInt(entry.getKey().latestCommitIndex());
        output.writeLong(entry.getKey().closingTime());
        output.writeUTF(entry.getKey().stream().name());
        output.writeInt(entry.getKey().index());
        output.writeLong(entry.getValue());
      }
      output.writeInt(feederEnergies.size());
      for (Map.Entry<FeederMinute, Long> entry : feederEnergies.entrySet()) {
        output.writeLong(entry.getKey().feederId());
        output.writeLong(entry.getKey().start());
        output.writeLong(entry.getValue());
      }
    }
  }

  static Digest readFile(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (input.readInt() != FORMAT_VERSION)
        throw new ConfigurationException(file + " is not a digest of version " + FORMAT_VERSION);
      Digest digest = new Digest(input.readInt());
      for (int index = 0; index < digest.watermarks.length; index++)
        digest.watermarks[index] = input.readLong();
      digest.publishedRecordCount = input.readLong();
      digest.unpublishedRecordCount = input.readLong();
      digest.rowCount = input.readLong();
      digest.partitionCount = input.readInt();
      digest.shard = new Shard(input.readInt(), input.readInt(), input.readLong());
      for (int count = input.readInt(); count > 0; count--) {
        digest.balances.put(
            new Bucket(
                input.readInt(),
                input.readLong(),
                RowStream.valueOf(input.readUTF()),
                input.readInt()),
            input.readLong());
      }
      for (int count = input.readInt(); count > 0; count--) {
        digest.feederEnergies.put(
            new FeederMinute(input.readLong(), input.readLong()), input.readLong());
      }
      return digest;
    }
  }
}
