package dev.weir.client;

import java.io.IOException;

/** A read that the cluster has refused, or has not answered in time. */
public final class ReadException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;

  ReadException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** Returns the HTTP status of docs/http-api.md; 503 if there was no answer in time. */
  public int getStatus() {
    return status;
  }
}
