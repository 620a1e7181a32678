package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.EVENTS;
import static dev.weir.iceberg.TestOutput.FORMAT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.iceberg.TestOutput.Row;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Types, partitions and schema changes, in a warehouse directory. */
class TableContentTest {
  record Invoice(
      long id,
      double ratio,
      boolean paid,
      String name,
      Instant time,
      LocalDate day,
      UUID uuid,
      BigDecimal amount,
      List<Long> items) {}

  record Usage(long meter, long start, String text) {}

  record Account(LocalDate day, String owner, @Nullable Long credit, @Nullable LocalDate paid) {}

  private static final OutputSchema<Account> ACCOUNTS =
      OutputSchema.forUpserts(
          "accounts",
          RowFormat.forRecord(Account.class).withDeletes(account -> account.owner() == null),
          List.of("day"));
  private static final long DAY_MILLIS = 86_400_000;
  private static final RowFormat<Usage> USAGE_FORMAT = RowFormat.forRecord(Usage.class);
  private static final OutputSchema<Usage> USAGE =
      new OutputSchema<>("usage", USAGE_FORMAT, List.of(), false);
  private static final OutputSchema<Invoice> INVOICES =
      new OutputSchema<>("invoices", RowFormat.forRecord(Invoice.class), List.of(), false);
  private static final List<Invoice> INVOICE_ROWS =
      List.of(
          new Invoice(
              Long.MIN_VALUE,
              Double.NaN,
              true,
              "é\0😀",
              Instant.parse("1969-12-31T23:59:59.999999Z"),
              LocalDate.of(1, 1, 1),
              new UUID(-1, 2),
              new BigDecimal("1.50"),
              List.of(1L, 2L)),
          new Invoice(
              7,
              -0.5,
              false,
              "",
              Instant.parse("2027-01-31T08:00:00Z"),
              LocalDate.of(2027, 1, 31),
              new UUID(0, 1),
              BigDecimal.ZERO,
              List.of()));
  private static final List<String> INVOICE_TEXTS =
      List.of(
          "-9223372036854775808|nan|True|é\0😀|1969-12-31 23:59:59.999999+00:00|0001-01-01|ffffffff-ffff-ffff-0000-000000000002|1.50|[1,2]",
          "7|-0.5|False||2027-01-31 08:00:00+00:00|2027-01-31|00000000-0000-0000-0000-000000000001|0|[]");

