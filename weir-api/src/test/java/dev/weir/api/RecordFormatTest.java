package dev.weir.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings("UnusedVariable") // The records are read by reflection.
class RecordFormatTest {
  private record Visit(
      String pageURLPath, int count, Instant visitedAt, DayOfWeek day, @Nullable Double score) {
    Visit {
      if (count < 0) throw new IllegalArgumentException("count is negative");
    }
  }

  private record Row(
      String userId, int count, Double p99Millis, boolean isNew, Instant time, DayOfWeek day) {}

  private static final InputFormat<Visit> FORMAT = InputFormat.forRecord(Visit.class);
  private static final String TIME = "2027-01-01T01:00:00+01:00";

  @Test
  void decodesFieldsBySnakeCaseName() throws InvalidRecordException {
    assertThat(FORMAT.getFieldNames())
        .containsExactly("page_url_path", "count", "visited_at", "day", "score");
    assertThat(decodeVisit("/", "3", TIME, "MONDAY", null))
        .isEqualTo(
            new Visit("/", 3, Instant.parse("2027-01-01T00:00:00Z"), DayOfWeek.MONDAY, null));
    assertThat(decodeVisit("/", "3", TIME, "MONDAY", "0.5").score()).isEqualTo(0.5);
  }

  @Test
  void rejectsInvalidFields() {
    assertInvalid("absent", null, "3", TIME, "MONDAY", null);
    assertInvalid("count=4294967296 exceeds", "/", "4294967296", TIME, "MONDAY", null);
    assertInvalid("Visit: count is negative", "/", "-1", TIME, "MONDAY", null);
    assertInvalid("visited_at is not", "/", "3", "2027-01-01 00:00", "MONDAY", null);
    assertInvalid("visited_at is not", "/", "3", "+999999999-01-01T00:00:00Z", "MONDAY", null);
    assertInvalid("day is not one of [MONDAY", "/", "3", TIME, "monday", null);
  }

  @Test
  void listsTheIntegerFieldsOfAnInvalidRecord() {
    assertThatThrownBy(() -> decodeVisit("/secret", "3", TIME, "monday", "0.5"))
        .hasMessageEndingWith("SUNDAY]: count=3");
  }

  private sealed interface Event permits Sale, Refund, Tick {}

  private record Sale(long time, long cents, @Nullable String coupon) implements Event {}

  private record Refund(long time, long saleId) implements Event {}

  private record Tick(long time) implements Event {}

  @Test
  void selectsTheOnlyRecordWithAllPresentFields() throws InvalidRecordException {
    InputFormat<Event> format = InputFormat.forSealedInterface(Event.class);
    assertThat(format.getFieldNames()).containsExactly("time", "cents", "coupon", "sale_id");
    assertThat(format.decodeFields(new Cells("1", null, null, null))).isEqualTo(new Tick(1));
    assertThat(format.decodeFields(new Cells("1", null, null, "2"))).isEqualTo(new Refund(1, 2));
    assertThat(format.decodeFields(new Cells("1", "3", null, null)))
        .isEqualTo(new Sale(1, 3, null));
    assertThatThrownBy(() -> format.decodeFields(new Cells("1", null, "x", null)))
        .hasMessage("absent: time=1");
    assertThatThrownBy(() -> format.decodeFields(new Cells("1", "3", null, "2")))
        .hasMessage("Event has no record with all of the present fields: time=1 cents=3 sale_id=2");
  }

  @Test
  void refusesProtobufSchemaThatDoesNotFit() {
    ProtobufSchema schema = new ProtobufSchema().withField(ProtobufSchema.Type.INT64, "time", 1);
    assertThatThrownBy(() -> InputFormat.forRecord(Refund.class).withProtobufSchema(schema))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("No field sale_id");
    assertThatThrownBy(() -> schema.withField(ProtobufSchema.Type.INT64, "sale_id", 1))
        .hasMessageContaining("repeat in [time=1, sale_id=1]");
    assertThatThrownBy(() -> schema.withField(ProtobufSchema.Type.INT64, "sale_id", 0))
        .hasMessageContaining("number=0");
  }

  @Test
  void derivesColumns() {
    Row row = new Row("u", 2, 1.5, true, Instant.EPOCH, DayOfWeek.FRIDAY);
    assertThat(formatRow(row))
        .containsExactly(
            "user_id=u",
            "count=2",
            "p99_millis=1.5",
            "is_new=true",
            "time=1970-01-01T00:00:00Z",
            "day=FRIDAY");
    assertThatThrownBy(
            () -> formatRow(new Row(null, 2, 1.5, true, Instant.EPOCH, DayOfWeek.FRIDAY)))
        .hasMessageContaining("Row.userId is null");
  }

  @Test
  void refusesUnsupportedComponents() {
    record Tagged(List<Set<String>> tags) {}
    assertThatThrownBy(() -> RowFormat.forRecord(Tagged.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Tagged.tags has the type java.util.Set");
    assertThatThrownBy(() -> InputFormat.forRecord(Tagged.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Tagged.tags has the type java.util.Set");
  }

  @Test
  void derivesNullFlagsOnlyForNullableComponents() {
    assertThat(RowFormat.forRecord(Visit.class).nullFlags()).containsOnlyKeys("score");
  }

  private static List<String> formatRow(Row row) {
    return RowFormat.forRecord(Row.class).columns().stream()
        .map(column -> column.name() + "=" + readColumn(column, row))
        .toList();
  }

  private static Object readColumn(Column<Row> column, Row row) {
    return switch (column) {
      case Column.OfLong<Row> typed -> typed.getter().applyAsLong(row);
      case Column.OfDouble<Row> typed -> typed.getter().applyAsDouble(row);
      case Column.OfBoolean<Row> typed -> typed.getter().test(row);
      case Column.OfString<Row> typed -> typed.getter().apply(row);
    };
  }

  private static void assertInvalid(String expectedDetail, String... cells) {
    assertThatThrownBy(() -> decodeVisit(cells))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedDetail);
  }

  private static Visit decodeVisit(String... cells) throws InvalidRecordException {
    return FORMAT.decodeFields(new Cells(cells));
  }

  private record Cells(List<String> cells) implements FieldValues {
    Cells(String... cells) {
      this(Arrays.asList(cells));
    }

    @Override
    public boolean isPresent(int index) {
      return cells.get(index) != null;
    }

    @Override
    public long getLong(int index) throws InvalidRecordException {
      return Long.parseLong(getString(index));
    }

    @Override
    public double getDouble(int index) throws InvalidRecordException {
      return Double.parseDouble(getString(index));
    }

    @Override
    public boolean getBoolean(int index) throws InvalidRecordException {
      return Boolean.parseBoolean(getString(index));
    }

    @Override
    public String getString(int index) throws InvalidRecordException {
      if (!isPresent(index)) throw new InvalidRecordException("absent");
      return cells.get(index);
    }
  }
}
