package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Stores a job's latest {@link VerificationMark}. Its loss costs only a read of all tables. The
 * methods block.
 *
 * @param objects the store below the job's prefix
 */
public record VerificationMarks(ObjectStore objects, Scheduler scheduler) {
  private static final String PREFIX = "verified/";
  private static final int SEQUENCE_DIGITS = 12;
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "\\d{12}-.+");

  /** A stored {@code storeMillis} that stands for the modification time of the mark itself. */
  private static final long OWN_TIME = -1;

  public VerificationMark loadMark() throws IOException {
    List<ObjectInfo> stored = listMarks();
    if (stored.isEmpty()) return VerificationMark.NONE;
    try {
      VerificationMark mark =
          VerificationMark.FORMAT.readDocument(objects, stored.getLast().name());
      return mark.storeMillis() == OWN_TIME
          ? mark.withStoreMillis(stored.getLast().modifiedMillis())
          : mark;
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      return VerificationMark.NONE;
    }
  }

  public void storeMark(VerificationMark mark) throws IOException {
    List<String> oldNames = listMarks().stream().map(ObjectInfo::name).toList();
    long sequence = oldNames.isEmpty() ? 0 : parseSequence(oldNames.getLast()) + 1;
    String name =
        String.format(Locale.ROOT, "%s%012d-%s", PREFIX, sequence, scheduler.createUniqueId());
    var _ =
        objects.uploadObject(new UploadNames(name), VerificationMark.FORMAT.encodeDocument(mark));
    if (!oldNames.isEmpty()) objects.deleteObjects(oldNames);
  }

  /**
   * Marks the first restore point of a job. Shared tables were verified with their savepoint, and
   * the leader has a copy read before it accepts the job.
   *
   * @param originObjects the listing of the origin's objects that preceded the copies
   */
  public void inheritMark(
      StartPoint origin,
      List<ObjectInfo> originObjects,
      CheckpointManifest restorePoint,
      String manifestObject)
      throws IOException {
    String originManifest =
        JobRecord.getPrefix(origin.jobId()) + origin.manifests().getFirst().manifestObject();
    Optional<Long> originMillis =
        originObjects.stream()
            .filter(object -> object.name().equals(originManifest))
            .map(ObjectInfo::modifiedMillis)
            .findFirst();
    if (originMillis.filter(millis -> millis != ObjectInfo.UNKNOWN_TIME).isEmpty()) return;
    storeMark(
        new VerificationMark(
            manifestObject,
            origin.isShared() ? originMillis.get() : OWN_TIME,
            List.of(),
            restorePoint.streamHandles().mapToLong(StateHandle::stateByteCount).sum(),
            /* rereadCount= */ 0,
            scheduler.getEpochMillis()));
  }

  private List<ObjectInfo> listMarks() throws IOException {
    return objects.listObjects(PREFIX).stream()
        .filter(object -> NAME_PATTERN.matcher(object.name()).matches())
        .toList();
  }

  private static long parseSequence(String name) {
    return Long.parseLong(name.substring(PREFIX.length(), PREFIX.length() + SEQUENCE_DIGITS));
  }
}
