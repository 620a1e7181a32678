package dev.weir.connectors.avro;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.RecordDecoder;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * Decodes the data of one writer schema. The format's fields are resolved by name: one that the
 * writer lacks is absent, and a writer's field that the format lacks is skipped. Data that is not a
 * record is the format's only field. Use one instance for each reader.
 */
public final class AvroRecordDecoder<T> implements RecordDecoder<T> {
  /** How the data of one branch is read. */
  public record Selection<T>(InputFormat<T> format, AvroUnits units) {}

  /** Selects for the writer schema or a branch of its union, or throws if it has no format. */
  @FunctionalInterface
  public interface FormatSelector<T> {
    Selection<T> selectFormat(Schema branch) throws InvalidRecordException;
  }

  private record Branch<T>(InputFormat<T> format, AvroFields fields) {}

  private final FormatSelector<T> selector;
  private final AvroReader reader;
  private final IdentityHashMap<Schema, Branch<T>> branches = new IdentityHashMap<>();

  /** Reads each number in the unit that {@code writerSchema} gives it. */
  public AvroRecordDecoder(InputFormat<T> format, Schema writerSchema) {
    this(writerSchema, branch -> new Selection<>(format, new AvroUnits(Map.of(), List.of(branch))));
  }

  /** The result of {@code selector} is cached for each branch. */
  public AvroRecordDecoder(Schema writerSchema, FormatSelector<T> selector) {
    this.selector = selector;
    reader = new AvroReader(writerSchema);
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    Schema schema = reader.openData(bytes, offset, length);
    Branch<T> branch = branches.get(schema);
    if (branch == null) {
      Selection<T> selection = selector.selectFormat(schema);
      List<String> names = selection.format().getFieldNames();
      branch =
          new Branch<>(selection.format(), new AvroFields(names, names, reader, selection.units()));
      branches.put(schema, branch);
    }
    try {
      reader.readData(schema, branch.fields());
      return branch.format().decodeFields(branch.fields());
    } finally {
      branch.fields().clearFields();
    }
  }
}
