package dev.weir.runtime.read;

/** The outcome of a {@link ReadCall} on one worker. */
public sealed interface ReadResult {
  /** {@code json} has {@code job_id}, {@code checkpoint} and {@code value}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Answer(byte[] json) implements ReadResult {}

  /** The worker at {@code workerUrl} answers for the key. */
  record Redirect(String workerUrl) implements ReadResult {}

  /** {@code message} is one line for the user. */
  record Refusal(Reason reason, String message) implements ReadResult {}

  /** Why a read has no answer. */
  enum Reason {
    INVALID,
    NOT_FOUND,
    /** The name now belongs to another job than {@link ReadCall#jobId}. */
    JOB_REPLACED,
    RATE_EXCEEDED,
    /** The job's code has thrown an exception. */
    FAILED,
    /** A repetition may succeed. */
    UNAVAILABLE
  }
}
