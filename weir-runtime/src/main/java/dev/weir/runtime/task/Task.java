package dev.weir.runtime.task;

import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.concurrent.SerialRunner;
import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.OperatorException;
import dev.weir.runtime.platform.TaskExecutor;
import dev.weir.runtime.platform.Timeline;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.protocol.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stage's work for one task index. It runs in short slices on the task executor, one slice at a
 * time, and returns its thread when it has no input or no credit. Its public methods are
 * thread-safe.
 */
public abstract class Task {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_STEPS_PER_SLICE = 256;

  protected final TaskEnvironment environment;
  protected final int stage;
  protected final int task;
  protected final OperatorChain chain;
  protected final RecordPosition position;

  /** The checkpoint whose barrier comes next. */
  protected long checkpoint;

  protected long recordCount;

  /** The aligned input of a keyed task. */
  final Queue<ExchangeMessage> inbox = new ConcurrentLinkedQueue<>();

  private final TaskMeter meter;
  private final TaskExecutor executor;
  private final SerialRunner runner;
  private volatile boolean isStarted;
  private volatile boolean isFlushDue;
  private volatile boolean isCancelled;
  private volatile long completedCheckpoint;
  private boolean isStopped;
  private boolean awaitsTrigger;

  protected Task(TaskEnvironment environment, int stage, int task) {
    this.environment = environment;
    this.stage = stage;
    this.task = task;
    chain = new OperatorChain(environment, stage, task, this::wakeUp);
    position = chain.getPosition();
    meter = chain.getMeter();
    checkpoint = environment.layout().firstCheckpoint();
    completedCheckpoint = checkpoint - 1;
    executor = environment.platform().scheduler().getTaskExecutor();
    runner = new SerialRunner(executor, this::runSlice);
  }

  /**
   * Does a bounded amount of work, and returns false if there is none to do until the next wake-up.
   */
  protected abstract boolean runStep() throws IOException;

  /** Returns whether the task calls a source's reader. */
  protected boolean readsInput() {
    return false;
  }

  /** Returns the channel to the task that this one waits for, or null. */
  protected @Nullable Channel findBlockedChannel() {
    return chain.findBlockedChannel();
  }

  /** Returns the hash of the key whose timer or callback has thrown, or null. */
  protected @Nullable Long findFailedKeyHash() {
    return null;
  }

  /** Is called before {@code message} joins the inbox, on any thread. */
  protected void recordArrival(ExchangeMessage message) {}

  /** Sends buffered records and the current watermark. */
  protected abstract void flushProgress();

  /** Evicts state if the worker's budget is full. Called for each wake-up before {@link #start}. */
  protected void reclaimMemory() {}

  /** Releases the reader or store. May block. */
  protected abstract void releaseResources();

  public final TaskMeter getMeter() {
    return meter;
  }

  /**
   * Returns a number that changes while the task works toward the triggered checkpoint. It is 0
   * once the task has done its part, so that later input cannot hide another task that hangs.
   */
  public final long getCheckpointProgress() {
    return environment.gate().isTriggered(completedCheckpoint + 1) ? meter.getCallCount() : 0;
  }

  public final void start() {
    isStarted = true;
    wakeUp();
  }

  public final void postMessage(ExchangeMessage message) {
    recordArrival(message);
    inbox.add(message);
    wakeUp();
  }

  public final void requestFlush() {
    isFlushDue = true;
    wakeUp();
  }

  public final void cancel() {
    isCancelled = true;
    chain.cancelCalls();
    executor.cancelAction();
    wakeUp();
  }

  public final void wakeUp() {
    runner.wakeUp();
  }

  protected final long getNanos() {
    return environment.platform().scheduler().getNanos();
  }

  /** Returns whether the task must not produce records at present. */
  protected final boolean isBackPressured(boolean isStateFull) {
    if (chain.isBlocked()) return true;
    awaitsTrigger = environment.gate().isClosed(checkpoint, isStateFull);
    return awaitsTrigger;
  }

