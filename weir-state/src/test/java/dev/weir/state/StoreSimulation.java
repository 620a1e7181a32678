package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.EncodedValue;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs random state operations against the stores of one job and against a model, with failed
 * uploads, crashes, rescaling, garbage collection and damaged local files. The seed also selects
 * the budgets and rates.
 */
final class StoreSimulation {
  private static final int MAX_UNMERGED_ROOT_BYTES = 128 << 10;

  private final Random random;
  private final Path cacheDirectory;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final List<Runnable> backgroundJobs = new ArrayList<>();
  private final List<String> keys;
  private final int operationsPerStep;
  private final int timerSpan;
  private final double crashRate;
  private final List<TestTask> tasks = new ArrayList<>();
  private final Set<String> dueKeys = new HashSet<>();
  private TieredStateBackend backend;
  private Map<String, StateModel> models = new TreeMap<>();
  private Map<String, StateModel> savedModels = Map.of();
  private List<StateHandle> savedHandles = List.of();
  private long watermark;
  private long savedWatermark;
  private long epoch;
  private long checkpoint;
  private boolean isInterleaving;
  private boolean hasStepSpills;
  private boolean hasSwitches;
  private boolean hasErasures;

  /** The key whose erasure the stores prepare. */
  private String plannedKey;

  /** The rows for the next restart, of recent checkpoints of this epoch. */
  private final Map<KeyGroupRange, DetachedRows> warmRows = new LinkedHashMap<>();

  private int plannedParallelism;

  StoreSimulation(long seed, Path cacheDirectory) {
    this.cacheDirectory = cacheDirectory;
    random = new Random(seed);
    // Keys of 7 digits are encoded in 8 bytes, which the store treats specially.
    keys =
        IntStream.range(0, 1 << random.nextInt(10))
            .mapToObj(i -> i % 3 == 2 ? "key-" + "x".repeat(i % 20) + i : "" + (1_000_000 + i))
            .toList();
    operationsPerStep = 4 << random.nextInt(6);
    timerSpan = 4 << random.nextInt(6);
    crashRate = random.nextBoolean() ? 0.02 : 0.2;
    double putFailureRate = random.nextBoolean() ? 0 : 0.15;
    objects.failsPut = () -> random.nextDouble() < putFailureRate;
    objects.beforePut = this::interleaveOperations;
  }

  /** Lets stores spill inside their changes. Their uploads then must not run further changes. */
  StoreSimulation enableStepSpills() {
    hasStepSpills = true;
    objects.beforePut = () -> {};
    return this;
  }

  /** Loads rows ahead of restarts, and lets stores take over the rows of their predecessors. */
  StoreSimulation enableSwitches() {
    hasSwitches = true;
    return this;
  }

  /** Erases keys at barriers, after any number of checkpoints that prepare it. */
  StoreSimulation enableErasures() {
    hasErasures = true;
    return this;
  }

  void runCheckpoints(int checkpointCount) throws IOException {
    try {
      restartJob();
      for (int i = 0; i < checkpointCount; i++) {
        runOperations();
        while (random.nextInt(4) == 0) {
          spillState(findTask(drawKey()));
          runOperations();
        }
        if (!takeCheckpoint()) restartJob();
        else if (hasSwitches) prepareSwitch();
      }
      verifyAllKeys();
      restartJob();
      verifyAllKeys();
      verifySummaries();
      fireTimers(Long.MAX_VALUE, false);
    } finally {
      closeWarmRows();
      tasks.forEach(task -> task.store().close());
      backend.close();
    }
    assertThat(backend.getNativeByteCount()).isZero();
  }

  private void prepareSwitch() throws IOException {
    if (plannedParallelism == 0)
      plannedParallelism = random.nextBoolean() ? tasks.size() : 1 + random.nextInt(5);
    for (int index = 0; index < plannedParallelism; index++) {
      if (random.nextInt(3) == 0) continue;
      StoreSpec spec = createSpec(index, plannedParallelism);
      detachRows(backend.openStore(spec, warmRows.remove(spec.keyGroups())), spec.keyGroups());
    }
    if (random.nextInt(5) != 0) return;
    restartJob();
    verifyAllKeys();
  }

