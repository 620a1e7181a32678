package dev.weir.runtime.task;

import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.SequenceMerger;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The inbox of a task of an ordered function. It holds each record until the frontier of all
 * senders has passed its sequence (journal/bug-order-lost-after-second-shuffle.md).
 *
 * <p>Invariant: a progress message follows all records below its frontier, and its watermark passes
 * no record that still waits. A task that has nothing to apply takes all messages and answers their
 * credit requests, so a fast sender never keeps the credit that a slow one needs.
 */
final class OrderedInput {
  /** A record without a sequence has 0, and never waits. */
  private static final long MIN_FRONTIER = 1;

  private final Task owner;
  private final SequenceMerger merger;
  private final OrderWindowEstimator estimator;
  private final Consumer<OrderStatus> statusConsumer;

  /** The arrival time of each progress message in the inbox. */
  private final Queue<Long> arrivalNanos = new ConcurrentLinkedQueue<>();

  private long frontier = MIN_FRONTIER;
  private long appliedFrontier;
  private @Nullable Progress heldProgress;

  /** The meter when the task began to apply the records of the current progress message. */
  private TaskMeter.@Nullable Sample startSample;

  private long startRecordCount;
  private long startNanos;
  private long endNanos;

  OrderedInput(Task owner) {
    this.owner = owner;
    TaskEnvironment environment = owner.environment;
    merger = new SequenceMerger(environment.spills(), owner.task);
    // One queue time for each function and one for the feedback keep all functions busy.
    estimator =
        new OrderWindowEstimator(
            environment.exchange().getPolicy().getTargetQueueTime().toNanos()
                * (environment.plan().getOrderPlan().getDepth() + 1));
    statusConsumer = environment.exchange().registerOrderedTask();
    owner.position.frontier = 0;
    endNanos = owner.getNanos();
  }

  /** Thread-safe. */
  void recordArrival(ExchangeMessage message) {
    if (message instanceof Progress) arrivalNanos.add(owner.getNanos());
  }

  /** Returns the next message to process, or null. */
  @Nullable ExchangeMessage pollMessage() {
    while (true) {
      Batch batch = merger.pollBatch(frontier);
      if (batch != null) return batch;
      Progress progress = heldProgress;
      if (progress != null) {
        heldProgress = null;
        return limitWatermark(progress);
      }
      merger.applyHeapLimit(owner.checkpoint);
      switch (owner.inbox.poll()) {
        case null -> {
          return null;
        }
        case Batch next -> {
          estimator.addBytes(merger.addBatch(next));
          owner.getMeter().countCall();
        }
        case Progress next -> holdProgress(next);
        case ExchangeMessage other -> {
          return other;
        }
      }
    }
  }

  private void holdProgress(Progress progress) {
    heldProgress = progress;
    frontier =
        progress.isBarrier() ? Progress.MAX_FRONTIER : Math.max(frontier, progress.frontier());
    long arrival = arrivalNanos.remove();
    // The time for which the task waited for a thread counts, but not that of earlier records.
    startNanos = arrival - endNanos > 0 ? arrival : endNanos;
    startSample = owner.getMeter().takeSample(owner.getNanos());
    startRecordCount = owner.recordCount;
  }

  private Progress limitWatermark(Progress progress) {
    return new Progress(
        progress.barrier(),
        Math.min(progress.watermark(), merger.findMinWatermark()),
        progress.pace(),
        progress.lastWorkerIndex(),
        progress.frontier());
  }

  /**
   * Announces that all records before {@code progress} were applied. It precedes the timers and
   * callbacks, so that their output follows that of all those records and need not wait downstream.
   */
  void advanceFrontier(Progress progress) {
    long nowNanos = owner.getNanos();
    endNanos = nowNanos;
    TaskMeter.Sample start = startSample;
    if (start == null) return;
    startSample = null;
    moveToLastSequence();
    if (frontier > owner.position.frontier) {
      owner.position.frontier = frontier;
      owner.flushProgress();
    }
    estimator.addRecords(
        owner.recordCount - startRecordCount,
        nowNanos - startNanos,
        owner.getMeter().takeSample(nowNanos).busyNanos() - start.busyNanos());
    if (progress.frontier() == Progress.MAX_FRONTIER || progress.frontier() <= appliedFrontier)
      return;
    long windowSize =
        estimator.computeWindowSize(
            progress.frontier() - appliedFrontier, merger.getLimitBytes() / 2);
    appliedFrontier = progress.frontier();
    statusConsumer.accept(new OrderStatus(0, appliedFrontier, windowSize, owner.stage, owner.task));
  }

  /** Orders what the task emits next after all records so far. None of them may be deferred. */
  void moveToLastSequence() {
    owner.position.sequence = merger.getLastSequence();
  }

  /** Returns to the frontier of {@code barrier}, before the task forwards it. */
  void passBarrier(Progress barrier) {
    frontier = Math.max(MIN_FRONTIER, barrier.frontier());
    owner.position.frontier = frontier;
    merger.resetSequence();
    endNanos = owner.getNanos();
  }
}
