package dev.weir.state.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.DownloadPacing;
import dev.weir.state.DownloadPause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadQueueTest {
  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final List<Long> startMillis = new ArrayList<>();
  private Duration now = Duration.ZERO;

  @ParameterizedTest
  @CsvSource({"1, 100, 500", "2, 100, 250", "5, 100, 100", "32, 100, 100", "1, 60000, 70000"})
  void limitsDownloadsToAFifthOfTheCores(int coreCount, long downloadMillis, long periodMillis) {
    DownloadQueue queue = createQueue(coreCount);
    for (int index = 0; index < 3; index++) queue.submitDownload(createDownload(downloadMillis));
    runActions();
    assertThat(startMillis).containsExactly(0L, periodMillis, 2 * periodMillis);
  }

  @Test
  void startsNoDownloadUntilEveryPauseHasEnded() {
    DownloadQueue queue = createQueue(1);
    queue.submitDownload(createDownload(1));
    queue.submitDownload(createDownload(1));
    DownloadPause first = queue.pauseDownloads();
    DownloadPause second = queue.pauseDownloads();
    first.endPause();
    first.endPause();
    runActions();
    assertThat(startMillis).as("only the download that had started").hasSize(1);
    second.endPause();
    runActions();
    assertThat(startMillis).hasSize(2);
  }

  @Test
  void continuesAfterADownloadThrows() {
    DownloadQueue queue = createQueue(1);
    queue.submitDownload(
        () -> {
          throw new IllegalStateException("Injected failure");
        });
    queue.submitDownload(createDownload(1));
    assertThatThrownBy(this::runActions).hasMessage("Injected failure");
    runActions();
    assertThat(startMillis).hasSize(1);
  }

  private DownloadQueue createQueue(int coreCount) {
    return new DownloadQueue(
        actions::add,
        new DownloadPacing(
            coreCount,
            () -> now.toNanos(),
            (delay, action) -> {
              actions.add(() -> now = now.plus(delay));
              actions.add(action);
            }));
  }

  private Runnable createDownload(long millis) {
    return () -> {
      startMillis.add(now.toMillis());
      now = now.plusMillis(millis);
    };
  }

  private void runActions() {
    while (!actions.isEmpty()) actions.remove().run();
  }
}
