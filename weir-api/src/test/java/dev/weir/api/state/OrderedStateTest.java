package dev.weir.api.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.OrderedState.Entry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OrderedStateTest {
  private final HeapStateRegistry registry = new HeapStateRegistry();

  static LongStream generateSeeds() {
    return LongStream.range(0, 36);
  }

  /** The seed selects the lengths, so that pages have from one entry to a hundred. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void behavesLikeATreeMap(long seed) {
    Random random = new Random(seed);
    String keyPrefix = "k".repeat(List.of(0, 90, 1500).get((int) seed % 3));
    int maxValueLength = List.of(1, 200, 2500).get((int) seed / 3 % 3);
    int keyCount = List.of(4, 60, 1000, 9000).get((int) seed / 9);
    OrderedState<String, String> state =
        registry.declareOrderedState("map", String.class, String.class);
    NavigableMap<String, String> expected = new TreeMap<>();
    for (int step = 0; step < 6000; step++) {
      int keyIndex = random.nextInt(keyCount);
      String key = keyPrefix + (10_000 + keyIndex);
      String fromKey = random.nextInt(50) == 0 ? null : key;
      String toKey =
          random.nextInt(50) == 0 ? null : keyPrefix + (9_998 + keyIndex + random.nextInt(60));
      boolean isGrowing = step / 1500 % 2 == 0;
      int operation = random.nextInt(100);
      if (operation < (isGrowing ? 80 : 25)) {
        String value = "v".repeat(random.nextInt(maxValueLength)) + step;
        state.putValue(key, value);
        expected.put(key, value);
      } else if (operation < 84) {
        String presentKey = expected.ceilingKey(key);
        String removedKey = presentKey == null || random.nextBoolean() ? key : presentKey;
        state.removeValue(removedKey);
        expected.remove(removedKey);
      } else if (operation < (isGrowing ? 84 : 87)) {
        state.removeRange(fromKey, toKey);
        selectRange(expected, fromKey, toKey).clear();
      } else {
        assertThat(state.getValue(key)).isEqualTo(expected.get(key));
        assertThat(state.getFloorEntry(key)).isEqualTo(convertEntry(expected.floorEntry(key)));
        assertThat(state.getCeilingEntry(key)).isEqualTo(convertEntry(expected.ceilingEntry(key)));
        assertThat(state.getFirstEntry()).isEqualTo(convertEntry(expected.firstEntry()));
        assertThat(state.getLastEntry()).isEqualTo(convertEntry(expected.lastEntry()));
        assertThat(state.isEmpty()).isEqualTo(expected.isEmpty());
        checkScans(state, expected, fromKey, toKey, 1 + random.nextInt(30));
      }
      if (step % 1500 == 1499) checkScans(state, expected, null, null, Integer.MAX_VALUE);
    }
    if (random.nextBoolean()) {
      state.removeRange(null, null);
    } else {
      expected.keySet().forEach(state::removeValue);
    }
    assertThat(registry.getValueCount()).isZero();
  }

  /** The batches are unsorted, repeat keys, and split pages on several levels at once. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void putsEntriesLikeSingleValues(long seed) {
    Random random = new Random(seed);
    String keyPrefix = "k".repeat(List.of(0, 90, 1500).get((int) seed % 3));
    int maxValueLength = List.of(1, 200, 2500).get((int) seed / 3 % 3);
    OrderedState<String, String> state =
        registry.declareOrderedState("map", String.class, String.class);
    NavigableMap<String, String> expected = new TreeMap<>();
    for (int step = 0; step < 20; step++) {
      int firstKey = 10_000 + random.nextInt(1000);
      int keyCount = 1 + random.nextInt(1000);
      List<Entry<String, String>> entries = new ArrayList<>();
      for (int count = random.nextInt(1 + random.nextInt(300)); count > 0; count--) {
        String key = keyPrefix + (firstKey + random.nextInt(keyCount));
        entries.add(new Entry<>(key, "v".repeat(random.nextInt(maxValueLength)) + count));
        expected.put(key, entries.getLast().value());
      }
      state.putEntries(entries);
      for (Entry<String, String> entry : entries)
        assertThat(state.getValue(entry.key())).isEqualTo(expected.get(entry.key()));
    }
    checkScans(state, expected, null, null, Integer.MAX_VALUE);
    state.removeRange(null, null);
    assertThat(registry.getValueCount()).isZero();
  }

  private static void checkScans(
      OrderedState<String, String> state,
      NavigableMap<String, String> expected,
      String fromKey,
      String toKey,
      int limit) {
    NavigableMap<String, String> range = selectRange(expected, fromKey, toKey);
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    OrderedState.Visitor<String, String> visitor =
        (key, value) -> entries.add(Map.entry(key, value)) && entries.size() < limit;
    state.scanRange(fromKey, toKey, visitor);
    assertThat(entries).isEqualTo(range.entrySet().stream().limit(limit).toList());
    entries.clear();
    state.scanRangeDescending(fromKey, toKey, visitor);
    assertThat(entries).isEqualTo(range.reversed().entrySet().stream().limit(limit).toList());
  }

  private static NavigableMap<String, String> selectRange(
      NavigableMap<String, String> map, String fromKey, String toKey) {
    if (fromKey != null && toKey != null && fromKey.compareTo(toKey) > 0) return new TreeMap<>();
    NavigableMap<String, String> tail = fromKey == null ? map : map.tailMap(fromKey, true);
    return toKey == null ? tail : tail.headMap(toKey, false);
  }

  private static <K, V> Entry<K, V> convertEntry(Map.Entry<K, V> entry) {
    return entry == null ? null : new Entry<>(entry.getKey(), entry.getValue());
  }

  private OrderedState<Long, Long> createFilledState(long entryCount) {
    OrderedState<Long, Long> state = registry.declareOrderedState("map", Long.class, Long.class);
    for (long key = 0; key < entryCount; key++) state.putValue(key, -key);
    return state;
  }

  @Test
  void keepsTheCostAndSizeOfAQueueConstant() {
    long length = 10_000;
    OrderedState<Long, Long> state = createFilledState(length);
    long filledBytes = registry.getStoredBytes();
    assertThat(filledBytes).isLessThan(length * 20);
    long maxAccessCount = 0;
    for (long key = 0; key < 5 * length; key++) {
      long startCount = registry.getAccessCount();
      state.putValue(key + length, -key - length);
      assertThat(state.getFirstEntry()).isEqualTo(new Entry<>(key, -key));
      state.removeValue(key);
      maxAccessCount = Math.max(maxAccessCount, registry.getAccessCount() - startCount);
    }
    assertThat(maxAccessCount).isLessThan(25);
    assertThat(registry.getStoredBytes()).isLessThan(filledBytes * 11 / 10);
  }

  @Test
  void shrinksToOneValueWithTwoEntries() {
    OrderedState<Long, Long> state = createFilledState(10_000);
    for (long key = 1; key < 9_999; key++) state.removeValue(key);
    assertThat(registry.getValueCount()).isOne();
    assertThat(registry.getStoredBytes()).isLessThan(40);
  }

  @Test
  void readsPagesOfTheFirstFormat() {
    Codec<String> hexCodec =
        Codecs.createCodec(
            "hex",
            (hex, output) -> output.writeBytes(HexFormat.of().parseHex(hex), 0, hex.length() / 2),
            _ -> "");
    registry.declareValueState("map", hexCodec).setValue("01020207" + "000101" + "01018002");
    MapState<Long, String> pages = registry.declareMapState("map.pages", Codecs.LONG, hexCodec);
    pages.putValue(1L, "000108" + "0402" + "7fffffff" + "0161");
    pages.putValue(2L, "000108" + "0402" + "80000005" + "0162");
    OrderedState<Integer, String> state =
        registry.declareOrderedState("map", Integer.class, String.class);
    assertThat(state.getFloorEntry(4)).isEqualTo(new Entry<>(-1, "a"));
    assertThat(state.getValue(5)).isEqualTo("b");
  }

  @Test
  void storesNothingAfterClearEntries() {
    OrderedState<Long, Long> state = createFilledState(10_000);
    state.clearEntries();
    assertThat(state.isEmpty()).isTrue();
    assertThat(registry.getValueCount()).isZero();
  }

  @Test
  void permitsReadsButNoChangesDuringAScan() {
    OrderedState<Long, Long> state = createFilledState(500);
    List<Long> values = new ArrayList<>();
    state.scanRange(100L, 300L, (key, _) -> values.add(state.getValue(key + 200)));
    assertThat(values).isEqualTo(LongStream.range(300, 500).map(key -> -key).boxed().toList());
    List<Runnable> changes =
        List.of(
            () -> state.putValue(1L, 1L),
            () -> state.removeValue(1L),
            () -> state.removeRange(null, null),
            state::clearEntries);
    for (Runnable change : changes) {
      OrderedState.Visitor<Long, Long> visitor =
          (_, _) -> {
            change.run();
            return true;
          };
      assertThatThrownBy(() -> state.scanRange(null, null, visitor))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("changes the state map");
    }
    assertThat(state.getValue(1L)).isEqualTo(-1);
  }
}
