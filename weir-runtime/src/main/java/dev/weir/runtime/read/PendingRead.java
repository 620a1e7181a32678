package dev.weir.runtime.read;

import dev.weir.api.read.ReadRequest;
import dev.weir.runtime.read.ReadResult.Reason;
import dev.weir.state.KeyGroups;
import dev.weir.state.read.EntryLookups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One admitted read, from its arrival to its result. One thread has it at a time.
 *
 * <p>Invariant: an answer comes from one try, which reads one checkpoint. A try that cannot read an
 * object is discarded, because garbage collection may have deleted it after a later publication.
 */
final class PendingRead {
  /** How long a read waits for the leader, a later checkpoint or a thread. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Without the leader's confirmation for this long, a worker may be cut off from a job that
   * continues. It exceeds a change of leader. Only the age of answers depends on it.
   */
  private static final Duration MAX_UNCONFIRMED_TIME = Duration.ofSeconds(10);

  private final ReadService service;
  private final ReadCall call;
  private final Executor executor;
  private final long arrivalNanos;
  private final CompletableFuture<ReadResult> result = new CompletableFuture<>();
  private String waitReason = "";

  PendingRead(ReadService service, ReadCall call, Executor executor) {
    this.service = service;
    this.call = call;
    this.executor = executor;
    arrivalNanos = service.getNanos();
  }

  String getJobName() {
    return call.jobName();
  }

  CompletableFuture<ReadResult> getResult() {
    return result;
  }

  void completeRead(ReadResult outcome) {
    result.complete(outcome);
  }

  void refuseRead(Reason reason, String message) {
    completeRead(new ReadResult.Refusal(reason, message));
  }

  void refuseWaitingRead() {
    refuseRead(Reason.UNAVAILABLE, waitReason);
  }

  void repeatRead() {
    if (!expireIfOverdue(service.getNanos(), null))
      executor.execute(() -> tryRead(/* mayBlock= */ false));
  }

  /** Returns whether the read has waited too long, and is refused with {@code cause} if given. */
  boolean expireIfOverdue(long nowNanos, @Nullable String cause) {
    if (nowNanos - arrivalNanos <= WAIT_TIMEOUT.toNanos()) return false;
    refuseRead(Reason.UNAVAILABLE, Objects.requireNonNullElse(cause, waitReason));
    return true;
  }

  /** Completes the read, or passes it on to wait for another state or for a blocking thread. */
  void tryRead(boolean mayBlock) {
    ReadSubscription.State state = service.useState(call.jobName());
    if (state == null || arrivalNanos - state.confirmedNanos() > MAX_UNCONFIRMED_TIME.toNanos()) {
      awaitChange(state, "This worker has no current information on the job from the leader");
      return;
    }
    ServedCheckpoint served = state.served();
    DeclaredRead<?> read = served.getCode().getReadsByName().get(call.readName());
    boolean isOtherJob = call.jobId() != null && !call.jobId().equals(served.getJobId());
    if ((isOtherJob || read == null) && state.confirmedNanos() - arrivalNanos < 0) {
      awaitChange(state, "The leader has not confirmed the job's id and version");
    } else if (isOtherJob) {
      refuseRead(
          Reason.JOB_REPLACED,
          "The job %s has the id %s, not that of the request; its checkpoints are not comparable"
              .formatted(call.jobName(), served.getJobId()));
    } else if (read == null) {
      refuseRead(
          Reason.NOT_FOUND,
          "The job %s declares no read %s; its reads are %s"
              .formatted(
                  call.jobName(), call.readName(), served.getCode().getReadsByName().keySet()));
    } else if (served.getCheckpoint() < call.minCheckpoint()) {
      awaitChange(
          state,
          "The latest published checkpoint that this worker knows is %d, below min_checkpoint=%d"
              .formatted(served.getCheckpoint(), call.minCheckpoint()));
    } else {
      routeRead(read, state, mayBlock);
    }
  }

  private void awaitChange(ReadSubscription.@Nullable State state, String reason) {
    waitReason = reason;
    service.awaitChange(this, state);
  }

  private <K> void routeRead(DeclaredRead<K> read, ReadSubscription.State state, boolean mayBlock) {
    KeyParser.ParsedKey<K> key;
    try {
      key = read.parseKey(call.key());
    } catch (IllegalArgumentException exception) {
      refuseRead(Reason.INVALID, "Invalid key " + exception.getMessage());
      return;
    }
    ServedCheckpoint served = state.served();
    long keyHash = KeyGroups.hashKey(key.bytes(), 0, key.bytes().length);
    String ownerUrl = served.getRoutes().findWorkerUrl(keyHash);
    if (!ownerUrl.equals(service.getUrl())) {
      completeRead(new ReadResult.Redirect(ownerUrl));
      return;
    }
    String functionName = read.getFunctionName();
    EntryLookups lookups =
        new EntryLookups(served.findView(functionName, KeyGroups.getKeyGroup(keyHash)), mayBlock);
    ReadRequest<K> request =
        new ReadRequest<>(key.value(), call.range(), served.getWatermark(functionName));
    byte[] answer;
    try {
      answer = read.computeAnswer(request, key.bytes(), lookups, served);
    } catch (IOException | RuntimeException | Error failure) {
      handleFailure(failure, state);
      return;
    } finally {
      service.chargeLookups(lookups);
    }
    completeRead(new ReadResult.Answer(answer));
  }

  private void handleFailure(Throwable failure, ReadSubscription.State state) {
    ReadSubscription.State current = service.useState(call.jobName());
    if (failure instanceof EntryLookups.BlockingRequiredException) {
      waitReason = "Too many reads wait for the snapshot store, or read long ranges";
      service.submitBlockingRead(this);
    } else if (failure instanceof UncheckedIOException) {
      awaitChange(
          state,
          "Cannot read checkpoint %d: %s"
              .formatted(state.served().getCheckpoint(), failure.getMessage()));
    } else if (current == null || !current.served().getCode().equals(state.served().getCode())) {
      awaitChange(state, "The job's code was replaced during the read");
    } else if (failure instanceof IllegalArgumentException) {
      refuseRead(Reason.INVALID, String.valueOf(failure.getMessage()));
    } else {
      service.logFailure(call, failure);
      refuseRead(
          Reason.FAILED,
          "The read %s threw %s; see the log of the worker at %s"
              .formatted(call.readName(), failure.getClass().getName(), service.getUrl()));
    }
  }
}
