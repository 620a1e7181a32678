package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Column;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class UpsertTableTest {
  /** These strings have one hash code. */
  private static final List<String> COLLIDING_NAMES = List.of("AaAa", "AaBB", "BBAa", "BBBB");

  private record Row(long id, String name, boolean isActive, int version) {}

  @Property(seed = "1", tries = 100)
  void keepsTheLastRowOfEachKeyInOrderOfFirstAppearance(
      @ForAll @IntRange(max = 2000) int firstDeferredVersion, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    UpsertTable<Row> table =
        new UpsertTable<>(
            List.of(
                new Column.OfLong<Row>("id", Row::id),
                new Column.OfString<Row>("name", Row::name),
                new Column.OfBoolean<Row>("active", Row::isActive)));
    Map<List<?>, Row> expectedRows = new LinkedHashMap<>();
    int idCount = 1 + random.nextInt(300);
    for (int version = 0; version < 2000; version++) {
      Row row =
          new Row(
              (long) random.nextInt(idCount) << 32,
              COLLIDING_NAMES.get(random.nextInt(COLLIDING_NAMES.size())),
              random.nextBoolean(),
              version);
      boolean isNew = expectedRows.put(List.of(row.id(), row.name(), row.isActive()), row) == null;
      if (version < firstDeferredVersion) {
        assertThat(table.putRow(row)).isEqualTo(isNew);
      } else {
        table.deferRow(row);
      }
    }
    assertThat(table.mergeRows()).isEqualTo(List.copyOf(expectedRows.values()));
  }

  @Example
  void bothZerosAreOneKeyAndSoIsNaN() {
    UpsertTable<Double> table =
        new UpsertTable<>(List.of(new Column.OfDouble<Double>("value", value -> value)));
    List.of(0.0, Double.NaN, -0.0, Double.NaN).forEach(table::putRow);
    assertThat(table.mergeRows()).containsExactly(-0.0, Double.NaN);
  }
}
