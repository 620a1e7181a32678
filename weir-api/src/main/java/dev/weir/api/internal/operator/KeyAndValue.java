package dev.weir.api.internal.operator;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.Pane;
import java.util.Objects;
import java.util.Optional;

/** The key of a distinct value. It spreads the values of one hot key over all tasks. */
public record KeyAndValue<K, V>(K key, V value) {
  public KeyAndValue {
    Pane.checkKey(key);
    Objects.requireNonNull(value, "The selector of distinct values returned null");
  }

  public static <K, V> Codec<KeyAndValue<K, V>> createCodec(Codec<K> keyCodec, Codec<V> codec) {
    Codecs.checkKeyCodec(keyCodec);
    Codecs.checkKeyCodec(codec);
    return new PairCodec<>(keyCodec, codec);
  }

  /** Permits the upgrades that both of its codecs permit for a key. */
  private record PairCodec<K, V>(Codec<K> keyCodec, Codec<V> valueCodec)
      implements Codec<KeyAndValue<K, V>> {
    private static final String SCHEMA_PREFIX = "distinct<";

    @Override
    public void writeValue(KeyAndValue<K, V> pair, BinaryOutput output) {
      keyCodec.writeValue(pair.key, output);
      valueCodec.writeValue(pair.value, output);
    }

    @Override
    public KeyAndValue<K, V> readValue(BinaryInput input) {
      return new KeyAndValue<>(keyCodec.readValue(input), valueCodec.readValue(input));
    }

    @Override
    public String getSchema() {
      return SCHEMA_PREFIX + keyCodec.getSchema() + "|" + valueCodec.getSchema() + ">";
    }

    @Override
    public boolean canReadKeySchema(String savedSchema) {
      return findAdapted(savedSchema)
          .filter(adapted -> adapted.getSchema().equals(getSchema()))
          .isPresent();
    }

    @Override
    public Codec<KeyAndValue<K, V>> adaptToSchema(String savedSchema) {
      return savedSchema.equals(getSchema()) ? this : findAdapted(savedSchema).orElse(this);
    }

    /** Both inner schemas may contain the separator, so each occurrence is tried. */
    private Optional<PairCodec<K, V>> findAdapted(String savedSchema) {
      if (!savedSchema.startsWith(SCHEMA_PREFIX) || !savedSchema.endsWith(">"))
        return Optional.empty();
      String schemas = savedSchema.substring(SCHEMA_PREFIX.length(), savedSchema.length() - 1);
      for (int index = schemas.indexOf('|'); index >= 0; index = schemas.indexOf('|', index + 1)) {
        String keySchema = schemas.substring(0, index);
        String valueSchema = schemas.substring(index + 1);
        Codec<K> adaptedKey = keyCodec.adaptToSchema(keySchema);
        if (!adaptedKey.canReadKeySchema(keySchema)) continue;
        Codec<V> adaptedValue = valueCodec.adaptToSchema(valueSchema);
        if (adaptedValue.canReadKeySchema(valueSchema))
          return Optional.of(new PairCodec<>(adaptedKey, adaptedValue));
      }
      return Optional.empty();
    }
  }
}
