package dev.weir.runtime.restore;

import dev.weir.api.codec.Codec;
import org.jspecify.annotations.Nullable;

/** The codecs of one state. {@code mapKeyCodec} is null unless the state is a map. */
public record StateCodecs(@Nullable Codec<?> mapKeyCodec, Codec<?> valueCodec) {}
