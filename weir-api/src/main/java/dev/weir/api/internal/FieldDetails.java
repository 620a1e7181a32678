package dev.weir.api.internal;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.StringJoiner;

/** Identifies an invalid record by its integer fields. Text may be long or confidential. */
public final class FieldDetails {
  private FieldDetails() {}

  /** Returns {@code failure} with those fields of {@code indexes} that can be decoded. */
  public static InvalidRecordException appendIntegers(
      InvalidRecordException failure, FieldValues values, List<String> names, int[] indexes) {
    String cause = String.valueOf(failure.getMessage());
    StringJoiner detail = new StringJoiner(" ", cause + ": ", "").setEmptyValue(cause);
    for (int index : indexes) {
      try {
        if (values.isPresent(index)) detail.add(names.get(index) + "=" + values.getLong(index));
      } catch (InvalidRecordException _) {
        // The cause names the first field that cannot be decoded.
      }
    }
    return new InvalidRecordException(detail.toString());
  }
}
