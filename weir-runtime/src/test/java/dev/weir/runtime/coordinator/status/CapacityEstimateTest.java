package dev.weir.runtime.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobStatus.CapacityStatus;
import dev.weir.runtime.coordinator.status.CapacityEstimate.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CapacityEstimateTest {
  private final CapacityEstimate estimate = new CapacityEstimate();

  @Test
  void countsTheWholeProcess() {
    Sample sample = new Sample(0.25, 0.25, 0.75, 0.125);
    assertThat(estimate.findEstimate(64)).isEmpty();
    addSamples(sample, sample, sample, sample);
    assertThat(estimate.findEstimate(64)).contains(new CapacityStatus(0.25, 6));
    assertThat(estimate.findEstimate(5)).contains(new CapacityStatus(0.25, 5));
  }

  @Test
  void dividesTheProcessAmongJobs() {
    Sample sample = new Sample(0.125, 0.5, 1, 0.125);
    addSamples(sample, sample, sample, sample);
    assertThat(estimate.findEstimate(64)).contains(new CapacityStatus(0, 2));
  }

  @Test
  void saturatedTaskLeavesNoHeadroom() {
    addSamples(new Sample(0.125, 0.125, 0.125, 1), new Sample(0, 0, 0, 0));
    assertThat(estimate.findEstimate(64)).contains(new CapacityStatus(0, 1));
  }

  private void addSamples(Sample... samples) {
    for (int index = 0; index < 100; index++) estimate.recordSamples(List.of(samples));
  }
}
