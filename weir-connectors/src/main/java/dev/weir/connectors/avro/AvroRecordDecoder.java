package dev.weir.connectors.avro;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.RecordDecoder;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.Schema;

/**
 * Decodes the data of one writer schema. The format's fields are resolved by name: one that the
 * writer lacks is absent, and a writer's field that the format lacks is skipped. Data that is not a
 * record is the format's only field. Use one instance for each reader.
 */
public final class AvroRecordDecoder<T> implements RecordDecoder<T> {
  /**
   * Returns the format of the writer schema or of a branch of its union, or throws if it has none.
   */
  @FunctionalInterface
  public interface FormatSelector<T> {
    InputFormat<T> selectFormat(Schema branch) throws InvalidRecordException;
  }

  private record Branch<T>(InputFormat<T> format, AvroFields fields) {}

  private final FormatSelector<T> selector;
  private final AvroReader reader;
  private final IdentityHashMap<Schema, Branch<T>> branches = new IdentityHashMap<>();

  public AvroRecordDecoder(InputFormat<T> format, Schema writerSchema) {
    this(_ -> format, writerSchema, AvroSelection.DEFAULT);
  }

  /** The result of {@code selector} is cached for each branch. */
  public AvroRecordDecoder(
      FormatSelector<T> selector, Schema writerSchema, AvroSelection selection) {
    this.selector = selector;
    reader = new AvroReader(writerSchema, selection);
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    Schema schema = reader.openData(bytes, offset, length);
    Branch<T> branch = branches.get(schema);
    if (branch == null) {
      InputFormat<T> format = selector.selectFormat(schema);
      branch =
          new Branch<>(
              format,
              new AvroFields(format.getFieldNames(), listSelectedNames(format, schema), reader));
      branches.put(schema, branch);
    }
    try {
      reader.readData(schema, branch.fields());
      return branch.format().decodeFields(branch.fields());
    } finally {
      branch.fields().clearFields();
      reader.checkNoAmbiguity(); // Replaces the format's result or exception.
    }
  }

  /** Returns the fields of the permitted record that the name of {@code schema} selects, or all. */
  private List<String> listSelectedNames(InputFormat<T> format, Schema schema) {
    if (reader.getSelection().rule() == AvroSelection.Rule.FIELDS) return format.getFieldNames();
    return format.getPermittedFormats().getOrDefault(schema.getName(), format).getFieldNames();
  }
}
