package dev.weir.state.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure that is no outage, such as a wrong key, a missing bucket or an invalid setting. */
public final class StoreRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public StoreRefusedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