  private void detachRows(KeyedStore store, KeyGroupRange range) {
    CompletableFuture<Optional<DetachedRows>> rows = store.retainRows();
    store.close();
    rows.resultNow().map(detached -> warmRows.put(range, detached)).ifPresent(DetachedRows::close);
  }

  private void closeWarmRows() {
    warmRows.values().forEach(DetachedRows::close);
    warmRows.clear();
    plannedParallelism = 0;
  }

  private StoreSpec createSpec(int index, int parallelism) {
    KeyGroupRange range = KeyGroups.getRange(index, parallelism);
    List<StateHandle> handles =
        savedHandles.stream().filter(handle -> handle.keyGroups().overlapsRange(range)).toList();
    return new StoreSpec(
        "job",
        objects,
        "t" + index,
        range,
        new ObjectNames.Namer(epoch, "nonce"),
        checkpoint + 1,
        handles);
  }

  private void restartJob() throws IOException {
    List<TestTask> oldTasks = List.copyOf(tasks);
    tasks.clear();
    for (int index = 0; hasSwitches && index < oldTasks.size(); index++) {
      if (random.nextBoolean())
        detachRows(oldTasks.get(index).store(), KeyGroups.getRange(index, oldTasks.size()));
    }
    if (backend == null || random.nextInt(hasSwitches ? 8 : 3) == 0) {
      closeWarmRows();
      oldTasks.forEach(task -> task.store().close());
      if (backend != null) backend.close();
      StateSettings settings =
          new StateSettings(
              random.nextInt(4) == 0 ? null : cacheDirectory,
              1024L << random.nextInt(14),
              4096L << random.nextInt(12),
              128L << random.nextInt(14));
      backend = new TieredStateBackend(settings, backgroundJobs::add);
    }
    if (random.nextInt(3) == 0) damageLocalFiles();
    epoch++;
    checkpoint++;
    int parallelism =
        savedHandles.isEmpty() || random.nextBoolean()
            ? 1 + random.nextInt(5)
            : savedHandles.size();
    if (plannedParallelism > 0) parallelism = plannedParallelism;
    for (int index = 0; index < parallelism; index++) {
      StoreSpec spec = createSpec(index, parallelism);
      tasks.add(TestTask.declareStates(backend.openStore(spec, warmRows.remove(spec.keyGroups()))));
      if (hasStepSpills)
        TestStores.enableStepSpills(
            tasks.getLast().store(), () -> checkpoint + 1, this::uploadStepSpill);
    }
    oldTasks.forEach(task -> task.store().close());
    closeWarmRows();
    models = copyModels(savedModels);
    dueKeys.clear();
    watermark = savedWatermark;
  }

