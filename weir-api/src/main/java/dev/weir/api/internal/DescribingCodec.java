package dev.weir.api.internal;

import dev.weir.api.codec.Codec;

/** A codec whose values keep their content encoded, so that their fields tell a reader nothing. */
public interface DescribingCodec<T> extends Codec<T> {
  /** Returns the decoded content of {@code value}, which an export shows as JSON. */
  Object describeValue(T value);
}
