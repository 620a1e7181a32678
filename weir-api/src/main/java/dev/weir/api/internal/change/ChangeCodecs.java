package dev.weir.api.internal.change;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.TableChange;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of one change stream.
 *
 * @param originName the source or keyed function that emits the changes, and the kind of each later
 *     step
 */
public record ChangeCodecs<K, V>(String originName, Codec<K> keyCodec, Codec<V> rowCodec) {
  /** Starts the value schema of at least one state of each function of a change stream. */
  public static final String STATE_SCHEMA_PREFIX = "change-state/";

  /** Takes no bytes, for a value of which only the existence is stored. */
  public static final Codec<Boolean> PRESENCE_CODEC =
      Codecs.createCodec("presence", (_, _) -> {}, _ -> true);

  public ChangeCodecs {
    Codecs.checkKeyCodec(keyCodec);
  }

  public static <K, V> TableChange<K, V> createChange(K key, @Nullable V row) {
    return row == null ? TableChange.createDeletion(key) : new TableChange<>(key, row);
  }

  public <R> ChangeCodecs<K, R> withRowCodec(Codec<R> codec) {
    return new ChangeCodecs<>(originName, keyCodec, codec);
  }

  /** Each key has one sender, so the next function needs no order between senders. */
  public KeyedStream<K, TableChange<K, V>> partitionChanges(DataStream<TableChange<K, V>> changes) {
    return changes.partitionByKey(TableChange::key, keyCodec, createChangeCodec()).ignoreOrder();
  }

  /** Returns the codec of a shuffle. */
  public Codec<TableChange<K, V>> createChangeCodec() {
    return Codecs.createCodec(
        "change<%s|%s>".formatted(keyCodec.getSchema(), rowCodec.getSchema()),
        (change, output) -> {
          keyCodec.writeValue(change.key(), output);
          writeNullable(rowCodec, change.row(), output);
        },
        input -> createChange(keyCodec.readValue(input), readNullable(rowCodec, input)));
  }

  /**
   * Returns {@code codec} for a state that derives from this stream. It reads no other schema, and
   * its own names the stream, because saved values are not recomputed from the input.
   */
  public <S> Codec<S> createStateCodec(Codec<S> codec) {
    return Codecs.createCodec(
        "%s1<%s|%s|%s>"
            .formatted(STATE_SCHEMA_PREFIX, originName, keyCodec.getSchema(), codec.getSchema()),
        codec::writeValue,
        codec::readValue);
  }

  static <T> void writeNullable(Codec<T> codec, @Nullable T value, BinaryOutput output) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) codec.writeValue(value, output);
  }

  static <T> @Nullable T readNullable(Codec<T> codec, BinaryInput input) {
    return input.readByte() == 0 ? null : codec.readValue(input);
  }
}