  /** Adds the end of a phase of the checkpoint {@code number} to the {@link Timeline}. */
  protected final void logPhase(String event, long number) {
    if (!Timeline.isEnabled()) return;
    Timeline.logEvent(
        "%s checkpoint=%d stage=%d task=%d %s"
            .formatted(event, number, stage, task, meter.describeTotals()));
  }

  /** Hands the task's state and output to the worker, after the barrier was sent. */
  protected final void completeCheckpoint(
      long completed, TaskSnapshot.State state, CheckpointTimings timings) {
    completedCheckpoint = completed;
    logPhase("snapshot_taken", completed);
    environment
        .listener()
        .handleSnapshot(
            new TaskSnapshot(stage, task, completed, state, chain.detachOutput(), timings));
  }

  private boolean runSlice() {
    if (isCancelled) stopTask();
    if (isStopped) {
      inbox.clear();
      return false;
    }
    long startNanos = getNanos();
    meter.beginSlice(startNanos);
    try {
      if (!isStarted) {
        reclaimMemory();
        return false;
      }
      chain.applyHeapLimit();
      for (int step = 0;
          step < MAX_STEPS_PER_SLICE && getNanos() - startNanos < SLICE_NANOS;
          step++) {
        sendPendingOutput();
        boolean hasProgress = runStep();
        chain.getLatch().checkNoFailure();
        if (!hasProgress) return false;
      }
      return true;
    } catch (Throwable thrown) {
      // A function in another JVM language may throw an IOException too.
      boolean isInputFailure =
          thrown instanceof IOException && readsInput() && !chain.getLatch().hasFailure();
      reportFailure(chain.getLatch().recordFailure(thrown), isInputFailure);
      stopTask();
      return false;
    } finally {
      meter.endSlice(getNanos(), recordCount, findBlockedChannel(), awaitsTrigger);
    }
  }

  private void sendPendingOutput() {
    chain.drainBacklogs();
    if (isFlushDue) {
      isFlushDue = false;
      flushProgress();
    }
  }

  private void reportFailure(FailureLatch.Cause first, boolean isInputFailure) {
    if (isCancelled) return;
    Throwable thrown = first.thrown();
    String stageName = environment.plan().getStageName(stage);
    Failure failure;
    if (isInputFailure) {
      failure = Failure.classifyFailure("read " + stageName, thrown);
    } else {
      String operatorName =
          thrown instanceof OperatorException attributed ? attributed.getOperatorName() : stageName;
      String location =
          first.partition() == RecordPosition.NONE
              ? "outside any input record, in task " + task
              : "at partition=%s offset=%d"
                  .formatted(describePartition(stageName, first.partition()), first.offset());
      Throwable cause =
          thrown instanceof OperatorException ? Objects.requireNonNull(thrown.getCause()) : thrown;
      failure =
          Failure.classifyOperatorFailure(
              "The operator %s failed %s".formatted(operatorName, location), cause);
      if (first.partition() != RecordPosition.NONE)
        failure = failure.withPosition(first.partition(), first.offset());
      else failure = failure.withKeyHash(findFailedKeyHash());
      if (!failure.isFatal()) LOG.warn("{}", failure.message(), Failure.ensurePrintable(cause));
    }
    environment.listener().handleFailure(failure);
  }

  /** A shuffle does not transfer a record's source, so each one that feeds the stage is named. */
  private String describePartition(String stageName, int partition) {
    List<SourceNode<?>> sources = environment.plan().listSources();
    List<SourceNode<?>> candidates =
        sources.stream().filter(source -> source.name().equals(stageName)).toList();
    if (candidates.isEmpty()) candidates = environment.plan().listUpstreamSources(stageName);
    StringJoiner names = new StringJoiner(" or ").setEmptyValue(Integer.toString(partition));
    for (int index = 0; index < sources.size(); index++) {
      if (candidates.contains(sources.get(index)))
        names.add(PartitionState.formatName(index, sources.get(index).name(), partition));
    }
    return names.toString();
  }

  private void stopTask() {
    if (isStopped) return;
    isStopped = true;
    environment.platform().scheduler().getBlockingExecutor().execute(this::releaseResources);
  }
}
