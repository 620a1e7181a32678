package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.testkit.simulation.ClusterSettings;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on the store requests beside a running job neither starves nor blocks a backup. */
final class StoreWindowUseTest {
  private static final int WORKER_COUNT = 6;

  @TempDir Path directory;

  @Test
  void backupSpreadsOverAllWorkersIfItDelaysNoUpload() {
    runScript(
        run -> {
          AtomicInteger runningCount = new AtomicInteger();
          AtomicInteger maxRunningCount = new AtomicInteger();
          run.cluster.addFrameObserver(
              (_, frame) -> {
                if (hasType(frame, "CopyTables"))
                  maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                if (hasType(frame, "TablesCopied")) runningCount.decrementAndGet();
              });
          for (int index = 0; index < WORKER_COUNT; index++)
            run.cluster.getService("objects").setReadDelay("worker" + index, Duration.ofSeconds(1));

          assertThat(awaitBackup(run)).isCompleted();
          assertThat(maxRunningCount).hasValue(WORKER_COUNT);
        });
  }

  @Test
  void backupEndsAlthoughTheReadsOfHalfOfTheWorkersHang() {
    runScript(
        run -> {
          for (int index = 0; index < WORKER_COUNT / 2; index++)
            run.cluster.getService("objects").setReadDelay("worker" + index, Duration.ofHours(1));

          assertThat(awaitBackup(run)).isCompleted();
        });
  }

  private CompletableFuture<?> awaitBackup(CountingCluster run) {
    BackupRequest request = new BackupRequest(directory.toString(), "nightly", null, 3);
    CompletableFuture<?> backup =
        run.sendRequest(
                control ->
                    CompletableFuture.completedFuture(
                        List.of(control.createBackup(JOB_NAME, request))))
            .getFirst();
    run.loop.waitUntil(backup::isDone, Duration.ofMinutes(3));
    return backup;
  }

  private static boolean hasType(byte[] frame, String type) {
    return new String(frame, StandardCharsets.ISO_8859_1)
        .startsWith(MessageCodec.VERSION_PREFIX + type + "\n");
  }

  private static void runScript(Consumer<CountingCluster> script) {
    try (CountingCluster run =
        new CountingCluster(
            new ClusterSettings(1, WORKER_COUNT, 1, 16 << 20, 16 << 20, 256 << 10))) {
      run.runScript(
          () -> {
            run.sendRequest(control -> control.rescaleJob(JOB_NAME, 24).thenApply(_ -> true));
            run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
            run.sleepFor(Duration.ofSeconds(10));
            script.accept(run);
          });
    }
  }
}
