package dev.weir.runtime.read;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.read.ReadResult.Reason;
import dev.weir.state.StateBackend;
import dev.weir.state.read.EntryLookups;
import dev.weir.state.snapshot.BackgroundQueue;
import dev.weir.state.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads from the latest published checkpoint that the leader has named to this worker. It
 * uses neither tasks nor attempts, so it continues through their restarts, and it does nothing for
 * a job that nobody reads.
 */
public final class ReadService {
  private static final Logger LOG = LoggerFactory.getLogger(ReadService.class);
  private static final Duration FAILURE_LOG_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_BLOCKING_THREAD_COUNT = 16;
  private static final int MAX_BLOCKING_READ_COUNT = 256;
  private static final int MAX_WAITING_READ_COUNT = 4096;
  private static final int MAX_SUBSCRIPTION_COUNT = 1024;

  /** The parts of a worker that reads use. {@code reporter} sends to the leader. */
  public record Context(
      Scheduler scheduler,
      EventLoop loop,
      ObjectStore objects,
      StateBackend stateBackend,
      ReadCode.Loader codeLoader,
      Consumer<Report> reporter) {}

  private final Context context;
  private final ReadSettings settings;
  private final ReadRateLimiter limiter;
  private final ReadResult.Refusal rateRefusal;
  private final BackgroundQueue blockingReads;
  private final AtomicInteger blockingReadCount = new AtomicInteger();
  private final AtomicLong nextFailureLogNanos;
  private final Map<String, ReadSubscription> subscriptionsByJob = new ConcurrentHashMap<>();
  private long subscriptionCount;

  public ReadService(Context context, ReadSettings settings) {
    this.context = context;
    this.settings = settings;
    limiter = new ReadRateLimiter(settings.maxRate(), this::getNanos);
    rateRefusal =
        new ReadResult.Refusal(
            Reason.RATE_EXCEEDED,
            "The reads of this worker exceed --max-read-rate=%d per second"
                .formatted(settings.maxRate()));
    blockingReads =
        new BackgroundQueue(context.scheduler().getBlockingExecutor(), MAX_BLOCKING_THREAD_COUNT);
    nextFailureLogNanos = new AtomicLong(context.scheduler().getNanos());
  }

  /**
   * Starts a read on the calling thread, which may run the job's code and read a few blocks of the
   * local disk. So may {@code executor}, after the read has waited. Any thread may call it.
   */
  public CompletableFuture<ReadResult> readState(ReadCall call, Executor executor) {
    if (!limiter.tryAdmitRead()) return CompletableFuture.completedFuture(rateRefusal);
    PendingRead read = new PendingRead(this, call, executor);
    read.tryRead(/* mayBlock= */ false);
    return read.getResult();
  }

  /** Runs in the worker's event loop. */
  public void handleTick() {
    for (String jobName : subscriptionsByJob.keySet()) {
      ReadSubscription subscription = subscriptionsByJob.get(jobName);
      if (subscription != null && !subscription.handleTick())
        endSubscription(jobName, new ReadResult.Refusal(Reason.UNAVAILABLE, "The job is idle"));
    }
  }

  /** Runs in the worker's event loop. */
  public void handleCommand(Command.ReadCommand command) {
    ReadSubscription subscription = subscriptionsByJob.get(command.jobName());
    if (subscription == null || subscription.getSubscriptionId() != command.subscriptionId())
      return;
    switch (command) {
      case Command.UpdateReads update -> subscription.applyUpdate(update);
      case Command.RefuseReads refusal ->
          endSubscription(
              command.jobName(),
              new ReadResult.Refusal(
                  refusal.isUnknownJob() ? Reason.NOT_FOUND : Reason.UNAVAILABLE,
                  refusal.message()));
    }
  }

  private void endSubscription(String jobName, ReadResult.Refusal refusal) {
    ReadSubscription subscription = subscriptionsByJob.remove(jobName);
    if (subscription != null) subscription.closeSubscription(refusal);
  }

  String getUrl() {
    return settings.url();
  }

  long getNanos() {
    return context.scheduler().getNanos();
  }

  ReadSubscription.@Nullable State useState(String jobName) {
    ReadSubscription subscription = subscriptionsByJob.get(jobName);
    return subscription == null ? null : subscription.useState();
  }

  void chargeLookups(EntryLookups lookups) {
    limiter.chargeLookups(lookups);
  }

  void awaitChange(PendingRead read, ReadSubscription.@Nullable State seenState) {
    context.loop().execute(() -> addWaitingRead(read, seenState));
  }

  private void addWaitingRead(PendingRead read, ReadSubscription.@Nullable State seenState) {
    ReadSubscription subscription = subscriptionsByJob.get(read.getJobName());
    if (subscription == null && subscriptionsByJob.size() < MAX_SUBSCRIPTION_COUNT) {
      subscription = new ReadSubscription(context, read.getJobName(), ++subscriptionCount);
      subscriptionsByJob.put(read.getJobName(), subscription);
      subscription.sendRenewal();
    }
    if (subscription == null || subscription.countWaitingReads() >= MAX_WAITING_READ_COUNT)
      read.refuseRead(Reason.UNAVAILABLE, "Too many reads wait for the leader or a checkpoint");
    else subscription.awaitChange(read, seenState);
  }

  /** The rate is checked again, because the reads ahead in the queue pay only when they end. */
  void submitBlockingRead(PendingRead read) {
    if (blockingReadCount.incrementAndGet() > MAX_BLOCKING_READ_COUNT) {
      blockingReadCount.decrementAndGet();
      read.refuseWaitingRead();
      return;
    }
    blockingReads.submitJob(
        () -> {
          try {
            if (limiter.isExhausted()) read.completeRead(rateRefusal);
            else if (!read.expireIfOverdue(getNanos(), null)) read.tryRead(/* mayBlock= */ true);
          } finally {
            blockingReadCount.decrementAndGet();
          }
        });
  }

  void logFailure(ReadCall call, Throwable failure) {
    long dueNanos = nextFailureLogNanos.get();
    long nowNanos = getNanos();
    if (nowNanos - dueNanos < 0
        || !nextFailureLogNanos.compareAndSet(dueNanos, nowNanos + FAILURE_LOG_INTERVAL.toNanos()))
      return;
    LOG.warn(
        "The read {} of job {} failed",
        call.readName(),
        call.jobName(),
        Failure.ensurePrintable(failure));
  }
}
