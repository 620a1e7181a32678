package dev.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.DownloadPause;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DownloadGateTest {
  private final Set<Object> pauses = new HashSet<>();
  private final Map<Duration, Runnable> timers = new HashMap<>();
  private final DownloadGate gate = new DownloadGate(this::pauseDownloads, timers::put);

  @Test
  void pausesForTheReplayAndThenForEachCheckpoint() {
    assertThat(pauses).as("during the restore").isNotEmpty();
    gate.recordStart(10_000);
    gate.recordTrigger();
    gate.recordAcknowledgement();
    assertThat(pauses).as("after the first checkpoint of the replay").isNotEmpty();
    timers.get(Duration.ofSeconds(20)).run();
    assertThat(pauses).isEmpty();
    gate.recordTrigger();
    assertThat(pauses).isNotEmpty();
    gate.recordAcknowledgement();
    assertThat(pauses).isEmpty();
  }

  @Test
  void resumesDownloadsDuringASlowCheckpoint() {
    gate.recordStart(10_000);
    timers.get(Duration.ofSeconds(20)).run();
    gate.recordTrigger();
    for (int tick = 1; tick < Timeouts.countTicks(Duration.ofSeconds(1)); tick++) gate.handleTick();
    assertThat(pauses).isNotEmpty();

    gate.handleTick();

    assertThat(pauses).isEmpty();
  }

  @Test
  void limitsThePauseOfALongInterval() {
    gate.recordStart(Duration.ofHours(1).toMillis());
    assertThat(timers).containsOnlyKeys(Duration.ofMinutes(2));
  }

  @Test
  void limitsThePauseOfARestoreThatDoesNotEnd() {
    for (int tick = 1; tick < Timeouts.countTicks(Duration.ofMinutes(2)); tick++) gate.handleTick();
    assertThat(pauses).isNotEmpty();
    gate.handleTick();
    assertThat(pauses).isEmpty();
    gate.recordStart(10_000);
    assertThat(pauses).as("during the replay").isNotEmpty();
  }

  @Test
  void endsItsPausesWithTheAttempt() {
    gate.recordStart(10_000);
    gate.recordTrigger();
    gate.close();
    assertThat(pauses).isEmpty();
  }

  private DownloadPause pauseDownloads() {
    Object pause = new Object();
    pauses.add(pause);
    return () -> pauses.remove(pause);
  }
}
