package dev.weir.runtime.checkpoint;

import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far one sink has published. Its next transaction covers the checkpoints from {@code
 * firstUnpublished} to {@code next}.
 *
 * <p>Invariant: that range changes only while no commit of it can have been tried, because a sink
 * may have exposed a part of a commit, which the same rows must complete.
 *
 * @param published the last checkpoint that the sink is known to have, or null
 * @param firstUnpublished the oldest saved checkpoint that the sink may lack, or 0
 * @param next null if {@code firstUnpublished} is 0
 */
public record SinkPosition(
    @Nullable CheckpointRef published, long firstUnpublished, @Nullable CheckpointRef next) {
  public static final SinkPosition EMPTY = new SinkPosition(null, 0, null);

  public long getPublishedNumber() {
    return published == null ? 0 : published.checkpoint();
  }

  public boolean isBehind() {
    return next != null;
  }

  /** Returns the checkpoint with this number if the output may end at it. */
  public Optional<CheckpointRef> findOutputEnd(long checkpoint) {
    return Stream.concat(Stream.ofNullable(published), Stream.ofNullable(next))
        .filter(ref -> ref.checkpoint() == checkpoint)
        .findFirst();
  }

  SinkPosition withSaved(CheckpointRef saved) {
    return isBehind() ? this : new SinkPosition(published, saved.checkpoint(), saved);
  }
}
