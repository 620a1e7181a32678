package dev.weir.api.internal.change;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares values by their bytes, because a job's {@code equals} may ignore a component. */
final class EncodingComparator<T> {
  private static final int INITIAL_BYTES = 128;

  private final Codec<T> codec;

  EncodingComparator(Codec<T> codec) {
    this.codec = codec;
  }

  boolean areEqual(@Nullable T first, @Nullable T second) {
    if (first == null || second == null) return first == null && second == null;
    ByteArrayOutput output = new ByteArrayOutput(INITIAL_BYTES);
    codec.writeValue(first, output);
    int firstLength = output.getLength();
    codec.writeValue(second, output);
    byte[] bytes = output.getArray();
    return Arrays.equals(bytes, 0, firstLength, bytes, firstLength, output.getLength());
  }
}
