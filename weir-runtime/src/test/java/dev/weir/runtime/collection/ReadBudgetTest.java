package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class ReadBudgetTest {
  private final ThreadScheduler scheduler = new ThreadScheduler(1);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CompletableFuture<Void> storeResponse = new CompletableFuture<>();
  private final AtomicInteger startedReadCount = new AtomicInteger();

  @AfterEach
  void stopThreads() {
    storeResponse.complete(null);
    executor.shutdownNow();
    scheduler.close();
  }

  @Test
  void boundsTheTableReadsOfAllAuditsAndReportsEachWait(@TempDir Path directory) throws Exception {
    ObjectStore objects = new DirectoryObjectStore(directory);
    StateHandle handle = saveTable(objects);
    int tableBytes =
        RunSet.listTables(SnapshotRoot.loadRoot(objects, handle).runs()).getFirst().getByteCount();
    ReadBudget budget = new ReadBudget(scheduler, 3L * tableBytes);
    Set<Integer> waitingAudits = ConcurrentHashMap.newKeySet();
    List<Future<?>> audits = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int auditIndex = index;
      ReadBudget.Account account = budget.createAccount(() -> waitingAudits.add(auditIndex));
      ObjectAudit audit = new ObjectAudit(blockReads(objects, tableBytes));
      Set<String> verifiedTables = ConcurrentHashMap.newKeySet();
      audits.add(
          executor.submit(
              () -> {
                assertThat(
                        audit.findLossesAndDamage(
                            List.of(handle), List.of(), verifiedTables, account, executor))
                    .isEmpty();
                return assertThat(verifiedTables).hasSize(1);
              }));
    }
    waitUntil(() -> startedReadCount.get() + waitingAudits.size() >= audits.size());

    assertThat(startedReadCount).hasValue(3);
    storeResponse.complete(null);
    for (Future<?> audit : audits) audit.get();
  }

  @Test
  void servesOtherChecksWhileOneIsStuckAndReportsNoWaitForThatOne() throws Exception {
    ReadBudget budget = new ReadBudget(scheduler, 8);
    AtomicInteger waitCount = new AtomicInteger();
    ReadBudget.Account stuckAccount = budget.createAccount(waitCount::incrementAndGet);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 16; index++) threads.add(startBlockedRead(stuckAccount));
    waitUntil(
        () -> startedReadCount.get() >= 4 && threads.stream().allMatch(ReadBudgetTest::isWaiting));

    assertThat(startedReadCount).hasValue(4);
    assertThat(budget.createAccount(() -> {}).runRead(4, () -> true)).isTrue();
    assertThat(waitCount).hasValue(0);
    storeResponse.complete(null);
    for (Thread thread : threads) thread.join();
    assertThat(startedReadCount).hasValue(16);
  }

  @Test
  void releasesTheBytesOfAFailedReadAndAdmitsOneAboveTheLimit() throws IOException {
    ReadBudget.Account account = new ReadBudget(scheduler, 8).createAccount(() -> {});
    assertThatThrownBy(
            () ->
                account.runRead(
                    8,
                    () -> {
                      throw new IOException("Simulated outage");
                    }))
        .hasMessage("Simulated outage");

    assertThat(account.runRead(9, () -> true)).isTrue();
  }

  private Thread startBlockedRead(ReadBudget.Account account) {
    return Thread.ofPlatform()
        .daemon()
        .start(new FutureTask<>(() -> account.runRead(1, this::blockRead)));
  }

  private static boolean isWaiting(Thread thread) {
    return Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING).contains(thread.getState());
  }

  private boolean blockRead() {
    startedReadCount.incrementAndGet();
    storeResponse.join();
    return true;
  }

  /** Returns a view in which a read of {@code byteCount} bytes waits for the store's response. */
  private ObjectStore blockReads(ObjectStore objects, int byteCount) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getRange") && arguments[2].equals(byteCount))
                blockRead();
              return method.invoke(objects, arguments);
            });
  }

  private static StateHandle saveTable(ObjectStore objects) throws IOException {
    StoreSpec spec =
        new StoreSpec(
            "job",
            objects,
            "task",
            KeyGroups.getRange(0, 1),
            new ObjectNames.Namer(1, "nonce"),
            1,
            List.of());
    try (StateBackend backend =
            new TieredStateBackend(new StateSettings(null, 64 << 20, 0), _ -> {});
        KeyedStore store = backend.openStore(spec)) {
      ValueState<String> value = store.declareValueState("value", Codecs.STRING);
      for (byte key = 0; key < 100; key++) {
        store.selectKey(new byte[] {key}, 0, 1);
        value.setValue("value" + key);
      }
      store.beginSnapshot(1);
      PendingSnapshot snapshot = null;
      while (snapshot == null) snapshot = store.continueSnapshot();
      return snapshot.uploadSnapshot();
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) Thread.sleep(5);
  }
}
