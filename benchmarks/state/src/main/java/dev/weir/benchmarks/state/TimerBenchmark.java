package dev.weir.benchmarks.state;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Fires the timers of a restored task that has no disk cache, with and without prefetching. */
@Command(name = "timers", description = "Fires timers whose keys are not in memory.")
final class TimerBenchmark implements Callable<Integer> {
  @Mixin BackendOptions backendOptions = new BackendOptions();

  @Option(names = "--keys", description = "The number of keys, each with one timer.")
  int keyCount = 200_000;

  @Option(names = "--timestamps", description = "The number of distinct timestamps.")
  int timestampCount = 1;

  @Option(names = "--watermark", description = "The last timestamp that fires; the first is 0.")
  long watermark = Long.MAX_VALUE;

  @Option(names = "--latency-ms", description = "Added to each read.")
  long latencyMillis = 10;

  private final ExecutorService executor = Executors.newCachedThreadPool();

  @Override
  public Integer call() throws IOException {
    Path directory = backendOptions.createDirectory();
    StateSettings settings = new StateSettings(null, backendOptions.memoryMib << 20, 0);
    try (executor;
        ObjectStore objects = new DirectoryObjectStore(directory);
        StateBackend backend = new TieredStateBackend(settings, executor)) {
      StateHandle handle = writeTimers(backend, objects);
      for (int round = 0; round < 6; round++) {
        measureTimers(
            backend, new DelayedObjectStore(objects, latencyMillis, 90), handle, round % 2 == 1);
      }
    } finally {
      Measurements.deleteDirectory(directory);
    }
    return 0;
  }

  private static String createValue(KeyedStore store) {
    return store.decodeSelectedKey(Codecs.LONG).toString().repeat(5);
  }

  private StateHandle writeTimers(StateBackend backend, ObjectStore objects) throws IOException {
    try (KeyedStore store = backend.openStore(StoreDriver.createSpec(objects, List.of()))) {
      ValueState<String> state = store.declareValueState("value", Codecs.STRING);
      for (long key = 0; key < keyCount; key++) {
        store.selectKey(ByteBuffer.allocate(Long.BYTES).putLong(key).array(), 0, Long.BYTES);
        state.setValue(createValue(store));
        store.registerTimer(key % timestampCount);
      }
      return StoreDriver.copySnapshot(store, 1).uploadSnapshot();
    }
  }

  private void measureTimers(
      StateBackend backend, DelayedObjectStore objects, StateHandle handle, boolean prefetches)
      throws IOException {
    try (KeyedStore store = backend.openStore(StoreDriver.createSpec(objects, List.of(handle)))) {
      ValueState<String> state = store.declareValueState("value", Codecs.STRING);
      long startNanos = System.nanoTime();
      long waitNanos = 0;
      for (int timerCount = 0; ; timerCount++) {
        CompletableFuture<?> load;
        while (prefetches && (load = store.prefetchDueTimer(watermark)) != null) {
          long waitStartNanos = System.nanoTime();
          load.join();
          waitNanos += System.nanoTime() - waitStartNanos;
        }
        if (!store.selectDueTimer(watermark)) {
          long nanos = System.nanoTime() - startNanos;
          System.out.printf(
              "prefetch=%b timers=%d ms=%d task_thread_ms=%d requests=%d%n",
              prefetches,
              timerCount,
              nanos / 1_000_000,
              (nanos - waitNanos) / 1_000_000,
              objects.readCount.get());
          return;
        }
        if (!createValue(store).equals(state.getValue()))
          throw new IllegalStateException("Wrong value at timerCount=" + timerCount);
      }
    }
  }
}
