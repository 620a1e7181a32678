package dev.weir.connectors.parquet;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.chunk.ExactValues;
import dev.weir.connectors.chunk.TypedRowWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stages rows whose values the types of Parquet hold exactly. */
public final class ParquetValues {
  static final ExactValues CONVERTER = new ExactValues("Parquet");

  private ParquetValues() {}

  /**
   * Creates an encoder of chunks for {@link dev.weir.connectors.chunk.TypedRowReader}.
   *
   * @param timeColumn a column that, if it is an integer, is stored as a timestamp
   */
  public static <T> ChunkEncoder<T> createEncoder(
      OutputSchema<T> stream, long checkpoint, @Nullable String timeColumn) {
    List<Column<T>> columns = stream.format().columns();
    int millisIndex =
        IntStream.range(0, columns.size())
            .filter(index -> isEpochMillis(columns.get(index), timeColumn))
            .findFirst()
            .orElse(-1);
    return TypedRowWriter.createEncoder(
        stream,
        checkpoint,
        row -> {
          if (millisIndex >= 0) {
            var _ = CONVERTER.convertMillis(columns.get(millisIndex), row.numbers[millisIndex]);
          }
          CONVERTER.checkTexts(columns, row);
        });
  }

  /** Returns whether {@code column} is an integer that is stored as a timestamp. */
  public static boolean isEpochMillis(Column<?> column, @Nullable String timeColumn) {
    return column instanceof Column.OfLong && column.name().equals(timeColumn);
  }
}
