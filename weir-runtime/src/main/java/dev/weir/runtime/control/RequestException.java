package dev.weir.runtime.control;

import org.jspecify.annotations.Nullable;

/** A request that the coordinator refuses. The message is one line for the user. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a request failed. */
  public enum Reason {
    /**
     * This coordinator is not the leader, or has ceased to be; the request may have taken effect.
     */
    NOT_LEADER,
    NOT_FOUND,
    /** A store, input or output did not answer in time. */
    OUTAGE,
    /** The request does not fit the job's state, input or output. */
    REFUSED,
    /** The job's record cannot be loaded, so the effect of an earlier attempt is unknown. */
    UNLOADED
  }

  private final Reason reason;

  public RequestException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public static RequestException createRefusal(String message) {
    return new RequestException(Reason.REFUSED, message);
  }

  /** Creates the failure of a request that was refused, unless {@code isOutage}. */
  public static RequestException createFailure(boolean isOutage, String message) {
    return new RequestException(isOutage ? Reason.OUTAGE : Reason.REFUSED, message);
  }

  public static boolean isRefusal(@Nullable Throwable failure) {
    return failure instanceof RequestException exception && exception.reason == Reason.REFUSED;
  }

  /** Returns whether the leader has ruled out that an earlier attempt was accepted. */
  public boolean coversEarlierAttempts() {
    return reason != Reason.NOT_LEADER && reason != Reason.UNLOADED;
  }

  public Reason getReason() {
    return reason;
  }
}
