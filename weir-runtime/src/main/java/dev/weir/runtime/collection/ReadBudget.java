package dev.weir.runtime.collection;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.store.ReadAhead;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the bytes of tables that all savepoint checks of a coordinator hold at once. Thread-safe.
 *
 * <p>The check that holds the fewest bytes is served first, and equal ones in the order of arrival.
 * Beyond its first read, a check holds no more than it leaves free, so others pass a stuck one.
 */
public final class ReadBudget {
  private static final int HEAP_DIVISOR = 4;
  private static final long MAX_LIMIT_BYTES = 128 << 20;

  /** A read waits through the scheduler, because a simulation cannot wait for a monitor. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Scheduler scheduler;
  private final List<Request> waitingRequests = new ArrayList<>();
  private final long limitBytes;
  private long usedBytes;

  /** Takes the limit from the heap of this process. */
  public ReadBudget(Scheduler scheduler) {
    this(scheduler, Math.min(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, MAX_LIMIT_BYTES));
  }

  ReadBudget(Scheduler scheduler, long limitBytes) {
    this.scheduler = scheduler;
    this.limitBytes = limitBytes;
  }

  /**
   * Returns the account of one check. {@code waitListener} runs repeatedly, in any thread, while
   * that check waits only for other checks.
   */
  public Account createAccount(Runnable waitListener) {
    return new Account(waitListener);
  }

  private synchronized void addRequest(Request request) {
    waitingRequests.add(request);
    grantRequests();
  }

  private synchronized void removeRequest(Request request) {
    if (request.isGranted) {
      usedBytes -= request.byteCount;
      request.account.heldBytes -= request.byteCount;
    } else {
      waitingRequests.remove(request);
    }
    grantRequests();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
  private void grantRequests() {
    while (!waitingRequests.isEmpty()) {
      Request next =
          Collections.min(
              waitingRequests, Comparator.comparingLong(request -> request.account.heldBytes));
      long heldBytes = next.account.heldBytes;
      long minFreeBytes = heldBytes == 0 ? 0 : heldBytes + next.byteCount;
      if (limitBytes - usedBytes - next.byteCount < minFreeBytes) return;
      waitingRequests.remove(next);
      usedBytes += next.byteCount;
      next.account.heldBytes += next.byteCount;
      next.isGranted = true;
    }
  }

  /** The share of one check. */
  public final class Account {
    private final Runnable waitListener;
    private volatile long heldBytes;

    private Account(Runnable waitListener) {
      this.waitListener = waitListener;
    }

    /** Blocks until {@code byteCount} bytes are granted, and holds them while {@code read} runs. */
    <T> T runRead(long byteCount, ReadAhead.Read<T> read) throws IOException {
      Request request = new Request(this, Math.min(byteCount, limitBytes));
      addRequest(request);
      try {
        while (!request.isGranted) {
          if (heldBytes == 0) waitListener.run();
          scheduler.sleepFor(POLL_INTERVAL);
        }
        return read.readValue();
      } finally {
        removeRequest(request);
      }
    }
  }

  private static final class Request {
    final Account account;
    final long byteCount;
    volatile boolean isGranted;

    Request(Account account, long byteCount) {
      this.account = account;
      this.byteCount = byteCount;
    }
  }
}
