package dev.weir.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * One column of a Parquet file.
 *
 * @param isNull tells the rows without a value; null if the column is required
 * @param isEpochMillis whether {@code source} is an integer column that is stored as a timestamp
 * @param fieldId the column's identifier in an Iceberg table, or 0
 */
public record ParquetColumn(
    Column<ColumnValues> source,
    @Nullable Predicate<? super ColumnValues> isNull,
    boolean isEpochMillis,
    int fieldId) {
  private static final int UUID_BYTES = 16;

  /** Returns the columns of a file that has a stream's deletes as rows, with a flag. */
  public static List<ParquetColumn> listColumns(OutputSchema<ColumnValues> stream) {
    RowFormat<ColumnValues> format = stream.format();
    Column<ColumnValues> deleteFlag = format.deleteFlag();
    List<ParquetColumn> columns = new ArrayList<>();
    for (Column<ColumnValues> column : format.columns()) {
      Predicate<? super ColumnValues> isNull =
          deleteFlag == null || stream.keyColumns().contains(column)
              ? findNullTest(format, column)
              : row -> format.isDelete(row) || format.isNull(column, row);
      columns.add(new ParquetColumn(column, isNull, false, 0));
    }
    if (deleteFlag != null) columns.add(new ParquetColumn(deleteFlag, null, false, 0));
    return columns;
  }

  public static @Nullable Predicate<? super ColumnValues> findNullTest(
      RowFormat<ColumnValues> format, Column<ColumnValues> column) {
    Column.OfBoolean<ColumnValues> flag = format.nullFlags().get(column.name());
    return flag == null ? null : flag.getter();
  }

  /** Returns the value as the file stores it: a time in microseconds, and a date in days. */
  public @Nullable Object readValue(ColumnValues row) {
    if (isNull != null && isNull.test(row)) return null;
    return switch (source) {
      case Column.OfLong<ColumnValues> longs -> readLong(longs, row);
      case Column.OfDouble<ColumnValues> doubles -> doubles.getter().applyAsDouble(row);
      case Column.OfBoolean<ColumnValues> booleans -> booleans.getter().test(row);
      case Column.OfString<ColumnValues> strings ->
          ParquetValues.CONVERTER.parseText(strings, strings.getter().apply(row));
    };
  }

  private long readLong(Column.OfLong<ColumnValues> longs, ColumnValues row) {
    long value = longs.getter().applyAsLong(row);
    return isEpochMillis ? ParquetValues.CONVERTER.convertMillis(longs, value) : value;
  }

  PrimitiveType createType() {
    Repetition repetition = isNull == null ? Repetition.REQUIRED : Repetition.OPTIONAL;
    Types.PrimitiveBuilder<PrimitiveType> type =
        switch (isEpochMillis ? ColumnValues.Type.INSTANT : ColumnValues.Type.fromColumn(source)) {
          case LONG -> Types.primitive(INT64, repetition);
          case DOUBLE -> Types.primitive(DOUBLE, repetition);
          case BOOLEAN -> Types.primitive(BOOLEAN, repetition);
          case INSTANT ->
              Types.primitive(INT64, repetition)
                  .as(LogicalTypeAnnotation.timestampType(true, MICROS));
          case DATE -> Types.primitive(INT32, repetition).as(LogicalTypeAnnotation.dateType());
          case UUID ->
              Types.primitive(FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(UUID_BYTES)
                  .as(LogicalTypeAnnotation.uuidType());
          case STRING, DECIMAL, JSON ->
              Types.primitive(BINARY, repetition).as(LogicalTypeAnnotation.stringType());
        };
    return (fieldId == 0 ? type : type.id(fieldId)).named(source.name());
  }

  /** Returns a function that appends a row's value to the column. One thread may use it. */
  BiConsumer<ColumnValues, ColumnWriter> createAppender() {
    Predicate<? super ColumnValues> nullTest = isNull;
    if (nullTest == null) return createValueAppender(0);
    BiConsumer<ColumnValues, ColumnWriter> values = createValueAppender(1);
    return (row, writer) -> {
      if (nullTest.test(row)) writer.writeNull(0, 0);
      else values.accept(row, writer);
    };
  }

  private BiConsumer<ColumnValues, ColumnWriter> createValueAppender(int definitionLevel) {
    return switch (source) {
      case Column.OfLong<ColumnValues> longs ->
          (row, writer) -> writer.write(readLong(longs, row), 0, definitionLevel);
      case Column.OfDouble<ColumnValues> doubles ->
          (row, writer) -> writer.write(doubles.getter().applyAsDouble(row), 0, definitionLevel);
      case Column.OfBoolean<ColumnValues> booleans ->
          (row, writer) -> writer.write(booleans.getter().test(row), 0, definitionLevel);
      case Column.OfString<ColumnValues> strings -> new TextAppender(strings, definitionLevel);
    };
  }

  /** Converts a text once for each run of rows that repeat it. */
  private static final class TextAppender implements BiConsumer<ColumnValues, ColumnWriter> {
    private final Column.OfString<ColumnValues> column;
    private final int definitionLevel;
    private @Nullable String lastText;
    private Object lastValue = Binary.EMPTY;

    TextAppender(Column.OfString<ColumnValues> column, int definitionLevel) {
      this.column = column;
      this.definitionLevel = definitionLevel;
    }

    @Override
    public void accept(ColumnValues row, ColumnWriter writer) {
      String text = column.getter().apply(row);
      if (!text.equals(lastText)) {
        lastText = text;
        lastValue =
            switch (ParquetValues.CONVERTER.parseText(column, text)) {
              case String string -> Binary.fromConstantByteArray(string.getBytes(UTF_8));
              case UUID uuid -> encodeUuid(uuid);
              case Object number -> number;
            };
      }
      switch (lastValue) {
        case Long micros -> writer.write(micros.longValue(), 0, definitionLevel);
        case Integer days -> writer.write(days.intValue(), 0, definitionLevel);
        default -> writer.write((Binary) lastValue, 0, definitionLevel);
      }
    }

    private static Binary encodeUuid(UUID uuid) {
      return Binary.fromConstantByteArray(
          ByteBuffer.allocate(UUID_BYTES)
              .putLong(uuid.getMostSignificantBits())
              .putLong(uuid.getLeastSignificantBits())
              .array());
    }
  }
}
