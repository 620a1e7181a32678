package dev.weir.runtime.protocol;

import dev.weir.runtime.platform.Platform;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The requests that show whether a process can use the snapshot store. */
public final class StoreProbe {
  public static final String ABSENT_OBJECT = "probe";

  private static final String WRITE_PREFIX = "probes/";

  /** Many packets, because a path may drop only those of full size. */
  private static final int WRITE_BYTES = 64 << 10;

  /** Far above the duration of a probe, so that no probe deletes an object that another reads. */
  private static final Duration OBJECT_RETENTION = Duration.ofMinutes(10);

  private static final Pattern TIMESTAMPED_NAME = Pattern.compile(WRITE_PREFIX + "(\\d{1,18})-.*");

  private StoreProbe() {}

  /**
   * Writes an object and reads it back as a task does. Blocks. A job continues without garbage
   * collection, so the cleanup runs in the background, where it cannot fail or delay the probe.
   */
  public static boolean probeWrites(Platform platform) throws IOException {
    ObjectStore objects = platform.objects();
    long epochMillis = platform.scheduler().getEpochMillis();
    String firstName = WRITE_PREFIX + epochMillis + "-" + platform.scheduler().createUniqueId();
    String name = objects.uploadObject(new UploadNames(firstName), new byte[WRITE_BYTES]);
    try {
      var _ = objects.getRange(name, 0, WRITE_BYTES);
    } catch (ObjectNotFoundException _) {
      // A process whose clock is ahead may have deleted the object, which is no fault of the store.
    } finally {
      platform
          .scheduler()
          .getBlockingExecutor()
          .execute(() -> deleteProbeObjects(objects, name, epochMillis));
    }
    return true;
  }

  /** Deletes {@code name}, and then the other tries of its upload and the expired objects. */
  private static void deleteProbeObjects(ObjectStore objects, String name, long epochMillis) {
    String firstName = UploadNames.getFirstName(name);
    try {
      objects.deleteObjects(List.of(name));
      List<String> staleNames =
          objects.listObjects(WRITE_PREFIX).stream()
              .map(ObjectInfo::name)
              .filter(
                  listed ->
                      UploadNames.getFirstName(listed).equals(firstName)
                          || isExpired(listed, epochMillis))
              .toList();
      if (!staleNames.isEmpty()) objects.deleteObjects(staleNames);
    } catch (IOException _) {
      // A later probe deletes the remaining objects once they have expired.
    }
  }

  private static boolean isExpired(String name, long epochMillis) {
    Matcher matcher = TIMESTAMPED_NAME.matcher(name);
    return !matcher.matches()
        || epochMillis - Long.parseLong(matcher.group(1)) > OBJECT_RETENTION.toMillis();
  }

  /** Reads an absent object, which is the cheapest request. Blocks, and returns true or throws. */
  public static boolean probeStore(ObjectStore objects) throws IOException {
    try {
      var _ = objects.getObject(ABSENT_OBJECT);
    } catch (ObjectNotFoundException _) {
      // This is the expected answer.
    }
    return true;
  }
}
