package dev.weir.runtime.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SpillQueueTest {
  @Property(seed = "1", tries = 50)
  void returnsEntriesInOrderWhileMoreAreAppended(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (SpillFixture fixture = new SpillFixture()) {
      SpillQueue queue = new SpillQueue(fixture.createStore(8 << 10), 1, "test");
      Queue<ByteBuffer> expectedEntries = new ArrayDeque<>();
      for (int step = 0; step < 500 || !expectedEntries.isEmpty(); step++) {
        if (step < 500 && (expectedEntries.isEmpty() || random.nextInt(5) < 3)) {
          byte[] bytes = new byte[random.nextInt(1 << random.nextInt(12))];
          random.nextBytes(bytes);
          queue.appendEntry(bytes, 0, bytes.length);
          expectedEntries.add(ByteBuffer.wrap(bytes));
        } else {
          assertThat(queue.removeEntry()).isEqualTo(expectedEntries.remove());
        }
        assertThat(queue.isEmpty()).isEqualTo(expectedEntries.isEmpty());
      }
      assertThat(fixture.getContents()).isNotEmpty();
    }
  }

  @Example
  void spillsEntryAboveItsShareAtOnceAndAlone() {
    try (SpillFixture fixture = new SpillFixture()) {
      SpillQueue queue = new SpillQueue(fixture.createStore(8 << 10), 1, "test");
      queue.appendEntry(new byte[8], 0, 8);
      queue.appendEntry(new byte[5000], 0, 5000);
      assertThat(fixture.getContents()).hasSize(2);
      assertThat(queue.removeEntry().remaining()).isEqualTo(8);
      assertThat(queue.removeEntry().remaining()).isEqualTo(5000);
    }
  }

  @Example
  void haltsAtCorruptBlock() {
    try (SpillFixture fixture = new SpillFixture()) {
      SpillQueue queue = new SpillQueue(fixture.createStore(8 << 10), 1, "test");
      queue.appendEntry(new byte[8], 0, 8);
      queue.spillTail();
      fixture.getContents().forEach(bytes -> bytes[bytes.length - 1] ^= 1);
      assertThatThrownBy(queue::removeEntry)
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("checksum");
    }
  }
}
