package dev.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.table.EntryKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Tests the search for old rows, which loses state if it misses one. */
class RowStampsTest {
  /** Rows of all sizes move and are removed, and their sequence numbers exceed a stamp's bits. */
  @Property(tries = 100, seed = "1")
  void findsEachOldRowOnce(@ForAll long seed) {
    Random random = new Random(seed);
    RowTable table = new RowTable(new MemoryBudget(64 << 20, 0).openAccount("job", 1));
    Map<Long, Integer> sequencesByKey = new HashMap<>();
    int minSequence = random.nextInt(1000);
    int sequenceCount = 1 + random.nextInt(150);
    EntryKey key = new EntryKey();
    for (int count = random.nextInt(5000); count > 0; count--) {
      key.setLongKeyHash(random.nextInt(2000) * 0x9E3779B97F4A7C15L);
      int row = table.findRow(key);
      int valueLength = random.nextInt(random.nextInt(500) == 0 ? 100_000 : 100);
      if (row == RowTable.NO_ROW || random.nextInt(3) == 0) {
        int sequence = minSequence + random.nextInt(sequenceCount);
        table.setSequence(
            row == RowTable.NO_ROW ? table.insertRow(key, valueLength) : row, sequence);
        sequencesByKey.put(key.getLong(0), sequence);
      } else if (random.nextBoolean()) {
        table.resizeValue(row, valueLength);
      } else {
        table.removeRow(row);
        sequencesByKey.remove(key.getLong(0));
      }
      if (random.nextInt(200) == 0) table.evictOldestPage(_ -> false);
    }
    int maxSequence = minSequence + random.nextInt(sequenceCount);

    Set<Long> foundKeys = findOldKeys(table, maxSequence);

    assertThat(sequencesByKey.keySet().containsAll(foundKeys)).isTrue();
    sequencesByKey.keySet().removeAll(foundKeys);
    assertThat(sequencesByKey.values()).allMatch(sequence -> sequence > maxSequence);
    table.closeTable();
  }

  @Example
  void visitsNoRecentRow() {
    RowTable table = new RowTable(new MemoryBudget(64 << 20, 0).openAccount("job", 1));
    EntryKey key = new EntryKey();
    for (int index = 0; index < 4000; index++) {
      key.setLongKeyHash(index * 0x9E3779B97F4A7C15L);
      table.setSequence(table.insertRow(key, 50), 120 + index % 40);
    }

    assertThat(findOldKeys(table, 129)).hasSize(1000);
    table.retireSequences(129);
    assertThat(findOldKeys(table, 131)).hasSize(200);
    table.closeTable();
  }

  private static Set<Long> findOldKeys(RowTable table, int maxSequence) {
    Set<Long> keys = new HashSet<>();
    EntryKey key = new EntryKey();
    for (int pageIndex : table.getArena().listPageIndexes()) {
      table.forEachOldRow(
          pageIndex,
          maxSequence,
          row -> {
            RowTable.readKey(table.getAddress(row), key);
            assertThat(keys.add(key.getLong(0))).isTrue();
          });
    }
    return keys;
  }
}
