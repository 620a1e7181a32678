package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import dev.weir.runtime.exchange.Channel;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The counters of one task. The task writes them, and the worker samples them for the status. */
public final class TaskMeter {
  /** Running totals at {@code nanos}. */
  public record Sample(
      long nanos,
      long recordCount,
      long busyNanos,
      long blockedNanos,
      @Nullable Channel lastBlockedChannel) {}

  private static final int MAX_EVENT_NAME_COUNT = 64;
  private static final int MAX_EVENT_NAME_LENGTH = 1000;

  private final Map<String, AtomicLong> eventCounts = new ConcurrentHashMap<>();
  private final AtomicLong callCount = new AtomicLong();
  private volatile @Nullable HotKeySampler keySampler;
  private long recordCount;
  private long busyNanos;
  private long blockedNanos;
  private long gatedNanos;
  private long transitionNanos;
  private boolean isBusy;
  private boolean isBlocked;
  private boolean isGated;
  private @Nullable Channel lastBlockedChannel;

  HotKeySampler createKeySampler(Function<byte[], String> keyFormatter) {
    HotKeySampler sampler = new HotKeySampler(keyFormatter);
    keySampler = sampler;
    return sampler;
  }

  /** Returns a key that has over half of the task's recent records, or an empty string. */
  public String getHotKey() {
    HotKeySampler sampler = keySampler;
    return sampler == null ? "" : sampler.getHotKey();
  }

  /** Only the task calls this, so the increment needs no atomic instruction. */
  void countEvent(String name) {
    AtomicLong count = eventCounts.get(name);
    if (count == null) {
      if (eventCounts.size() == MAX_EVENT_NAME_COUNT) {
        throw new JobHaltedException(
            "countEvent(\"%s\") exceeds the limit of %d names in one task. Use constant names."
                .formatted(name, MAX_EVENT_NAME_COUNT));
      }
      count = new AtomicLong();
      eventCounts.put(name, count);
    }
    count.setRelease(count.getPlain() + 1);
  }

  /** Counts a timer, a checkpoint callback or a group of records of a keyed function. */
  void countCall() {
    callCount.setRelease(callCount.getPlain() + 1);
  }

  long getCallCount() {
    return callCount.get();
  }

  /** Returns the count of each event that has occurred, by name. */
  public Map<String, Long> getEventCounts() {
    Map<String, Long> counts = new TreeMap<>();
    eventCounts.forEach((name, count) -> counts.merge(normalizeName(name), count.get(), Long::sum));
    return counts;
  }

  /** A heartbeat holds names as JSON keys, which must be short and have no unpaired surrogate. */
  private static String normalizeName(String name) {
    String prefix = name.substring(0, Math.min(name.length(), MAX_EVENT_NAME_LENGTH));
    return new String(prefix.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  synchronized void beginSlice(long nowNanos) {
    accumulateTime(nowNanos);
    isBusy = true;
    isBlocked = false;
    isGated = false;
  }

  synchronized void endSlice(
      long nowNanos,
      long totalRecordCount,
      @Nullable Channel blockedChannel,
      boolean awaitsTrigger) {
    accumulateTime(nowNanos);
    recordCount = totalRecordCount;
    isBusy = false;
    isBlocked = blockedChannel != null;
    isGated = awaitsTrigger && !isBlocked;
    if (isBlocked) lastBlockedChannel = blockedChannel;
  }

  public synchronized Sample takeSample(long nowNanos) {
    accumulateTime(nowNanos);
    return new Sample(nowNanos, recordCount, busyNanos, blockedNanos, lastBlockedChannel);
  }

  /**
   * Returns the running totals as fields of the timeline. A task is blocked while it has no credit,
   * and gated while its state or output is full until the next trigger.
   */
  synchronized String describeTotals() {
    return "records=%d busy_ms=%d blocked_ms=%d gated_ms=%d"
        .formatted(
            recordCount,
            TimeUnit.NANOSECONDS.toMillis(busyNanos),
            TimeUnit.NANOSECONDS.toMillis(blockedNanos),
            TimeUnit.NANOSECONDS.toMillis(gatedNanos));
  }

  private void accumulateTime(long nowNanos) {
    if (isBusy) busyNanos += nowNanos - transitionNanos;
    if (isBlocked) blockedNanos += nowNanos - transitionNanos;
    if (isGated) gatedNanos += nowNanos - transitionNanos;
    transitionNanos = nowNanos;
  }
}
