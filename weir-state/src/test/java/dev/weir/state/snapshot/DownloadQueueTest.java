package dev.weir.state.snapshot;

import static dev.weir.state.snapshot.DownloadQueue.MIN_RANGE_BYTES;
import static dev.weir.state.snapshot.DownloadQueue.REQUEST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.StateClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DownloadQueueTest {
  private final NavigableMap<Long, Runnable> timers = new TreeMap<>();
  private long nowNanos;
  private final DownloadQueue queue =
      new DownloadQueue(
          Runnable::run,
          new StateClock(
              () -> nowNanos, (delay, action) -> timers.put(nowNanos + delay.toNanos(), action)));
  private final List<TestTable> copiedTables = new ArrayList<>();
  private long readBytes;

  private final class TestTable implements DownloadQueue.MissingTable {
    final byte[] content;
    boolean isUsed = true;
    boolean isReadable = true;

    TestTable(byte[] content) {
      this.content = content;
    }

    TestTable(int byteCount) {
      this(new byte[byteCount]);
      new SplittableRandom(byteCount).nextBytes(content);
    }

    @Override
    public int getByteCount() {
      return content.length;
    }

    @Override
    public boolean canDownload() {
      return isUsed;
    }

    @Override
    public byte[] readRange(int offset, int length) throws IOException {
      if (!isReadable) throw new IOException("Injected failure");
      readBytes += length;
      return Arrays.copyOfRange(content, offset, offset + length);
    }

    @Override
    public void writeCopy(byte[] bytes) {
      assertThat(bytes).isEqualTo(content);
      copiedTables.add(this);
    }
  }

  @Test
  void spendsOnlyTheCreditOfRequestsAndReadsLargeTableInRanges() {
    queue.recordRequest(Integer.MAX_VALUE); // An empty queue saves no credit.
    TestTable table = new TestTable(3 * MIN_RANGE_BYTES + 5);
    queue.addTables(List.of(table), 0);
    for (long requestCount = 1; requestCount <= 49; requestCount++) {
      assertThat(copiedTables).isEmpty();
      queue.recordRequest(0);
      assertThat(readBytes)
          .isBetween(requestCount * REQUEST_BYTES - MIN_RANGE_BYTES, requestCount * REQUEST_BYTES);
    }
    assertThat(copiedTables).containsExactly(table);
  }

  @Test
  void refillsWithoutRequestsAtRateOfMissingBytes() {
    assertThat(countRefillSeconds(Duration.ofMillis(20))).isBetween(295, 305);
  }

  @Test
  void yieldsToSlowRequestsDownToGuaranteedRate() {
    assertThat(countRefillSeconds(Duration.ofMillis(350))).isBetween(500, 560);
    assertThat(countRefillSeconds(Duration.ofSeconds(30))).isBetween(2390, 2410);
  }

  /** Refills 600 MiB while one request ends in each second. */
  private int countRefillSeconds(Duration latency) {
    copiedTables.clear();
    byte[] content = new byte[2 * MIN_RANGE_BYTES];
    queue.addTables(Stream.generate(() -> new TestTable(content)).limit(300).toList(), 0);
    queue.recordRequest(0);
    int seconds = 0;
    for (; copiedTables.size() < 300 && seconds < 10_000; seconds++) {
      queue.recordLatency(nowNanos - latency.toNanos());
      runTimersForOneSecond();
    }
    return seconds;
  }

  private void runTimersForOneSecond() {
    long endNanos = nowNanos + Duration.ofSeconds(1).toNanos();
    while (!timers.isEmpty() && timers.firstKey() <= endNanos) {
      nowNanos = timers.firstKey();
      timers.pollFirstEntry().getValue().run();
    }
    nowNanos = endNanos;
  }

  @Test
  void refillsSmallCacheSlowlyBesideSmallSnapshotsOfManyStores() {
    byte[] content = new byte[MIN_RANGE_BYTES];
    queue.addTables(Stream.generate(() -> new TestTable(content)).limit(30).toList(), 0);
    for (int second = 0; second < 60; second++) {
      for (int store = 0; store < 8; store++) {
        var _ = queue.recordSnapshot(second, 1000, /* previousRequestCount= */ -1);
      }
      runTimersForOneSecond();
    }
    assertThat(copiedTables).hasSizeBetween(10, 13);
  }

  @Test
  void endsEachRangeAtMultipleOfTheMinimumSize() {
    queue.addTables(List.of(new TestTable(4 * MIN_RANGE_BYTES)), 0);
    while (copiedTables.isEmpty()) {
      queue.recordRequest(100_000);
      assertThat(readBytes % MIN_RANGE_BYTES).isZero();
    }
  }

  @Test
  void downloadsTableWithMostReadsForEachByteFirst() {
    TestTable unread = new TestTable(10);
    TestTable large = new TestTable(1000);
    TestTable small = new TestTable(100);
    queue.addTables(List.of(unread, large, small), 0);
    queue.addTables(List.of(large), 5);
    queue.addTables(List.of(small), 1);
    queue.recordRequest(3 * REQUEST_BYTES);
    assertThat(copiedTables).containsExactly(small, large, unread);
  }

  @Test
  void continuesAfterFailedUnusedAndRemovedTables() {
    List<TestTable> tables =
        List.of(
            new TestTable(2 * MIN_RANGE_BYTES),
            new TestTable(1),
            new TestTable(2),
            new TestTable(3));
    queue.addTables(tables, 0);
    queue.recordRequest(MIN_RANGE_BYTES);
    queue.removeTables(tables.get(0)::equals);
    tables.get(1).isUsed = false;
    tables.get(2).isReadable = false;
    queue.recordRequest(2 * REQUEST_BYTES);
    assertThat(copiedTables).containsExactly(tables.get(3));
  }
}
