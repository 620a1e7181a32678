package dev.weir.api.internal.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * The columns of a Debezium row. An update omits a large value that it has not changed, and has a
 * placeholder instead, which must not become the column's value.
 */
record AvailableValues(FieldValues fields, List<String> names) implements FieldValues {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  /** They are also the elements of the placeholder of an array of numbers. */
  private static final byte[] PLACEHOLDER_BYTES = PLACEHOLDER.getBytes(UTF_8);

  /** The forms for a text, a binary column in two encodings, a UUID and an hstore. */
  private static final List<String> PLACEHOLDER_TEXTS =
      List.of(
          PLACEHOLDER,
          Base64.getEncoder().encodeToString(PLACEHOLDER_BYTES),
          HexFormat.of().formatHex(PLACEHOLDER_BYTES),
          UUID.nameUUIDFromBytes(PLACEHOLDER_BYTES).toString(),
          "{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER));

  /** Compares the elements of a list with {@link #PLACEHOLDER_BYTES}. */
  private static final class ElementMatcher {
    private int elementCount;
    private boolean isPrefix = true;

    void addElement(FieldValues item) {
      try {
        isPrefix =
            isPrefix
                && elementCount < PLACEHOLDER_BYTES.length
                && hasNumber(item, PLACEHOLDER_BYTES[elementCount]);
      } catch (InvalidRecordException _) {
        isPrefix = false; // The element is null or a structure.
      }
      elementCount++;
    }

    /** A decimal may be text with a scale, and a binary format's number has no text. */
    private static boolean hasNumber(FieldValues item, byte number) throws InvalidRecordException {
      if (item.isNull(0)) return false;
      try {
        String text = item.getString(0);
        String digits = Byte.toString(number);
        return text.startsWith(digits) && text.substring(digits.length()).matches("(\\.0*)?");
      } catch (InvalidRecordException _) {
        return item.getDouble(0) == number;
      }
    }

    boolean isPlaceholder() {
      return isPrefix && elementCount == PLACEHOLDER_BYTES.length;
    }
  }

  @Override
  public String getString(int index) throws InvalidRecordException {
    return checkText(index, fields.getString(index));
  }

  private String checkText(int index, String text) throws InvalidRecordException {
    if (PLACEHOLDER_TEXTS.contains(text)) throw createFailure(index);
    return text;
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    ElementMatcher matcher = new ElementMatcher();
    ItemConsumer checkedConsumer = checkItems(index, consumer);
    fields.forEachElement(
        index,
        item -> {
          matcher.addElement(item);
          checkedConsumer.acceptItem(item);
        });
    if (matcher.isPlaceholder()) throw createFailure(index);
  }

  private InvalidRecordException createFailure(int index) {
    return new InvalidRecordException(
        "%s is %s, because the update did not change it; set the table's REPLICA IDENTITY to FULL"
            .formatted(names.get(index), PLACEHOLDER));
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
  public boolean hasString(int index) {
    return fields.hasString(index);
  }

  @Override
  public boolean hasDefaultValue(int index) {
    return fields.hasDefaultValue(index);
  }

  @Override
  public boolean hasOtherBranch(String typeName) {
    return fields.hasOtherBranch(typeName);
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
    return checkText(index, fields.getDecimalText(index));
  }

  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    return new AvailableValues(fields.getRecord(index, fieldNames), fieldNames);
  }
}
