package dev.weir.connectors.postgres;

import static dev.weir.connectors.Account.createDelete;
import static dev.weir.connectors.Account.createUpsert;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecord;
import dev.weir.connectors.Account;
import dev.weir.connectors.Invoice;
import dev.weir.connectors.SinkFixtures.Context;
import dev.weir.connectors.text.JsonRecordDecoder;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that each value is stored exactly, or halts the job before it is staged. */
@Timeout(value = 2, unit = TimeUnit.MINUTES)
@ParameterizedClass(name = "writers={0}")
@ValueSource(ints = {1, 4})
class PostgresValuesTest {
  private record Text(String key, String value) {}

  private record Event(Instant time, String label, boolean isValid, long id) {}

  private record EventWithTextTime(String time, String label, boolean isValid, long id) {}

  private record Ratio(double key, double value) {}

  private static final OutputSchema<Text> TEXTS = createStream(Text.class, "key");
  private static final OutputSchema<Event> EVENTS = createStream(Event.class, "time");
  private static final OutputSchema<Ratio> RATIOS = createStream(Ratio.class, "key");
  private static final Instant MIN_TIME = Instant.parse("-4713-11-24T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("+294276-12-31T23:59:59.999999Z");

  private static PostgresServer server;
  private static int schemaCount;

  @Parameter int writerCount;

  private PostgresLocation location;
  private Sink sink;
  private long checkpoint;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.start(Map.of("timezone", "Asia/Kolkata"));
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @BeforeEach
  void createSchema() throws SQLException {
    location =
        PostgresLocation.parseLocation(
            "postgresql://%s@127.0.0.1:%d/postgres?schema=test%d&writers=%d"
                .formatted(server.getUser(), server.getPort(), schemaCount++, writerCount));
    sink = new PostgresSink(location, server.getPassword());
    executeStatement("CREATE SCHEMA " + location.schema());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTimesExactlyAndInOrder(boolean isUpsert) throws Exception {
    Random random = new Random(1);
    Instant second = Instant.parse("2027-01-04T16:00:00Z");
    List<Instant> times =
        Stream.concat(
                Stream.of(
                    MIN_TIME, MAX_TIME, second, second.plusMillis(500), second.plusSeconds(1)),
                random
                    .longs(2000)
                    .map(micros -> micros >> (6 + random.nextInt(50)))
                    .mapToObj(micros -> Instant.EPOCH.plus(micros, ChronoUnit.MICROS)))
            .distinct()
            .sorted()
            .toList();
    List<Event> events = new ArrayList<>();
    for (Instant time : times) events.add(new Event(time, "é", true, events.size()));

    publishRows(isUpsert ? EVENTS : createStream(Event.class), events.reversed());

    assertThat(queryValues("SELECT id FROM rows WHERE label = 'é' AND is_valid ORDER BY time"))
        .isEqualTo(events.stream().map(event -> Long.toString(event.id())).toList());
    assertThat(queryValues("SELECT DISTINCT pg_typeof(time) FROM rows"))
        .containsExactly("timestamp with time zone");
    // The difference to the whole second avoids extract(epoch), which rounds large values.
    assertThat(
            queryValues(
                """
                SELECT extract(epoch FROM date_trunc('second', time, 'UTC'))::bigint || ' '
                  || extract(microseconds FROM time)::bigint % 1000000 * 1000 FROM rows ORDER BY id
                """))
        .isEqualTo(
            times.stream().map(time -> time.getEpochSecond() + " " + time.getNano()).toList());
  }

  @Test
  void storesNullsAndAppliesEachKeysLastDelete() throws Exception {
    OutputSchema<Account> stream = Account.createStream("region", "id");
    publishRows(
        stream,
        List.of(
            createUpsert(1, 5L), createUpsert(2, 5L), createUpsert(3, 5L), createUpsert(4, 5L)));
    publishRows(
        stream,
        List.of(
            createUpsert(1, null),
            createUpsert(2, 6L),
            createDelete(2),
            createDelete(3),
            createUpsert(3, 0L),
            createDelete(9)));

    assertThat(
            queryValues(
                "SELECT concat_ws(' ', id, credit, extract(epoch FROM paid)::int) FROM rows ORDER BY id"))
        .containsExactly("1", "3 0 0", "4 5 5");
  }

  @Test
  void refusesRequiredColumnForNullsAndTriggerThatKeepsDeletedRow() throws Exception {
    OutputSchema<Account> stream = Account.createStream("id");
    publishRows(stream, List.of(createUpsert(1, 5L)));
    executeStatement("ALTER TABLE rows ALTER credit SET NOT NULL");
    assertThatThrownBy(() -> sink.prepareStreams(List.of(stream), 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageEndingWith("ALTER \"credit\" DROP NOT NULL");

    executeStatement("ALTER TABLE rows ALTER credit DROP NOT NULL");
    executeStatement(
        "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
    executeStatement(
        "CREATE TRIGGER keep BEFORE DELETE ON rows FOR EACH ROW EXECUTE FUNCTION skip()");
    if (writerCount > 1) {
      assertThatThrownBy(() -> sink.prepareStreams(List.of(stream), 1))
          .hasMessageContaining("has the trigger keep");
      return;
    }
    publishRows(stream, List.of(createUpsert(2, null), createDelete(3)));
    assertThatThrownBy(() -> publishRows(stream, List.of(createDelete(1))))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("the deleted key (1) has a row");
  }

  /** The previous release staged and stored an {@code Instant} exactly like its text. */
  @Test
  void continuesTextTimeColumnAfterTheNamedConversion() throws Exception {
    assumeThat(writerCount).as("that release had one writer").isEqualTo(1);
    OutputSchema<EventWithTextTime> oldStream = createStream(EventWithTextTime.class, "time");
    publishRows(oldStream, List.of(new EventWithTextTime("2027-01-04T16:00:00Z", "old", true, 1)));
    ChunkIterator stagedChunks =
        encodeRows(
            sink,
            oldStream,
            2,
            List.of(
                new EventWithTextTime("2027-01-04T16:00:00Z", "updated", true, 1),
                new EventWithTextTime("2027-01-04T16:00:00.500Z", "staged", true, 2)));
    String conversion =
        "ALTER TABLE \"%s\".\"rows\" ALTER \"time\" TYPE timestamptz USING \"time\"::timestamptz"
            .formatted(location.schema());

    assertThatThrownBy(() -> openSession(EVENTS))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(conversion);
    executeStatement(conversion);
    publishChunks(EVENTS, stagedChunks, 2);

    assertThat(queryValues("SELECT label FROM rows ORDER BY time"))
        .containsExactly("updated", "staged");
  }

  @Test
  void haltsOnStagedTextThatIsNoExactTime() throws Exception {
    sink.prepareStreams(List.of(EVENTS), 1);
    for (String text : List.of("2027-01-04T16:00:00.000000001Z", "noon")) {
      List<EventWithTextTime> rows = List.of(new EventWithTextTime(text, "", true, 1));
      ChunkIterator chunks = encodeRows(sink, createStream(EventWithTextTime.class), 1, rows);
      checkpoint = 0;
      assertThatThrownBy(() -> publishChunks(EVENTS, chunks, 1))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContainingAll("stream rows", "column time", text);
    }
  }

  @Test
  void haltsOnTimeThatTheServerWouldRoundOrRefuse() {
    for (Instant time :
        List.of(
            Instant.EPOCH.plusNanos(1),
            MIN_TIME.minusNanos(1000),
            MAX_TIME.plusNanos(1000),
            Instant.MIN)) {
      assertEncodingHalts(EVENTS, new Event(time, "", true, 1), "time", time.toString());
    }
  }

  @Test
  void haltsOnTextThatTheServerCannotStore() {
    assertEncodingHalts(TEXTS, new Text("key", "a\0b"), "value", "a\\u0000b");
    assertEncodingHalts(TEXTS, new Text("a\ud83d", ""), "key", "a\\ud83d");
    assertEncodingHalts(TEXTS, new Text("key", "\ude00😀"), "value", "\\ude00😀");
    assertEncodingHalts(TEXTS, new Text("é".repeat(1089), ""), "key", "éééé");
  }

  @Test
  void storesLongestKeyExactly() throws Exception {
    int[] codePoints = new Random(1).ints(2176 / 4 - 1, 0x20000, 0x2a000).toArray();
    Text row = new Text(new String(codePoints, 0, codePoints.length), "abcd");
    publishRows(createStream(Text.class, "key", "value"), List.of(row));
    assertThat(queryValues("SELECT key FROM rows")).containsExactly(row.key());
  }

  @Test
  void storesDetailOfAnyInvalidRecord() throws Exception {
    publishRows(createStream(InvalidRecord.class), List.of(new InvalidRecord(0, 1, "\0😀\ud83d")));
    assertThat(queryValues("SELECT detail FROM rows")).containsExactly("\\u0000😀\\ud83d");
  }

  @Test
  void storesNegativeZeroExceptInKey() throws Exception {
    publishRows(RATIOS, List.of(new Ratio(0.0, -0.0), new Ratio(Double.NaN, Double.MIN_VALUE)));
    assertThat(queryValues("SELECT key || ' ' || value FROM rows ORDER BY key"))
        .containsExactly("0 -0", "NaN 5e-324");
    assertEncodingHalts(RATIOS, new Ratio(-0.0, 1), "key", "-0.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "time | timestamptz(3)",
        "time | timestamp",
        "label | varchar(3)",
        "label | char(8)",
        "id | numeric(5, -2)",
        "id | real"
      })
  void refusesColumnThatWouldAlterValues(String column, String type) throws Exception {
    sink.prepareStreams(List.of(EVENTS), 1);
    executeStatement(
        "ALTER TABLE rows ALTER %1$s TYPE %2$s USING %1$s::%2$s".formatted(column, type));
    assertThatThrownBy(() -> openSession(EVENTS))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("lacks the column \"%s\"", column);
  }

  @Test
  void refusesKeyCollationThatMergesKeys() throws Exception {
    sink.prepareStreams(List.of(TEXTS), 1);
    executeStatement(
        """
        CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        ALTER TABLE rows ALTER key TYPE text COLLATE ignore_case
        """);
    assertThatThrownBy(() -> openSession(TEXTS))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("key", "nondeterministic collation ignore_case");
    executeStatement("ALTER TABLE rows ALTER key TYPE text COLLATE \"und-x-icu\"");
    publishRows(TEXTS, List.of(new Text("é", ""), new Text("e\u0301", ""), new Text("É", "")));
    assertThat(queryValues("SELECT key FROM rows")).hasSize(3);
  }

  /** {@code bpchar_ops} ignores trailing spaces. */
  @Test
  void neverMergesKeysThroughAnotherUniqueIndex() throws Exception {
    publishRows(TEXTS, List.of(new Text("a", "first")));
    executeStatement("CREATE UNIQUE INDEX padded_key ON rows (key bpchar_ops)");
    assertThatThrownBy(() -> publishRows(TEXTS, List.of(new Text("a ", "second"))))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("padded_key");
    assertThat(queryValues("SELECT value FROM rows")).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesDecimalsDatesUuidsAndNestedValuesInNativeColumns(boolean isUpsert) throws Exception {
    List<Invoice> invoices = Invoice.generateInvoices(/* seed= */ 2, 500);

    publishRows(
        isUpsert ? createStream(Invoice.class, "id", "due_date") : createStream(Invoice.class),
        invoices);

    assertThat(
            queryValues(
                "SELECT DISTINCT concat_ws(' ', pg_typeof(id), pg_typeof(due_date), pg_typeof(total), pg_typeof(first_line), pg_typeof(counts), pg_typeof(taxes)) FROM rows"))
        .containsExactly("uuid date numeric jsonb jsonb jsonb");
    // The server spells a year before 1 or after 9999 in its own way.
    assertThat(queryValues("SELECT id || ' ' || (due_date - '1970-01-01') FROM rows"))
        .containsExactlyInAnyOrderElementsOf(
            invoices.stream()
                .map(invoice -> invoice.id() + " " + invoice.dueDate().toEpochDay())
                .toList());
    record Stored(
        UUID id,
        BigDecimal total,
        Invoice.Line firstLine,
        List<Invoice.Line> lines,
        List<Long> counts,
        Map<String, BigDecimal> taxes) {}
    JsonRecordDecoder<Stored> decoder =
        new JsonRecordDecoder<>(InputFormat.forRecord(Stored.class));
    List<Stored> storedRows = new ArrayList<>();
    for (String json : queryValues("SELECT to_jsonb(rows) FROM rows")) {
      byte[] bytes = json.getBytes(UTF_8);
      storedRows.add(decoder.decodeRecord(bytes, 0, bytes.length));
    }
    assertThat(storedRows)
        .containsExactlyInAnyOrderElementsOf(
            invoices.stream()
                .map(
                    each ->
                        new Stored(
                            each.id(),
                            each.total(),
                            each.firstLine(),
                            each.lines(),
                            each.counts(),
                            each.taxes()))
                .toList());
  }

  @Test
  void storesDatesAndDecimalsAtTheirLimits() throws Exception {
    record Limit(LocalDate day, BigDecimal amount) {}
    publishRows(
        createStream(Limit.class),
        List.of(
            new Limit(LocalDate.of(-4713, 11, 24), new BigDecimal("-1e999")),
            new Limit(LocalDate.of(2000, 1, 1), new BigDecimal("0.00")),
            new Limit(LocalDate.of(5_874_897, 12, 31), new BigDecimal("1e-999"))));

    assertThat(queryValues("SELECT day || ' ' || amount FROM rows ORDER BY day"))
        .containsExactly(
            "4714-11-24 BC -1" + "0".repeat(999),
            "2000-01-01 0.00",
            "5874897-12-31 0." + "0".repeat(998) + "1");
  }

  @Test
  void haltsOnDateOrJsonThatTheServerWouldAlterOrRefuse() {
    record Row(LocalDate day, List<String> notes, List<Double> rates) {}
    OutputSchema<Row> stream = createStream(Row.class);
    LocalDate day = LocalDate.EPOCH;
    assertEncodingHalts(
        stream, new Row(LocalDate.of(-4713, 11, 23), List.of(), List.of()), "day", "-4713-11-23");
    assertEncodingHalts(
        stream, new Row(LocalDate.of(5_874_898, 1, 1), List.of(), List.of()), "day", "5874898");
    assertEncodingHalts(stream, new Row(day, List.of("\\\0"), List.of()), "notes", "NUL");
    assertEncodingHalts(stream, new Row(day, List.of("\ude00"), List.of()), "notes", "surrogate");
    assertEncodingHalts(
        stream, new Row(day, List.of(), List.of(1.0, -0.0)), "rates", "-0.0 as 0.0");
    assertEncodingHalts(
        stream,
        new Row(day, Collections.nCopies(17, "a".repeat(1 << 20)), List.of()),
        "notes",
        "exceed the limit");
  }

  @Test
  void refusesNumericColumnThatWouldRound() throws Exception {
    record Row(BigDecimal amount) {}
    executeStatement("CREATE TABLE rows (amount numeric(12, 2), weir_checkpoint bigint)");
    assertThatThrownBy(
            () -> publishRows(createStream(Row.class), List.of(new Row(new BigDecimal("0.005")))))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("\"amount\" numeric");
  }

  @Test
  void upsertsIntoPartitionedTable() throws Exception {
    executeStatement(
        """
        CREATE TABLE %1$s (key text CONSTRAINT "My key" PRIMARY KEY, value text, weir_checkpoint bigint,
          weir_deleted boolean, weir_old_value text, weir_old_weir_checkpoint bigint) PARTITION BY HASH (key);
        CREATE TABLE rows_0 PARTITION OF %1$s FOR VALUES WITH (MODULUS 1, REMAINDER 0)
        """
            .formatted(writerCount == 1 ? "rows" : "weir_rows_rows"));
    publishRows(TEXTS, List.of(new Text("a", "first")));
    publishRows(TEXTS, List.of(new Text("a", "second")));
    assertThat(queryValues("SELECT value FROM rows")).containsExactly("second");
  }

  private static <T extends Record> OutputSchema<T> createStream(
      Class<T> type, String... keyColumns) {
    RowFormat<T> format = RowFormat.forRecord(type);
    return new OutputSchema<>(
        "rows", format, format.findColumns(List.of(keyColumns)), keyColumns.length > 0);
  }

  private <T> void assertEncodingHalts(
      OutputSchema<T> stream, T row, String column, String expectedValue) {
    assertThatThrownBy(() -> encodeRows(sink, stream, 1, List.of(row)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("stream rows", "column " + column, expectedValue);
  }

  private SinkSession openSession(OutputSchema<?> stream) throws IOException {
    return sink.openSession(new Context("job", 1, true, List.of(stream)));
  }

  private <T> void publishRows(OutputSchema<T> stream, List<T> rows) throws IOException {
    sink.prepareStreams(List.of(stream), 1);
    publishChunks(stream, encodeRows(sink, stream, checkpoint + 1, rows), rows.size());
  }

  private void publishChunks(OutputSchema<?> stream, ChunkIterator chunks, long rowCount)
      throws IOException {
    try (SinkSession session = openSession(stream)) {
      Shard shard = new Shard(stream.name(), 0);
      SinkTransaction transaction =
          session.beginTransaction(createCommit(++checkpoint), Map.of(shard, rowCount));
      transaction.writeShard(shard, chunks);
      transaction.commitTransaction();
    }
  }

  private List<String> queryValues(String sql) throws SQLException {
    try (Database database = openDatabase()) {
      return database.queryValues(sql);
    }
  }

  /** With several writers, a change of the table {@code rows} applies to that behind the view. */
  private void executeStatement(String sql) throws SQLException {
    try (Database database = openDatabase()) {
      database.executeStatement(
          database.hasTable("weir_rows_rows")
              ? "DROP VIEW IF EXISTS rows;"
                  + sql.replaceAll("\\b(TABLE|ON) rows\\b", "$1 weir_rows_rows")
              : sql);
    }
  }

  private Database openDatabase() throws SQLException {
    Database database = Database.openConnection(location, server.getPassword());
    database.executeStatement("SET search_path = " + location.schema());
    return database;
  }
}
