package dev.weir.api.source;

/**
 * Rejects one input record. The message becomes {@link InvalidRecord#detail}. It has no stack
 * trace, so it is cheap.
 */
public final class InvalidRecordException extends Exception {
  private static final long serialVersionUID = 1;

  public InvalidRecordException(String detail) {
    super(detail, null, false, false);
  }
}
