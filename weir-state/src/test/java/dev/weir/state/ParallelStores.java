package dev.weir.state;

import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The tasks of one worker, which upload and restore at the same time. They have no disk cache. */
final class ParallelStores implements AutoCloseable {
  /** A store with one state of each kind. */
  record Task(
      KeyedStore store,
      ValueState<byte[]> value,
      MapState<Long, byte[]> map,
      TimeMapState<byte[]> history) {}

  final TieredStateBackend backend;
  private final ObjectStore objects;
  private final Queue<Runnable> backgroundJobs = new ConcurrentLinkedQueue<>();
  private List<Task> tasks = List.of();
  private List<StateHandle> savedHandles = List.of();
  private long checkpoint;

  ParallelStores(Path directory, long memoryBudgetBytes) {
    objects = new FileObjectStore(directory);
    backend =
        new TieredStateBackend(
            new StateSettings(null, memoryBudgetBytes, 0),
            backgroundJobs::add,
            Runnable::run,
            StateClock.STOPPED);
  }

  /** Returns incompressible bytes that differ for each {@code seed}. */
  static byte[] createValue(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  void restoreTasks(int parallelism) {
    closeTasks();
    checkpoint++;
    List<Callable<Task>> restores = new ArrayList<>();
    for (int index = 0; index < parallelism; index++) {
      StoreSpec spec = createSpec(index, parallelism);
      restores.add(() -> declareStates(backend.openStore(spec)));
    }
    tasks = callInParallel(restores);
  }

  private StoreSpec createSpec(int index, int parallelism) {
    return new StoreSpec(
        "job",
        objects,
        "task." + index,
        KeyGroups.getRange(index, parallelism),
        new ObjectNames.Namer(checkpoint, "nonce"),
        checkpoint + 1,
        savedHandles);
  }

  private static Task declareStates(KeyedStore store) {
    return new Task(
        store,
        store.declareValueState("value", Codecs.BYTES),
        store.declareMapState("map", Codecs.LONG, Codecs.BYTES),
        store.declareTimeMapState("history", Codecs.BYTES, Duration.ofDays(1)));
  }

  Task selectKey(long key) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, key);
    return selectKey(bytes);
  }

  /** Selects {@code key} in the task that owns it. */
  Task selectKey(byte[] key) {
    int keyGroup = KeyGroups.getKeyGroup(KeyGroups.hashKey(key, 0, key.length));
    int index = 0;
    while (!KeyGroups.getRange(index, tasks.size()).containsGroup(keyGroup)) index++;
    Task task = tasks.get(index);
    task.store().selectKey(key, 0, key.length);
    return task;
  }

  /** Saves a snapshot of each task, and returns the number of compactions that it then runs. */
  int takeCheckpoint() {
    checkpoint++;
    List<Callable<StateHandle>> uploads = new ArrayList<>();
    for (Task task : tasks)
      uploads.add(TestStores.copySnapshot(task.store(), checkpoint, () -> {})::uploadSnapshot);
    savedHandles = callInParallel(uploads);
    int jobCount = 0;
    for (; !backgroundJobs.isEmpty(); jobCount++) backgroundJobs.remove().run();
    return jobCount;
  }

  private static <T> List<T> callInParallel(List<Callable<T>> calls) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<T> results = new ArrayList<>();
      for (Future<T> future : threads.invokeAll(calls)) results.add(future.get());
      return results;
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  void closeTasks() {
    tasks.forEach(task -> task.store().close());
  }

  @Override
  public void close() {
    closeTasks();
    backend.close();
  }
}
