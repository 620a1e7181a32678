package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.FencedException;
import dev.weir.connectors.kafka.LoginFailures;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** Turns Kafka's errors into the exceptions of the sink interfaces. */
public final class KafkaErrors {
  private KafkaErrors() {}

  /** Throws the library's exception for {@code errorCode}, unless it means success. */
  public static void checkErrorCode(short errorCode, @Nullable String message) {
    Errors error = Errors.forCode(errorCode);
    if (error != Errors.NONE) {
      throw error.exception(message == null || message.isEmpty() ? error.message() : message);
    }
  }

  /** Throws the library's exception for one of the errors in {@code response}, if it has any. */
  public static void checkResponse(AbstractResponse response) {
    for (Errors error : response.errorCounts().keySet()) {
      // This code marks the entries that were skipped because of another entry's error.
      if (error != Errors.OPERATION_NOT_ATTEMPTED) error.maybeThrow();
    }
  }

  /**
   * Returns the exception to throw when {@code action}, such as "write to topic-0", has failed.
   *
   * @throws JobHaltedException if only an operator can remove the cause
   */
  public static IOException translateFailure(String action, Throwable failure) {
    String prefix = "Cannot " + action + ": ";
    Throwable rootCause = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      rootCause = cause;
      switch (cause) {
        case ProducerFencedException _,
            InvalidProducerEpochException _,
            InvalidPidMappingException _,
            InvalidTxnStateException _,
            TransactionAbortableException _ -> {
          return new FencedException(
              prefix
                  + "another session has replaced this writer, or the transaction exceeded --kafka-transaction-timeout (%s)"
                      .formatted(cause.getClass().getSimpleName()),
              failure);
        }
        case AuthenticationException refusal when LoginFailures.isTransient(refusal) -> {}
        case AuthorizationException _, AuthenticationException _ ->
            throw new JobHaltedException(
                prefix
                    + cause.getMessage()
                    + " Check the credentials in --kafka-config and the ACLs that docs/kafka-output.md lists.",
                failure);
        case InvalidTopicException _, PolicyViolationException _, UnsupportedVersionException _ ->
            throw new JobHaltedException(prefix + cause.getMessage(), failure);
        case RecordTooLargeException _, RecordBatchTooLargeException _ ->
            throw new JobHaltedException(
                prefix
                    + cause.getMessage()
                    + " Raise the topic's max.message.bytes and segment.bytes, and resume the job.",
                failure);
        case InterruptedException _ -> {
          Thread.currentThread().interrupt();
          return new InterruptedIOException(prefix + "the thread was interrupted");
        }
        default -> {}
      }
    }
    return new IOException(
        prefix + rootCause.getClass().getSimpleName() + ": " + rootCause.getMessage(), failure);
  }
}
