package dev.weir.api.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An input record with its key and headers, for {@link InputFormat#mapMessages}. It is valid only
 * during the mapper's call; what its methods return may be kept. Each part is decoded on request.
 */
public interface Message<V> {
  /** Creates a record from a message. It may be called more than once for one message. */
  @FunctionalInterface
  interface Mapper<V, T> {
    T mapMessage(Message<V> message) throws InvalidRecordException;
  }

  /** One header. Names may repeat within a message. */
  interface Header {
    String getName();

    byte @Nullable [] getValue();
  }

  /** Returns false for a tombstone, whose value is null. */
  boolean hasValue();

  /** Decodes the value, and throws for a tombstone. */
  V getValue() throws InvalidRecordException;

  /** Returns the bytes of the key, or null if there is none. */
  byte @Nullable [] getKey();

  /** Decodes a structured key, and throws if there is none. */
  <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException;

  /** Returns the headers in the order in which they were written. */
  List<Header> getHeaders() throws InvalidRecordException;

  /**
   * Returns the Kafka timestamp in epoch milliseconds: the producer's, or the broker's in a topic
   * with {@code LogAppendTime}. Throws if there is none, as in a file.
   */
  default long getTimestamp() throws InvalidRecordException {
    throw new InvalidRecordException("the record has no timestamp");
  }

  /** Returns the key as UTF-8 text, and throws if there is none. */
  default String getKeyText() throws InvalidRecordException {
    byte[] key = getKey();
    if (key == null) throw new InvalidRecordException("the record key is null");
    return decodeText("the record key", key);
  }

  /** Returns the last header {@code name} as UTF-8 text, unless it is absent or null. */
  default Optional<String> findHeaderText(String name) throws InvalidRecordException {
    for (Header header : getHeaders().reversed()) {
      if (!header.getName().equals(name)) continue;
      byte[] value = header.getValue();
      return value == null ? Optional.empty() : Optional.of(decodeText("header " + name, value));
    }
    return Optional.empty();
  }

  private static String decodeText(String subject, byte[] bytes) throws InvalidRecordException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new InvalidRecordException(subject + " is not valid UTF-8");
    }
  }
}
