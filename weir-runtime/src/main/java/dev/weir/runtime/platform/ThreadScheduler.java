package dev.weir.runtime.platform;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scheduler of a real process. All of its threads are daemons. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);
  private static final int INTERNAL_ERROR_EXIT_CODE = 70;

  /** How long the action of a cancelled task may keep its thread. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(2);

  private final RenewableThreadPool controlThreads =
      new RenewableThreadPool(
          () -> Executors.newFixedThreadPool(2, createThreadFactory("weir-control-")));
  private final RenewableThreadPool blockingThreads =
      new RenewableThreadPool(() -> Executors.newCachedThreadPool(createThreadFactory("weir-io-")));
  private final ScheduledExecutorService timerThread =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("weir-timer-"));
  private final ScheduledExecutorService networkThread;
  private final StickyThreadPool taskThreads;
  private volatile boolean isClosed;

  /** Creates the scheduler of a process without a network thread. */
  public ThreadScheduler(int taskThreadCount) {
    this(taskThreadCount, null);
  }

  public ThreadScheduler(int taskThreadCount, @Nullable ScheduledExecutorService networkThread) {
    this.networkThread = Objects.requireNonNullElse(networkThread, timerThread);
    taskThreads = new StickyThreadPool(taskThreadCount, createThreadFactory("weir-task-"));
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public String createUniqueId() {
    return UUID.randomUUID().toString();
  }

  @Override
  public Executor getControlExecutor() {
    return action -> submitAction(controlThreads, () -> runOrHalt(action));
  }

  @Override
  public TaskExecutor getTaskExecutor() {
    return taskThreads.createExecutor(action -> scheduleAction(CANCEL_TIMEOUT, action));
  }

  @Override
  public Executor getReadAheadExecutor() {
    return getBlockingExecutor();
  }

  @Override
  public Executor getBlockingExecutor() {
    return action -> submitAction(blockingThreads, action);
  }

  @Override
  public void scheduleAction(Duration delay, Runnable action) {
    submitAction(
        scheduled -> {
          var _ = timerThread.schedule(scheduled, delay.toNanos(), TimeUnit.NANOSECONDS);
        },
        () -> runOrHalt(action));
  }

  @Override
  public void scheduleNetworkAction(Duration delay, Runnable action) {
    try {
      var _ =
          networkThread.schedule(() -> runOrHalt(action), delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // The process is stopping.
    }
  }

  @Override
  public void sleepFor(Duration delay) throws InterruptedIOException {
    taskThreads.replaceCurrentThread();
    try {
      Thread.sleep(delay);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for " + delay);
    }
  }

  @Override
  public void renewThreads() {
    taskThreads.renewThreads();
    controlThreads.renewThreads();
    blockingThreads.renewThreads();
  }

  /** Lets running actions finish and discards those that are submitted later. */
  @Override
  public void close() {
    isClosed = true;
    timerThread.shutdownNow();
    taskThreads.close();
    controlThreads.close();
    blockingThreads.close();
  }

  private void submitAction(Executor executor, Runnable action) {
    try {
      executor.execute(action);
    } catch (RejectedExecutionException exception) {
      if (!isClosed) throw exception;
    }
  }

  /**
   * A state machine that threw is in an unknown state. The protocol tolerates a crash, so the
   * process ends.
   */
  private static void runOrHalt(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error error) {
      LOG.error("Exiting after an internal error", error);
      Runtime.getRuntime().halt(INTERNAL_ERROR_EXIT_CODE);
    }
  }

  /** Returns a factory of daemon threads that inherit nothing from the job that starts them. */
  public static ThreadFactory createThreadFactory(String prefix) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .name(prefix, 0)
            .daemon()
            .inheritInheritableThreadLocals(false)
            .factory();
    return action -> {
      Thread thread = factory.newThread(action);
      // An inherited loader could be that of a job, which the thread outlives.
      thread.setContextClassLoader(ThreadScheduler.class.getClassLoader());
      return thread;
    };
  }
}
