package dev.weir.api.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Codecs of common types. */
public final class Codecs {
  public static final Codec<Long> LONG =
      new Codec<>() {
        @Override
        public void writeValue(Long value, BinaryOutput output) {
          output.writeLong(value);
        }

        @Override
        public Long readValue(BinaryInput input) {
          return input.readLong();
        }

        @Override
        public String getSchema() {
          return "long";
        }
      };
  public static final Codec<String> STRING =
      createCodec("string", (value, output) -> output.writeString(value), BinaryInput::readString);
  public static final Codec<byte[]> BYTES =
      createCodec(
          "bytes", (value, output) -> output.writeByteArray(value), BinaryInput::readByteArray);

  private Codecs() {}

  /** Returns a codec made of two functions; see {@link Codec#getSchema} for {@code schema}. */
  public static <T> Codec<T> createCodec(
      String schema, BiConsumer<T, BinaryOutput> writer, Function<BinaryInput, T> reader) {
    return new Codec<>() {
      @Override
      public void writeValue(T value, BinaryOutput output) {
        writer.accept(value, output);
      }

      @Override
      public T readValue(BinaryInput input) {
        return reader.apply(input);
      }

      @Override
      public String getSchema() {
        return schema;
      }
    };
  }
}
