package dev.weir.connectors.avro;

import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.FieldValues.ItemConsumer;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.RecordDecoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reads the data of one writer schema into {@link AvroFields}, one level at a time. A record, array
 * or map is skipped, and its bytes are read again when the format asks for its content.
 *
 * <p>It walks the schema itself, because the library's datum readers allocate what a length field
 * declares, and recurse as deep as the data says.
 */
final class AvroReader {
  private static final int MAX_NESTING_DEPTH = 64;
  private static final int NOT_READ = FieldNames.UNKNOWN;
  private static final String TRUNCATION_CAUSE =
      "it is truncated, or has an invalid number or length";
  private static final Schema KEY_SCHEMA = Schema.create(Schema.Type.STRING);

  private interface Step {
    void runStep() throws IOException, InvalidRecordException;
  }

  private final Schema writerSchema;

  /** By the format's field names and the writer's record. */
  private final IdentityHashMap<List<String>, IdentityHashMap<Schema, AvroBinding>> bindings =
      new IdentityHashMap<>();

  private BinaryDecoder input = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private byte[] data = {};
  private int dataEnd;
  private int dataBytes;

  /** Bounds the time for skipped items that take no bytes, such as nulls. */
  private long remainingItemCount;

  /** Bounds the memory for such items that are read. */
  private long remainingReadCount;

  AvroReader(Schema writerSchema) {
    this.writerSchema = writerSchema;
  }

  /** Returns the writer schema or the data's branch of it, which {@link #readData} takes next. */
  Schema openData(byte[] bytes, int offset, int length) throws InvalidRecordException {
    input = DecoderFactory.get().binaryDecoder(bytes, offset, length, input);
    data = bytes;
    dataEnd = offset + length;
    dataBytes = length;
    remainingReadCount = RecordDecoder.MAX_RECORD_BYTES + (long) length;
    remainingItemCount = remainingReadCount;
    try {
      return readBranch(writerSchema);
    } catch (IOException _) {
      throw createMalformed(TRUNCATION_CAUSE);
    }
  }

  void readData(Schema schema, AvroFields fields) throws InvalidRecordException {
    readToEnd(
        () -> {
          if (schema.getType() == Schema.Type.RECORD) readFields(schema, writerSchema, fields);
          else readOnlyField(schema, fields);
        });
  }

  /** A null in a union with a record replaces that record, so it is no field's value. */
  private void readOnlyField(Schema schema, AvroFields fields)
      throws IOException, InvalidRecordException {
    boolean isNullRecord =
        schema.getType() == Schema.Type.NULL
            && writerSchema.isUnion()
            && writerSchema.getTypes().stream()
                .anyMatch(branch -> branch.getType() == Schema.Type.RECORD);
    if (isNullRecord || fields.getNames().size() > 1) {
      throw new InvalidRecordException(
          "the data has the Avro type %s; expected a record".formatted(schema.getType().getName()));
    }
    readField(schema, fields, fields.getNames().isEmpty() ? NOT_READ : 0);
  }

  void readRecord(Schema schema, @Nullable Schema declared, byte[] content, AvroFields fields)
      throws InvalidRecordException {
    readContent(content, () -> readFields(schema, declared, fields));
  }

  /** Reads each element of an array or entry of a map into {@code item}. */
  void readItems(Schema schema, byte[] content, AvroFields item, ItemConsumer consumer)
      throws InvalidRecordException {
    boolean isMap = schema.getType() == Schema.Type.MAP;
    readContent(
        content,
        () -> {
          for (long count = input.readLong(); count != 0; count = input.readLong()) {
            if (count < 0) input.readLong(); // The block states its size.
            for (long index = 0; index != Math.abs(count); index++) {
              if (--remainingReadCount < 0) throw createItemExcess();
              if (isMap) readField(KEY_SCHEMA, item, 0);
              readField(
                  isMap ? schema.getValueType() : schema.getElementType(), item, isMap ? 1 : 0);
              consumer.acceptItem(item);
            }
          }
        });
  }

  /** Runs {@code step} on {@code content}, and then continues the enclosing value. */
  private void readContent(byte[] content, Step step) throws InvalidRecordException {
    BinaryDecoder outerInput = input;
    byte[] outerData = data;
    int outerEnd = dataEnd;
    input = DecoderFactory.get().binaryDecoder(content, null);
    data = content;
    dataEnd = content.length;
    remainingItemCount += content.length; // Each level skips the bytes of the next again.
    try {
      readToEnd(step);
    } finally {
      input = outerInput;
      data = outerData;
      dataEnd = outerEnd;
    }
  }

  private void readToEnd(Step step) throws InvalidRecordException {
    try {
      step.runStep();
      if (!input.isEnd()) throw createMalformed("bytes follow its end");
    } catch (IOException | AvroRuntimeException | UnsupportedOperationException _) {
      throw createMalformed(TRUNCATION_CAUSE);
    }
  }

