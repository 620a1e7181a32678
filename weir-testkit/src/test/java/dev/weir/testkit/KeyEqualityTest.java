package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.state.MapState;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts the records of similar keys in each part of the engine that compares keys. */
final class KeyEqualityTest {
  private static final int BATCH_COUNT = 20;
  private static final int RECORDS_PER_BATCH = 50;

  /**
   * @param keys are pairwise distinct
   * @param columnGetter returns a {@code Long}, {@code Double} or {@code String} that determines a
   *     key
   */
  record KeyType<K>(String name, Codec<K> codec, List<K> keys, Function<K, Object> columnGetter) {
    @Override
    public String toString() {
      return name;
    }
  }

  private record Pair(@Nullable String first, @Nullable String second) {}

  private record Nested(@Nullable List<@Nullable List<String>> lists) {}

  /** Its encoding, not its {@code equals}, defines the key. */
  private record CaseInsensitiveName(String text) {
    @Override
    public boolean equals(Object other) {
      return other instanceof CaseInsensitiveName name && name.text.equalsIgnoreCase(text);
    }

    @Override
    public int hashCode() {
      return text.toLowerCase(Locale.ROOT).hashCode();
    }
  }

  private record Wrapper(CaseInsensitiveName name) {}

  private record Count<K>(K key, long count) {}

  static Stream<KeyType<?>> listKeyTypes() {
    List<String> strings =
        List.of(
            "", "\0", "\0\0", "?", "\ufffd", "\ud83d", "\ud83c", "\ude00", "😀", "é", "e\u0301");
    return Stream.of(
        new KeyType<>("String", Codecs.STRING, strings, key -> key),
        new KeyType<>(
            "custom codec",
            Codecs.createCodec(
                "custom", (key, output) -> output.writeString(key), input -> input.readString()),
            strings,
            key -> key),
        new KeyType<>(
            "Long",
            Codecs.LONG,
            List.of(0L, -1L, 1L << 32, 1L, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1),
            key -> key),
        new KeyType<>(
            "Double",
            Codecs.forClass(Double.class),
            List.of(0.0, -0.0, Double.MIN_VALUE, Double.NaN, Double.POSITIVE_INFINITY),
            key -> key),
        new KeyType<>(
            "Float",
            Codecs.forClass(Float.class),
            List.of(0f, -0f, 0.1f, Math.nextUp(0.1f), Float.NaN),
            Float::doubleValue),
        new KeyType<>(
            "byte[]",
            Codecs.BYTES,
            IntStream.of(0, 1, 6, 7, 8, 15).mapToObj(byte[]::new).toList(),
            HexFormat.of()::formatHex),
        deriveKeyType(Character.class, '\0', '?', '\ud83d', '\ud83c'),
        deriveKeyType(DayOfWeek.class, DayOfWeek.values()),
        deriveKeyType(
            Instant.class,
            Instant.EPOCH,
            Instant.EPOCH.plusNanos(1),
            Instant.EPOCH.minusNanos(1),
            Instant.MAX),
        deriveKeyType(
            Pair.class,
            new Pair(null, ""),
            new Pair("", null),
            new Pair("", ""),
            new Pair("ab", ""),
            new Pair("a", "b"),
            new Pair("\ud83d", "\ude00"),
            new Pair("?", "?")),
        deriveKeyType(
            Nested.class,
            new Nested(null),
            new Nested(List.of()),
            new Nested(Collections.singletonList(null)),
            new Nested(List.of(List.of())),
            new Nested(List.of(List.of("a"), List.of("b"))),
            new Nested(List.of(List.of("a", "b")))),
        deriveKeyType(
            Wrapper.class,
            new Wrapper(new CaseInsensitiveName("a")),
            new Wrapper(new CaseInsensitiveName("A"))),
        deriveKeyType(
            CaseInsensitiveName.class, new CaseInsensitiveName("a"), new CaseInsensitiveName("A")));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listKeyTypes")
  <K> void countsEachKeySeparately(KeyType<K> type) {
    long seed = type.name().hashCode();
    Random random = new Random(seed);
    List<List<K>> batches =
        Stream.generate(
                () ->
                    random
                        .ints(RECORDS_PER_BATCH, 0, type.keys().size())
                        .mapToObj(type.keys()::get)
                        .toList())
            .limit(BATCH_COUNT)
            .toList();
    TestInput<List<K>> input = TestInput.fromRecords(batches);

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  DataStream<K> keys =
                      pipeline
                          .readSource("keys", connectors.getSource(input))
                          .flatMapRecords(batch -> batch);
                  addCounters(keys, type);
                  return pipeline;
                })
            .withFailures(seed)
            .runJob();

    Map<Object, Long> expectedCounts =
        batches.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(type.columnGetter(), Collectors.counting()));
    assertThat(expectedCounts).hasSameSizeAs(type.keys());
    for (String stream : List.of("value-state", "map-state", "window")) {
      Map<Object, Object> counts =
          result.getRows(stream).stream()
              .collect(Collectors.toMap(row -> row.get("key"), row -> row.get("count")));
      assertThat(counts).as(stream).isEqualTo(expectedCounts);
    }
  }

  private static <K> void addCounters(DataStream<K> keys, KeyType<K> type) {
    RowFormat<Count<K>> format = createCountFormat(type);
    keys.partitionByKey(key -> key, type.codec(), type.codec())
        .<Count<K>>applyFunction(
            "value-state",
            registry -> {
              ValueState<Long> countState = registry.declareValueState("count", Codecs.LONG);
              return (_, context) -> {
                long count = countState.getValueOrDefault(0L) + 1;
                countState.setValue(count);
                context.emitRecord(new Count<>(context.getKey(), count));
              };
            })
        .writeUpsertsByDerivedKey("value-state", format, "key");
    keys.partitionByLongKey(_ -> 0, type.codec())
        .<Count<K>>applyFunction(
            "map-state",
            registry -> {
              MapState<K, Long> counts =
                  registry.declareMapState("counts", type.codec(), Codecs.LONG);
              return (key, context) -> {
                Long previousCount = counts.getValue(key);
                long count = previousCount == null ? 1 : previousCount + 1;
                counts.putValue(key, count);
                context.emitRecord(new Count<>(key, count));
              };
            })
        .writeUpsertsByDerivedKey("map-state", format, "key");
    keys.windowByKey(key -> key, type.codec(), _ -> 0, Windows.ofTumbling(Duration.ofMinutes(1)))
        .aggregateRecords(
            "window", Aggregates.countRecords(), (key, _, count) -> new Count<K>(key, count))
        .discardLateRecords()
        .writeAppends("window", format);
  }

  private static <K> RowFormat<Count<K>> createCountFormat(KeyType<K> type) {
    RowFormat<Count<K>> format = new RowFormat<Count<K>>().withLong("count", Count::count);
    Function<Count<K>, Object> getter = row -> type.columnGetter().apply(row.key());
    return switch (type.columnGetter().apply(type.keys().getFirst())) {
      case Long _ -> format.withLong("key", row -> (Long) getter.apply(row));
      case Double _ -> format.withDouble("key", row -> (Double) getter.apply(row));
      default -> format.withString("key", row -> (String) getter.apply(row));
    };
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private static <K> KeyType<K> deriveKeyType(Class<K> type, K... keys) {
    return new KeyType<>(
        type.getSimpleName(), Codecs.forClass(type), Arrays.asList(keys), Object::toString);
  }
}