  private static CatalogDatabase database;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    database = new CatalogDatabase(directory, directory.resolve("warehouse").toString(), Map.of());
  }

  @AfterAll
  static void stopServers() throws IOException {
    database.close();
  }

  @Test
  void javaPlannerAppliesDeletesOfUuidKeys() throws IOException {
    OutputSchema<Invoice> stream =
        OutputSchema.forUpserts("invoices", RowFormat.forRecord(Invoice.class), List.of("uuid"));
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(List.of(stream));
      output.publishRows(1, stream, INVOICE_ROWS);
      output.publishRows(2, stream, INVOICE_ROWS);
      try (var tasks = output.loadTable("invoices").newScan().planFiles()) {
        assertThat(tasks).anyMatch(task -> !task.deletes().isEmpty());
      }
    }
  }

  @Test
  void writesEachType() throws IOException {
    try (TestOutput output = database.createOutput("&partition=invoices.time")) {
      output.prepareStreams(List.of(INVOICES));
      output.publishRows(1, INVOICES, INVOICE_ROWS);
      assertThat(output.queryTable("list_types", "invoices", ""))
          .containsExactly(
              "id long",
              "ratio double",
              "paid boolean",
              "name string",
              "time timestamptz",
              "day date",
              "uuid uuid",
              "amount string",
              "items string",
              "weir_checkpoint long");
      assertThat(output.readRows("invoices"))
          .containsExactlyInAnyOrder(INVOICE_TEXTS.get(0) + "|1", INVOICE_TEXTS.get(1) + "|1");
      assertThat(output.queryTable("count_rows_by_file", "invoices", "id > 0"))
          .containsExactly("1");
      assertThat(output.queryTable("read_rows", "invoices", "time < '1970-01-01T00:00:00+00:00'"))
          .containsExactly(INVOICE_TEXTS.get(0) + "|1");
    }
  }

  @Test
  void publishesPartitionsOfNonFiniteNumbers() throws IOException {
    OutputSchema<Double> stream =
        new OutputSchema<>(
            "ratios",
            new RowFormat<Double>().withDouble("ratio", ratio -> ratio),
            List.of(),
            false);
    List<Double> ratios = List.of(Double.NaN, Double.NEGATIVE_INFINITY, -0.0, 1.0);
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(List.of(stream));
      output.loadTable("ratios").updateSpec().addField("ratio").commit();
      output.publishRows(1, stream, ratios);
      try (var tasks = output.loadTable("ratios").newScan().planFiles()) {
        assertThat(tasks)
            .map(task -> task.file().partition().get(0, Double.class))
            .containsExactlyInAnyOrderElementsOf(ratios);
      }
    }
  }

  @Test
  void writesEachTypeToParquetDirectory(@TempDir Path directory) throws IOException {
    Path file =
        publishToDirectory("parquet://", directory, INVOICES, INVOICE_ROWS)
            .resolve("part-0000.parquet");
    assertThat(database.reader.sendRequest("read_parquet", file.toString(), ""))
        .containsExactly(
            "int64|double|bool|string|timestamp[us, tz=UTC]|date32[day]|extension<arrow.uuid>|string|string",
            INVOICE_TEXTS.get(0),
            INVOICE_TEXTS.get(1));
  }

  @Test
  void writesOneFileForEachOfManyInterleavedDays() throws IOException {
    try (TestOutput output = database.createOutput("&partition=usage.start")) {
      output.prepareStreams(List.of(USAGE));
      output.publishRows(
          1,
          USAGE,
          LongStream.range(0, 20_000)
              .mapToObj(id -> new Usage(id, id % 20 * DAY_MILLIS + id, ""))
              .toList());
      assertThat(output.queryTable("count_rows_by_file", "usage", "true"))
          .hasSize(20)
          .containsOnly("1000");
      String filter =
          "start >= '1970-01-08T00:00:00+00:00' and start < '1970-01-08T00:00:00.030000+00:00'";
      assertThat(output.queryTable("count_rows_by_file", "usage", filter)).hasSize(1);
      assertThat(output.queryTable("read_rows", "usage", filter))
          .containsExactly(
              "7|1970-01-08 00:00:00.007000+00:00||1", "27|1970-01-08 00:00:00.027000+00:00||1");
    }
  }

  /** The rows exceed a row group, a file and the buffer of the partitions that are not open. */
  @Test
  void keepsAllRowsOfLargeShard() throws IOException {
    Random random = new Random(1);
    byte[] bytes = new byte[3000];
    List<Usage> rows =
        LongStream.range(0, 16_000)
            .mapToObj(
                id -> {
                  random.nextBytes(bytes);
                  long day = id % 2 == 0 ? 0 : id % 18;
                  return new Usage(id, day * DAY_MILLIS, Base64.getEncoder().encodeToString(bytes));
                })
            .toList();
    try (TestOutput output = database.createOutput("&partition=usage.start")) {
      output.prepareStreams(List.of(USAGE));
      output
          .loadTable("usage")
          .updateProperties()
          .set("write.target-file-size-bytes", "1000000")
          .commit();
      output.publishRows(1, USAGE, rows);
      List<String> rowCounts = output.queryTable("count_rows_by_file", "usage", "true");
      assertThat(rowCounts).hasSizeBetween(11, 25);
      assertThat(rowCounts)
          .as("one file for each odd day")
          .filteredOn(count -> count.matches("88[89]"))
          .hasSize(9);
      assertThat(rowCounts.stream().mapToLong(Long::parseLong).sum()).isEqualTo(rows.size());
      assertThat(output.queryTable("read_rows", "usage", "meter in (0, 3, 15998, 15999)"))
          .extracting(row -> row.split("\\|", -1)[2])
          .containsExactlyInAnyOrder(
              rows.get(0).text(),
              rows.get(3).text(),
              rows.get(15998).text(),
              rows.get(15999).text());
    }
  }

  @Test
  void upsertsWithinPartitions() throws IOException {
    OutputSchema<Usage> stream =
        new OutputSchema<>(
            "usage", USAGE_FORMAT, USAGE_FORMAT.findColumns(List.of("meter", "start")), true);
    try (TestOutput output = database.createOutput("&partition=usage.start")) {
      output.prepareStreams(List.of(stream));
      output.publishRows(
          1,
          stream,
          LongStream.range(0, 4).mapToObj(day -> new Usage(1, day * DAY_MILLIS, "old")).toList());
      output.publishRows(
          2,
          stream,
          LongStream.range(1, 4).mapToObj(day -> new Usage(1, day * DAY_MILLIS, "new")).toList());
      assertThat(output.readRows("usage"))
          .containsExactlyInAnyOrder(
              "1|1970-01-01 00:00:00+00:00|old|1", "1|1970-01-02 00:00:00+00:00|new|2",
              "1|1970-01-03 00:00:00+00:00|new|2", "1|1970-01-04 00:00:00+00:00|new|2");
      output.loadTable("usage").updateSpec().addField(Expressions.bucket("meter", 4)).commit();
      assertThatThrownBy(() -> output.openSession(2))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("must never have changed");
    }
  }

  @Test
  void storesNullsAndDeletesKeysInOpenAndBufferedPartitions() throws IOException {
    try (TestOutput output = database.createOutput("&partition=accounts.day")) {
      output.prepareStreams(List.of(ACCOUNTS));
      output.publishRows(1, ACCOUNTS, List.of(createDelete(9)));
      output.publishRows(
          2,
          ACCOUNTS,
          List.of(
              createUpsert(0, null),
              createUpsert(1, 0L),
              createUpsert(2, null),
              createUpsert(3, 0L),
              createDelete(4)));
      assertThat(output.readRows("accounts")).hasSize(4).contains("1970-01-01|a|None|None|2");
      output.publishRows(
          3, ACCOUNTS, List.of(createDelete(0), createUpsert(1, null), createDelete(2)));
      output.publishRows(4, ACCOUNTS, List.of(createUpsert(2, 7L)));
      assertThat(output.readRows("accounts"))
          .containsExactlyInAnyOrder(
              "1970-01-02|a|None|None|3",
              "1970-01-03|a|7|1970-01-08|4",
              "1970-01-04|a|0|1970-01-01|2");
    }
  }

  @Test
  void marksNullsAndDeletesInDirectories(@TempDir Path directory) throws IOException {
    List<Account> rows = List.of(createUpsert(0, null), createDelete(1), createUpsert(2, 0L));
    Path file =
        publishToDirectory("parquet://", directory.resolve("parquet"), ACCOUNTS, rows)
            .resolve("part-0000.parquet");
    assertThat(database.reader.sendRequest("read_parquet", file.toString(), ""))
        .containsExactly(
            "date32[day]|string|int64|date32[day]|bool",
            "1970-01-01|a|None|None|False",
            "1970-01-02|None|None|None|True",
            "1970-01-03|a|0|1970-01-01|False");
    assertThat(
            publishToDirectory("", directory.resolve("json"), ACCOUNTS, rows)
                .resolve("part-0000.jsonl"))
        .hasContent(
            """
            {"day":"1970-01-01","owner":"a","credit":null,"paid":null}
            {"day":"1970-01-02","weir_deleted":true}
            {"day":"1970-01-03","owner":"a","credit":0,"paid":"1970-01-01"}
            """);
  }

  private static Account createUpsert(long day, @Nullable Long credit) {
    return new Account(
        LocalDate.ofEpochDay(day),
        "a",
        credit,
        credit == null ? null : LocalDate.ofEpochDay(credit));
  }

  private static Account createDelete(long day) {
    return new Account(LocalDate.ofEpochDay(day), null, null, null);
  }

  /** Returns the directory of the stream's files. */
  private static <T> Path publishToDirectory(
      String scheme, Path directory, OutputSchema<T> stream, List<T> rows) throws IOException {
    Sink sink =
        Connectors.createSink(new JobArguments(Map.of("output", scheme + directory)), "output");
    sink.prepareStreams(List.of(stream), 1);
    Shard shard = new Shard(stream.name(), 0);
    try (SinkSession session =
        sink.openSession(new TestOutput.Context("job", 1, List.of(stream)))) {
      SinkTransaction transaction =
          session.beginTransaction(TestOutput.createCommit(1), Map.of(shard, (long) rows.size()));
      transaction.writeShard(shard, TestOutput.encodeRows(sink, stream, rows));
      transaction.commitTransaction();
    }
    return directory.resolve("checkpoint-000000000001").resolve(stream.name());
  }

  @Test
  void followsAddedAndRemovedColumnsAndPartitionFields() throws IOException {
    OutputSchema<Row> changed =
        new OutputSchema<>(
            "events",
            new RowFormat<Row>().withLong("a.b", row -> -row.id()).withLong("id", Row::id),
            List.of(),
            false);
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(List.of(EVENTS));
      output.publishRows(1, EVENTS, List.of(new Row(1, "a")));
      output
          .loadTable("events")
          .updateSpec()
          .addField(Expressions.bucket("id", 64))
          .addField("text")
          .commit();
      output.prepareStreams(List.of(changed));
      output.publishRows(2, changed, List.of(new Row(2, "b"), new Row(3, "c")));
      assertThat(output.readRows("events"))
          .containsExactlyInAnyOrder("1|a|1|None", "2|None|2|-2", "3|None|2|-3");
      assertThat(output.queryTable("read_rows", "events", "id = 3")).containsExactly("3|None|2|-3");
    }
  }

  @Test
  void refusesChangedTypeKeyAndPartitioning() throws IOException {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(List.of(EVENTS));
      OutputSchema<Row> retyped =
          new OutputSchema<>(
              "events", new RowFormat<Row>().withString("id", Row::text), List.of(), false);
      assertThatThrownBy(() -> output.prepareStreams(List.of(retyped)))
          .hasMessageContaining("needs the column id of the type string, but has the type long");
      OutputSchema<Row> keyed =
          new OutputSchema<>("events", FORMAT, FORMAT.findColumns(List.of("id")), true);
      assertThatThrownBy(() -> output.prepareStreams(List.of(keyed)))
          .hasMessageContaining("has the upsert key [], but its stream has [id]");
    }
    Map.of(
            "usage.text",
            "expected an Instant",
            "usage.end",
            "No column end",
            "other.start",
            "names the streams [other]")
        .forEach(
            (partition, message) ->
                assertThatThrownBy(
                        () -> {
                          try (TestOutput output =
                              database.createOutput("&partition=" + partition)) {
                            output.prepareStreams(List.of(USAGE));
                          }
                        })
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContaining(message));
  }

  @Test
  void haltsOnUnstorableValueWhenItIsStaged() throws IOException {
    try (TestOutput output = database.createOutput("&partition=usage.start")) {
      assertThatThrownBy(
              () -> output.sink.createEncoder(USAGE, 1).appendRow(new Usage(1, Long.MAX_VALUE, "")))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("column start: it is out of range");
      assertThatThrownBy(
              () -> output.sink.createEncoder(USAGE, 1).appendRow(new Usage(1, 0, "a\ud800")))
          .hasMessageContaining("column text: it has an unpaired surrogate");
      OutputSchema<Instant> times =
          new OutputSchema<>(
              "times",
              new RowFormat<Instant>().withInstant("time", time -> time),
              List.of(),
              false);
      assertThatThrownBy(
              () -> output.sink.createEncoder(times, 1).appendRow(Instant.ofEpochSecond(0, 1)))
          .hasMessageContaining("round it to microseconds");
      assertThatThrownBy(() -> output.sink.createEncoder(times, 1).appendRow(Instant.MIN))
          .hasMessageContaining("out of range");
    }
  }
}
