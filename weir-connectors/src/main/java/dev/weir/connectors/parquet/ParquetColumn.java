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
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.BiConsumer;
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
 * @param isEpochMillis whether {@code source} is an integer column that is stored as a timestamp
 * @param fieldId the column's identifier in an Iceberg table, or 0
 */
public record ParquetColumn(Column<ColumnValues> source, boolean isEpochMillis, int fieldId) {
  private static final int UUID_BYTES = 16;

  public ParquetColumn(Column<ColumnValues> source) {
    this(source, false, 0);
  }

  /** Returns the value as the file stores it: a time in microseconds, and a date in days. */
  public Object readValue(ColumnValues row) {
    return switch (source) {
      case Column.OfLong<ColumnValues> longs -> readLong(longs, row);
      case Column.OfDouble<ColumnValues> doubles -> doubles.getter().applyAsDouble(row);
      case Column.OfBoolean<ColumnValues> booleans -> booleans.getter().test(row);
      case Column.OfString<ColumnValues> strings ->
          ParquetValues.parseText(strings, strings.getter().apply(row));
    };
  }

  private long readLong(Column.OfLong<ColumnValues> longs, ColumnValues row) {
    long value = longs.getter().applyAsLong(row);
    return isEpochMillis ? ParquetValues.convertMillis(longs, value) : value;
  }

  PrimitiveType createType() {
    Repetition repetition = Repetition.REQUIRED;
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
    return switch (source) {
      case Column.OfLong<ColumnValues> longs ->
          (row, writer) -> writer.write(readLong(longs, row), 0, 0);
      case Column.OfDouble<ColumnValues> doubles ->
          (row, writer) -> writer.write(doubles.getter().applyAsDouble(row), 0, 0);
      case Column.OfBoolean<ColumnValues> booleans ->
          (row, writer) -> writer.write(booleans.getter().test(row), 0, 0);
      case Column.OfString<ColumnValues> strings -> new TextAppender(strings);
    };
  }

  /** Converts a text once for each run of rows that repeat it. */
  private static final class TextAppender implements BiConsumer<ColumnValues, ColumnWriter> {
    private final Column.OfString<ColumnValues> column;
    private @Nullable String lastText;
    private Object lastValue = Binary.EMPTY;

    TextAppender(Column.OfString<ColumnValues> column) {
      this.column = column;
    }

    @Override
    public void accept(ColumnValues row, ColumnWriter writer) {
      String text = column.getter().apply(row);
      if (!text.equals(lastText)) {
        lastText = text;
        lastValue =
            switch (ParquetValues.parseText(column, text)) {
              case String string -> Binary.fromConstantByteArray(string.getBytes(UTF_8));
              case UUID uuid -> encodeUuid(uuid);
              case Object number -> number;
            };
      }
      switch (lastValue) {
        case Long micros -> writer.write(micros.longValue(), 0, 0);
        case Integer days -> writer.write(days.intValue(), 0, 0);
        default -> writer.write((Binary) lastValue, 0, 0);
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
