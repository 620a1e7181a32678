package dev.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.table.EntryKey;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Tests a set through the marks of a table, whose rows move and whose pages are freed. */
class RowSetTest {
  @Property(tries = 60, seed = "1")
  void returnsEachMarkedRowOnceWhetherSparseOrDense(@ForAll long seed) {
    Random random = new Random(seed);
    RowTable table = new RowTable(new MemoryBudget(64 << 20, 0).openAccount("job", 1));
    int keyCount = 1 + random.nextInt(5000);
    EntryKey key = new EntryKey();
    for (int index = 0; index < keyCount; index++) table.insertRow(selectKey(key, index), 100);
    for (int round = 0; round < 8; round++) {
      Set<Long> expectedKeys = new HashSet<>();
      boolean freesPages = random.nextBoolean();
      for (int count = random.nextInt(1 << random.nextInt(14)); count > 0; count--) {
        int row = table.findRow(selectKey(key, random.nextInt(keyCount)));
        if (random.nextInt(4) == 0) {
          table.resizeValue(row, random.nextInt(400));
        } else {
          assertThat(table.setMarked(row)).isEqualTo(expectedKeys.add(key.getLong(0)));
        }
        if (freesPages && random.nextInt(200) == 0) table.evictOldestPage(_ -> false);
      }

      for (int row = table.takeMarkedRow(); row != RowTable.NO_ROW; row = table.takeMarkedRow()) {
        RowTable.readKey(table.getAddress(row), key);
        assertThat(expectedKeys.remove(key.getLong(0))).isTrue();
        if (freesPages && random.nextInt(200) == 0) table.evictOldestPage(_ -> false);
      }
      assertThat(expectedKeys).isEmpty();
    }
    table.closeTable();
  }

  private static EntryKey selectKey(EntryKey key, int index) {
    key.setLongKeyHash(index * 0x9E3779B97F4A7C15L);
    return key;
  }
}
