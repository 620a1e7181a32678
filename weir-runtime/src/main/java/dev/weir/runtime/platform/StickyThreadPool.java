package dev.weir.runtime.platform;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task on the thread that ran it last, where its state is in the CPU cache. A task moves
 * when it has waited briefly and another thread is idle, or when it has waited long. See
 * journal/task-scheduling.md.
 */
final class StickyThreadPool {
  private static final long IDLE_STEAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long BUSY_STEAL_NANOS = Duration.ofMillis(30).toNanos();

  private record Entry(StickyExecutor owner, Runnable action, long enqueueNanos)
      implements Runnable {
    @Override
    public void run() {
      action.run();
      // Another thread may have taken the task's next action.
      owner.runner.compareAndSet(Thread.currentThread(), null);
    }
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final List<PoolThread> threads = new ArrayList<>();
  private final ThreadFactory threadFactory;
  private int executorCount;
  private boolean isClosed;

  StickyThreadPool(int threadCount, ThreadFactory threadFactory) {
    this.threadFactory = threadFactory;
    for (int index = 0; index < threadCount; index++) threads.add(new PoolThread());
    threads.forEach(PoolThread::startThread);
  }

  /**
   * Returns the executor of one task. {@code cancelTimer} delays the replacement of its thread
   * after a cancel.
   */
  TaskExecutor createExecutor(Executor cancelTimer) {
    lock.lock();
    try {
      return new StickyExecutor(
          threads.get(Math.floorMod(executorCount++, threads.size())), cancelTimer);
    } finally {
      lock.unlock();
    }
  }

  /**
   * If the calling thread is one of the pool, a new thread takes its position, and the calling one
   * ends after its current action. So an action that waits through an outage delays no other task.
   * A task runs one action at a time, so there is at most one such thread for each task.
   */
  void replaceCurrentThread() {
    for (PoolThread thread : threads) {
      if (thread.isCurrentThread()) thread.startThread();
    }
  }

  /** Makes each thread start its successor and end, before it takes another action. */
  void renewThreads() {
    lock.lock();
    try {
      if (isClosed) return;
      for (PoolThread thread : threads) {
        thread.isRenewalDue = true;
        thread.wakeUp();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Ends each thread when nothing is queued. */
  void close() {
    lock.lock();
    try {
      isClosed = true;
      threads.forEach(PoolThread::wakeUp);
    } finally {
      lock.unlock();
    }
  }

  /** Makes sure that one idle thread, if there is any, times the oldest entry. */
  private void ensureWatcher() {
    PoolThread candidate = null;
    for (PoolThread thread : threads) {
      if (thread.state == ThreadState.WATCHING) return;
      if (thread.state == ThreadState.IDLE) candidate = thread;
    }
    if (candidate != null) {
      candidate.wakeUp();
      candidate.state = ThreadState.WATCHING;
    }
  }

  private enum ThreadState {
    BUSY,
    WATCHING,
    IDLE
  }

  private final class StickyExecutor implements TaskExecutor {
    PoolThread thread;

    /** The thread that runs the task's action, or null. It is set under the lock. */
    final AtomicReference<@Nullable Thread> runner = new AtomicReference<>();

    private final Executor cancelTimer;

    StickyExecutor(PoolThread thread, Executor cancelTimer) {
      this.thread = thread;
      this.cancelTimer = cancelTimer;
    }

    @Override
    public void cancelAction() {
      if (runner.get() != null) cancelTimer.execute(this::replaceRunner);
    }

    /**
     * The thread is not interrupted, because that could break what the job's next attempt shares
     * with this one, such as a class that is being initialized or a channel.
     */
    private void replaceRunner() {
      lock.lock();
      try {
        Thread blockedThread = runner.get();
        if (blockedThread != null && blockedThread.equals(thread.runner) && !isClosed)
          thread.tryStartThread();
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void execute(Runnable action) {
      lock.lock();
      try {
        if (isClosed && thread.state != ThreadState.BUSY) return;
        entries.addLast(new Entry(this, action, System.nanoTime()));
        if (thread.state == ThreadState.BUSY) {
          ensureWatcher();
        } else {
          thread.wakeUp();
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private final class PoolThread {
    private final Condition wakeUpCondition = lock.newCondition();
    ThreadState state = ThreadState.BUSY;
    boolean isRenewalDue;
    private volatile @Nullable Thread runner;

    void startThread() {
      Thread previous = runner;
      Thread next = threadFactory.newThread(this::runEntries);
      runner = next;
      try {
        next.start();
      } catch (OutOfMemoryError error) {
        runner = previous;
        throw error;
      }
    }

    boolean isCurrentThread() {
      return Thread.currentThread().equals(runner);
    }

    void wakeUp() {
      state = ThreadState.BUSY;
      wakeUpCondition.signal();
    }

    void runEntries() {
      try {
        for (Runnable action; (action = takeAction()) != null; ) action.run();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    private void tryStartThread() {
      try {
        startThread();
      } catch (OutOfMemoryError _) {
        // The process can start no thread now, so the current one continues.
      }
    }

    private @Nullable Runnable takeAction() throws InterruptedException {
      lock.lock();
      try {
        Thread.interrupted(); // A function may have left the flag set.
        while (isCurrentThread() && (!entries.isEmpty() || !isClosed)) {
          if (isRenewalDue) {
            isRenewalDue = false;
            state = ThreadState.BUSY;
            return this::tryStartThread;
          }
          long waitedNanos =
              entries.isEmpty() ? 0 : System.nanoTime() - entries.getFirst().enqueueNanos();
          Entry entry = waitedNanos >= BUSY_STEAL_NANOS ? null : removeOwnEntry();
          if (entry == null && waitedNanos >= IDLE_STEAL_NANOS) entry = entries.pollFirst();
          if (entry != null) {
            entry.owner().thread = this;
            state = ThreadState.BUSY;
            if (!entries.isEmpty()) ensureWatcher();
            entry.owner().runner.set(Thread.currentThread());
            return entry;
          }
          if (entries.isEmpty()) {
            state = ThreadState.IDLE;
            wakeUpCondition.await();
          } else {
            state = ThreadState.WATCHING;
            var _ = wakeUpCondition.awaitNanos(IDLE_STEAL_NANOS - waitedNanos);
          }
        }
        return null;
      } finally {
        lock.unlock();
      }
    }

    private @Nullable Entry removeOwnEntry() {
      for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
        Entry entry = iterator.next();
        if (entry.owner().thread.equals(this)) {
          iterator.remove();
          return entry;
        }
      }
      return null;
    }
  }
}
