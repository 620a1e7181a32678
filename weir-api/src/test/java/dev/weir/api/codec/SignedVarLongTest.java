package dev.weir.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SignedVarLongTest {
  /** With few spare bytes, the arrays take the path of the interfaces. */
  @Test
  void wordAndBytePathsAgreeAtEachChangeOfLength() {
    long[] values =
        LongStream.range(0, Long.SIZE)
            .map(shift -> 1L << shift)
            .flatMap(power -> LongStream.of(power - 1, power, -power, -power - 1))
            .toArray();
    for (long value : values) {
      ByteArrayOutput expected = new ByteArrayOutput(0);
      expected.writeVarLong((value << 1) ^ (value >> 63));
      for (int capacity = 0; capacity <= 12; capacity++) {
        ByteArrayOutput output = new ByteArrayOutput(capacity);
        output.writeSignedVarLong(value);
        assertThat(output.toByteArray()).isEqualTo(expected.toByteArray());

        for (int count = 0; count < capacity; count++) output.writeByte(0x7F + count);
        ByteArrayInput input = new ByteArrayInput(output.toByteArray());
        assertThat(input.readSignedVarLong()).isEqualTo(value);
        assertThat(input.getPosition()).isEqualTo(expected.getLength());
      }
    }
  }
}
