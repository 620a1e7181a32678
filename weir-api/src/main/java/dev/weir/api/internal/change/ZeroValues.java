package dev.weir.api.internal.change;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What Debezium writes for a required column that is outside the table's replica identity. */
final class ZeroValues implements FieldValues {
  private static final List<String> ZERO_TEXTS = List.of("", "0", "0.0", "false");

  private ZeroValues() {}

  /** Returns the key whose columns all have those values, or null if there is none. */
  static <K> @Nullable K decodeKey(InputFormat<K> keyFormat) {
    try {
      return keyFormat.decodeFields(new ZeroValues());
    } catch (InvalidRecordException | RuntimeException _) {
      return null; // A type such as UUID, or the key's constructor, refuses the values.
    }
  }

  /** Returns whether the field {@code index} is a scalar with any other value. */
  static boolean hasOtherValue(FieldValues fields, int index) {
    if (!fields.isPresent(index) || fields.isNull(index)) return false;
    try {
      return !ZERO_TEXTS.contains(fields.getString(index));
    } catch (InvalidRecordException _) {
      return isOtherNumber(fields, index);
    } catch (AmbiguousRecordException _) {
      return true; // The job need not declare the unit of a column that it does not read.
    }
  }

  /** Returns whether the record in the field {@code index} has any other value, in any column. */
  static boolean hasOtherColumn(FieldValues fields, int index) throws InvalidRecordException {
    boolean[] isFound = {false};
    try {
      fields.forEachEntry(index, entry -> isFound[0] |= hasOtherValue(entry, 1));
      return isFound[0];
    } catch (InvalidRecordException _) {
      // Only a JSON object is also a map.
      List<String> names = fields.getRecord(index, List.of()).listUnknownFields();
      FieldValues columns = fields.getRecord(index, names);
      return IntStream.range(0, names.size()).anyMatch(column -> hasOtherValue(columns, column));
    }
  }

  private static boolean isOtherNumber(FieldValues fields, int index) {
    try {
      return fields.getDouble(index) != 0;
    } catch (InvalidRecordException | AmbiguousRecordException _) {
      return false;
    }
  }

  @Override
  public boolean isPresent(int index) {
    return true;
  }

  @Override
  public long getLong(int index) {
    return 0;
  }

  @Override
  public double getDouble(int index) {
    return 0;
  }

  @Override
  public boolean getBoolean(int index) {
    return false;
  }

  @Override
  public String getString(int index) {
    return "";
  }

  @Override
  public String getDecimalText(int index) {
    return "0";
  }
}
