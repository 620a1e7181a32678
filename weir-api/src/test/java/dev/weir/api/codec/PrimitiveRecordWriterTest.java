package dev.weir.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PrimitiveRecordWriterTest {
  private record Primitives(
      boolean flag, long wide, byte small, float ratio, int count, double sum) {}

  private record Nested(Primitives first, String text, Primitives second) {}

  /** An output that is no {@link ByteArrayOutput}, and so gets one call for each field. */
  private record ForwardingOutput(ByteArrayOutput target) implements BinaryOutput {
    @Override
    public void writeByte(int value) {
      target.writeByte(value);
    }

    @Override
    public void writeInt(int value) {
      target.writeInt(value);
    }

    @Override
    public void writeLong(long value) {
      target.writeLong(value);
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) {
      target.writeBytes(bytes, offset, length);
    }
  }

  @Property(seed = "1", tries = 300)
  void writesTheBytesOfTheGeneralEncodingAtAnyCapacity(
      @ForAll long bits, @ForAll @IntRange(max = 70) int capacity) {
    Primitives primitives =
        new Primitives(
            bits < 0,
            bits,
            (byte) bits,
            Float.intBitsToFloat((int) bits),
            (int) (bits >> 7),
            Double.longBitsToDouble(bits));
    Nested value = new Nested(primitives, "text", primitives);
    Codec<Nested> codec = Codecs.forRecord(Nested.class);
    ByteArrayOutput actual = new ByteArrayOutput(capacity);
    ByteArrayOutput expected = new ByteArrayOutput(0);

    codec.writeValue(value, actual);
    codec.writeValue(value, new ForwardingOutput(expected));

    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(codec.readValue(new ByteArrayInput(actual.toByteArray()))).isEqualTo(value);
  }
}
