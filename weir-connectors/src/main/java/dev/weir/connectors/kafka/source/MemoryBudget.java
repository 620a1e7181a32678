package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.MonotonicTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Divides {@code limitBytes} among the partitions of all readers. Thread-safe; never blocks.
 *
 * <p>Invariant: the leases never exceed the limit, and a lease that keeps asking is granted.
 * Requests are granted in order. A task may stop reading a partition for any time, so a lease holds
 * only what can be fetched or decompressed again, and is evicted if it is idle while another waits.
 */
final class MemoryBudget {
  /** The least time for which a lease must be unused before it is evicted. */
  static final long IDLE_MILLIS = 25;

  private final long limitBytes;
  private final Set<Lease> holders = new LinkedHashSet<>();
  private final SequencedMap<Lease, Long> requestedBytesByWaiter = new LinkedHashMap<>();
  private volatile long leasedBytes;
  private volatile boolean hasWaiters;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** One partition's share. A request for more than the limit takes the whole budget. */
  final class Lease {
    private final Runnable grantListener;
    private final Runnable evictor;
    private volatile long sizeBytes;
    private volatile boolean isWaiting;
    private volatile long lastUseMillis;
    private long lastEvictionMillis;

    /**
     * @param grantListener called, from any thread, when a request that had to wait is granted
     * @param evictor called from any thread; it calls {@link #release} unless the memory is in use
     */
    Lease(Runnable grantListener, Runnable evictor) {
      this.grantListener = grantListener;
      this.evictor = evictor;
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    boolean isWaiting() {
      return isWaiting;
    }

    /** Returns whether any lease of this budget is waiting. */
    boolean isContended() {
      return hasWaiters;
    }

    void recordUse(long nowMillis) {
      lastUseMillis = nowMillis;
    }

    /** Returns whether {@link #tryGrow} would succeed at present. */
    boolean canGrow(long totalBytes) {
      long extraBytes = Math.min(totalBytes, limitBytes) - sizeBytes;
      return extraBytes <= 0 || (!hasWaiters && leasedBytes + extraBytes <= limitBytes);
    }

    /** Grows to at least {@code totalBytes} if the memory is free and no lease waits for it. */
    boolean tryGrow(long totalBytes) {
      if (totalBytes <= sizeBytes) return true;
      synchronized (MemoryBudget.this) {
        if (!canGrow(totalBytes)) return false;
        grantBytes(Math.min(totalBytes, limitBytes));
        return true;
      }
    }

    /**
     * Returns whether this lease is granted. If not, it waits for {@code totalBytes}, and the
     * caller must ask again at intervals. The caller must hold no lock that an evictor takes.
     */
    boolean requestGrant(long totalBytes) {
      if (sizeBytes > 0) return true;
      long nowMillis = MonotonicTime.INSTANCE.milliseconds();
      if (!isWaiting) {
        synchronized (MemoryBudget.this) {
          if (sizeBytes > 0 || tryGrow(totalBytes)) return true;
          requestedBytesByWaiter.put(this, Math.min(totalBytes, limitBytes));
          hasWaiters = true;
          isWaiting = true;
        }
        lastEvictionMillis = nowMillis;
      } else if (nowMillis - lastEvictionMillis >= IDLE_MILLIS) {
        // A task reads its other partitions between two requests, however slow it is.
        for (Lease holder : listHolders()) {
          if (isWaiting && holder.lastUseMillis < lastEvictionMillis) holder.evictor.run();
        }
        lastEvictionMillis = nowMillis;
      }
      return sizeBytes > 0;
    }

    /** Returns the memory, or withdraws the request. */
    void release() {
      if (!isWaiting && sizeBytes == 0) return; // In the reverse order of a grant's writes.
      List<Lease> grantedLeases;
      synchronized (MemoryBudget.this) {
        leasedBytes -= sizeBytes;
        sizeBytes = 0;
        isWaiting = false;
        holders.remove(this);
        requestedBytesByWaiter.remove(this);
        grantedLeases = grantWaiters();
      }
      grantedLeases.forEach(lease -> lease.grantListener.run());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the budget's monitor.
    private void grantBytes(long totalBytes) {
      lastUseMillis = MonotonicTime.INSTANCE.milliseconds();
      leasedBytes += totalBytes - sizeBytes;
      sizeBytes = totalBytes;
      isWaiting = false;
      holders.add(this);
    }
  }

  private synchronized List<Lease> listHolders() {
    return List.copyOf(holders);
  }

  private List<Lease> grantWaiters() {
    List<Lease> grantedLeases = new ArrayList<>();
    while (!requestedBytesByWaiter.isEmpty()
        && leasedBytes + requestedBytesByWaiter.firstEntry().getValue() <= limitBytes) {
      var request = requestedBytesByWaiter.pollFirstEntry();
      request.getKey().grantBytes(request.getValue());
      grantedLeases.add(request.getKey());
    }
    hasWaiters = !requestedBytesByWaiter.isEmpty();
    return grantedLeases;
  }
}
