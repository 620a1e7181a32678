package dev.weir.runtime.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SteadyMessageTest {
  private final SteadyMessage message = new SteadyMessage();

  @Test
  void ignoresBurstsAndKeepsOneSustainedFinding() {
    recordWindow(index -> Optional.of("task 0").filter(_ -> index % 4 != 0));
    assertThat(message.findMessage()).isEmpty();
    recordWindow(index -> Optional.of(index % 4 == 0 ? "task 0" : "task 1"));
    assertThat(message.findMessage()).contains("task 1");
    recordWindow(
        index -> Optional.of(index % 4 == 1 ? "task 1" : "task 0").filter(_ -> index % 4 != 0));
    assertThat(message.findMessage()).contains("task 1");
    recordWindow(index -> Optional.of("task 1").filter(_ -> index % 4 == 0));
    assertThat(message.findMessage()).isEmpty();
  }

  private void recordWindow(IntFunction<Optional<String>> findings) {
    for (int index = 0; index < SteadyMessage.WINDOW_SAMPLE_COUNT; index++)
      message.recordSample(findings.apply(index));
  }
}
