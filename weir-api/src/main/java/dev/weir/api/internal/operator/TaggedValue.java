package dev.weir.api.internal.operator;

import dev.weir.api.codec.Codec;

/** A job's record with one number that an operator needs, such as a source rank or a watermark. */
public record TaggedValue<T>(long tag, T value) {
  /** An upgrade that changes {@code parameters} is refused for state that has this codec. */
  public static <T> Codec<TaggedValue<T>> createCodec(String parameters, Codec<T> valueCodec) {
    return new WrapperCodec<T, TaggedValue<T>>(
        parameters + ":",
        valueCodec,
        (tagged, codec, output) -> {
          output.writeSignedVarLong(tagged.tag);
          codec.writeValue(tagged.value, output);
        },
        (codec, input) -> new TaggedValue<>(input.readSignedVarLong(), codec.readValue(input)));
  }
}
