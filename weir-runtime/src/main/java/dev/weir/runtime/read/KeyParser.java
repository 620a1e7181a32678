package dev.weir.runtime.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.FixedLayout;
import dev.weir.state.KeyedStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses keys that are plain text for a string, and JSON for any other type. Thread-safe. */
public final class KeyParser<K> {
  /** A key and its encoding. */
  @SuppressWarnings("ArrayRecordComponent")
  public record ParsedKey<K>(K value, byte[] bytes) {}

  private final Codec<K> codec;
  private final ObjectMapper mapper;
  private volatile @Nullable Class<K> keyClass;

  /** {@code mapper} is a result of {@link StateJson#createMapper}. */
  public KeyParser(Codec<K> codec, ObjectMapper mapper) {
    this.codec = codec;
    this.mapper = mapper;
  }

  /** Throws {@link IllegalArgumentException} with a message that starts with "for the key type". */
  public ParsedKey<K> parseKey(String text) {
    String cause;
    try {
      Class<K> type = findKeyClass();
      K key = type == String.class ? type.cast(text) : mapper.readValue(text, type);
      ByteArrayOutput output = new ByteArrayOutput(32);
      codec.writeValue(Objects.requireNonNull(key, "a key cannot be null"), output);
      if (output.getLength() > KeyedStore.MAX_KEY_BYTES)
        throw new IllegalArgumentException(
            "it exceeds %d bytes".formatted(KeyedStore.MAX_KEY_BYTES));
      return new ParsedKey<>(key, output.toByteArray());
    } catch (JsonProcessingException _) {
      cause = "expected a JSON value of the type " + findKeyClass().getSimpleName();
    } catch (RuntimeException exception) {
      cause = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    }
    throw new IllegalArgumentException(
        "for the key type %s: %s".formatted(codec.getSchema(), cause));
  }

  /** Only a derived codec names its type; of any other, a value that it decodes does. */
  @SuppressWarnings("unchecked")
  private Class<K> findKeyClass() {
    Class<K> type = keyClass;
    if (type != null) return type;
    if (codec instanceof FixedLayout.DerivedType<?> derived) {
      type = (Class<K>) derived.getValueClass();
    } else {
      Object sample = codec.readValue(new ByteArrayInput(new byte[KeyedStore.MAX_KEY_BYTES]));
      type =
          (Class<K>)
              (sample instanceof Enum<?> constant
                  ? constant.getDeclaringClass()
                  : sample.getClass());
    }
    keyClass = type;
    return type;
  }
}
