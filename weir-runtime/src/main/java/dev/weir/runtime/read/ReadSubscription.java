package dev.weir.runtime.read;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.ReadCheckpoint;
import dev.weir.runtime.protocol.ReadPlan;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.read.SnapshotViews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the published checkpoint of one job for as long as clients read it. Runs in the worker's
 * event loop; any thread may call {@link #useState}.
 *
 * <p>Invariant: a {@link State} has the routes and the checkpoint of one update of the leader, and
 * the code of that update's plan.
 */
final class ReadSubscription {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LOAD_RETRY_DELAY = Duration.ofSeconds(2);

  /** The leader has named {@code served} as the latest after {@code confirmedNanos}. */
  record State(ServedCheckpoint served, long confirmedNanos) {}

  private final ReadService.Context context;
  private final String jobName;
  private final long subscriptionId;
  private final List<PendingRead> waitingReads = new ArrayList<>();
  private volatile @Nullable State state;
  private volatile boolean isUsed;
  private long usedNanos;
  private long confirmedNanos;
  private @Nullable ReadPlan plan;
  private @Nullable ReadRoutes routes;
  private @Nullable ReadCheckpoint checkpoint;
  private @Nullable ReadCode code;
  private @Nullable SnapshotViews snapshots;
  private @Nullable String loadFailure;

  ReadSubscription(ReadService.Context context, String jobName, long subscriptionId) {
    this.context = context;
    this.jobName = jobName;
    this.subscriptionId = subscriptionId;
    usedNanos = context.scheduler().getNanos();
  }

  long getSubscriptionId() {
    return subscriptionId;
  }

  /** Returns the current state, and keeps the subscription from becoming idle. */
  @Nullable State useState() {
    if (!isUsed) isUsed = true;
    return state;
  }

  int countWaitingReads() {
    return waitingReads.size();
  }

  /** Repeats {@code read} as soon as the state is no longer {@code seenState}. */
  void awaitChange(PendingRead read, @Nullable State seenState) {
    if (Objects.equals(state, seenState)) waitingReads.add(read);
    else read.repeatRead();
  }

  void sendRenewal() {
    context
        .reporter()
        .accept(new Report.SubscribeReads(jobName, subscriptionId, context.scheduler().getNanos()));
  }

  /** Returns false if the subscription has become idle. */
  boolean handleTick() {
    long nowNanos = context.scheduler().getNanos();
    waitingReads.removeIf(read -> read.expireIfOverdue(nowNanos, loadFailure));
    if (isUsed || !waitingReads.isEmpty()) usedNanos = nowNanos;
    isUsed = false;
    // Without a state, no read can arrive unless it waits.
    if (nowNanos - usedNanos > (plan == null ? 0 : IDLE_TIMEOUT.toNanos())) return false;
    sendRenewal();
    return true;
  }

  void applyUpdate(Command.UpdateReads update) {
    confirmedNanos = update.renewalNanos();
    if (update.routes() != null) routes = update.routes();
    if (update.checkpoint() != null) checkpoint = update.checkpoint();
    ReadPlan newPlan = update.plan();
    if (newPlan != null && !newPlan.equals(plan)) {
      releaseState();
      plan = newPlan;
      snapshots =
          context
              .stateBackend()
              .createViews(
                  newPlan.jobId(),
                  context.objects().withPrefix(JobRecord.getPrefix(newPlan.jobId())));
      loadCode(newPlan);
    }
    publishState(/* isChanged= */ update.checkpoint() != null);
  }

  private void loadCode(ReadPlan loadedPlan) {
    if (!loadedPlan.equals(plan) || code != null) return;
    context
        .loop()
        .runBlocking(
            () -> context.codeLoader().loadCode(loadedPlan),
            loaded -> {
              if (!loadedPlan.equals(plan) || code != null) {
                loaded.releaseClasses();
                return;
              }
              code = loaded;
              loadFailure = null;
              publishState(/* isChanged= */ true);
            },
            thrown -> {
              loadFailure = Failure.classifyFailure("load the job", thrown).message();
              context.loop().scheduleEvent(LOAD_RETRY_DELAY, () -> loadCode(loadedPlan));
            });
  }

  private void publishState(boolean isChanged) {
    if (plan == null || code == null || snapshots == null || routes == null || checkpoint == null)
      return;
    State current = state;
    ServedCheckpoint previous = current == null ? null : current.served();
    ServedCheckpoint served =
        previous != null && !isChanged
            ? previous
            : new ServedCheckpoint(plan.jobId(), code, routes, checkpoint, snapshots, previous);
    state = new State(served, confirmedNanos);
    if (previous != null && isChanged) previous.releaseViews(served);
    List<PendingRead> reads = List.copyOf(waitingReads);
    waitingReads.clear();
    reads.forEach(PendingRead::repeatRead);
  }

  /** Ends the subscription, and gives {@code refusal} to the reads that wait. */
  void closeSubscription(ReadResult.Refusal refusal) {
    releaseState();
    plan = null;
    waitingReads.forEach(read -> read.completeRead(refusal));
    waitingReads.clear();
  }

  private void releaseState() {
    State current = state;
    state = null;
    if (current != null) current.served().releaseViews(null);
    if (code != null) code.releaseClasses();
    code = null;
  }
}
