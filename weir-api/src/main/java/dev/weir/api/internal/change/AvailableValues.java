package dev.weir.api.internal.change;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;

/**
 * The columns of a Debezium row. An update omits a large value that it has not changed, and has a
 * placeholder instead, which must not become the column's value.
 */
record AvailableValues(FieldValues fields, List<String> names) implements FieldValues {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  /** The placeholder of a binary column, in the Base64 of the JSON converter. */
  private static final String BINARY_PLACEHOLDER = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";

  @Override
  public String getString(int index) throws InvalidRecordException {
    String text = fields.getString(index);
    if (!text.equals(PLACEHOLDER) && !text.equals(BINARY_PLACEHOLDER)) return text;
    throw new InvalidRecordException(
        "%s is %s, because the update did not change it; set the table's REPLICA IDENTITY to FULL"
            .formatted(names.get(index), PLACEHOLDER));
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    fields.forEachElement(index, checkItems(index, consumer));
  }

  @Override
  public void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    fields.forEachEntry(index, checkItems(index, consumer));
  }

  private ItemConsumer checkItems(int index, ItemConsumer consumer) {
    List<String> itemNames = List.of(names.get(index), names.get(index));
    return item -> consumer.acceptItem(new AvailableValues(item, itemNames));
  }

  @Override
  public boolean isPresent(int index) {
    return fields.isPresent(index);
  }

  @Override
  public boolean isNull(int index) {
    return fields.isNull(index);
  }

  @Override
  public long getLong(int index) throws InvalidRecordException {
    return fields.getLong(index);
  }

  @Override
  public double getDouble(int index) throws InvalidRecordException {
    return fields.getDouble(index);
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    return fields.getBoolean(index);
  }

  @Override
  public String getDecimalText(int index) throws InvalidRecordException {
    return fields.getDecimalText(index);
  }

  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    return fields.getRecord(index, fieldNames);
  }
}
