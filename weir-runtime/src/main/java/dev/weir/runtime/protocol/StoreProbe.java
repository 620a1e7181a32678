package dev.weir.runtime.protocol;

import dev.weir.runtime.platform.Platform;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;

/** The requests that show whether a process can use the snapshot store. */
public final class StoreProbe {
  public static final String ABSENT_OBJECT = "probe";

  private static final String WRITE_PREFIX = "probes/";

  /** Many packets, because a path may drop only those of full size. */
  private static final int WRITE_BYTES = 64 << 10;

  private StoreProbe() {}

  /** Reads and writes, as a job does, and then deletes what any probe has written. Blocks. */
  public static boolean probeWrites(Platform platform) throws IOException {
    ObjectStore objects = platform.objects();
    var _ = probeStore(objects);
    objects.uploadObject(
        new UploadNames(WRITE_PREFIX + platform.scheduler().createUniqueId()),
        new byte[WRITE_BYTES]);
    try {
      objects.deleteObjects(
          objects.listObjects(WRITE_PREFIX).stream().map(ObjectInfo::name).toList());
    } catch (IOException _) {
      // A job continues without garbage collection.
    }
    return true;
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
