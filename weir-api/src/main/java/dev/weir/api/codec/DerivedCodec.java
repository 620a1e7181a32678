package dev.weir.api.codec;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.FixedLayout;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The codec of {@link Codecs#forClass}. It is a template of {@link ClassCopies}, with one copy for
 * each encoding, so that the JIT inlines the encoding into the codec's caller.
 */
final class DerivedCodec<T> implements FixedLayout.DerivedType<T> {
  /** The components of a constant record are constants too. */
  private static final DerivedEncoding ENCODING =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, DerivedEncoding.class);

  private final String schema = ENCODING.schema();
  private final Class<?> type;
  private final DerivedEncoding.IntegerWidth width;

  /** By schema. A template cannot have a lambda, so this is no concurrent map. */
  private final Map<String, Codec<T>> adaptedCodecs = new HashMap<>();

  DerivedCodec(Class<?> type, DerivedEncoding.IntegerWidth width) {
    this.type = type;
    this.width = width;
  }

  @Override
  public Class<?> getValueClass() {
    return type;
  }

  @Override
  public @Nullable Class<?> getLayoutClass() {
    return width == DerivedEncoding.IntegerWidth.FIXED ? type : null;
  }

  @Override
  public void writeValue(T value, BinaryOutput output) {
    try {
      ENCODING.writer().invokeExact((Object) value, output);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The reader was derived from Class<T>.
  public T readValue(BinaryInput input) {
    try {
      return (T) ENCODING.reader().invokeExact(input);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  /** The inherited method would share its type profile with all codecs. */
  @Override
  public T readValue(BinaryInput input, T previous) {
    return readValue(input);
  }

  @Override
  public String getSchema() {
    return schema;
  }

  @Override
  public boolean isValidForKeys() {
    return ENCODING.isValidForKeys();
  }

  /** Accepts a schema that lacks only the last fields of records and the last enum constants. */
  @Override
  public boolean canReadSchema(String savedSchema) {
    return schema.equals(DerivedSchemas.continueSchema(schema, savedSchema));
  }

  @Override
  public boolean canReadKeySchema(String savedSchema) {
    return canReadSchema(savedSchema) && DerivedSchemas.isEqualExceptEnums(schema, savedSchema);
  }

  @Override
  public Codec<T> adaptToSchema(String savedSchema) {
    String storedSchema = DerivedSchemas.continueSchema(schema, savedSchema);
    if (storedSchema == null || storedSchema.equals(schema)) return this;
    synchronized (adaptedCodecs) {
      Codec<T> codec = adaptedCodecs.get(storedSchema);
      if (codec == null) {
        codec = Codecs.deriveCodec(type, width, DerivedSchemas.listEnums(storedSchema));
        adaptedCodecs.put(storedSchema, codec);
      }
      return codec;
    }
  }
}
