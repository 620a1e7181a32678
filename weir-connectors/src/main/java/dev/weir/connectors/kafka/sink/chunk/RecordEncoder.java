package dev.weir.connectors.kafka.sink.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.Column;
import dev.weir.connectors.json.JsonRowEncoder;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each row as a Kafka record: the key is the text of the first key column, the value is
 * JSON, and the header {@code checkpoint} is the checkpoint number in decimal.
 */
public final class RecordEncoder<T> {
  private static final String CHECKPOINT_HEADER = "checkpoint";

  private final JsonRowEncoder<T> valueEncoder;
  private final @Nullable Column<T> keyColumn;
  private final Column.@Nullable OfBoolean<T> tombstoneFlag;
  private final byte[] headers;

  RecordEncoder(
      @Nullable Column<T> keyColumn,
      JsonRowEncoder<T> valueEncoder,
      Column.@Nullable OfBoolean<T> tombstoneFlag,
      long checkpoint) {
    this.tombstoneFlag = tombstoneFlag;
    this.keyColumn = keyColumn;
    this.valueEncoder = valueEncoder;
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
      valueEncoder.writeRow(row, output);
      Varints.fillLengthPrefix(output, lengthOffset, BatchBuilder.USUAL_LENGTH_SIZE);
    }
    writeHeaders(output);
    builder.endRecord();
  }

  void writeHeaders(ByteArrayOutput output) {
    output.writeBytes(headers, 0, headers.length);
  }

  void writeKey(T row, ByteArrayOutput output) {
    switch (keyColumn) {
      case Column.OfLong<T> column -> writeIntegerKey(column.getter().applyAsLong(row), output);
      case Column.OfString<T> column -> writeText(column.getter().apply(row), output);
      case Column.OfDouble<T> column ->
          writeText(Double.toString(column.getter().applyAsDouble(row)), output);
      case Column.OfBoolean<T> column ->
          writeText(Boolean.toString(column.getter().test(row)), output);
      case null -> BatchBuilder.writeField(null, output);
    }
  }

  static void writeIntegerKey(long key, ByteArrayOutput output) {
    int lengthOffset = output.reserveBytes(1);
    JsonRowEncoder.writeLong(key, output);
    output.getArray()[lengthOffset] =
        (byte) Varints.encodeVarint(output.getLength() - lengthOffset - 1, 1);
  }

  private static void writeText(String text, ByteArrayOutput output) {
    BatchBuilder.writeField(Utf8.encodeString(text), output);
  }
}
