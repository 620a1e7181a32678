package dev.weir.api;

/**
 * Halts the job until an operator resumes it, because continuing could give a wrong result. The
 * message is one line that names the cause and the corrective action.
 */
public final class JobHaltedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public JobHaltedException(String message) {
    super(message);
  }

  public JobHaltedException(String message, Throwable cause) {
    super(message, cause);
  }
}
