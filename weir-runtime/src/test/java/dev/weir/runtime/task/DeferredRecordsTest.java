package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.exchange.RecordPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DeferredRecordsTest {
  @Property(seed = "1", tries = 200)
  void keepsEachKeysOrderWhenLoadsCompleteInAnyOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    DeferredRecords<Integer> deferred = new DeferredRecords<>(() -> {});
    List<CompletableFuture<String>> loads = new ArrayList<>();
    Map<Byte, List<Integer>> expectedByKey = new HashMap<>();
    Map<Byte, List<Integer>> processedByKey = new HashMap<>();
    RecordPosition position = new RecordPosition();
    byte[] reusedBatch = new byte[3];
    for (int record = 0; record < 300 || !loads.isEmpty(); record++) {
      if (record < 300) {
        byte key = (byte) random.nextInt(10);
        reusedBatch[1] = key;
        appendRecord(expectedByKey, key, record);
        position.moveTo(key, record, -record);
        if (!deferred.appendIfWaiting(ByteBuffer.wrap(reusedBatch, 1, 1), record, 1, position)) {
          loads.add(new CompletableFuture<>());
          deferred.deferRecord(
              ByteBuffer.wrap(reusedBatch, 1, 1), record, 1, position, loads.getLast());
        }
      }
      assertThat(deferred.pollLoadedKey()).isNull();
      if (random.nextInt(3) != 0) continue;
      loads.remove(random.nextInt(loads.size())).complete("");
      ByteBuffer key = Objects.requireNonNull(deferred.pollLoadedKey());
      while (deferred.peekRecord(key) != null) {
        DeferredRecords.Entry<Integer> entry = deferred.removeRecord(key);
        int value = entry.record();
        assertThat(entry)
            .isEqualTo(new DeferredRecords.Entry<>(value, 1, key.get(0), value, -value, 0));
        appendRecord(processedByKey, key.get(0), value);
      }
    }
    assertThat(processedByKey).isEqualTo(expectedByKey);
    assertThat(deferred.isEmpty()).isTrue();
  }

  @Example
  void failedLoadWakesTheTaskAndOneKeyCanFillTheQueue() {
    AtomicInteger wakeUpCount = new AtomicInteger();
    DeferredRecords<Integer> deferred = new DeferredRecords<>(wakeUpCount::incrementAndGet);
    CompletableFuture<String> load = new CompletableFuture<>();
    deferred.deferRecord(ByteBuffer.allocate(1), 0, 1, new RecordPosition(), load);
    assertThat(deferred.isFull()).isFalse();
    for (int record = 1; record < 100_000; record++)
      deferred.appendIfWaiting(ByteBuffer.allocate(1), record, 1, new RecordPosition());
    assertThat(deferred.isFull()).isTrue();
    load.completeExceptionally(new IOException("The store is down"));
    assertThat(wakeUpCount).hasValue(1);
    assertThat(deferred.pollLoadedKey()).isEqualTo(ByteBuffer.allocate(1));
  }

  @Example
  void limitsLoadsButNotRecordsThatShareThem() {
    DeferredRecords<Integer> deferred = new DeferredRecords<>(() -> {});
    ByteBuffer key = ByteBuffer.allocate(1);
    CompletableFuture<?> load = new CompletableFuture<>();
    deferred.deferRecord(key.slice(), 0, 1, new RecordPosition(), load);
    for (int record = 1; !deferred.isFull(); record++) {
      if (record % 10 == 0) load = new CompletableFuture<>();
      deferred.appendIfWaiting(key, record, 1, new RecordPosition());
      deferred.countLoad(key, load);
    }
    assertThat(deferred.getRecordCount()).isEqualTo(2047 * 10 + 1);
    while (!deferred.isEmpty()) deferred.removeRecord(key);
    assertThat(deferred.isFull()).isFalse();
  }

  @Example
  void skipsWatermarksForOneSecondWhileRecordsWait() {
    DeferredRecords<Integer> deferred = new DeferredRecords<>(() -> {});
    ByteBuffer key = ByteBuffer.allocate(1);
    for (long startNanos : new long[] {0, 5_000_000_000L}) {
      assertThat(deferred.trySkipWatermark(startNanos)).isFalse();
      deferred.deferRecord(key.slice(), 0, 1, new RecordPosition(), new CompletableFuture<>());
      assertThat(deferred.trySkipWatermark(startNanos)).isTrue();
      assertThat(deferred.trySkipWatermark(startNanos + 999_999_999)).isTrue();
      assertThat(deferred.trySkipWatermark(startNanos + 1_000_000_000)).isFalse();
      deferred.removeRecord(key);
    }
  }

  @Example
  void holdsTimersUntilTheirLoadEnds() {
    AtomicInteger wakeUpCount = new AtomicInteger();
    DeferredRecords<Integer> deferred = new DeferredRecords<>(wakeUpCount::incrementAndGet);
    CompletableFuture<String> load = new CompletableFuture<>();
    deferred.deferTimers(load);
    assertThat(deferred.canFireTimers()).isFalse();
    load.completeExceptionally(new IOException("The store is down"));
    assertThat(deferred.canFireTimers()).isTrue();
    assertThat(wakeUpCount).hasValue(1);
  }

  private static void appendRecord(Map<Byte, List<Integer>> recordsByKey, byte key, int record) {
    recordsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(record);
  }

  @Example
  void isFullWhileWideRecordsWait() {
    DeferredRecords<Integer> deferred = new DeferredRecords<>(() -> {});
    ByteBuffer key = ByteBuffer.allocate(1);
    deferred.deferRecord(key.slice(), 0, 600_000, new RecordPosition(), new CompletableFuture<>());
    assertThat(deferred.isFull()).isFalse();
    deferred.appendIfWaiting(key, 1, 600_000, new RecordPosition());
    assertThat(deferred.isFull()).isTrue();
    deferred.removeRecord(key);
    assertThat(deferred.isFull()).isFalse();
  }
}
