package dev.weir.runtime.spill;

import java.io.IOException;

/** The snapshot store has not taken an object of {@link SpillStore#createScratchStore}. */
public final class SpillRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SpillRefusedException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
