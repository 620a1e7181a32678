package dev.weir.state.memory;

import static dev.weir.state.memory.NativeMemory.HUGE_PAGE_BYTES;

import dev.weir.api.internal.HeapBudget;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The native memory of all stores of a backend. Thread-safe. Allocation never fails or waits:
 * stores keep the total within the limit by evicting rows and by requesting checkpoints.
 *
 * <p>Changed rows may fill a third of the limit. The other two thirds cover the rows of a snapshot
 * that is being uploaded and their frozen copy. Between a trigger and its barrier the previous
 * snapshot is saved, so changes may fill half of the limit; beyond that, stores spill.
 *
 * <p>Half of that third is reserved for the jobs in equal shares, and any job may use the rest. A
 * job can always fill its reserved share, so one that cannot take a checkpoint stops no other. If
 * such a job took its bytes before the others opened their accounts, their shares exceed the third.
 */
public final class MemoryBudget {
  private static final long MIN_PERIODIC_TRIM_BYTES = 32 << 20;

  /** The changed bytes of one job's open accounts. */
  private static final class JobChanges {
    long byteCount;
    long evictedMarkBytes;

    /** No open account has a lower epoch. */
    long minEpoch;

    volatile boolean isOverLimit;
    volatile boolean isOverSpillLimit;
  }

  private final long limitBytes;
  private final long timerHeapBytes;
  private final Set<Account> accounts = new LinkedHashSet<>();
  private final Map<String, JobChanges> changesByJobId = new HashMap<>();

  /** Freed huge pages. Reuse avoids page faults while a snapshot is frozen. */
  private final ArrayDeque<Long> pooledPages = new ArrayDeque<>();

  /** Unlike {@link #usedBytes}, it includes closed accounts, so that it shows a leak. */
  private long allocatedBytes;

  /** The small allocations that were freed since the last {@link Account#trimAllocator}. */
  private long untrimmedBytes;

  private volatile long usedBytes;
  private volatile long changedBytes;
  private volatile long copyBytes;
  private volatile int accountCount;

  public MemoryBudget(long limitBytes, long timerHeapBytes) {
    this.limitBytes = limitBytes;
    this.timerHeapBytes = timerHeapBytes;
  }

  /**
   * Opens the account of one store. The job's stores of earlier epochs are about to close, so they
   * stop counting; otherwise their successors would evict rows for no reason.
   */
  public synchronized Account openAccount(String jobId, long epoch) {
    Account account = new Account(jobId);
    account.reopenAccount(epoch);
    return account;
  }

