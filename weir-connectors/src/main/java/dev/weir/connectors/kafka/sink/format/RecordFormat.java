package dev.weir.connectors.kafka.sink.format;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.avro.AvroRowWriter;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.protobuf.ProtobufRowWriter;
import dev.weir.connectors.registry.SchemaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * All that determines the bytes of a row's record. Unless it is text keys with JSON values, each
 * chunk starts with it: the tag {@code F}, the formats' names, the schema id, and the count and the
 * values of the field codes. So any writer makes the same records of a chunk, and asks no registry.
 *
 * @param fieldCodes see {@link dev.weir.connectors.registry.DerivedSchema}
 */
public record RecordFormat(
    KeyFormat keyFormat, ValueFormat valueFormat, int schemaId, List<Integer> fieldCodes) {
  private static final RecordFormat DEFAULT =
      new RecordFormat(KeyFormat.TEXT, ValueFormat.JSON, 0, List.of());
  private static final byte CHUNK_TAG = 'F';

  /** The message indexes of a file's first message. */
  private static final int FIRST_MESSAGE_INDEXES = 0;

  /** {@code typedRows} is a chunk of {@link TypedRowWriter}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(RecordFormat format, byte[] typedRows) {}

  public static Chunk parseChunk(byte[] chunk) {
    if (chunk[0] != CHUNK_TAG) return new Chunk(DEFAULT, chunk);
    ByteArrayInput input = new ByteArrayInput(chunk);
    input.setPosition(1);
    KeyFormat keyFormat = KeyFormat.valueOf(input.readString());
    ValueFormat valueFormat = ValueFormat.valueOf(input.readString());
    int schemaId = (int) input.readVarLong();
    List<Integer> fieldCodes = new ArrayList<>();
    for (long count = input.readVarLong(); count > 0; count--)
      fieldCodes.add((int) input.readVarLong());
    return new Chunk(
        new RecordFormat(keyFormat, valueFormat, schemaId, fieldCodes),
        Arrays.copyOfRange(chunk, input.getPosition(), chunk.length));
  }

  /** Creates an encoder that halts the job at a value which the format would alter. */
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    ChunkEncoder<T> rows =
        switch (valueFormat) {
          case JSON -> TypedRowWriter.createEncoder(stream, checkpoint);
          case CONFLUENT_AVRO ->
              TypedRowWriter.createEncoder(
                  stream, checkpoint, AvroRowWriter.createCheck(stream.format(), fieldCodes));
          case CONFLUENT_PROTOBUF ->
              TypedRowWriter.createEncoder(
                  stream, checkpoint, ProtobufRowWriter.createCheck(stream.format()));
        };
    if (equals(DEFAULT)) return rows;
    return new ChunkEncoder<>() {
      @Override
      public void appendRow(T row) {
        rows.appendRow(row);
      }

      @Override
      public int getBufferedByteCount() {
        return rows.getBufferedByteCount();
      }

      @Override
      public byte[] finishChunk() {
        return prependFormat(rows.finishChunk());
      }
    };
  }

  private byte[] prependFormat(byte[] typedRows) {
    ByteArrayOutput output = new ByteArrayOutput(typedRows.length + 128);
    output.writeByte(CHUNK_TAG);
    output.writeString(keyFormat.name());
    output.writeString(valueFormat.name());
    output.writeVarLong(schemaId);
    output.writeVarLong(fieldCodes.size());
    for (int code : fieldCodes) output.writeVarLong(code);
    output.writeBytes(typedRows, 0, typedRows.length);
    return output.toByteArray();
  }

  /** Returns a writer of values with the registry's prefix, for one thread, or empty for JSON. */
  public Optional<BiConsumer<ColumnValues, ByteArrayOutput>> createFramedWriter(
      RowFormat<ColumnValues> format) {
    if (valueFormat == ValueFormat.JSON) return Optional.empty();
    boolean isAvro = valueFormat == ValueFormat.CONFLUENT_AVRO;
    byte[] prefix = SchemaId.createPrefix(schemaId);
    BiConsumer<ColumnValues, ByteArrayOutput> writer =
        isAvro
            ? new AvroRowWriter(format, fieldCodes)::writeRow
            : new ProtobufRowWriter(format, fieldCodes)::writeRow;
    return Optional.of(
        (row, output) -> {
          output.writeBytes(prefix, 0, prefix.length);
          if (!isAvro) output.writeByte(FIRST_MESSAGE_INDEXES);
          writer.accept(row, output);
        });
  }
}
