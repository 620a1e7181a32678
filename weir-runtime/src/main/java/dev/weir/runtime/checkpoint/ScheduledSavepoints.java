package dev.weir.runtime.checkpoint;

import dev.weir.runtime.control.SavepointSchedule;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's schedule, and what it has done.
 *
 * @param schedule null if the job has none
 * @param savepoints those that the schedule has asked for, and no operator; oldest first
 * @param backupCheckpoint that of the schedule's latest complete backup, or 0
 */
public record ScheduledSavepoints(
    @Nullable SavepointSchedule schedule, List<Long> savepoints, long backupCheckpoint) {
  public static final ScheduledSavepoints NONE = new ScheduledSavepoints(null, List.of(), 0);

  /** Another schedule has no backup yet. */
  public ScheduledSavepoints withSchedule(@Nullable SavepointSchedule newSchedule) {
    return new ScheduledSavepoints(
        newSchedule,
        savepoints,
        newSchedule != null && newSchedule.equals(schedule) ? backupCheckpoint : 0);
  }

  public ScheduledSavepoints withSavepoint(long checkpoint) {
    return new ScheduledSavepoints(
        schedule,
        Stream.concat(savepoints.stream(), Stream.of(checkpoint)).toList(),
        backupCheckpoint);
  }

  public ScheduledSavepoints withoutSavepoint(long checkpoint) {
    return new ScheduledSavepoints(
        schedule,
        savepoints.stream().filter(other -> other != checkpoint).toList(),
        backupCheckpoint);
  }

  public ScheduledSavepoints withBackup(long checkpoint) {
    return new ScheduledSavepoints(schedule, savepoints, checkpoint);
  }
}
