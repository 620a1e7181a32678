package dev.weir.runtime.operator;

/** Carries the name of the operator that threw up to its task. */
public final class OperatorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String operatorName;

  private OperatorException(String operatorName, Exception cause) {
    super(null, cause, false, false);
    this.operatorName = operatorName;
  }

  /**
   * Attributes {@code exception} to an operator, unless an operator further downstream threw it.
   */
  public static OperatorException attributeTo(String operatorName, Exception exception) {
    return exception instanceof OperatorException attributed
        ? attributed
        : new OperatorException(operatorName, exception);
  }

  public String getOperatorName() {
    return operatorName;
  }
}
