package dev.weir.connectors.kafka.sink.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.json.JsonRowEncoder;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each row as a Kafka record: the key is the text of the first key column, the value is
 * JSON, and the header {@code checkpoint} is the checkpoint number in decimal.
 */
public final class RowBatchEncoder<T> implements ChunkEncoder<T> {
  private static final String CHECKPOINT_HEADER = "checkpoint";

  private static final int USUAL_KEY_LENGTH_SIZE = 1;

  private final ChunkBuilder builder = new ChunkBuilder();
  private final JsonRowEncoder<T> valueEncoder;
  private final @Nullable Column<T> keyColumn;
  private final byte[] headers;

  public RowBatchEncoder(OutputSchema<T> stream, JsonRowEncoder<T> valueEncoder, long checkpoint) {
    this.valueEncoder = valueEncoder;
    keyColumn = stream.keyColumns().isEmpty() ? null : stream.keyColumns().getFirst();
    ByteArrayOutput output = new ByteArrayOutput(32);
    Varints.writeVarint(/* headerCount */ 1, output);
    writeText(CHECKPOINT_HEADER, output);
    writeText(Long.toString(checkpoint), output);
    headers = output.toByteArray();
  }

  /** Returns the checkpoint of the rows in {@code batch}, or empty if they are not Weir's. */
  public static OptionalLong readCheckpoint(RecordBatch batch) {
    return StreamSupport.stream(batch.spliterator(), false)
        .limit(1)
        .flatMap(record -> Stream.of(record.headers()))
        .filter(header -> header.key().equals(CHECKPOINT_HEADER) && header.value() != null)
        .map(header -> new String(header.value(), UTF_8))
        .filter(text -> text.matches("\\d{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  @Override
  public void appendRow(T row) {
    ByteArrayOutput output = builder.beginRecord();
    writeKey(row, output);
    int lengthOffset = output.reserveBytes(ChunkBuilder.USUAL_LENGTH_SIZE);
    valueEncoder.writeRow(row, output);
    Varints.fillLengthPrefix(output, lengthOffset, ChunkBuilder.USUAL_LENGTH_SIZE);
    output.writeBytes(headers, 0, headers.length);
    builder.endRecord();
  }

  @Override
  public int getBufferedByteCount() {
    return builder.getByteCount();
  }

  @Override
  public byte[] finishChunk() {
    return builder.finishChunk();
  }

  private void writeKey(T row, ByteArrayOutput output) {
    switch (keyColumn) {
      case Column.OfLong<T> column -> {
        int lengthOffset = output.reserveBytes(USUAL_KEY_LENGTH_SIZE);
        JsonRowEncoder.writeLong(column.getter().applyAsLong(row), output);
        Varints.fillLengthPrefix(output, lengthOffset, USUAL_KEY_LENGTH_SIZE);
      }
      case Column.OfString<T> column -> writeText(column.getter().apply(row), output);
      case Column.OfDouble<T> column ->
          writeText(Double.toString(column.getter().applyAsDouble(row)), output);
      case Column.OfBoolean<T> column ->
          writeText(Boolean.toString(column.getter().test(row)), output);
      case null -> ChunkBuilder.writeNullKey(output);
    }
  }

  private static void writeText(String text, ByteArrayOutput output) {
    byte[] bytes = Utf8.encodeString(text);
    Varints.writeVarint(bytes.length, output);
    output.writeBytes(bytes, 0, bytes.length);
  }
}
