package dev.weir.api.codec;

import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;

/** The codec of {@link Codecs#forClass}. */
final class DerivedCodec<T> implements Codec<T> {
  private final String schema;
  private final MethodHandle writer;
  private final MethodHandle reader;

  DerivedCodec(Class<T> type) {
    DerivedEncoding encoding = DerivedEncoding.deriveEncoding(type).castTo(Object.class);
    schema = encoding.schema();
    writer = encoding.writer();
    reader = encoding.reader();
  }

  @Override
  public void writeValue(T value, BinaryOutput output) {
    try {
      writer.invokeExact((Object) value, output);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The reader was derived from Class<T>.
  public T readValue(BinaryInput input) {
    try {
      return (T) reader.invokeExact(input);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  public String getSchema() {
    return schema;
  }

  /** Accepts {@code savedSchema} if it differs only by lacking the last fields of some records. */
  @Override
  public boolean canReadSchema(String savedSchema) {
    int index = 0;
    for (int savedIndex = 0; savedIndex < savedSchema.length(); savedIndex++) {
      char savedCharacter = savedSchema.charAt(savedIndex);
      if (index == schema.length()) return false;
      if (savedCharacter == ')' && isBetweenFields(index)) index = findRecordEnd(index);
      if (savedCharacter != schema.charAt(index++)) return false;
    }
    return index == schema.length();
  }

  private boolean isBetweenFields(int index) {
    return schema.charAt(index) == ',' || schema.startsWith("(", index - 1);
  }

  /** Returns the index of the parenthesis that closes the record around {@code startIndex}. */
  private int findRecordEnd(int startIndex) {
    int depth = 0;
    for (int index = startIndex; ; index++) {
      if (schema.charAt(index) == '(') depth++;
      if (schema.charAt(index) == ')' && depth-- == 0) return index;
    }
  }
}