  private void readFields(Schema record, @Nullable Schema declared, AvroFields fields)
      throws IOException, InvalidRecordException {
    fields.setRecordSchema(record, declared);
    AvroBinding binding =
        bindings
            .computeIfAbsent(fields.getNames(), _ -> new IdentityHashMap<>())
            .computeIfAbsent(record, _ -> new AvroBinding(record, fields.getNames()));
    for (Schema.Field field : record.getFields()) {
      Schema schema = readBranch(field.schema());
      readValue(field.schema(), schema, fields, binding.getIndex(field));
      if (schema.getType() == Schema.Type.NULL || binding.getIndex(field) != NOT_READ) continue;
      fields.addUnknownField(field.name());
      fields.addNestedIndexes(binding.getNestedIndexes(field));
    }
  }

  private void readField(Schema declared, AvroFields fields, int index)
      throws IOException, InvalidRecordException {
    readValue(declared, readBranch(declared), fields, index);
  }

  /** {@code schema} is {@code declared}, or the branch of it that the data has. */
  private void readValue(Schema declared, Schema schema, AvroFields fields, int index)
      throws IOException, InvalidRecordException {
    if (index == NOT_READ) {
      skipValue(schema, 1);
      return;
    }
    switch (schema.getType()) {
      case BOOLEAN -> fields.setNumber(index, schema, input.readBoolean() ? 1 : 0);
      case INT -> fields.setNumber(index, schema, input.readInt());
      case LONG -> fields.setNumber(index, schema, input.readLong());
      case FLOAT -> fields.setNumber(index, schema, Double.doubleToLongBits(input.readFloat()));
      case DOUBLE -> fields.setNumber(index, schema, Double.doubleToLongBits(input.readDouble()));
      case ENUM -> fields.setNumber(index, schema, readIndex(schema.getEnumSymbols().size()));
      case STRING, BYTES -> fields.setBytes(index, schema, readBytes(input.readLong()));
      case FIXED -> fields.setBytes(index, schema, readBytes(schema.getFixedSize()));
      case NULL -> fields.setNumber(index, schema, 0);
      case RECORD, ARRAY, MAP, UNION -> {
        int start = getPosition();
        skipValue(schema, 1);
        fields.setDeclaredSchema(index, declared);
        fields.setBytes(index, schema, Arrays.copyOfRange(data, start, getPosition()));
      }
    }
  }

  private int getPosition() throws IOException {
    return dataEnd - input.inputStream().available();
  }

  private void skipValue(Schema schema, int depth) throws IOException, InvalidRecordException {
    if (depth > MAX_NESTING_DEPTH)
      throw createMalformed("it has more than " + MAX_NESTING_DEPTH + " levels");
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN -> input.skipFixed(1);
      case INT, LONG, ENUM -> input.readLong();
      case FLOAT -> input.skipFixed(Float.BYTES);
      case DOUBLE -> input.skipFixed(Double.BYTES);
      case STRING, BYTES -> input.skipFixed(checkLength(input.readLong()));
      case FIXED -> input.skipFixed(schema.getFixedSize());
      case UNION -> skipValue(readBranch(schema), depth);
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) skipItem(field.schema(), depth + 1);
      }
      case ARRAY, MAP -> skipItems(schema, depth + 1);
    }
  }

  /** Counts an item only if it takes no bytes, because the data's length bounds all others. */
  private void skipItem(Schema schema, int depth) throws IOException, InvalidRecordException {
    int start = getPosition();
    skipValue(schema, depth);
    if (getPosition() == start && --remainingItemCount < 0) throw createItemExcess();
  }

  private InvalidRecordException createItemExcess() {
    return createMalformed("it has too many items for its size");
  }

  private void skipItems(Schema schema, int depth) throws IOException, InvalidRecordException {
    boolean isMap = schema.getType() == Schema.Type.MAP;
    for (long count = input.readLong(); count != 0; count = input.readLong()) {
      if (count < 0) input.skipFixed(checkLength(input.readLong())); // The block states its size.
      for (long item = 0; item < count; item++) {
        if (isMap) input.skipFixed(checkLength(input.readLong()));
        skipItem(isMap ? schema.getValueType() : schema.getElementType(), depth);
      }
    }
  }

  private Schema readBranch(Schema schema) throws IOException, InvalidRecordException {
    return schema.isUnion() ? schema.getTypes().get(readIndex(schema.getTypes().size())) : schema;
  }

  private int readIndex(int count) throws IOException, InvalidRecordException {
    int index = input.readInt();
    if (index >= 0 && index < count) return index;
    throw createMalformed("a union or enum of size %d has index %d".formatted(count, index));
  }

  private byte[] readBytes(long length) throws IOException, InvalidRecordException {
    byte[] bytes = new byte[checkLength(length)];
    input.readFixed(bytes);
    return bytes;
  }

  private int checkLength(long length) throws InvalidRecordException {
    if (length >= 0 && length <= dataBytes) return (int) length;
    throw createMalformed("it has %d bytes, and a length of %d".formatted(dataBytes, length));
  }

  private InvalidRecordException createMalformed(String cause) {
    return new InvalidRecordException(
        "malformed Avro data of the schema %s: %s".formatted(writerSchema.getFullName(), cause));
  }
}
