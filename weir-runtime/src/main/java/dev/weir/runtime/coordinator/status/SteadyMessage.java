package dev.weir.runtime.coordinator.status;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Turns the momentary findings of a measurement into a message that changes at most once in a
 * window of samples. A message starts when nearly all samples of a window have a finding, and ends
 * when fewer than half have one.
 */
final class SteadyMessage {
  static final int WINDOW_SAMPLE_COUNT = 20;
  private static final double START_FRACTION = 0.9;
  private static final double END_FRACTION = 0.5;

  private final Map<String, Integer> countsByFinding = new LinkedHashMap<>();
  private int sampleCount;
  private Optional<String> message = Optional.empty();

  Optional<String> findMessage() {
    return message;
  }

  void recordSample(Optional<String> finding) {
    finding.ifPresent(text -> countsByFinding.merge(text, 1, Integer::sum));
    if (++sampleCount < WINDOW_SAMPLE_COUNT) return;
    int findingCount = countsByFinding.values().stream().mapToInt(Integer::intValue).sum();
    if (findingCount < (message.isPresent() ? END_FRACTION : START_FRACTION) * sampleCount) {
      message = Optional.empty();
    } else if (message.filter(countsByFinding::containsKey).isEmpty()) {
      message =
          Optional.of(
              Collections.max(countsByFinding.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    countsByFinding.clear();
    sampleCount = 0;
  }
}