  private void closeEarlierAccounts(String jobId, long epoch) {
    accounts.stream()
        .filter(account -> account.epoch < epoch && account.jobId.equals(jobId))
        .toList()
        .forEach(Account::closeAccount);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the allocated bytes of all accounts, closed ones too, and of the page pool. */
  public synchronized long getAllocatedBytes() {
    return allocatedBytes + (long) pooledPages.size() * HUGE_PAGE_BYTES;
  }

  /** Decides which jobs need a checkpoint. The unused part of a reserved share counts as taken. */
  private void applyChangeLimit() {
    long maxChangedBytes = limitBytes / 3;
    long shareBytes = maxChangedBytes / 2 / Math.max(1, changesByJobId.size());
    long takenBytes = 0;
    for (JobChanges job : changesByJobId.values())
      takenBytes += Math.max(job.byteCount, shareBytes);
    for (JobChanges job : changesByJobId.values()) {
      job.isOverLimit = takenBytes > maxChangedBytes && job.byteCount > shareBytes;
      job.isOverSpillLimit = job.isOverLimit && takenBytes > limitBytes / 2;
    }
  }

  private void trimPool() {
    long poolLimit = Math.min(usedBytes, limitBytes - usedBytes);
    while (!pooledPages.isEmpty() && (long) pooledPages.size() * HUGE_PAGE_BYTES > poolLimit) {
      NativeMemory.freeBytes(pooledPages.pop(), HUGE_PAGE_BYTES);
    }
  }

  /** One store's part of the budget. */
  public final class Account {
    private final String jobId;
    private long epoch;
    private JobChanges jobChanges = new JobChanges();
    private long ownUsedBytes;
    private long ownChangedBytes;
    private long ownCopyBytes;
    private long ownEvictedMarkBytes;
    private long reservedBytes;
    private volatile boolean hasAllocated;
    private boolean isClosed = true;

    private Account(String jobId) {
      this.jobId = jobId;
    }

    /** Like {@link #openAccount}, for a store that takes over this account's allocations. */
    public void reopenAccount(long newEpoch) {
      synchronized (MemoryBudget.this) {
        closeAccount();
        JobChanges previous = changesByJobId.get(jobId);
        if (previous != null && previous.minEpoch < newEpoch) closeEarlierAccounts(jobId, newEpoch);
        epoch = newEpoch;
        jobChanges = changesByJobId.computeIfAbsent(jobId, _ -> new JobChanges());
        jobChanges.minEpoch = newEpoch;
        isClosed = false;
        usedBytes = usedBytes + ownUsedBytes;
        copyBytes = copyBytes + ownCopyBytes;
        accounts.add(this);
        accountCount = accounts.size();
        applyChangeLimit();
      }
    }

    /** Returns whether this account has allocated since the last call. */
    public boolean takeAllocationFlag() {
      if (!hasAllocated) return false;
      hasAllocated = false;
      return true;
    }

    long allocateBytes(long byteCount) {
      hasAllocated = true;
      synchronized (MemoryBudget.this) {
        allocatedBytes += byteCount;
        long coveredBytes = Math.min(byteCount, reservedBytes);
        reservedBytes -= coveredBytes;
        addUsedBytes(byteCount - coveredBytes);
        if (byteCount == HUGE_PAGE_BYTES && !pooledPages.isEmpty()) return pooledPages.pop();
        trimPool();
      }
      return NativeMemory.allocateBytes(byteCount);
    }

    void freeBytes(long address, long byteCount) {
      if (byteCount != HUGE_PAGE_BYTES) NativeMemory.freeBytes(address, byteCount);
      synchronized (MemoryBudget.this) {
        allocatedBytes -= byteCount;
        addUsedBytes(-byteCount);
        if (byteCount == HUGE_PAGE_BYTES) pooledPages.push(address);
        if (byteCount < HUGE_PAGE_BYTES) untrimmedBytes += byteCount;
        trimPool();
      }
      // A small budget has no huge pages, and the C allocator reuses little of its aligned ones.
      trimAllocatorAbove(Math.max(MIN_PERIODIC_TRIM_BYTES, limitBytes));
    }

    private void addUsedBytes(long delta) {
      synchronized (MemoryBudget.this) {
        ownUsedBytes += delta;
        if (!isClosed) usedBytes = usedBytes + delta;
      }
    }

    /**
     * Reserves {@code byteCount} for the next allocations, unless too little space would be left.
     */
    public boolean tryReserveBytes(long byteCount) {
      synchronized (MemoryBudget.this) {
        if (usedBytes + byteCount > limitBytes - limitBytes / 4) return false;
        addUsedBytes(byteCount);
        reservedBytes += byteCount;
        return true;
      }
    }

    /** Returns whether this account has used up its reservation and the budget is exceeded. */
    public boolean hasExceededReservation() {
      if (usedBytes <= limitBytes) return false;
      synchronized (MemoryBudget.this) {
        return reservedBytes == 0;
      }
    }

    /** Returns the reserved bytes that were not allocated. */
    public void releaseReservation() {
      synchronized (MemoryBudget.this) {
        addUsedBytes(-reservedBytes);
        reservedBytes = 0;
      }
    }

    /** Reports the bytes that only a checkpoint can release. */
    public void setChangedBytes(long byteCount) {
      synchronized (MemoryBudget.this) {
        if (isClosed) return;
        changedBytes = changedBytes + byteCount - ownChangedBytes;
        jobChanges.byteCount += byteCount - ownChangedBytes;
        ownChangedBytes = byteCount;
        applyChangeLimit();
      }
    }

    /** Reports the bytes of marks without a row, and returns their sum for this account's job. */
    public long reportEvictedMarkBytes(long byteCount) {
      synchronized (MemoryBudget.this) {
        if (isClosed) return 0;
        jobChanges.evictedMarkBytes += byteCount - ownEvictedMarkBytes;
        ownEvictedMarkBytes = byteCount;
        return jobChanges.evictedMarkBytes;
      }
    }

    public long getLimitBytes() {
      return limitBytes;
    }

    /** Reports which part of the used bytes is a frozen snapshot. */
    public void setCopyBytes(long byteCount) {
      synchronized (MemoryBudget.this) {
        if (!isClosed) copyBytes = copyBytes + byteCount - ownCopyBytes;
        ownCopyBytes = byteCount;
      }
    }

    /** Returns a page size that is a negligible part of the limit, because eviction frees pages. */
    long getMaxPageBytes() {
      return limitBytes / 32;
    }

    /** Returns the smallest difference that is worth a call of {@link #setChangedBytes}. */
    public long getReportThreshold() {
      return limitBytes / 64 / Math.max(1, accountCount);
    }

    /**
     * Returns the heap buffer size for uploading {@code frozenBytes}. All stores upload at the same
     * time, so they divide at most a sixteenth of the limit by the size of their changes.
     */
    public long computeBufferBytes(long frozenBytes) {
      long totalBytes = Math.max(1, Math.max(frozenBytes, changedBytes + copyBytes));
      long bufferBytes = Math.min(limitBytes / 16, HeapBudget.SNAPSHOT_BUFFERS.getLimitBytes());
      return (long) ((double) bufferBytes * (double) frozenBytes / (double) totalBytes);
    }

    /** Returns whether this account's job must take a checkpoint before it changes more rows. */
    public boolean hasTooManyChanges() {
      return jobChanges.isOverLimit;
    }

    /** Returns whether this account's job must spill although its checkpoint is triggered. */
    public boolean isOverSpillLimit() {
      return jobChanges.isOverSpillLimit;
    }

    /**
     * Returns whether a store with {@code cachedBytes} of rows must evict: the total, with space
     * for the next frozen copy, is over the limit, and the store is not one of the small ones.
     */
    public boolean shouldEvict(long cachedBytes) {
      return usedBytes + Math.max(0, changedBytes - copyBytes) > limitBytes
          && cachedBytes > getSmallStoreBytes();
    }

    /** Returns the size up to which a tree evicts nothing. */
    public long getSmallStoreBytes() {
      return limitBytes / 8 / Math.max(1, accountCount);
    }

    /** Returns this store's share of the heap for the lists that order timers. */
    public long getTimerHeapBytes() {
      return timerHeapBytes / Math.max(1, accountCount);
    }

    /**
     * Returns freed small allocations to the kernel, if they are a noticeable part of the limit.
     * Call it after a store has freed its rows. Huge pages are returned when they are freed.
     */
    public void trimAllocator() {
      trimAllocatorAbove(Math.max(HUGE_PAGE_BYTES, limitBytes / 32));
    }

    private void trimAllocatorAbove(long minBytes) {
      synchronized (MemoryBudget.this) {
        if (untrimmedBytes < minBytes) return;
        untrimmedBytes = 0;
      }
      NativeMemory.trimAllocator();
    }

    /** Stops counting this account. Its memory may be freed later. */
    public void closeAccount() {
      synchronized (MemoryBudget.this) {
        if (isClosed) return;
        accounts.remove(this);
        accountCount = accounts.size();
        if (accounts.stream().noneMatch(other -> other.jobId.equals(jobId)))
          changesByJobId.remove(jobId);
        setChangedBytes(0);
        reportEvictedMarkBytes(0);
        isClosed = true;
        usedBytes = usedBytes - ownUsedBytes;
        copyBytes = copyBytes - ownCopyBytes;
        trimPool();
      }
    }
  }
}