  private void damageLocalFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(cacheDirectory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(path);
        switch (bytes.length == 0 ? 0 : random.nextInt(6)) {
          case 0 -> Files.delete(path);
          case 1 -> Files.write(path, new byte[random.nextInt(bytes.length)]);
          case 2 -> {
            bytes[random.nextInt(bytes.length)] ^= 1;
            Files.write(path, bytes);
          }
          default -> {}
        }
      }
    }
  }

  private static Map<String, StateModel> copyModels(Map<String, StateModel> source) {
    Map<String, StateModel> copy = new TreeMap<>();
    source.forEach((key, model) -> copy.put(key, model.copyModel()));
    return copy;
  }

  /** Returns false if the job crashed before the checkpoint was saved. */
  private boolean takeCheckpoint() throws IOException {
    fireTimers(watermark + random.nextInt(6), /* maySpill= */ true);
    if (random.nextBoolean()) visitMarkedKeys();
    String erasedKey = hasErasures ? advanceErasure() : null;
    checkpoint++;
    tasks.forEach(task -> task.store().beginSnapshot(checkpoint));
    models.forEach(
        (key, model) -> {
          if (model.isMarked) dueKeys.add(key);
          model.isMarked = false;
        });
    Map<String, StateModel> frozenModels = copyModels(models);
    long frozenWatermark = watermark;
    List<PendingSnapshot> snapshots = new ArrayList<>();
    for (TestTask task : tasks) {
      snapshots.add(copySnapshot(task));
      if (random.nextDouble() < crashRate / 4) return false;
    }
    assertThat(dueKeys).isEmpty();
    List<StateHandle> handles = new ArrayList<>();
    for (PendingSnapshot snapshot : snapshots) {
      if (random.nextBoolean()) runOperations();
      handles.add(uploadWithRetries(snapshot));
      if (random.nextDouble() < crashRate / snapshots.size()) return false;
    }
    savedHandles = handles;
    savedModels = frozenModels;
    savedWatermark = frozenWatermark;
    if (random.nextBoolean()) runBackgroundJobs();
    objects.collectGarbage(checkpoint, handles);
    if (erasedKey != null) verifyNoEntries(erasedKey);
    return true;
  }

  /** Returns the key that the next barrier erases, or null. */
  private String advanceErasure() {
    if (plannedKey == null || random.nextInt(8) == 0) plannedKey = drawKey();
    String key = plannedKey;
    if (random.nextInt(4) != 0) {
      tasks.forEach(task -> task.store().prepareErasure(encodeKey(key)));
      return null;
    }
    visitMarkedKeys();
    tasks.forEach(
        task -> task.store().eraseKey(encodeKey(key), (name, _) -> name.equals("second")));
    StateModel remainder = new StateModel();
    remainder.values[1] = getModel(key).values[1];
    models.put(key, remainder);
    if (random.nextInt(4) == 0) spillState(findTask(key));
    plannedKey = null;
    return key;
  }

  /** Reads every entry of the saved tables, also those that no task can reach. */
  private void verifyNoEntries(String key) throws IOException {
    byte[] keyBytes = encodeKey(key);
    long hash = KeyGroups.hashKey(keyBytes, 0, keyBytes.length);
    int entryCount = 0;
    for (StateHandle handle : savedHandles) {
      if (handle.rootObject() == null) continue;
      for (Run run : SnapshotRoot.loadRoot(objects, handle).runs()) {
        MergeCursor cursor =
            new MergeCursor(
                TableReader.createUncachedReader(objects),
                List.of(run.withKeyGroups(KeyGroups.getRange(0, 1))));
        int hashOffset = run.getTreeId() == Run.KEY_TREE ? 0 : Long.BYTES;
        for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
          if (entry.getKey().getLong(hashOffset) == hash) entryCount++;
        }
      }
    }
    assertThat(entryCount)
        .as("stored entries of %s", key)
        .isEqualTo(savedModels.get(key).values[1] == null ? 0 : 1);
  }

  /** Spills before the next checkpoint. No task runs meanwhile. */
  private void spillState(TestTask task) {
    task.store().beginSpill(checkpoint + 1);
    PendingSnapshot snapshot = null;
    while (snapshot == null) snapshot = task.store().continueSnapshot();
    isInterleaving = true;
    uploadWithRetries(snapshot);
    isInterleaving = false;
  }

  /** Lets all tasks run, and their timers fire, between the steps of one task's copy. */
  private PendingSnapshot copySnapshot(TestTask task) {
    for (int step = 0; ; step++) {
      if (step < 3 && random.nextBoolean()) runOperations();
      if (step < 3 && random.nextInt(4) == 0) fireTimers(watermark + 1, false);
      for (int i = random.nextInt(8 << step % 8); i > 0 && task.store().selectMarkedKey(); i--) {
        checkDueKey(task, task.store().decodeSelectedKey(Codecs.STRING));
      }
      PendingSnapshot snapshot = task.store().continueSnapshot();
      if (snapshot != null) return snapshot;
    }
  }

  /** Takes the due mark of {@code key}, which was just selected. */
  private void takeDueMark(String key) {
    boolean isDue = findTask(key).store().takeDueMark();
    assertThat(isDue).as("the due mark of %s", key).isEqualTo(dueKeys.contains(key));
    if (isDue) checkDueKey(findTask(key), key);
  }

  private void checkDueKey(TestTask task, String key) {
    assertThat(dueKeys.remove(key)).as("the due mark of %s", key).isTrue();
    task.store().setReadOnly(true);
    assertThat(task.values().getFirst().getValue()).isEqualTo(getModel(key).values[0]);
    task.store().setReadOnly(false);
  }

  /**
   * Each spill stores a root that lists all unmerged runs, so without merges the objects on the
   * heap grow with the square of the spill count.
   */
  private void uploadStepSpill(PendingSnapshot snapshot) {
    if (uploadWithRetries(snapshot).rootLength() <= MAX_UNMERGED_ROOT_BYTES) return;
    while (!backgroundJobs.isEmpty()) backgroundJobs.removeLast().run();
  }

  private static StateHandle uploadWithRetries(PendingSnapshot snapshot) {
    while (true) {
      try {
        return snapshot.uploadSnapshot();
      } catch (IOException e) {
        assertThat(e).hasMessageStartingWith("Injected failure");
      }
    }
  }

  /** Lets the tasks run in the middle of an upload or a compaction. */
  private void interleaveOperations() {
    if (isInterleaving || tasks.isEmpty() || random.nextInt(4) != 0) return;
    isInterleaving = true;
    for (int i = 0; i < 8; i++) runOperation(selectKey(drawKey()));
    isInterleaving = false;
  }

  private void runBackgroundJobs() {
    while (!backgroundJobs.isEmpty() && random.nextInt(8) != 0) {
      backgroundJobs.remove(random.nextInt(backgroundJobs.size())).run();
    }
  }

  private String drawKey() {
    return keys.get(random.nextInt(random.nextBoolean() ? keys.size() : Math.min(3, keys.size())));
  }

  private static byte[] encodeKey(String key) {
    ByteArrayOutput output = new ByteArrayOutput(8);
    Codecs.STRING.writeValue(key, output);
    return output.toByteArray();
  }

  private TestTask findTask(String key) {
    byte[] bytes = encodeKey(key);
    long hash = KeyGroups.hashKey(bytes, 0, bytes.length);
    return tasks.get(KeyGroups.getOwnerIndex(hash, tasks.size()));
  }

  private StateModel getModel(String key) {
    return models.computeIfAbsent(key, _ -> new StateModel());
  }

  private String selectKey(String key) {
    byte[] bytes = encodeKey(key);
    findTask(key).store().selectKey(bytes, 0, bytes.length);
    takeDueMark(key);
    return key;
  }

  private void runOperations() {
    for (int i = random.nextInt(operationsPerStep); i >= 0; i--) {
      if (random.nextInt(8) == 0) runBatch();
      runOperation(selectKey(drawKey()));
    }
    if (random.nextInt(4) == 0) {
      // A timer in the past may precede the start times of the runs.
      String key = selectKey(drawKey());
      long timer = watermark - random.nextInt(8);
      findTask(key).store().registerTimer(timer);
      getModel(key).timers.add(timer);
    }
    if (random.nextInt(4) == 0) {
      // Changes nearly everything, like a window that ends.
      for (String key : keys) {
        if (random.nextInt(16) == 0) continue;
        putHistory(selectKey(key), watermark);
        setValue(key, 0);
      }
    }
    tasks.forEach(task -> task.store().reclaimMemory());
    if (random.nextInt(3) == 0) runBackgroundJobs();
  }

  private void runBatch() {
    TestTask task = findTask(drawKey());
    List<String> batch =
        Stream.generate(this::drawKey).limit(8).filter(key -> findTask(key).equals(task)).toList();
    ByteArrayOutput bytes = new ByteArrayOutput(8);
    int[] offsets = new int[batch.size()];
    int[] lengths = new int[batch.size()];
    for (int i = 0; i < batch.size(); i++) {
      offsets[i] = bytes.getLength();
      Codecs.STRING.writeValue(batch.get(i), bytes);
      lengths[i] = bytes.getLength() - offsets[i];
    }
    task.store().prefetchKeys(bytes.getArray(), offsets, lengths, batch.size());
    for (int i = 0; i < batch.size(); i++) {
      task.store().selectPrefetchedKey(i);
      takeDueMark(batch.get(i));
      task.map().prefetchValue((long) random.nextInt(200));
      task.history().prefetchValue(drawTime());
      CompletableFuture<?> load = task.store().takePendingLoad();
      if (load != null) {
        completeLoad(load);
        task.store().selectPrefetchedKey(i);
      }
      runOperation(batch.get(i));
    }
  }

  private long drawTime() {
    return watermark + 2 - random.nextInt(random.nextBoolean() ? 4 : 60);
  }

  private String drawValue() {
    int length = random.nextInt(random.nextInt(50) == 0 ? 2000 : 30);
    return random.nextInt(10) == 0 ? "" : random.nextLong() + "v".repeat(length);
  }

  private void setValue(String key, int index) {
    String value = drawValue();
    findTask(key).values().get(index).setValue(value);
    getModel(key).values[index] = value;
  }

  /** Overwrites the last four characters in place. */
  private void editValue(String key, int index) {
    String value = getModel(key).values[index];
    EncodedValue bytes = findTask(key).values().get(index).editInPlace();
    assertThat(bytes == null).isEqualTo(value == null);
    if (value == null || value.length() < Integer.BYTES) {
      setValue(key, index);
      return;
    }
    char letter = (char) ('a' + random.nextInt(26));
    bytes.putInt(bytes.getLength() - Integer.BYTES, letter * 0x0101_0101);
    getModel(key).values[index] =
        value.substring(0, value.length() - Integer.BYTES)
            + String.valueOf(letter).repeat(Integer.BYTES);
  }

  private void putHistory(String key, long time) {
    String value = drawValue();
    findTask(key).history().putValue(time, value);
    getModel(key).history.put(time, value);
  }

  /** Runs a few operations on {@code key}, which is selected. */
  private void runOperation(String key) {
    TestTask task = findTask(key);
    StateModel model = getModel(key);
    assertThat(task.store().decodeSelectedKey(Codecs.STRING)).isEqualTo(key);
    do {
      int index = random.nextInt(2);
      long mapKey = random.nextInt(200);
      long time = drawTime();
      long timer = watermark + 1 + random.nextInt(timerSpan);
      switch (random.nextInt(16)) {
        case 0 -> setValue(key, index);
        case 1 -> editValue(key, index);
        case 2 -> assertThat(task.values().get(index).getValue()).isEqualTo(model.values[index]);
        case 3 -> {
          task.values().get(index).clearValue();
          model.values[index] = null;
        }
        case 4, 5, 6 -> {
          model.map.put(mapKey, drawValue());
          task.map().putValue(mapKey, model.map.get(mapKey));
        }
        case 7 -> assertThat(task.map().getValue(mapKey)).isEqualTo(model.map.get(mapKey));
        case 8 -> {
          for (long end = mapKey + (random.nextInt(20) == 0 ? 150 : 1); mapKey < end; mapKey++) {
            task.map().removeValue(mapKey);
            model.map.remove(mapKey);
          }
        }
        case 9 -> {
          if (random.nextInt(4) == 0) verifyMap(task, model);
          if (random.nextInt(model.map.size() + 1) == 0) {
            task.map().clearEntries();
            model.map.clear();
          }
        }
        case 10 -> putHistory(key, time);
        case 11 -> assertThat(task.history().getValue(time)).isEqualTo(model.history.get(time));
        case 12, 13 -> {
          task.store().registerTimer(timer);
          model.timers.add(timer);
        }
        case 14 -> {
          task.store().deleteTimer(timer);
          model.timers.remove(timer);
        }
        default -> {
          assertThat(task.store().markSelectedKey()).isEqualTo(!model.isMarked);
          model.isMarked = true;
        }
      }
    } while (random.nextInt(3) != 0);
  }

  private void fireTimers(long dueWatermark, boolean maySpill) {
    boolean isFinal = dueWatermark == Long.MAX_VALUE;
    for (TestTask task : tasks) {
      long previousTimer = Long.MIN_VALUE;
      while (selectDueTimer(task.store(), dueWatermark)) {
        String key = task.store().decodeSelectedKey(Codecs.STRING);
        takeDueMark(key);
        long timer = task.store().getSelectedTimer();
        assertThat(timer).isBetween(previousTimer, dueWatermark);
        assertThat(getModel(key).timers.remove(timer)).as("timer %d of %s", timer, key).isTrue();
        previousTimer = timer;
        long currentWatermark = watermark;
        watermark = Math.max(watermark, timer);
        if (!isFinal) runOperation(key);
        watermark = currentWatermark;
        if (maySpill && random.nextInt(64) == 0) spillState(task);
      }
      task.store().advanceWatermark(dueWatermark);
    }
    watermark = dueWatermark;
    models.values().forEach(model -> assertThat(model.timers).noneMatch(t -> t <= dueWatermark));
  }

  /** Prefetches the timer fully, partly or not at all, with evictions between the loads. */
  private boolean selectDueTimer(KeyedStore store, long dueWatermark) {
    CompletableFuture<?> load;
    while (random.nextInt(4) != 0 && (load = store.prefetchDueTimer(dueWatermark)) != null) {
      if (random.nextInt(4) != 0) completeLoad(load);
      store.reclaimMemory();
    }
    return store.selectDueTimer(dueWatermark);
  }

  private void completeLoad(CompletableFuture<?> load) {
    isInterleaving = true;
    while (!load.isDone()) backgroundJobs.removeLast().run();
    isInterleaving = false;
    assertThat(load).isCompleted();
  }

  private void visitMarkedKeys() {
    for (TestTask task : tasks) {
      while (task.store().selectMarkedKey()) {
        String key = task.store().decodeSelectedKey(Codecs.STRING);
        StateModel model = getModel(key);
        assertThat(model.isMarked).as("the mark of %s", key).isTrue();
        model.isMarked = false;
        assertThat(task.values().getFirst().getValue()).isEqualTo(model.values[0]);
        if (random.nextInt(4) == 0) setValue(key, 1);
      }
    }
    assertThat(models.values()).noneMatch(model -> model.isMarked);
  }

  private static void verifyMap(TestTask task, StateModel model) {
    Map<Long, String> entries = new TreeMap<>();
    task.map().forEachEntry((key, value) -> assertThat(entries.put(key, value)).isNull());
    assertThat(entries).isEqualTo(model.map);
  }

  private void verifyAllKeys() {
    for (String key : keys) {
      TestTask task = findTask(selectKey(key));
      StateModel model = getModel(key);
      assertThat(task.values().stream().map(state -> state.getValue()))
          .containsExactly(model.values);
      verifyMap(task, model);
      model
          .history
          .tailMap(watermark - TestTask.RETENTION_MILLIS + 1)
          .forEach((time, value) -> assertThat(task.history().getValue(time)).isEqualTo(value));
    }
  }

  private void verifySummaries() throws IOException {
    List<StateSummary> summaries = new ArrayList<>();
    for (StateHandle handle : savedHandles) {
      summaries.addAll(Snapshots.verifySnapshot(objects, handle));
    }
    Map<String, Long> counts =
        summaries.stream()
            .collect(Collectors.toMap(StateSummary::name, StateSummary::entryCount, Long::sum));
    Map<String, Long> expectedCounts = new TreeMap<>();
    for (StateModel model : savedModels.values()) {
      long firstTime = savedWatermark - TestTask.RETENTION_MILLIS + 1;
      expectedCounts.merge("first", model.values[0] == null ? 0L : 1L, Long::sum);
      expectedCounts.merge("second", model.values[1] == null ? 0L : 1L, Long::sum);
      expectedCounts.merge("map", (long) model.map.size(), Long::sum);
      expectedCounts.merge("history", (long) model.history.tailMap(firstTime).size(), Long::sum);
      expectedCounts.merge(StateSummary.TIMERS_NAME, (long) model.timers.size(), Long::sum);
    }
    expectedCounts.forEach(
        (name, count) -> assertThat(counts.getOrDefault(name, 0L)).as(name).isEqualTo(count));
  }
}
