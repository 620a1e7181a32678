package dev.weir.runtime.control;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One job. Histories are oldest first. Recoveries and halts include those of earlier leaders.
 *
 * @param message one sentence on what holds the job up, or why it ended
 * @param isDegraded whether a running job is unhealthy, for the reason in {@code message}
 * @param latestCheckpoint the latest saved checkpoint, or 0
 * @param publishedCheckpoint the latest checkpoint that any sink has published, or 0
 * @param lagMillis for that sink, the age of the oldest unpublished input, and at least the time
 *     since the trigger of the latest published checkpoint
 * @param lags the lag after each recent publication
 * @param watermark the job watermark at the latest saved checkpoint
 * @param consumedOffsetCount the sum of all partitions' offsets at the latest saved checkpoint
 * @param savedRowCounts the rows of each output stream in the checkpoints that this leader has
 *     saved
 * @param stops the stops and cancellations
 * @param unconfirmedSavepoints those of {@code savepoints} whose tables were not all read intact
 *     yet
 * @param capacity null until the tasks have run for some seconds
 * @param garbageCollectionFailure why the latest garbage collection failed, or empty
 * @param expiredStates for each time map that no longer expires, by {@code FUNCTION/STATE}, the
 *     time up to which an earlier version let its entries expire; null until the leader has read
 *     the manifest
 */
