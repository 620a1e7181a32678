package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class KeyGroupsTest {
  @Property(seed = "1")
  void invertsLongKeyHash(@ForAll long key) {
    assertThat(KeyGroups.invertLongKeyHash(KeyGroups.hashLongKey(key))).isEqualTo(key);
  }

  @Property(seed = "2")
  void assignsHashToTaskWhoseRangeHasItsGroup(
      @ForAll long hash, @ForAll @IntRange(min = 1, max = KeyGroups.COUNT) int parallelism) {
    KeyGroupRange range =
        KeyGroups.getRange(KeyGroups.getOwnerIndex(hash, parallelism), parallelism);
    assertThat(range.containsGroup(KeyGroups.getKeyGroup(hash))).isTrue();
  }
}
