package dev.weir.api.source;

import dev.weir.api.internal.RecordReflection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One record of a sealed interface, as the name of an Avro value selects it.
 *
 * @param requiredIndexes the fields whose components are not nullable
 * @param unreadIndexes the fields that only other records of the interface have
 */
record PermittedRecord(String name, List<Integer> requiredIndexes, List<Integer> unreadIndexes) {
  static PermittedRecord describeRecord(Class<?> record, List<String> fieldNames) {
    List<String> ownNames = RecordReflection.listFieldNames(record);
    return new PermittedRecord(
        record.getSimpleName(),
        RecordReflection.listComponents(record).stream()
            .filter(component -> !RecordReflection.isNullable(component))
            .map(component -> fieldNames.indexOf(RecordReflection.formatFieldName(component)))
            .toList(),
        IntStream.range(0, fieldNames.size())
            .filter(index -> !ownNames.contains(fieldNames.get(index)))
            .boxed()
            .toList());
  }

  void reportConflicts(List<PermittedRecord> otherRecords, FieldValues values) {
    for (PermittedRecord other : otherRecords) {
      if (hasConflictWith(other, values)) values.reportAmbiguity(name, other.name);
    }
  }

  /** Returns whether the writer may have meant {@code other} by a value with this record's name. */
  private boolean hasConflictWith(PermittedRecord other, FieldValues values) {
    if (!hasRequiredFields(values))
      return other.hasRequiredFields(values)
          && other.unreadIndexes.stream().noneMatch(index -> hasDistinctValue(values, index));
    return unreadIndexes.stream()
            .anyMatch(
                index -> hasDistinctValue(values, index) && !other.unreadIndexes.contains(index))
        && other.requiredIndexes.stream().allMatch(values::isDeclared);
  }

  private static boolean hasDistinctValue(FieldValues values, int index) {
    return values.isPresent(index) && !values.isShared(index);
  }

  private boolean hasRequiredFields(FieldValues values) {
    return requiredIndexes.stream().allMatch(values::isPresent);
  }
}
