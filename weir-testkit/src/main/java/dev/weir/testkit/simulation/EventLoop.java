package dev.weir.testkit.simulation;

import dev.weir.api.JobHaltedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs events in the order of virtual time. An event belongs to a process, or to the environment.
 *
 * <p>Invariant: exactly one thread runs at a time, and only the seed decides which. An action that
 * blocks keeps its virtual thread, and another thread continues the loop until a later event
 * resumes the action. No state of a simulation therefore needs a lock.
 */
public final class EventLoop {
  /** The real time without an event after which an action is reported as deadlocked. */
  private static final Duration DEADLOCK_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Unwinds the actions that are still blocked when the simulation ends. */
  private static final class ShutdownError extends Error {
    private static final long serialVersionUID = 1;

    ShutdownError() {
      // With this cause, a task that is unwound does not log a failure of its operator.
      super("The simulation has ended", new JobHaltedException("No failure"), false, false);
    }
  }

  private record Event(
      long nanos, long sequence, @Nullable SimulatedProcess process, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final SeededRandom random;
  private final Trace trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Deque<Thread> idleThreads = new ArrayDeque<>();
  private final CountDownLatch termination = new CountDownLatch(1);
  private volatile @Nullable Thread runningThread;
  private volatile long eventCount;
  private @Nullable SimulatedProcess currentProcess;
  private @Nullable Throwable failure;
  private boolean isStopped;
  private long nowNanos;
  private long nextSequence;

  /** Creates a loop; {@code isTracePrinted} prints every logged event to standard error. */
  public EventLoop(long seed, boolean isTracePrinted) {
    random = new SeededRandom(seed);
    trace = new Trace(this, isTracePrinted);
  }

  public SeededRandom getRandom() {
    return random;
  }

  public Trace getTrace() {
    return trace;
  }

  public long getNanos() {
    return nowNanos;
  }

  /** Returns the process whose action is running. */
  public SimulatedProcess getCurrentProcess() {
    return Objects.requireNonNull(currentProcess, "The caller is not a simulated process");
  }

  String describeCurrentProcess() {
    return currentProcess == null ? "environment" : currentProcess.toString();
  }

  /** Schedules an action of the environment, which no pause or crash affects. */
  public void scheduleAction(long delayNanos, Runnable action) {
    scheduleAction(null, delayNanos, action);
  }

  /**
   * Schedules an action that is deferred while {@code process} is paused, and lost if it crashes.
   */
  void scheduleAction(@Nullable SimulatedProcess process, long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, process, action));
  }

  /** Blocks the running action for {@code delayNanos} of virtual time. */
  public void sleepFor(long delayNanos) {
    scheduleResumption(currentProcess, Thread.currentThread(), delayNanos);
    suspendAction();
  }

  /** Blocks the running action until {@code condition} holds, and returns false on a timeout. */
  public boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) return false;
      sleepFor(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Blocks the running action until an event of {@link #scheduleResumption} names its thread. */
  void suspendAction() {
    if (!isStopped) {
      transferControl(idleThreads.isEmpty() ? startThread() : idleThreads.pop());
      awaitControl();
    }
    if (isStopped) throw new ShutdownError();
  }

  void scheduleResumption(@Nullable SimulatedProcess process, Thread thread, long delayNanos) {
    scheduleAction(
        process,
        delayNanos,
        () -> {
          idleThreads.push(Thread.currentThread());
          transferControl(thread);
          awaitControl();
        });
  }

  /** Ends the simulation with {@code cause}, even if the running action catches exceptions. */
  public void failSimulation(Throwable cause) {
    if (isStopped) return;
    trace.logEvent("fails: %s", cause);
    failure = cause;
    isStopped = true;
  }

  /**
   * Runs {@code scenario} as an action of the environment, and all other events until it returns.
   *
   * @throws AssertionError if any action throws or deadlocks
   */
  public void runScenario(Runnable scenario) {
    scheduleAction(
        0,
        () -> {
          scenario.run();
          isStopped = true;
        });
    transferControl(startThread());
    awaitTermination();
    if (failure instanceof AssertionError assertionError) throw assertionError;
    if (failure != null) throw new AssertionError("An action threw " + failure, failure);
  }

  private void awaitTermination() {
    try {
      long previousEventCount = -1;
      while (!termination.await(DEADLOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        if (previousEventCount == eventCount) {
          AssertionError deadlock =
              new AssertionError(
                  "An action neither returned nor called the platform within " + DEADLOCK_TIMEOUT);
          deadlock.setStackTrace(Objects.requireNonNull(runningThread).getStackTrace());
          throw deadlock;
        }
        previousEventCount = eventCount;
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new AssertionError("Interrupted while the simulation ran", exception);
    }
  }

  private Thread startThread() {
    Thread thread = Thread.ofVirtual().unstarted(this::runEvents);
    threads.add(thread);
    thread.start();
    return thread;
  }

  private void runEvents() {
    awaitControl();
    while (!isStopped) {
      try {
        runEvent(events.remove());
      } catch (Throwable cause) {
        failSimulation(cause);
      }
    }
    threads.remove(Thread.currentThread());
    if (threads.isEmpty()) termination.countDown();
    else transferControl(threads.getLast());
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread runs at a time.
  private void runEvent(Event event) {
    nowNanos = event.nanos();
    SimulatedProcess process = event.process();
    if (process != null && !process.isAlive()) return;
    if (process != null && process.getPauseEndNanos() > nowNanos) {
      long delayNanos = process.getPauseEndNanos() - nowNanos + process.drawDispatchNanos();
      scheduleAction(process, delayNanos, event.action());
      return;
    }
    eventCount++;
    trace.mixValue(nowNanos);
    currentProcess = process;
    event.action().run();
  }

  private void transferControl(Thread thread) {
    runningThread = thread;
    LockSupport.unpark(thread);
  }

  private void awaitControl() {
    while (!Thread.currentThread().equals(runningThread)) LockSupport.park();
  }
}
