package dev.weir.api.sink;

import java.io.IOException;

/** A write was refused because a later epoch or session has replaced the writer. */
public final class FencedException extends IOException {
  private static final long serialVersionUID = 1;

  public FencedException(String message) {
    super(message);
  }

  public FencedException(String message, Throwable cause) {
    super(message, cause);
  }
}
