package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.chunk.TypedRowReader;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.kafka.sink.format.KeyFormat;
import dev.weir.connectors.kafka.sink.format.RecordFormat;
import dev.weir.connectors.kafka.sink.format.ValueFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one chunk of typed rows into records. */
final class StagedRowReader {
  private static final Map<TypedRowReader.Schema, JsonRowEncoder<ColumnValues>> VALUE_ENCODERS =
      new ConcurrentHashMap<>();

  /** Smaller chunks compress better together with their neighbors. */
  private static final int MIN_DIRECT_CHUNK_BYTES = 1 << 10;

  /** Below this ratio, the values are long enough for a search to find more matches. */
  private static final double MIN_DIRECT_RATIO = 2.5;

  private final TypedRowReader rows;
  private final RecordEncoder<ColumnValues> encoder;

  /** Null once the chunk has proved unsuitable for it. */
  private @Nullable Lz4RecordEncoder lz4Encoder;

  StagedRowReader(RecordFormat.Chunk parsed) {
    RecordFormat format = parsed.format();
    rows = new TypedRowReader(parsed.typedRows());
    JsonRowEncoder<ColumnValues> valueEncoder =
        VALUE_ENCODERS.computeIfAbsent(
            rows.getSchema(), schema -> new JsonRowEncoder<>(schema.getStream()));
    OutputSchema<ColumnValues> stream = rows.getSchema().getStream();
    Column<ColumnValues> keyColumn =
        stream.keyColumns().isEmpty() ? null : stream.keyColumns().getFirst();
    // A record's key is only the first key column, so a tombstone cannot identify a longer key.
    Column.OfBoolean<ColumnValues> tombstoneFlag =
        stream.keyColumns().size() == 1 ? stream.format().deleteFlag() : null;
    encoder =
        new RecordEncoder<>(
            keyColumn,
            format.keyFormat(),
            format.createFramedWriter(stream.format()).orElse(valueEncoder::writeRow),
            tombstoneFlag,
            rows.getCheckpoint());
    int integerKeyIndex =
        keyColumn instanceof Column.OfLong && format.keyFormat() == KeyFormat.TEXT
            ? ColumnValues.findIndex(keyColumn)
            : -1;
    if (rows.getUncompressedByteCount() >= MIN_DIRECT_CHUNK_BYTES
        && !valueEncoder.hasFlags()
        && format.valueFormat() == ValueFormat.JSON)
      lz4Encoder = new Lz4RecordEncoder(encoder, valueEncoder, integerKeyIndex);
  }

  int getUncompressedByteCount() {
    return rows.getUncompressedByteCount();
  }

  boolean hasRows() {
    return rows.hasRows();
  }

  /** Appends rows to {@code builder} until it is full or no row is left. */
  void appendRecords(BatchBuilder builder) {
    while (hasRows() && !builder.isFull()) {
      if (lz4Encoder != null && builder.isLz4()) {
        if (!appendLz4Block(lz4Encoder, builder)) lz4Encoder = null;
      } else {
        encoder.appendRecord(rows.readRow(), builder);
      }
    }
  }

  /** Appends at least one row, and returns whether the following ones should take this path too. */
  private boolean appendLz4Block(Lz4RecordEncoder blockEncoder, BatchBuilder builder) {
    int fullBytes = builder.getFullLz4BlockBytes();
    int offsetDelta = builder.getRecordCount();
    while (hasRows() && blockEncoder.getUncompressedByteCount() < fullBytes) {
      ColumnValues row = rows.readRow();
      if (!blockEncoder.tryAppendRecord(row, rows.getChangeFlags(), offsetDelta++)) {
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
}
