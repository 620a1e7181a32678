package dev.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.table.EntryKey;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowSorterTest {
  /** The largest tables exceed the sorter's buffer, and the keys share prefixes of any length. */
  @Property(tries = 40, seed = "1")
  void sortsKeysAsUnsignedBytes(@ForAll long seed) {
    Random random = new Random(seed);
    RowTable table = new RowTable(new MemoryBudget(64 << 20, 0).openAccount("job", 1));
    TreeSet<byte[]> expectedKeys = new TreeSet<>(Arrays::compareUnsigned);
    EntryKey key = new EntryKey();
    int prefixLength = random.nextInt(9);
    for (int count = 150_000 >> random.nextInt(12); count > 0; count--) {
      byte[] bytes = new byte[8 + random.nextInt(5)];
      random.nextBytes(bytes);
      Arrays.fill(bytes, 0, prefixLength, (byte) (random.nextInt(3) * 100));
      key.setBytes(bytes, 0, bytes.length);
      if (expectedKeys.add(bytes)) table.setDirty(table.insertRow(key, 0));
    }

    try (RowSorter sorter = new RowSorter(table.getArena())) {
      assertThat(sorter.getRowCount()).isEqualTo(expectedKeys.size());
      for (int index = 0; index < sorter.getRowCount(); index++) {
        RowTable.readKey(sorter.getAddress(index), key);
        assertThat(Arrays.equals(key.toByteArray(), expectedKeys.pollFirst())).isTrue();
      }
    }
    table.closeTable();
  }
}
