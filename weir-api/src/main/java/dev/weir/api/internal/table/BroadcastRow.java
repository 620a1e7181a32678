package dev.weir.api.internal.table;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * One row of a {@link BroadcastReplica}. A decoded row can take 40 times the size of its encoding,
 * so it is decoded at its first use, and the garbage collector may discard it when the heap is
 * short.
 */
final class BroadcastRow<K, V> extends SoftReference<V> {
  /** This object, its key and its array's header, at an object alignment of 64 bytes. */
  private static final int OVERHEAD_BYTES = 176;

  private final K key;
  private final byte[] encodedRow;

  private BroadcastRow(K key, @Nullable V row, byte[] encodedRow) {
    super(row);
    this.key = key;
    this.encodedRow = encodedRow;
  }

  static <K, V> BroadcastRow<K, V> encodeRow(K key, V row, Codec<V> codec) {
    ByteArrayOutput output = new ByteArrayOutput(64);
    codec.writeValue(row, output);
    return new BroadcastRow<>(key, null, output.toByteArray());
  }

  K getKey() {
    return key;
  }

  V decodeRow(Codec<V> codec) {
    return codec.readValue(new ByteArrayInput(encodedRow));
  }

  BroadcastRow<K, V> withRow(V row) {
    return new BroadcastRow<>(key, row, encodedRow);
  }

  /** Returns the heap that the garbage collector cannot free. */
  long countRetainedBytes() {
    return OVERHEAD_BYTES + (long) encodedRow.length;
  }
}
