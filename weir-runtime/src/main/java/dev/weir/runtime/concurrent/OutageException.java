package dev.weir.runtime.concurrent;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/** A request has given up on a store, input or output that did not answer. It may be repeated. */
public final class OutageException extends IOException {
  private static final long serialVersionUID = 1;

  public OutageException(IOException cause) {
    super(cause.getMessage(), cause);
  }

  /** Returns whether {@code failure} or one of its causes is an {@code OutageException}. */
  public static boolean isOutage(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(10)
        .anyMatch(OutageException.class::isInstance);
  }
}
