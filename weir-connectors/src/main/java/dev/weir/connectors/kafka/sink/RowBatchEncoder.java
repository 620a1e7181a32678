package dev.weir.connectors.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.json.DecimalDigits;
import dev.weir.connectors.json.JsonRowEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each row as a Kafka record: the key is the text of the first key column, the value is
 * JSON, and the header {@code checkpoint} is the checkpoint number in decimal.
 */
final class RowBatchEncoder<T> implements ChunkEncoder<T> {
  private static final int USUAL_KEY_LENGTH_SIZE = 1;

  /** The varint size of a length from 64 to 8,191. */
  private static final int USUAL_RECORD_LENGTH_SIZE = 2;

  private final JsonRowEncoder<T> valueEncoder;
  private final @Nullable Column<T> keyColumn;
  private final int columnCount;
  private final int headerByteCount;

  /**
   * Field 0 is the record up to its value, and the other fields are the column values. The
   * constants are the JSON delimiters, the last one with the headers.
   */
  private final TemplateCompressor compressor;

  RowBatchEncoder(OutputSchema<T> stream, JsonRowEncoder<T> valueEncoder, long checkpoint) {
    this.valueEncoder = valueEncoder;
    keyColumn = stream.keyColumns().isEmpty() ? null : stream.keyColumns().getFirst();
    columnCount = stream.format().columns().size();
    byte[][] constants = valueEncoder.getDelimiters().toArray(byte[][]::new);
    byte[] lastDelimiter = constants[columnCount];
    ByteArrayOutput lastConstant = new ByteArrayOutput(32);
    lastConstant.writeBytes(lastDelimiter, 0, lastDelimiter.length);
    Varints.writeVarint(/* headerCount */ 1, lastConstant);
    writeText("checkpoint", lastConstant);
    writeText(Long.toString(checkpoint), lastConstant);
    constants[columnCount] = lastConstant.toByteArray();
    headerByteCount = lastConstant.getLength() - lastDelimiter.length;
    compressor = new TemplateCompressor(constants);
  }

  @Override
  public void appendRow(T row) {
    RecordFields fields = compressor.beginRecord();
    ByteArrayOutput output = fields.bytes;
    for (int index = 0; index < columnCount; index++) {
      int offset = output.getLength();
      valueEncoder.writeValue(row, index, output);
      fields.endField(index + 1, offset);
    }
    int valueLength = output.getLength() + compressor.getConstantByteCount() - headerByteCount;
    int lengthOffset = output.reserveBytes(USUAL_RECORD_LENGTH_SIZE);
    ChunkBuilder.writeRecordPosition(compressor.getRecordCount(), output);
    writeKey(row, output);
    Varints.writeVarint(valueLength, output);
    int recordLength =
        output.getLength() - USUAL_RECORD_LENGTH_SIZE + compressor.getConstantByteCount();
    Varints.fillReservedVarint(recordLength, output, lengthOffset, USUAL_RECORD_LENGTH_SIZE);
    fields.endField(0, lengthOffset);
    compressor.endRecord();
  }

  @Override
  public int getBufferedByteCount() {
    return compressor.getByteCount();
  }

  @Override
  public byte[] finishChunk() {
    return compressor.finishChunk();
  }

  private void writeKey(T row, ByteArrayOutput output) {
    switch (keyColumn) {
      case Column.OfLong<T> column -> {
        int lengthOffset = output.reserveBytes(USUAL_KEY_LENGTH_SIZE);
        DecimalDigits.writeLong(column.getter().applyAsLong(row), output);
        int keyLength = output.getLength() - lengthOffset - USUAL_KEY_LENGTH_SIZE;
        Varints.fillReservedVarint(keyLength, output, lengthOffset, USUAL_KEY_LENGTH_SIZE);
      }
      case Column.OfString<T> column -> writeText(column.getter().apply(row), output);
      case Column.OfDouble<T> column ->
          writeText(Double.toString(column.getter().applyAsDouble(row)), output);
      case Column.OfBoolean<T> column ->
          writeText(Boolean.toString(column.getter().test(row)), output);
      case null -> Varints.writeNullLength(output);
    }
  }

  private static void writeText(String text, ByteArrayOutput output) {
    byte[] bytes = text.getBytes(UTF_8);
    Varints.writeVarint(bytes.length, output);
    output.writeBytes(bytes, 0, bytes.length);
  }
}
