package dev.weir.connectors.avro;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.RecordDecoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Decodes the data of one writer schema. The format's fields are resolved by name: one that the
 * writer lacks is absent, and a writer's field that the format lacks is skipped. Data that is not a
 * record is the format's only field. Use one instance for each reader.
 *
 * <p>It walks the schema itself, because the library's datum readers allocate what a length field
 * declares, and recurse as deep as the data says.
 */
public final class AvroRecordDecoder<T> implements RecordDecoder<T> {
  private static final int MAX_NESTING_DEPTH = 64;
  private static final int NOT_READ = -1;

  private final InputFormat<T> format;
  private final Schema writerSchema;
  private final AvroFields fields;
  private final IdentityHashMap<Schema, int[]> indexesByRecord = new IdentityHashMap<>();
  private BinaryDecoder input = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private int dataBytes;

  /** Bounds the time for items that take no bytes, such as nulls. */
  private long remainingItemCount;

  public AvroRecordDecoder(InputFormat<T> format, Schema writerSchema) {
    this.format = format;
    this.writerSchema = writerSchema;
    fields = new AvroFields(format.getFieldNames());
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    input = DecoderFactory.get().binaryDecoder(bytes, offset, length, input);
    dataBytes = length;
    remainingItemCount = MAX_RECORD_BYTES + (long) length;
    try {
      readFields();
      return format.decodeFields(fields);
    } finally {
      fields.clearFields();
    }
  }

  private void readFields() throws InvalidRecordException {
    try {
      Schema schema = readBranch(writerSchema);
      if (schema.getType() == Schema.Type.RECORD) {
        int[] indexes = indexesByRecord.computeIfAbsent(schema, this::resolveFields);
        for (Schema.Field field : schema.getFields())
          readField(field.schema(), indexes[field.pos()]);
      } else {
        readField(schema, format.getFieldNames().size() == 1 ? 0 : NOT_READ);
      }
      if (!input.isEnd()) throw createMalformed("bytes follow its end");
    } catch (IOException | AvroRuntimeException | UnsupportedOperationException _) {
      throw createMalformed("it is truncated, or has an invalid number or length");
    }
  }

  /** Returns the format's index of each of the writer's fields. */
  private int[] resolveFields(Schema record) {
    int[] indexes = new int[record.getFields().size()];
    Arrays.fill(indexes, NOT_READ);
    List<String> names = format.getFieldNames();
    bindFields(record, indexes, (name, field) -> field.name().equals(name), names);
    bindFields(record, indexes, (name, field) -> field.aliases().contains(name), names);
    bindFields(
        record,
        indexes,
        (name, field) -> normalizeName(field.name()).equals(normalizeName(name)),
        names);
    return indexes;
  }

  /** Binds each name that has no field yet to the first unbound field that matches it. */
  private static void bindFields(
      Schema record, int[] indexes, BiPredicate<String, Schema.Field> isMatch, List<String> names) {
    for (Schema.Field field : record.getFields()) {
      if (indexes[field.pos()] != NOT_READ) continue;
      indexes[field.pos()] =
          IntStream.range(0, names.size())
              .filter(index -> isMatch.test(names.get(index), field))
              .filter(index -> Arrays.stream(indexes).noneMatch(bound -> bound == index))
              .findFirst()
              .orElse(NOT_READ);
    }
  }

  private static String normalizeName(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }

  private void readField(Schema declared, int index) throws IOException, InvalidRecordException {
    Schema schema = readBranch(declared);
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
      case NULL, RECORD, ARRAY, MAP, UNION -> {
        skipValue(schema, 1);
        fields.setNumber(index, schema, 0);
      }
    }
  }

  private void skipValue(Schema schema, int depth) throws IOException, InvalidRecordException {
    if (depth > MAX_NESTING_DEPTH)
      throw createMalformed("it has more than " + MAX_NESTING_DEPTH + " levels");
    if (--remainingItemCount < 0) throw createMalformed("it has too many items for its size");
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
        for (Schema.Field field : schema.getFields()) skipValue(field.schema(), depth + 1);
      }
      case ARRAY, MAP -> skipItems(schema, depth + 1);
    }
  }

  private void skipItems(Schema schema, int depth) throws IOException, InvalidRecordException {
    boolean isMap = schema.getType() == Schema.Type.MAP;
    for (long count = input.readLong(); count != 0; count = input.readLong()) {
      if (count < 0) input.skipFixed(checkLength(input.readLong())); // The block states its size.
      for (long item = 0; item < count; item++) {
        if (isMap) input.skipFixed(checkLength(input.readLong()));
        skipValue(isMap ? schema.getValueType() : schema.getElementType(), depth);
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
