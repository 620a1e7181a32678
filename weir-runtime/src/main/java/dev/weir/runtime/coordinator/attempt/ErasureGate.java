package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.ErasureStep;
import dev.weir.runtime.protocol.ErasureStep.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Leads one erasure through its phases, within one attempt.
 *
 * <p>Invariant: the erasure follows all input that preceded its command, which would otherwise give
 * the key new, partial state. So either all sources are finished, or a saved checkpoint has reached
 * end offsets that were confirmed after the command.
 */
final class ErasureGate {
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(1);

  private final JobSpec spec;
  private final long startNanos;
  private Phase phase = Phase.CATCH_UP;
  private boolean isPhaseNew = true;
  private long triggerNanos;
  private @Nullable Map<String, Map<Integer, Long>> endOffsets;

  /** {@code startNanos} is a time after the command, on the leader's clock. */
  ErasureGate(JobSpec spec, long startNanos) {
    this.spec = spec;
    this.startNanos = startNanos;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getGeneration() {
    return spec.generation();
  }

  /** Takes the result of {@link InputCheck#findEndOffsets} for {@link #getStartNanos}. */
  void recordEndOffsets(Map<String, Map<Integer, Long>> offsetsBySource) {
    endOffsets = offsetsBySource;
  }

  /** If {@code isInputFinished}, the next checkpoint may be the job's last one. */
  Optional<ErasureStep> findNextStep(boolean isInputFinished) {
    if (endOffsets == null && !isInputFinished) return Optional.empty();
    return Optional.of(
        new ErasureStep(
            Objects.requireNonNull(spec.erasure()),
            isInputFinished ? Phase.APPLY : phase,
            spec.allowsEarlierInput(),
            endOffsets == null ? List.of() : List.copyOf(endOffsets.keySet())));
  }

  /** Returns whether the next step should not wait for the checkpoint interval. */
  boolean needsCheckpoint(boolean isCaughtUp, long nowNanos) {
    return isPhaseNew
        || ((isCaughtUp || phase == Phase.PREPARE)
            && nowNanos - triggerNanos >= RETRY_PERIOD.toNanos());
  }

  void recordTrigger(long nowNanos) {
    isPhaseNew = false;
    triggerNanos = nowNanos;
  }

  /** Takes the sources of a saved checkpoint whose step no worker has delayed. */
  void recordStep(List<SourceSnapshot> savedSources) {
    if (phase == Phase.CATCH_UP && !savedSources.stream().allMatch(this::hasReachedEnds)) return;
    phase = phase == Phase.CATCH_UP ? Phase.PREPARE : Phase.APPLY;
    isPhaseNew = true;
  }

  /** The workers decide on a source that tells no ends. */
  private boolean hasReachedEnds(SourceSnapshot source) {
    Map<Integer, Long> offsets = endOffsets == null ? null : endOffsets.get(source.name());
    return offsets == null
        || source.isTable()
        || source.listPositions().stream()
            .allMatch(
                saved ->
                    saved.isFinished()
                        || saved.offset()
                            >= offsets.getOrDefault(saved.partition(), Long.MAX_VALUE));
  }
}
