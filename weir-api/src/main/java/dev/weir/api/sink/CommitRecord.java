package dev.weir.api.sink;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Describes one published checkpoint. The sink stores it in the same atomic step as the rows.
 *
 * @param jobId identifies the state that the output belongs to
 * @param checkpointId a random identifier, since copies of one state give their checkpoints the
 *     same numbers; null in a checkpoint that was saved without one
 * @param epoch the attempt that published it
 * @param offsets each partition's next unread offset; the key is the partition number for the first
 *     source, and {@code SOURCE/PARTITION} for others
 * @param startOffsets the offset at which the job started to read each partition, unless it is 0
 * @param finished the partitions of the first source that were read to their end
 * @param isComplete false until the output has the rows of all state that the job started with, and
 *     while a change stream makes up for changes that compaction has removed; null in a checkpoint
 *     that was saved without it
 * @param watermark the job watermark, up to which all timers have fired; null if it is infinite
 * @param advances the clock advances of idle partitions since the previous commit record, in order
 * @param erasures the keys erased since the previous commit record, in order
 * @param isFinal whether the job has finished with this checkpoint, so that no row follows
 */
public record CommitRecord(
    long checkpoint,
    Map<String, Long> offsets,
    Map<String, Long> startOffsets,
    List<Integer> finished,
    String jobId,
    @Nullable String checkpointId,
    long epoch,
    @Nullable Boolean isComplete,
    @Nullable Long watermark,
    List<ClockAdvance> advances,
    List<Erasure> erasures,
    boolean isFinal) {
  /** Creates the record of a job that has not finished. */
  public CommitRecord(
      long checkpoint,
      Map<String, Long> offsets,
      Map<String, Long> startOffsets,
      List<Integer> finished,
      String jobId,
      @Nullable String checkpointId,
      long epoch,
      @Nullable Boolean isComplete,
      @Nullable Long watermark,
      List<ClockAdvance> advances,
      List<Erasure> erasures) {
    this(
        checkpoint,
        offsets,
        startOffsets,
        finished,
        jobId,
        checkpointId,
        epoch,
        isComplete,
        watermark,
        advances,
        erasures,
        false);
  }

  /** Creates a record without advances and erasures. */
  public CommitRecord(
      long checkpoint,
      Map<String, Long> offsets,
      Map<String, Long> startOffsets,
      List<Integer> finished,
      String jobId,
      @Nullable String checkpointId,
      long epoch,
      @Nullable Boolean isComplete,
      @Nullable Long watermark) {
    this(
        checkpoint,
        offsets,
        startOffsets,
        finished,
        jobId,
        checkpointId,
        epoch,
        isComplete,
        watermark,
        List.of(),
        List.of());
  }

  /**
   * Creates the record of a checkpoint that was saved without {@link #isComplete} and a watermark.
   */
  public CommitRecord(
      long checkpoint,
      Map<String, Long> offsets,
      Map<String, Long> startOffsets,
      List<Integer> finished,
      String jobId,
      @Nullable String checkpointId,
      long epoch) {
    this(checkpoint, offsets, startOffsets, finished, jobId, checkpointId, epoch, null, null);
  }

  /** Creates the record of a job that has read each partition from offset 0. */
  public CommitRecord(
      long checkpoint,
      Map<String, Long> offsets,
      List<Integer> finished,
      String jobId,
      @Nullable String checkpointId,
      long epoch) {
    this(checkpoint, offsets, Map.of(), finished, jobId, checkpointId, epoch);
  }

  /** Creates the record of a checkpoint that has no identifier. */
  public CommitRecord(
      long checkpoint,
      Map<String, Long> offsets,
      List<Integer> finished,
      String jobId,
      long epoch) {
    this(checkpoint, offsets, finished, jobId, null, epoch);
  }

  /** Returns the record of a publication that also has the events of earlier checkpoints. */
  public CommitRecord withEvents(List<ClockAdvance> allAdvances, List<Erasure> allErasures) {
    return new CommitRecord(
        checkpoint,
        offsets,
        startOffsets,
        finished,
        jobId,
        checkpointId,
        epoch,
        isComplete,
        watermark,
        allAdvances,
        allErasures,
        isFinal);
  }
}
