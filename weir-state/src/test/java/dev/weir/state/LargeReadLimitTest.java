package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.storage.ObjectNames;
import dev.weir.state.table.LargeValueLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of which a worker may start any number wait for heap if they are large. */
final class LargeReadLimitTest {
  private static final int VALUE_BYTES = 3 << 20;

  @AutoClose private final TestStores stores = new TestStores(null, 1 << 20, 0);
  private StateHandle handle;

  @BeforeEach
  void storeLargeValue() throws IOException {
    byte[] bytes = new byte[VALUE_BYTES / 2];
    new Random(1).nextBytes(bytes);
    TestTask task = stores.restoreTask();
    task.selectKey(0);
    task.values().getFirst().setValue(HexFormat.of().formatHex(bytes));
    handle = stores.takeCheckpoint();
  }

  @Test
  void limitsThePrefetchOfARecord() throws Exception {
    TestTask task = stores.restoreTask();
    task.selectKey(0);
    assertThat(task.store().takePendingLoad()).isNotNull();

    assertReadWaits(
        LargeValueLimit.PREFETCHES,
        () -> {
          stores.runBackgroundJobs();
          return true;
        });

    assertThat(task.values().getFirst().getValue()).hasSize(VALUE_BYTES);
  }

  @Test
  void limitsTheDownloadsOfAPlannedSwitch(@TempDir Path directory) throws Exception {
    StoreSpec spec =
        new StoreSpec(
            "job",
            stores.objects,
            "task",
            handle.keyGroups(),
            new ObjectNames.Namer(1, "nonce"),
            100,
            List.of(handle));
    try (TieredStateBackend target =
        new TieredStateBackend(new StateSettings(directory, 64 << 20, 64 << 20), Runnable::run)) {
      assertReadWaits(LargeValueLimit.DOWNLOADS, () -> target.warmTables(spec, 0));
    }
  }

  @Test
  void limitsTheVerificationOfSuspectTables() throws Exception {
    stores.restoreTask();
    stores.backend.reportSuspectObjects(List.copyOf(stores.objects.objects.keySet()));
    PendingSnapshot snapshot = stores.copySnapshot();

    assertReadWaits(LargeValueLimit.DOWNLOADS, snapshot::uploadSnapshot);
  }

  private void assertReadWaits(LargeValueLimit limit, Callable<?> read) throws Exception {
    FutureTask<?> result = new FutureTask<>(read);
    stores.objects.maxReadLength.set(0);
    limit.runAction(
        /* valueBytes= */ 1L << 50,
        () -> {
          Thread thread = Thread.ofPlatform().start(result);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) Thread.onSpinWait();
          assertThat(stores.objects.maxReadLength.get()).isLessThan(VALUE_BYTES / 2);
        });
    var _ = result.get();
    assertThat(stores.objects.maxReadLength.get()).isGreaterThan(VALUE_BYTES / 2);
  }
}
