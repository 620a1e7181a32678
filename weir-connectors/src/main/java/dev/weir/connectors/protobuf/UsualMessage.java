package dev.weir.connectors.protobuf;

import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;

import dev.weir.api.codec.LittleEndian;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.api.source.ProtobufSchema.Field;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The message that serializers write for a few integer fields: each one once, in the order of their
 * numbers, as a short varint. Its decoder finds all field boundaries at once, so that no field
 * waits for the length of the one before it.
 */
final class UsualMessage {
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;
  private static final long ALTERNATE_BITS = 0x5555_5555_5555_5555L;
  private static final int MAX_ONE_BYTE_NUMBER = 15;

  /** The longest message. */
  private static final int WINDOW_BYTES = 48;

  /** All tasks and attempts share a schema's decoder, and with it the compiled code. */
  private static final Map<List<Field>, Decoder> DECODERS = new ConcurrentHashMap<>();

  interface Decoder {
    /** Sets all {@code integers} and returns true, or returns false for any other message. */
    boolean decodeIntegers(byte[] bytes, int offset, int length, long[] integers);
  }

  private UsualMessage() {}

  static Decoder getDecoder(List<Field> fields) {
    boolean hasUsualMessage =
        !fields.isEmpty()
            && fields.stream()
                .allMatch(
                    field ->
                        field.number() <= MAX_ONE_BYTE_NUMBER
                            && !field.isRepeated()
                            && getMaxValue(field.type()) > 0);
    if (!hasUsualMessage) return (_, _, _, _) -> false;
    return DECODERS.computeIfAbsent(fields, UsualMessage::generateDecoder);
  }

  /** Returns the highest varint that {@code type} reads without truncation, or 0. */
  private static long getMaxValue(ProtobufSchema.Type type) {
    return switch (type) {
      case INT32, UINT32, SINT32 -> Integer.MAX_VALUE;
      case INT64, UINT64, SINT64 -> Long.MAX_VALUE;
      default -> 0;
    };
  }

  private static Decoder generateDecoder(List<Field> fields) {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodHandle fieldReader = RecordReflection.findMethod(lookup, UsualMessage.class, "readField");
    List<Field> ordered = fields.stream().sorted(Comparator.comparingInt(Field::number)).toList();
    MethodHandle reader =
        ordered.stream()
            .map(
                field ->
                    insertArguments(
                        fieldReader,
                        0,
                        ordered.indexOf(field),
                        fields.indexOf(field),
                        field.number() << 3,
                        field.type() == ProtobufSchema.Type.SINT32
                                || field.type() == ProtobufSchema.Type.SINT64
                            ? 1L
                            : 0L,
                        getMaxValue(field.type())))
            .reduce((first, second) -> guardWithTest(first, second, empty(second.type())))
            .orElseThrow();
    return ClassCopies.createInstance(
        ClassCopies.defineCopy(lookup, UsualMessageDecoder.class, reader), fields.size());
  }

  /** Returns a bit for the offset of each tag, or 0 unless there are {@code fieldCount} fields. */
  static long findTags(byte[] bytes, int offset, int length, int fieldCount) {
    if (length > WINDOW_BYTES || bytes.length - offset < WINDOW_BYTES + Long.BYTES) return 0;
    // One bit for each byte that ends a varint: a tag, its value, the next tag and so on.
    long ends = 0;
    for (int index = 0; index < WINDOW_BYTES; index += Long.BYTES) {
      ends |=
          Long.compress(~LittleEndian.getLong(bytes, offset + index), CONTINUATION_BITS) << index;
    }
    ends &= (1L << length) - 1;
    if (Long.bitCount(ends) != 2 * fieldCount || (ends >>> (length - 1)) == 0) return 0;
    long tags = Long.expand(ALTERNATE_BITS, ends);
    // A tag that does not directly follow a value is the last byte of a longer tag.
    return (tags & ~((ends << 1) | 1)) == 0 ? tags : 0;
  }

  /**
   * Reads the field at {@code wireIndex} into {@code integers[index]}, and returns false if it has
   * another tag or is too long. {@code zigZagBit} is 1 for a signed type, and otherwise 0.
   */
  static boolean readField(
      int wireIndex,
      int index,
      int tag,
      long zigZagBit,
      long maxValue,
      byte[] bytes,
      int offset,
      long tags,
      long[] integers) {
    int tagOffset = offset + Long.numberOfTrailingZeros(Long.expand(1L << wireIndex, tags));
    long word = LittleEndian.getLong(bytes, tagOffset + 1);
    long lastByteBits = ~word & CONTINUATION_BITS;
    long value = Long.compress(word & (lastByteBits ^ (lastByteBits - 1)), ~CONTINUATION_BITS);
    integers[index] = (value >>> zigZagBit) ^ -(value & zigZagBit);
    return bytes[tagOffset] == tag && lastByteBits != 0 && value <= maxValue;
  }
}
