package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;

/**
 * Encodes the keys of an {@link OrderedState}, which compares them as sequences of unsigned bytes.
 * {@link #readKey} must consume exactly the bytes that {@link #writeKey} wrote. Encodings that are
 * written one after the other therefore order a composite key by its parts.
 */
public interface KeyEncoding<K> {
  KeyEncoding<Long> LONG = new KeyEncodings.LongEncoding();

  KeyEncoding<Integer> INT = new KeyEncodings.IntEncoding();

  /** Orders by code point. {@link String#compareTo} differs for code points above U+FFFF. */
  KeyEncoding<String> STRING = new KeyEncodings.StringEncoding();

  /** Orders as {@link java.util.Arrays#compareUnsigned(byte[], byte[])} does. */
  KeyEncoding<byte[]> BYTES = new KeyEncodings.BytesEncoding();

  void writeKey(K key, BinaryOutput output);

  K readKey(BinaryInput input);

  /** Describes the encoding. It is saved with state, and an upgrade that changes it is refused. */
  String getSchema();

  /**
   * Derives the encoding of {@code long}, {@code int}, {@code String}, {@code byte[]}, or a record
   * of these and of such records. A record is ordered by its first component, then by its second,
   * and so on. No component may be null.
   *
   * @throws dev.weir.api.ConfigurationException for any other type
   */
  static <K> KeyEncoding<K> forClass(Class<K> type) {
    return KeyEncodings.getEncoding(type);
  }
}
