package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class KeyGroupsTest {
  @Property(seed = "1")
  void invertsLongKeyHash(@ForAll long key) {
    assertThat(KeyGroups.invertLongKeyHash(KeyGroups.hashLongKey(key))).isEqualTo(key);
  }

  /** The expected value is the stored format's definition, byte by byte. */
  @Property(seed = "3")
  void hashesWordsAndThenTheRemainingBytes(@ForAll @Size(min = 11, max = 40) byte[] bytes) {
    for (int length = 0; length <= bytes.length - 3; length++) {
      if (length == Long.BYTES) continue;
      ByteBuffer key = ByteBuffer.wrap(bytes, 2, length).order(ByteOrder.LITTLE_ENDIAN);
      long hash = length;
      while (key.remaining() >= Long.BYTES) hash = KeyGroups.hashLongKey(hash ^ key.getLong());
      long tail = 0;
      while (key.hasRemaining()) tail = (tail << 8) | Byte.toUnsignedLong(key.get());

      assertThat(KeyGroups.hashKey(bytes, 2, length)).isEqualTo(KeyGroups.hashLongKey(hash ^ tail));
    }
  }

  @Property(seed = "2")
  void assignsHashToTaskWhoseRangeHasItsGroup(
      @ForAll long hash, @ForAll @IntRange(min = 1, max = KeyGroups.COUNT) int parallelism) {
    KeyGroupRange range =
        KeyGroups.getRange(KeyGroups.getOwnerIndex(hash, parallelism), parallelism);
    assertThat(range.containsGroup(KeyGroups.getKeyGroup(hash))).isTrue();
  }
}
