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

  /** Smaller chunks compress better together with their neighbors. */
  private static final int MIN_DIRECT_CHUNK_BYTES = 1 << 10;

  /** Below this ratio, the values are long enough for a search to find more matches. */
  private static final double MIN_DIRECT_RATIO = 2.5;

  @SuppressWarnings("ArrayRecordComponent")
  private record Schema(
      boolean[] isString,
      @Nullable Column<ColumnValues> keyColumn,
      int integerKeyIndex,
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
      Column<ColumnValues> keyColumn = keyIndex < 0 ? null : columns.get(keyIndex);
      return new Schema(
          isString,
          keyColumn,
          keyColumn instanceof Column.OfLong ? keyIndex : -1,
          new JsonRowEncoder<>(new RowFormat<>(columns.subList(0, valueCount))));
    }
  }

  private final byte[] bytes;
  private final ByteArrayInput input;
  private final boolean[] isString;
  private final boolean[] isChanged;
  private final ColumnValues row;
  private final RecordEncoder<ColumnValues> encoder;

  /** Null once the chunk has proved unsuitable for it. */
  private @Nullable Lz4RecordEncoder lz4Encoder;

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
    isChanged = new boolean[isString.length];
    if (bytes.length >= MIN_DIRECT_CHUNK_BYTES)
      lz4Encoder = new Lz4RecordEncoder(encoder, schema.valueEncoder(), schema.integerKeyIndex());
  }

  boolean hasRows() {
    return input.getPosition() < bytes.length;
  }

  /** Appends rows to {@code builder} until it is full or no row is left. */
  void appendRecords(BatchBuilder builder) {
    while (hasRows() && !builder.isFull()) {
      if (lz4Encoder != null && builder.isLz4()) {
        if (!appendLz4Block(lz4Encoder, builder)) lz4Encoder = null;
      } else {
        readRow();
        encoder.appendRecord(row, builder);
      }
    }
  }

  /** Appends at least one row, and returns whether the following ones should take this path too. */
  private boolean appendLz4Block(Lz4RecordEncoder blockEncoder, BatchBuilder builder) {
    int fullBytes = builder.getFullLz4BlockBytes();
    int offsetDelta = builder.getRecordCount();
    while (hasRows() && blockEncoder.getUncompressedByteCount() < fullBytes) {
      readRow();
      if (!blockEncoder.tryAppendRecord(row, isChanged, offsetDelta++)) {
        blockEncoder.finishBlock(builder);
        encoder.appendRecord(row, builder);
        return false;
      }
    }
    int uncompressedBytes = blockEncoder.getUncompressedByteCount();
    // A block's first record is not compressed, so a short block gets an allowance.
    return (blockEncoder.finishBlock(builder) - MIN_DIRECT_CHUNK_BYTES) * MIN_DIRECT_RATIO
        <= uncompressedBytes;
  }

  private void readRow() {
    int maskOffset = input.getPosition();
    input.setPosition(maskOffset + StagedRowWriter.countMaskBytes(isString.length));
    for (int index = 0; index < isString.length; index++) {
      isChanged[index] = (bytes[maskOffset + index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0;
      if (!isChanged[index]) continue;
      if (isString[index]) {
        row.strings[index] = input.readString();
      } else {
        row.numbers[index] += input.readSignedVarLong();
      }
    }
  }
}
