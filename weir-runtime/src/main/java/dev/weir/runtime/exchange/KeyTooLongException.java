package dev.weir.runtime.exchange;

import dev.weir.state.KeyedStore;

/** The encoded key of a shuffled record exceeds {@link KeyedStore#MAX_KEY_BYTES}. */
public final class KeyTooLongException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  KeyTooLongException(String message) {
    super(message);
  }
}
