package dev.weir.api.internal.operator;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import java.util.function.BiFunction;

/**
 * The codec of a type {@code W} that contains values of a job's type {@code T}. It permits the same
 * upgrades as {@code valueCodec}, and none that changes {@code schemaPrefix}.
 */
public record WrapperCodec<T, W>(
    String schemaPrefix,
    Codec<T> valueCodec,
    Writer<T, W> writer,
    BiFunction<Codec<T>, BinaryInput, W> reader)
    implements Codec<W> {
  /** Encodes a wrapper. */
  public interface Writer<T, W> {
    void writeWrapper(W wrapper, Codec<T> valueCodec, BinaryOutput output);
  }

  @Override
  public void writeValue(W wrapper, BinaryOutput output) {
    writer.writeWrapper(wrapper, valueCodec, output);
  }

  @Override
  public W readValue(BinaryInput input) {
    return reader.apply(valueCodec, input);
  }

  @Override
  public String getSchema() {
    return schemaPrefix + valueCodec.getSchema();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public Codec<W> adaptToSchema(String savedSchema) {
    if (!savedSchema.startsWith(schemaPrefix)) return this;
    Codec<T> adapted = valueCodec.adaptToSchema(savedSchema.substring(schemaPrefix.length()));
    if (adapted == valueCodec) return this;
    return new WrapperCodec<>(schemaPrefix, adapted, writer, reader);
  }

  @Override
  public boolean canReadSchema(String savedSchema) {
    return savedSchema.startsWith(schemaPrefix)
        && valueCodec.canReadSchema(savedSchema.substring(schemaPrefix.length()));
  }
}
