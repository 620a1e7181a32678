package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codecs;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Timers whose timestamps many keys share. */
class BulkTimerTest {
  private static final int KEY_COUNT = 1 << 16;
  private static final long WINDOW_END = 900_000;

  private record Timer(long timestamp, String key) {}

  private NavigableSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::timestamp).thenComparing(Timer::key));
  private Random random;
  private KeyedStore store;
  private int keyCount;
  private boolean hasLongKeys;
  private long watermark;

  static LongStream listSeeds() {
    return LongStream.range(0, 48);
  }

  /** The smaller budgets evict timers, also those of a timestamp that has partly fired. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void firesEachTimerOnceThroughSnapshotsSpillsAndRestores(long seed) throws IOException {
    random = new Random(KeyGroups.hashLongKey(seed));
    keyCount = 32 << random.nextInt(7);
    hasLongKeys = random.nextBoolean();
    try (TestStores stores = new TestStores(null, (long) keyCount << (5 + seed % 3 * 2), 0)) {
      store = stores.restoreStore();
      for (int step = 0; step < 40; step++) {
        for (int count = random.nextInt(4); count > 0; count--) changeTimers();
        if (random.nextInt(4) == 0) {
          stores.spillState();
          continue;
        }
        NavigableSet<Timer> savedTimers = new TreeSet<>(timers);
        stores.takeCheckpoint(this::changeTimers);
        if (random.nextInt(6) > 0) continue;
        timers = savedTimers;
        store = stores.restoreStore();
      }
      stores.takeCheckpoint();
      store = stores.restoreStore();
      fireTimers(Long.MAX_VALUE, Integer.MAX_VALUE);
      store.close();
      assertThat(stores.backend.getNativeByteCount()).isZero();
    }
  }

  private void changeTimers() {
    store.reclaimMemory();
    int choice = random.nextInt(8);
    if (choice < 2) {
      watermark += choice * 10L;
      fireTimers(watermark, random.nextInt(2 * keyCount));
      return;
    }
    long windowEnd = watermark + random.nextInt(-1, 5) * 10L;
    for (int count = random.nextInt(keyCount >> random.nextInt(3)); count > 0; count--) {
      int number = random.nextInt(keyCount);
      // A key of 7 characters is encoded in 8 bytes.
      String key = hasLongKeys && number % 3 == 0 ? "key-" + number : "" + (1_000_000 + number);
      ByteArrayOutput encoded = new ByteArrayOutput(16);
      Codecs.STRING.writeValue(key, encoded);
      store.selectKey(encoded.getArray(), 0, encoded.getLength());
      long timestamp = windowEnd + (random.nextInt(100) == 0 ? random.nextInt(10) : 0);
      if (choice == 2 || random.nextInt(10) == 0) {
        store.deleteTimer(timestamp);
        timers.remove(new Timer(timestamp, key));
      } else {
        store.registerTimer(timestamp);
        timers.add(new Timer(timestamp, key));
      }
    }
  }

  private void fireTimers(long dueWatermark, int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      if (!store.selectDueTimer(dueWatermark)) {
        assertThat(timers.isEmpty() || timers.first().timestamp() > dueWatermark).isTrue();
        return;
      }
      Timer timer = new Timer(store.getSelectedTimer(), store.decodeSelectedKey(Codecs.STRING));
      assertThat(timer.timestamp())
          .isLessThanOrEqualTo(dueWatermark)
          .isEqualTo(timers.first().timestamp());
      assertThat(timers.remove(timer)).isTrue();
    }
  }

  @Test
  void keepsNoRowForEachKeyAlsoAfterRestore() throws IOException {
    try (TestStores stores = new TestStores(null, 256 << 20, 0)) {
      TestTask task = stores.restoreTask();
      registerTimers(task);
      assertThat(stores.backend.getNativeByteCount()).isLessThan(17L * KEY_COUNT);
      stores.takeCheckpoint();
      stores.restoreTask();
      assertThat(stores.backend.getNativeByteCount()).isLessThan(17L * KEY_COUNT);
    }
  }

  @Test
  void storesNothingForRepeatedRegistrationsAndBoundsTheirMemory() throws IOException {
    try (TestStores stores = new TestStores(null, 256 << 20, 0)) {
      TestTask task = stores.restoreTask();
      registerTimers(task);
      stores.takeCheckpoint();
      for (int round = 0; round < 20; round++) registerTimers(task);
      assertThat(stores.backend.getNativeByteCount()).isLessThan(129L * KEY_COUNT);
      assertThat(stores.takeCheckpoint().changedByteCount()).isZero();
    }
  }

  @Test
  void deletesFiredTimersFromTheRunsAfterTheirListWasRebuilt() throws IOException {
    try (TestStores stores = new TestStores(null, 256 << 20, 0)) {
      TestTask task = stores.restoreTask();
      registerTimers(task);
      stores.takeCheckpoint();
      for (int count = 0; count < 10; count++) task.store().selectDueTimer(WINDOW_END);
      task.selectKey(-1);
      for (int count = 0; count < 2 * KEY_COUNT; count++) task.store().registerTimer(WINDOW_END);
      stores.takeCheckpoint();

      store = stores.restoreStore();
      int firedCount = 0;
      while (store.selectDueTimer(WINDOW_END)) firedCount++;
      assertThat(firedCount).isEqualTo(KEY_COUNT - 10 + 1);
    }
  }

  private static void registerTimers(TestTask task) {
    for (long key = 0; key < KEY_COUNT; key++) {
      task.selectKey(key);
      task.store().registerTimer(WINDOW_END);
    }
  }
}
