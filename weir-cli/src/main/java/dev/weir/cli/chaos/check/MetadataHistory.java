package dev.weir.cli.chaos.check;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads a job's record from the metadata store, and checks that it only advances. Thread-safe. */
final class MetadataHistory {
  private final MetadataStore metadata;
  private final String key;
  private final Set<Long> savedCheckpoints = ConcurrentHashMap.newKeySet();
  private volatile @Nullable JobRecord latest;

  MetadataHistory(MetadataStore metadata, String jobName) {
    this.metadata = metadata;
    this.key = JobRecord.getKey(jobName);
  }

  /** The read is linearizable: it sees every write that ended before this call. */
  synchronized JobRecord readRecord() throws IOException {
    MetadataStore.Entry entry =
        metadata.readEntry(key).orElseThrow(() -> new VerificationException(key + " disappeared"));
    JobRecord record = JobRecord.FORMAT.decodeDocument(key, entry.value());
    JobRecord previous = latest;
    if (previous != null
        && (record.term() < previous.term()
            || record.epoch() < previous.epoch()
            || getSavedNumber(record) < getSavedNumber(previous)
            || record.checkpoints().nextCheckpoint() < previous.checkpoints().nextCheckpoint()
            || record.checkpoints().getPublishedNumber()
                < previous.checkpoints().getPublishedNumber())) {
      throw new VerificationException(
          "the metadata went from %s to %s".formatted(previous, record));
    }
    record.checkpoints().unpublished().forEach(ref -> savedCheckpoints.add(ref.checkpoint()));
    if (record.checkpoints().published() != null) {
      savedCheckpoints.add(record.checkpoints().getPublishedNumber());
    }
    latest = record;
    return record;
  }

  JobRecord getLatestRecord() {
    return Objects.requireNonNull(latest);
  }

  /** Checks that a checkpoint that has just become visible is saved. */
  void checkSaved(long checkpoint) throws IOException {
    JobRecord record = readRecord();
    if (checkpoint > record.checkpoints().getPublishedNumber()
        && !savedCheckpoints.contains(checkpoint)) {
      throw new VerificationException(
          "checkpoint=%d is visible, but not saved in %s".formatted(checkpoint, record));
    }
  }

  /**
   * Checks that no checkpoint that was ever seen as saved is missing from {@code output}. A sink
   * that {@code mayCombine} checkpoints needs only the last.
   */
  void checkAllPublished(VisibleOutput output, boolean mayCombine) {
    Set<Long> missing =
        new TreeSet<>(mayCombine ? Set.of(Collections.max(savedCheckpoints)) : savedCheckpoints);
    missing.removeAll(output.listCheckpoints());
    if (!missing.isEmpty()) {
      throw new VerificationException("the saved checkpoints " + missing + " were never published");
    }
  }

  private static long getSavedNumber(JobRecord record) {
    CheckpointRef saved = record.checkpoints().saved();
    return saved == null ? 0 : saved.checkpoint();
  }
}
