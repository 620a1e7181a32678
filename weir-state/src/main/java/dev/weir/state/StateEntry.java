package dev.weir.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One value, map entry, time map entry or timer, in the encodings of the job's codecs.
 *
 * @param stateName null for a timer, which also has no {@code value}
 * @param time that of a time map entry or a timer
 */
@SuppressWarnings("ArrayRecordComponent")
public record StateEntry(
    @Nullable String stateName,
    byte[] key,
    @Nullable Long time,
    byte @Nullable [] mapKey,
    byte @Nullable [] value) {

  /** Receives the entries of a scan. */
  @FunctionalInterface
  public interface Consumer {
    void acceptEntry(StateEntry entry) throws IOException;
  }
}
