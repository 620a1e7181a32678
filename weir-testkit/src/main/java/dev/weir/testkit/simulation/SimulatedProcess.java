package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.platform.TaskExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One run of a coordinator or worker, from its start to its crash, with its own clocks. */
public final class SimulatedProcess implements Scheduler {
  private static final long BASE_EPOCH_MILLIS = 1_800_000_000_000L;

  private static final long MAX_DISPATCH_NANOS = 200_000;

  private static final long MAX_CALL_NANOS = 50_000_000;

  private static final long RUN_NANOS = 25_000_000;
  private static final long SLOW_DELAY_NANOS = 3_000_000_000L;

  /** A slow link takes a second for a probe. */
  private static final long SLOW_LINK_NANOS_PER_BYTE =
      1_000_000_000 / SimulatedMachineProbe.LINK_BYTES;

  private final EventLoop loop;
  private final String nodeName;
  private final int pid;
  private final long nanosOrigin;
  private final long clockSkewMillis;
  private boolean isDiskHung;
  private boolean isAlive = true;
  private long pauseEndNanos;
  private long pausedNanos;
  private long maxTaskDelayNanos = MAX_DISPATCH_NANOS;
  private long maxBlockingDelayNanos = MAX_DISPATCH_NANOS;
  private int uniqueIdCount;
  private @Nullable Slowness slowness;
  private long slownessEndNanos;
  private long linkIdleNanos;

  SimulatedProcess(EventLoop loop, String nodeName, int pid, long clockSkewMillis) {
    this.loop = loop;
    this.nodeName = nodeName;
    this.pid = pid;
    // Like System.nanoTime, the monotonic clock has an arbitrary origin, which may be negative.
    nanosOrigin = loop.getRandom().nextLong(-1L << 50, 1L << 50);
    this.clockSkewMillis = clockSkewMillis;
  }

  /** Returns the name of the machine, which later processes share. */
  public String getNodeName() {
    return nodeName;
  }

  int getPid() {
    return pid;
  }

  public boolean isAlive() {
    return isAlive;
  }

  void markCrashed() {
    isAlive = false;
  }

  long getPauseEndNanos() {
    return pauseEndNanos;
  }

  /** Returns the total length of all pauses that have begun. */
  long getPausedNanos() {
    return pausedNanos;
  }

  void pauseFor(long durationNanos) {
    pausedNanos += Math.max(0, durationNanos - Math.max(0, pauseEndNanos - loop.getNanos()));
    pauseEndNanos = Math.max(pauseEndNanos, loop.getNanos() + durationNanos);
  }

  void startSlowness(Slowness kind, long durationNanos) {
    boolean isCycling = isSlow(Slowness.PROCESSOR);
    slowness = kind;
    slownessEndNanos = loop.getNanos() + durationNanos;
    if (!isCycling) runDutyCycle();
  }

  private boolean isSlow(Slowness kind) {
    return slowness == kind && isAlive && loop.getNanos() < slownessEndNanos;
  }

  private void runDutyCycle() {
    if (!isSlow(Slowness.PROCESSOR)) return;
    pauseFor(RUN_NANOS * (Slowness.FACTOR - 1));
    loop.scheduleAction(RUN_NANOS * Slowness.FACTOR, this::runDutyCycle);
  }

  int getDiskSlowdown() {
    return isSlow(Slowness.DISK) ? Slowness.FACTOR : 1;
  }

  void hangDisk() {
    isDiskHung = true;
  }

  /** Blocks the running action for good if the disk hangs. */
  void accessDisk() {
    while (isDiskHung) sleepFor(Duration.ofHours(1));
  }

  /** Queues a frame on the machine's link, and returns the time until it has left. */
  long transmitFrame(int byteCount) {
    if (!isSlow(Slowness.LINK)) return 0;
    linkIdleNanos =
        Math.min(
            slownessEndNanos,
            Math.max(linkIdleNanos, loop.getNanos()) + byteCount * SLOW_LINK_NANOS_PER_BYTE);
    return linkIdleNanos - loop.getNanos();
  }

  /** Sets how long an action may wait for a task thread and for a blocking thread. */
  void setExecutorDelays(long taskNanos, long blockingNanos) {
    maxTaskDelayNanos = Math.max(MAX_DISPATCH_NANOS, taskNanos);
    maxBlockingDelayNanos = Math.max(MAX_DISPATCH_NANOS, blockingNanos);
  }

  long drawDispatchNanos() {
    return loop.getRandom().nextLong(1, MAX_DISPATCH_NANOS);
  }

  @Override
  public long getNanos() {
    return nanosOrigin + loop.getNanos();
  }

  @Override
  public long getEpochMillis() {
    return BASE_EPOCH_MILLIS + clockSkewMillis + loop.getNanos() / 1_000_000;
  }

  @Override
  public String createUniqueId() {
    return "p" + pid + "u" + uniqueIdCount++;
  }

  @Override
  public Executor getControlExecutor() {
    return action -> dispatchAction(MAX_DISPATCH_NANOS, action);
  }

  @Override
  public TaskExecutor getTaskExecutor() {
    return action ->
        dispatchAction(isSlow(Slowness.PROCESSOR) ? SLOW_DELAY_NANOS : maxTaskDelayNanos, action);
  }

  @Override
  public Executor getBlockingExecutor() {
    return action ->
        dispatchAction(isSlow(Slowness.DISK) ? SLOW_DELAY_NANOS : maxBlockingDelayNanos, action);
  }

  private void dispatchAction(long maxDelayNanos, Runnable action) {
    loop.scheduleAction(this, loop.getRandom().nextLong(1, maxDelayNanos), action);
  }

  @Override
  public void scheduleAction(Duration delay, Runnable action) {
    loop.scheduleAction(this, delay.toNanos() + drawDispatchNanos(), action);
  }

  /** Waits for the call in real time, and delivers its outcome after a random virtual delay. */
  @Override
  public <T> CompletableFuture<T> watchCall(CompletionStage<T> call, Duration timeout) {
    CompletableFuture<T> outcome = Scheduler.super.watchCall(call, timeout);
    var _ = outcome.handle((_, _) -> true).join();
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    dispatchAction(MAX_CALL_NANOS, () -> delay.complete(true));
    return delay.thenCompose(_ -> outcome);
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future) {
    if (future.isDone()) return;
    Thread thread = Thread.currentThread();
    var _ = future.thenRun(() -> loop.scheduleResumption(this, thread, drawDispatchNanos()));
    loop.suspendAction();
  }

  @Override
  public void sleepFor(Duration delay) {
    loop.sleepFor(delay.toNanos() + drawDispatchNanos());
  }

  @Override
  public String toString() {
    return nodeName + "#" + pid;
  }
}
