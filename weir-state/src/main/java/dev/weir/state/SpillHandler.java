package dev.weir.state;

import java.io.IOException;

/** Lets a store spill from inside a change; see {@link KeyedStore#setSpillHandler}. */
public interface SpillHandler {
  /** Returns the checkpoint whose barrier comes next. */
  long getCheckpoint();

  /**
   * Blocks until {@code snapshot} is uploaded. It is a spill, or the snapshot of the previous
   * barrier, which the store's owner may be uploading too.
   */
  void uploadSnapshot(PendingSnapshot snapshot) throws IOException;
}
