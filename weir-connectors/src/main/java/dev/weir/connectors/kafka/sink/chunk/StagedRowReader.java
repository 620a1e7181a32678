package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import dev.weir.connectors.json.JsonRowEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one chunk of {@link StagedRowWriter} into records. */
final class StagedRowReader {
  private static final Map<ByteBuffer, Schema> SCHEMAS = new ConcurrentHashMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Schema(
      boolean[] isString,
      @Nullable Column<ColumnValues> keyColumn,
      JsonRowEncoder<ColumnValues> valueEncoder) {
    static Schema decodeSchema(byte[] bytes) {
      ByteArrayInput input = new ByteArrayInput(bytes);
      int valueCount = (int) input.readVarLong();
      int keyIndex = (int) input.readVarLong() - 1;
      boolean[] isString = new boolean[(int) input.readVarLong()];
      List<Column<ColumnValues>> columns = new ArrayList<>();
      for (int index = 0; index < isString.length; index++) {
        ColumnValues.Type type = ColumnValues.Type.valueOf(input.readString());
        columns.add(type.createColumn(input.readString(), index));
        isString[index] = columns.getLast() instanceof Column.OfString;
      }
      return new Schema(
          isString,
          keyIndex < 0 ? null : columns.get(keyIndex),
          new JsonRowEncoder<>(new RowFormat<>(columns.subList(0, valueCount))));
    }
  }

  private final byte[] bytes;
  private final ByteArrayInput input;
  private final boolean[] isString;
  private final ColumnValues row;
  private final RecordEncoder<ColumnValues> encoder;

  StagedRowReader(byte[] chunk) {
    bytes =
        CompressedChunkEncoder.decompressChunk(CompressedChunkEncoder.Content.KAFKA_ROWS, chunk);
    input = new ByteArrayInput(bytes);
    long checkpoint = input.readVarLong();
    byte[] schemaBytes = input.readByteArray();
    Schema schema =
        SCHEMAS.computeIfAbsent(
            ByteBuffer.wrap(schemaBytes), _ -> Schema.decodeSchema(schemaBytes));
    isString = schema.isString();
    row = new ColumnValues(isString.length);
    encoder = new RecordEncoder<>(schema.keyColumn(), schema.valueEncoder(), checkpoint);
  }

  boolean hasRows() {
    return input.getPosition() < bytes.length;
  }

  /** Appends rows to {@code builder} until it is full or no row is left. */
  void appendRecords(BatchBuilder builder) {
    while (hasRows() && !builder.isFull()) {
      readRow();
      encoder.appendRecord(row, builder);
    }
  }

  private void readRow() {
    int maskOffset = input.getPosition();
    input.setPosition(maskOffset + StagedRowWriter.countMaskBytes(isString.length));
    for (int index = 0; index < isString.length; index++) {
      if ((bytes[maskOffset + index / Byte.SIZE] & (1 << (index % Byte.SIZE))) == 0) continue;
      if (isString[index]) {
        row.strings[index] = input.readString();
      } else {
        row.numbers[index] += input.readSignedVarLong();
      }
    }
  }
}
