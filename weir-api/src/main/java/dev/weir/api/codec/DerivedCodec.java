package dev.weir.api.codec;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.FixedLayout;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandles;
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
  private final @Nullable Class<?> layoutClass;

  DerivedCodec(Class<?> type, DerivedEncoding.IntegerWidth width) {
    layoutClass = width == DerivedEncoding.IntegerWidth.FIXED ? type : null;
  }

  @Override
  public @Nullable Class<?> getLayoutClass() {
    return layoutClass;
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
