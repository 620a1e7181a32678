package dev.weir.testkit.verification;

import dev.weir.testkit.simulation.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;

/** Measures output lag from outside the engine, for the input that is readable at each sample. */
final class LagMeter {
  private record Sample(long nanos, Map<String, Long> offsets) {}

  private final EventLoop loop;
  private final PaymentInput input;
  private final MonitoredJob job;
  private final Queue<Sample> uncoveredSamples = new ArrayDeque<>();

  LagMeter(EventLoop loop, PaymentInput input, MonitoredJob job) {
    this.loop = loop;
    this.input = input;
    this.job = job;
  }

  /** Takes a sample, and returns the age of the oldest one that the output does not cover. */
  Duration sampleLag() {
    uncoveredSamples.add(new Sample(loop.getNanos(), input.getReadableOffsets()));
    while (!uncoveredSamples.isEmpty() && job.coversOffsets(uncoveredSamples.element().offsets()))
      uncoveredSamples.remove();
    return uncoveredSamples.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(loop.getNanos() - uncoveredSamples.element().nanos());
  }
}
