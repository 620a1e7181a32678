package dev.weir.connectors.kafka.sink.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.Column;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.kafka.sink.format.KeyFormat;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each row as a Kafka record: the key is the first key column, the value is the row, and
 * the header {@code checkpoint} is the checkpoint number in decimal.
 */
public final class RecordEncoder<T> {
  private static final String CHECKPOINT_HEADER = "checkpoint";

  private final BiConsumer<T, ByteArrayOutput> valueWriter;
  private final KeyFormat keyFormat;
  private final @Nullable Column<T> keyColumn;
  private final Column.@Nullable OfBoolean<T> tombstoneFlag;
  private final byte[] headers;

  RecordEncoder(
      @Nullable Column<T> keyColumn,
      KeyFormat keyFormat,
      BiConsumer<T, ByteArrayOutput> valueWriter,
      Column.@Nullable OfBoolean<T> tombstoneFlag,
      long checkpoint) {
    this.tombstoneFlag = tombstoneFlag;
    this.keyColumn = keyColumn;
    this.keyFormat = keyFormat;
    this.valueWriter = valueWriter;
    ByteArrayOutput output = new ByteArrayOutput(32);
    Header header = new RecordHeader(CHECKPOINT_HEADER, Long.toString(checkpoint).getBytes(UTF_8));
    BatchBuilder.writeHeaders(new Header[] {header}, output);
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

  void appendRecord(T row, BatchBuilder builder) {
    ByteArrayOutput output = builder.beginRecord();
    writeKey(row, output);
    if (tombstoneFlag != null && tombstoneFlag.getter().test(row)) {
      BatchBuilder.writeField(null, output);
    } else {
      int lengthOffset = output.reserveBytes(BatchBuilder.USUAL_LENGTH_SIZE);
      valueWriter.accept(row, output);
      Varints.fillLengthPrefix(output, lengthOffset, BatchBuilder.USUAL_LENGTH_SIZE);
    }
    writeHeaders(output);
    builder.endRecord();
  }

  void writeHeaders(ByteArrayOutput output) {
    output.writeBytes(headers, 0, headers.length);
  }

  void writeKey(T row, ByteArrayOutput output) {
    if (keyFormat == KeyFormat.TEXT && keyColumn instanceof Column.OfLong<T> column) {
      writeIntegerKey(column.getter().applyAsLong(row), output);
    } else {
      BatchBuilder.writeField(
          keyColumn == null ? null : keyFormat.encodeKey(keyColumn, row), output);
    }
  }

  static void writeIntegerKey(long key, ByteArrayOutput output) {
    int lengthOffset = output.reserveBytes(1);
    JsonRowEncoder.writeLong(key, output);
    output.getArray()[lengthOffset] =
        (byte) Varints.encodeVarint(output.getLength() - lengthOffset - 1, 1);
  }
}
