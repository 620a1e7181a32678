package dev.weir.connectors.protobuf;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * The decoder of a {@link UsualMessage}. It is a template of {@link ClassCopies}, with one copy for
 * each schema, which compiles to straight code with constant tags.
 */
final class UsualMessageDecoder implements UsualMessage.Decoder {
  private static final MethodHandle FIELD_READER =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, MethodHandle.class);

  private final int fieldCount;

  UsualMessageDecoder(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  @Override
  public boolean decodeIntegers(byte[] bytes, int offset, int length, long[] integers) {
    long tags = UsualMessage.findTags(bytes, offset, length, fieldCount);
    try {
      return tags != 0 && (boolean) FIELD_READER.invokeExact(bytes, offset, tags, integers);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }
}
