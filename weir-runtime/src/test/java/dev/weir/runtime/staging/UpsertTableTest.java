package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.spill.SpillFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class UpsertTableTest {
  private static final int VERSION_COUNT = 2000;
  private static final List<String> NAMES = List.of("", "AaAa", "BBBB", "é😀");
  private static final RowFormat<Row> FORMAT = RowFormat.forRecord(Row.class);
  private static final UpsertCodec<Row> CODEC = createCodec("name", "id", "is_active");

  /** Two ids whose keys have one hash, with the name "" and {@code isActive} false. */
  private static final List<Long> COLLIDING_IDS = findCollidingIds();

  record Row(long id, double version, String name, boolean isActive, String text) {
    List<?> getKey() {
      return List.of(id, name, isActive);
    }
  }

  @Property(seed = "1", tries = 100)
  void keepsTheLastRowOfEachKey(
      @ForAll @IntRange(max = VERSION_COUNT) int firstDeferredVersion, @ForAll long seed) {
    List<Row> rows = generateRows(new SplittableRandom(seed));
    UpsertTable table = new UpsertTable();
    for (Row row : rows) {
      if (row.version() < firstDeferredVersion) table.putRows(encodeRow(CODEC, row));
      else table.deferRows(encodeRow(CODEC, row));
    }
    assertLastRows(decodeRows(CODEC, table::drainRows), rows);
  }

  /** The table is large enough for its prefetch, and a batch may exceed a page. */
  @Property(seed = "1", tries = 20)
  void keepsTheLastRowOfEachKeyInBatches(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Row> rows = new ArrayList<>();
    UpsertTable table = new UpsertTable();
    int firstDeferredBatch = random.nextInt(21);
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      ByteArrayOutput batch = new ByteArrayOutput(0);
      for (int count = random.nextInt(1000); count > 0; count--) {
        String text = NAMES.get(random.nextInt(NAMES.size())).repeat(random.nextInt(3) * 24);
        rows.add(new Row(random.nextInt(5000), rows.size(), "", true, text));
        CODEC.encodeRow(CODEC.readRow(rows.getLast(), CODEC.createDecodedRow()), batch);
      }
      if (batchIndex < firstDeferredBatch) table.putRows(batch);
      else table.deferRows(batch);
    }
    assertLastRows(decodeRows(CODEC, table::drainRows), rows);
  }

  /** More than 256 runs need three passes. */
  @Property(seed = "1", tries = 50)
  void keepsTheLastRowOfEachKeyAcrossSpilledRuns(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Row> rows = generateRows(random);
    int meanRunLength = 1 << random.nextInt(10);
    try (SpillFixture fixture = new SpillFixture()) {
      UpsertRuns runs = new UpsertRuns(fixture.createStore(16 << 10), 1);
      UpsertTable table = new UpsertTable();
      for (Row row : rows) {
        if (row.version() < VERSION_COUNT / 2) table.putRows(encodeRow(CODEC, row));
        else table.deferRows(encodeRow(CODEC, row));
        if (random.nextInt(meanRunLength) > 0) continue;
        runs.spillTable(table);
        table = new UpsertTable();
      }
      runs.spillTable(table);
      assertLastRows(decodeRows(CODEC, runs::drainRows), rows);
    }
  }

  @Example
  void countsWideRowsAndFreesReplacedOnes() {
    UpsertTable table = new UpsertTable();
    for (int version = 0; version < VERSION_COUNT; version++) {
      Row row = new Row(version % 10, version, "", true, "x".repeat(10_000 + version));
      table.putRows(encodeRow(CODEC, row));
      if (version >= 10) assertThat(table.getByteCount()).isBetween(100_000L, 400_000L);
    }
  }

  @Example
  void keepsBothZerosAndOneNaN() {
    UpsertCodec<Row> codec = createCodec("version");
    UpsertTable table = new UpsertTable();
    double otherNaN = Double.longBitsToDouble(Double.doubleToRawLongBits(Double.NaN) + 1);
    long id = 0;
    for (double key : List.of(0.0, Double.NaN, -0.0, otherNaN))
      table.putRows(encodeRow(codec, new Row(id++, key, "", true, "")));
    assertThat(decodeRows(codec, table::drainRows))
        .containsExactlyInAnyOrder(
            new Row(0, 0.0, "", true, ""),
            new Row(2, -0.0, "", true, ""),
            new Row(3, Double.NaN, "", true, ""));
  }

  @Example
  void decodedSchemasOfOneStreamAreEqual() {
    assertThat(createCodec("id").getDecodedSchema())
        .isEqualTo(createCodec("id").getDecodedSchema());
  }

  private static List<Row> generateRows(SplittableRandom random) {
    int idCount = 1 + random.nextInt(300);
    List<Row> rows = new ArrayList<>();
    for (int version = 0; version < VERSION_COUNT; version++) {
      String text = "x".repeat(random.nextInt(200) == 0 ? 70_000 : random.nextInt(3) * 40);
      rows.add(
          random.nextInt(20) == 0
              ? new Row(COLLIDING_IDS.get(random.nextInt(2)), version, "", false, text)
              : new Row(
                  (long) random.nextInt(idCount) << 32,
                  version,
                  NAMES.get(random.nextInt(NAMES.size())),
                  random.nextBoolean(),
                  text));
    }
    return rows;
  }

  private static void assertLastRows(List<Row> actualRows, List<Row> emittedRows) {
    Map<List<?>, Row> expectedRows = new LinkedHashMap<>();
    emittedRows.forEach(row -> expectedRows.put(row.getKey(), row));
    actualRows.forEach(row -> assertThat(row).isEqualTo(expectedRows.remove(row.getKey())));
    assertThat(expectedRows).isEmpty();
  }

  private static List<Long> findCollidingIds() {
    Map<Integer, Long> idsByHash = new HashMap<>();
    for (long id = 1; ; id++) {
      byte[] bytes = encodeRow(CODEC, new Row(id, 0, "", false, "")).getArray();
      Long earlierId = idsByHash.put(UpsertCodec.hashKey(bytes, 0), id);
      if (earlierId != null) return List.of(earlierId, id);
    }
  }

  private static UpsertCodec<Row> createCodec(String... keyColumns) {
    return new UpsertCodec<>(
        new OutputSchema<>("rows", FORMAT, FORMAT.findColumns(List.of(keyColumns)), true));
  }

  private static ByteArrayOutput encodeRow(UpsertCodec<Row> codec, Row row) {
    ByteArrayOutput output = new ByteArrayOutput(0);
    codec.encodeRow(codec.readRow(row, codec.createDecodedRow()), output);
    return output;
  }

  private static List<Row> decodeRows(
      UpsertCodec<Row> codec, Consumer<ObjIntConsumer<byte[]>> rowSource) {
    List<Row> rows = new ArrayList<>();
    ColumnValues decoded = codec.createDecodedRow();
    rowSource.accept(
        (bytes, offset) ->
            rows.add(
                readColumns(
                    codec.getDecodedSchema().format().columns(),
                    codec.decodeRow(bytes, offset, decoded))));
    return rows;
  }

  private static <T> Row readColumns(List<Column<T>> columns, T row) {
    return new Row(
        ((Column.OfLong<T>) columns.get(0)).getter().applyAsLong(row),
        ((Column.OfDouble<T>) columns.get(1)).getter().applyAsDouble(row),
        ((Column.OfString<T>) columns.get(2)).getter().apply(row),
        ((Column.OfBoolean<T>) columns.get(3)).getter().test(row),
        ((Column.OfString<T>) columns.get(4)).getter().apply(row));
  }
}
