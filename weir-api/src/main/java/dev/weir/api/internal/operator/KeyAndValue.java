package dev.weir.api.internal.operator;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.Pane;
import java.util.Objects;

/** The key of a distinct value. It spreads the values of one hot key over all tasks. */
public record KeyAndValue<K, V>(K key, V value) {
  public KeyAndValue {
    Pane.checkKey(key);
    Objects.requireNonNull(value, "The selector of distinct values returned null");
  }

  public static <K, V> Codec<KeyAndValue<K, V>> createCodec(Codec<K> keyCodec, Codec<V> codec) {
    Codecs.checkKeyCodec(keyCodec);
    Codecs.checkKeyCodec(codec);
    return Codecs.createCodec(
        "distinct<%s|%s>".formatted(keyCodec.getSchema(), codec.getSchema()),
        (pair, output) -> {
          keyCodec.writeValue(pair.key, output);
          codec.writeValue(pair.value, output);
        },
        input -> new KeyAndValue<>(keyCodec.readValue(input), codec.readValue(input)));
  }
}
