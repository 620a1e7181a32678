package dev.weir.runtime.checkpoint;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What follows from a job's <em>cold starts</em>, at which no process remembered its previous
 * attempt. Such a start cannot be told from that of a copy of the metadata. See
 * journal/cold-starts.md.
 *
 * @param attemptTerm the term that has begun the latest attempt, or 0 if it is unknown
 * @param startId random, and in the object names of each attempt since the latest cold start; null
 *     before the first attempt
 * @param firstCheckpoint the first number after the latest cold start, or 0
 * @param startCheckpoints from which recent cold starts have continued, oldest first
 */
public record ColdStartLog(
    long attemptTerm,
    @Nullable String startId,
    long firstCheckpoint,
    List<StartCheckpoint> startCheckpoints) {
  public static final ColdStartLog EMPTY = new ColdStartLog(0, null, 0, List.of());

  /** A checkpoint that the original of this record may still need. */
  public record StartCheckpoint(CheckpointRef checkpoint, long startEpochMillis) {}

  public ColdStartLog withStartCheckpoints(List<StartCheckpoint> newCheckpoints) {
    return new ColdStartLog(attemptTerm, startId, firstCheckpoint, newCheckpoints);
  }

  /** Ends the order of the sinks, and keeps the attempts of {@code term} from being cold starts. */
  public ColdStartLog declareOnlyCopy(long term) {
    return new ColdStartLog(term, startId, 0, startCheckpoints);
  }
}