public record JobStatus(
    String name,
    String id,
    JobState state,
    String message,
    boolean isDegraded,
    long epoch,
    JobSettings settings,
    long latestCheckpoint,
    long publishedCheckpoint,
    long lagMillis,
    long watermark,
    long consumedOffsetCount,
    Map<String, Long> savedRowCounts,
    List<Long> savepoints,
    List<Long> unconfirmedSavepoints,
    List<SinkStatus> sinks,
    List<StageStatus> stages,
    List<WatermarkStatus> watermarks,
    List<CheckpointStatus> checkpoints,
    List<LagStatus> lags,
    List<RecoveryStatus> recoveries,
    List<HaltStatus> halts,
    List<HaltStatus> stops,
    @Nullable CapacityStatus capacity,
    String garbageCollectionFailure,
    @JsonSetter(nulls = Nulls.SET) @Nullable Map<String, Long> expiredStates) {
  public JobStatus {
    unconfirmedSavepoints = Objects.requireNonNullElse(unconfirmedSavepoints, List.of());
    sinks = Objects.requireNonNullElse(sinks, List.of());
  }

  /**
   * Returns the status of a job whose record the leader cannot load. Only its name, state and
   * message are known; the settings are the lowest valid ones, and all else is empty.
   */
  public static JobStatus createUnloaded(String name, String message) {
    return new JobStatus(
        name,
        "",
        JobState.HALTED,
        message,
        false,
        0,
        new JobSettings(1, 10, 1, Map.of()),
        0,
        0,
        0,
        Long.MIN_VALUE,
        0,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null,
        "",
        Map.of());
  }

  /**
   * One sink.
   *
   * @param backlog how many checkpoint numbers it is behind
   * @param maxBacklog the backlog at which the job stops its intake
   * @param lagMillis the job's lag, plus the time by which this sink's checkpoint is older
   * @param failure why its latest publication has failed, or empty
   */
  public record SinkStatus(
      String name,
      String location,
      List<String> streams,
      long publishedCheckpoint,
      long backlog,
      long maxBacklog,
      long lagMillis,
      long commitIntervalMillis,
      String failure) {}

  /**
   * All tasks of one source or keyed function. Rates cover the last 10 s, and fractions the last
   * half second.
   *
   * @param inputStages the names of the stages that send to this one; empty for a source
   * @param recordCount the records that the stage has received in this epoch
   * @param busyFraction the share of time in which the busiest task ran
   * @param hotKey a key that has over half of the busiest task's recent records, or empty
   * @param busyThreadCount the sum of all tasks' shares of time in which they ran
   * @param backPressuredFraction the highest share of time in which a task waited for credit
   * @param eventCounts the events that the source and the functions have counted in this epoch
   */
  public record StageStatus(
      String name,
      List<String> inputStages,
      long recordCount,
      double recordsPerSecond,
      double busyFraction,
      int busiestTask,
      String hotKey,
      double busyThreadCount,
      double backPressuredFraction,
      Map<String, Long> eventCounts) {
    /** Returns the status of the tasks of both. */
    public StageStatus mergeWith(StageStatus other) {
      Map<String, Long> mergedCounts = new TreeMap<>(eventCounts);
      other.eventCounts.forEach((event, count) -> mergedCounts.merge(event, count, Long::sum));
      return new StageStatus(
          name,
          inputStages,
          recordCount + other.recordCount,
          recordsPerSecond + other.recordsPerSecond,
          Math.max(busyFraction, other.busyFraction),
          other.busyFraction > busyFraction ? other.busiestTask : busiestTask,
          other.busyFraction > busyFraction || other.busiestTask == busiestTask
              ? other.hotKey
              : hotKey,
          busyThreadCount + other.busyThreadCount,
          Math.max(backPressuredFraction, other.backPressuredFraction),
          mergedCounts);
    }
  }

  /**
   * The watermark of one stage at the latest saved checkpoint, and the partition that sets it: the
   * slowest one of all sources that feed the stage. A watermark is {@link Long#MIN_VALUE} until its
   * partition has had a record with a clock.
   *
   * @param highestWatermark the watermark of the fastest partition that feeds the stage
   */
  public record WatermarkStatus(
      String stage, long watermark, String source, int partition, long highestWatermark) {}

  /**
   * The phases of one saved checkpoint. A phase of tasks gives the maximum over all tasks.
   *
   * @param startDelayMillis from the trigger until a source task sent its barrier
   * @param alignmentMillis from the trigger until a keyed task had processed all that preceded the
   *     barrier
   * @param pauseMillis the time in which a task took no input, to freeze its state and run the
   *     checkpoint callbacks that are not read-only
   * @param saveMillis from the last acknowledgement to the save
   * @param publishMillis from the save to the sink's commit, or -1 while unpublished
   * @param slowestChannel the channel whose barrier was processed last
   * @param changedByteCount the uncompressed keys and values of state that the job changed
   * @param storeRequestCounts the job's calls to the snapshot store since the previous checkpoint,
   *     by method; {@code delete} counts objects, of which one request takes up to 1,000
   */
  public record CheckpointStatus(
      long checkpoint,
      long triggerEpochMillis,
      long startDelayMillis,
      long alignmentMillis,
      long pauseMillis,
      long uploadMillis,
      long saveMillis,
      long triggerToSaveMillis,
      long publishMillis,
      String slowestChannel,
      long stateByteCount,
      long uploadedByteCount,
      long changedByteCount,
      long rowCount,
      Map<String, Long> storeRequestCounts) {
    public CheckpointStatus withPublishMillis(long newPublishMillis) {
      return new CheckpointStatus(
          checkpoint,
          triggerEpochMillis,
          startDelayMillis,
          alignmentMillis,
          pauseMillis,
          uploadMillis,
          saveMillis,
          triggerToSaveMillis,
          newPublishMillis,
          slowestChannel,
          stateByteCount,
          uploadedByteCount,
          changedByteCount,
          rowCount,
          storeRequestCounts);
    }
  }

  /**
   * One restart of all tasks.
   *
   * @param isPlanned whether an operator or a rebalance asked for it, not a fault
   * @param durationMillis from the detection of the cause, or the previous leader's last renewal,
   *     until all tasks ran again, or -1 until then
   */
  public record RecoveryStatus(
      long epochMillis, String cause, boolean isPlanned, long durationMillis) {}

  /**
   * The processor load of about the last minute.
   *
   * @param headroomFraction the unused share of the busiest worker or task
   * @param requiredWorkerCount the number of such workers that this job would load by half
   */
  public record CapacityStatus(double headroomFraction, int requiredWorkerCount) {}

  /** One halt, stop or cancellation of the job. */
  public record HaltStatus(long epochMillis, String cause) {}

  /** The lag at one time. It rises with time until the next publication. */
  public record LagStatus(long epochMillis, long lagMillis) {}
}
