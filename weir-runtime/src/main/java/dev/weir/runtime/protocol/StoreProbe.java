package dev.weir.runtime.protocol;

import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;

/** The cheapest request that shows that the snapshot store answers. */
public final class StoreProbe {
  public static final String ABSENT_OBJECT = "probe";

  private StoreProbe() {}

  /** Blocks, and returns true or throws. */
  public static boolean probeStore(ObjectStore objects) throws IOException {
    try {
      var _ = objects.getObject(ABSENT_OBJECT);
    } catch (ObjectNotFoundException _) {
      // This is the expected answer.
    }
    return true;
  }
}
