package dev.weir.api.source;

import dev.weir.api.codec.Utf8;

/**
 * An input record that could not be decoded; {@code detail} gives the cause. The detail may quote
 * the input, so NUL and unpaired surrogates in it are escaped, and every sink can store it.
 */
public record InvalidRecord(int partition, long offset, String detail) {
  public InvalidRecord {
    detail = Utf8.escapeUnstorableCharacters(detail);
  }
}
