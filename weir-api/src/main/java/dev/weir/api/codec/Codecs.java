package dev.weir.api.codec;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.DerivedEncoding.IntegerWidth;
import dev.weir.api.internal.ClassCopies;
import java.lang.invoke.MethodHandles;
import java.util.List;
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

  private static final CodecCache FIXED_WIDTH_CODECS = new CodecCache(IntegerWidth.FIXED);
  private static final CodecCache VARIABLE_WIDTH_CODECS = new CodecCache(IntegerWidth.VARIABLE);

  /** All tasks and attempts share a class's codec, and with it the compiled code. */
  private static final class CodecCache extends ClassValue<Codec<?>> {
    private final IntegerWidth width;

    CodecCache(IntegerWidth width) {
      this.width = width;
    }

    @Override
    protected Codec<?> computeValue(Class<?> type) {
      return deriveCodec(type, width, List.of());
    }
  }

  private Codecs() {}

  static <T> Codec<T> deriveCodec(
      Class<?> type, IntegerWidth width, List<List<String>> enumOrders) {
    DerivedEncoding encoding =
        DerivedEncoding.deriveEncoding(type, width, enumOrders).castTo(Object.class);
    return ClassCopies.createInstance(
        ClassCopies.defineCopy(MethodHandles.lookup(), DerivedCodec.class, encoding), type, width);
  }

  /** Throws {@link ConfigurationException} unless {@code codec} {@link Codec#isValidForKeys}. */
  public static void checkKeyCodec(Codec<?> codec) {
    if (codec.isValidForKeys()) return;
    throw new ConfigurationException(
        ("The type %s cannot be a key: equal decimals can differ in scale, and equal maps in order."
                + " Use a long or a String, such as stripTrailingZeros().toPlainString(), or a sorted List.")
            .formatted(codec.getSchema()));
  }

  /**
   * Derives the codec of a record. Components may be primitives, their boxes, {@code String},
   * {@code byte[]}, {@code BigDecimal}, {@code Instant}, {@code LocalDate}, {@code UUID}, enums,
   * records, and {@code List}s and {@code Map}s of these, and may be null. The codec is valid for
   * keys unless the record contains a {@code BigDecimal} or a {@code Map}.
   *
   * <p>An enum may gain constants, and a record, also a nested one, may gain components at its end,
   * and still read saved state; the new components are then 0, false or null. A key may only gain
   * enum constants. Any other change is refused.
   *
   * @throws dev.weir.api.ConfigurationException if a component has another type
   */
  public static <T extends Record> Codec<T> forRecord(Class<T> type) {
    return forClass(type);
  }

  /** Derives the codec of a record, or of any other class that {@link #forRecord} supports. */
  @SuppressWarnings("unchecked") // Each constant is the codec of the class that it is returned for.
  public static <T> Codec<T> forClass(Class<T> type) {
    if (type == Long.class || type == long.class) return (Codec<T>) LONG;
    if (type == String.class) return (Codec<T>) STRING;
    return (Codec<T>) FIXED_WIDTH_CODECS.get(type);
  }

  /**
   * Derives a codec like that of {@link #forRecord} in which an {@code int} or {@code long} takes 1
   * to 10 bytes, the fewer the smaller its magnitude. It suits history that is written once. It is
   * slower, and cannot read what {@link #forRecord} wrote.
   */
  @SuppressWarnings("unchecked") // The codec was derived from Class<T>.
  public static <T extends Record> Codec<T> forCompactRecord(Class<T> type) {
    return (Codec<T>) VARIABLE_WIDTH_CODECS.get(type);
  }

  /** Returns a codec that cannot write, for the saved state of a migration. */
  public static <T> Codec<T> createReadOnlyCodec(String schema, Function<BinaryInput, T> reader) {
    return createCodec(
        schema,
        (_, _) -> {
          throw new UnsupportedOperationException("The codec " + schema + " is read-only");
        },
        reader);
  }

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
