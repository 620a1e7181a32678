package dev.weir.cli.console;

/** The exit codes of the weir command. Scripts depend on the numbers. */
public enum ExitCode {
  FAILURE(1),
  /** An invalid flag, setting or job graph. */
  USAGE(2),
  /** The request does not fit the job's state, input or output, or the token is wrong. */
  REFUSED(3),
  NOT_FOUND(4),
  /** No leader or no store answered in time. */
  UNAVAILABLE(5),
  /** The job halted, or was stopped or cancelled before its input ended. */
  JOB_ENDED(6);

  private final int number;

  ExitCode(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }
}
