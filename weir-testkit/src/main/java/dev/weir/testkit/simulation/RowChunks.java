package dev.weir.testkit.simulation;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.util.ArrayList;
import java.util.List;

/** The chunk format of {@link SimulatedSink}: the column values of each row, in order. */
final class RowChunks {
  private RowChunks() {}

  static <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, int compressionRatio) {
    ByteArrayOutput output = new ByteArrayOutput(64);
    return new ChunkEncoder<>() {
      @Override
      public void appendRow(T row) {
        RowFormat<T> format = stream.format();
        boolean isDelete = format.isDelete(row);
        if (format.deleteFlag() != null) output.writeByte(isDelete ? 1 : 0);
        for (Column<T> column : format.columns()) {
          if (isDelete && !stream.keyColumns().contains(column)) continue;
          boolean isNull = format.isNull(column, row);
          if (format.nullFlags().containsKey(column.name())) output.writeByte(isNull ? 1 : 0);
          if (isNull) continue;
          switch (column) {
            case Column.OfLong<T> typed -> output.writeLong(typed.getter().applyAsLong(row));
            case Column.OfDouble<T> typed ->
                output.writeLong(Double.doubleToLongBits(typed.getter().applyAsDouble(row)));
            case Column.OfBoolean<T> typed -> output.writeByte(typed.getter().test(row) ? 1 : 0);
            case Column.OfString<T> typed -> output.writeString(typed.getter().apply(row));
          }
        }
      }

      @Override
      public int getBufferedByteCount() {
        return output.getLength() * compressionRatio;
      }

      @Override
      public byte[] finishChunk() {
        byte[] chunk = output.toByteArray();
        output.truncateTo(0);
        return chunk;
      }
    };
  }

  static List<List<Object>> decodeRows(OutputSchema<?> stream, byte[] chunk) {
    List<List<Object>> rows = new ArrayList<>();
    ByteArrayInput input = new ByteArrayInput(chunk);
    while (input.getPosition() < chunk.length) {
      List<Object> row = new ArrayList<>(stream.format().columns().size());
      boolean isDelete = stream.format().deleteFlag() != null && input.readByte() != 0;
      for (Column<?> column : stream.format().columns()) {
        if ((isDelete && !stream.keyColumns().contains(column))
            || (stream.format().nullFlags().containsKey(column.name()) && input.readByte() != 0)) {
          row.add(SimulatedSink.NULL_VALUE);
          continue;
        }
        row.add(
            switch (column) {
              case Column.OfLong<?> _ -> input.readLong();
              case Column.OfDouble<?> _ -> Double.longBitsToDouble(input.readLong());
              case Column.OfBoolean<?> _ -> input.readByte() != 0;
              case Column.OfString<?> _ -> input.readString();
            });
      }
      if (isDelete) row.add(SimulatedSink.DELETE_MARK);
      rows.add(row);
    }
    return rows;
  }
}
