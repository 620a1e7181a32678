package dev.weir.api.internal;

/**
 * A record can be neither decoded nor rejected until the job or its options declare how to read it.
 * The message names the cause and that declaration. The reader halts the job, and adds the record's
 * partition and offset.
 */
public final class AmbiguousRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AmbiguousRecordException(String message) {
    super(message);
  }
}
