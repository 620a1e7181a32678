package dev.weir.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BitPackingTest {
  @Property(tries = 2000, seed = "1")
  void restoresEachBlockThatItPacks(@ForAll long seed) {
    Random random = new Random(seed);
    int entryLength = random.nextInt(48, 200);
    int entryCount = random.nextInt(64, 200);
    byte[] mask = new byte[entryLength];
    // A range of whole bytes covers words whose bits all vary.
    for (int index = random.nextInt(entryLength), end = index + random.nextInt(13);
        index < Math.min(end, entryLength);
        index++) mask[index] = -1;
    for (int count = random.nextInt(4); count > 0; count--)
      mask[random.nextInt(entryLength)] = (byte) random.nextInt();
    ByteArrayOutput block = createBlock(random, random.nextInt(8, 100), mask, entryCount);
    ByteArrayOutput stored = new ByteArrayOutput(0);
    int offset = random.nextInt(20);
    stored.reserveBytes(offset);

    assertThat(BitPacking.tryPackBlock(block, entryLength, entryCount, stored)).isTrue();

    byte[] restored = new byte[block.getLength()];
    random.nextBytes(restored);
    assertThat(BitPacking.isPacked(stored.getArray(), offset)).isTrue();
    BitPacking.unpackBlock(stored.toByteArray(), offset, restored, restored.length);
    assertThat(restored).isEqualTo(block.toByteArray());
  }

  @Test
  void writesNothingIfMostBitsVary() {
    byte[] mask = {-1, -1, -1, -1, -1, -1, 0, 0, 0, 0, 0};
    ByteArrayOutput stored = new ByteArrayOutput(0);
    stored.writeByte(7);

    assertThat(BitPacking.tryPackBlock(createBlock(new Random(1), 8, mask, 99), 11, 99, stored))
        .isFalse();
    assertThat(stored.toByteArray()).containsExactly(7);
  }

  /** Returns random bytes, followed by entries that differ only in the bits of {@code mask}. */
  private static ByteArrayOutput createBlock(
      Random random, int prefixLength, byte[] mask, int entryCount) {
    byte[] prefix = new byte[prefixLength];
    byte[] template = new byte[mask.length];
    random.nextBytes(prefix);
    random.nextBytes(template);
    ByteArrayOutput block = new ByteArrayOutput(0);
    block.writeBytes(prefix, 0, prefixLength);
    for (int entry = 0; entry < entryCount; entry++) {
      for (int index = 0; index < mask.length; index++)
        block.writeByte(template[index] ^ (random.nextInt() & mask[index]));
    }
    return block;
  }
}
