package dev.weir.connectors.avro;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.RecordDecoder;
import org.apache.avro.Schema;

/**
 * Decodes the data of one writer schema. The format's fields are resolved by name: one that the
 * writer lacks is absent, and a writer's field that the format lacks is skipped. Data that is not a
 * record is the format's only field. Use one instance for each reader.
 */
public final class AvroRecordDecoder<T> implements RecordDecoder<T> {
  /** Throws unless data may be decoded that has the writer schema, or this branch of its union. */
  @FunctionalInterface
  public interface BranchCheck {
    void checkBranch(Schema branch) throws InvalidRecordException;
  }

  private final InputFormat<T> format;
  private final AvroReader reader;
  private final AvroFields fields;

  public AvroRecordDecoder(InputFormat<T> format, Schema writerSchema) {
    this(format, writerSchema, _ -> {}, AvroSelection.DEFAULT);
  }

  /** A branch that has passed {@code check} is not checked again. */
  public AvroRecordDecoder(
      InputFormat<T> format, Schema writerSchema, BranchCheck check, AvroSelection selection) {
    this.format = format;
    reader = new AvroReader(writerSchema, check, selection);
    fields = new AvroFields(format.getFieldNames(), reader);
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    try {
      reader.readData(bytes, offset, length, fields);
      return format.decodeFields(fields);
    } finally {
      fields.clearFields();
      reader.checkNoAmbiguity(); // Replaces the format's result or exception.
    }
  }
}
