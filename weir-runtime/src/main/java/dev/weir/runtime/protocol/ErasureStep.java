package dev.weir.runtime.protocol;

import dev.weir.api.sink.Erasure;
import java.util.List;

/**
 * What one checkpoint does for a pending erasure. A worker may refuse any phase, and may have the
 * first two repeated.
 *
 * @param allowsEarlierInput as in {@link dev.weir.runtime.control.ErasureRequest}
 * @param sourcesWithEnds those whose end offsets the leader waits for
 */
public record ErasureStep(
    Erasure erasure, Phase phase, boolean allowsEarlierInput, List<String> sourcesWithEnds) {
  /** The phases, in their order. */
  public enum Phase {
    /** The job processes the input that preceded the command. */
    CATCH_UP,
    /** The stores rewrite their tables in the background. Nothing has changed yet. */
    PREPARE,
    APPLY
  }
}
