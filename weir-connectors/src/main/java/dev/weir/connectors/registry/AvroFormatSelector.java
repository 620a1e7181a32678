package dev.weir.connectors.registry;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroSelection;
import dev.weir.connectors.avro.FieldSelection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Selects the format of Avro data: the permitted record that its schema id names, or the whole
 * {@code format} if the data's name or fields may decide.
 *
 * @param recordNamesById the ids of {@code check}; a name may be empty
 */
record AvroFormatSelector<T>(
    InputFormat<T> format,
    AvroTypeCheck check,
    Map<Integer, String> recordNamesById,
    AvroSelection selection) {
  /**
   * Throws {@link UnknownSchemaException} unless the options or its name identify {@code branch}.
   */
  InputFormat<T> selectFormat(int schemaId, Schema schema, Schema branch)
      throws InvalidRecordException {
    check.checkBranch(schemaId, schema, branch);
    Map<String, InputFormat<T>> permittedFormats = format.getPermittedFormats();
    boolean isNameOptional =
        permittedFormats.isEmpty()
            || selection.rule() == AvroSelection.Rule.FIELDS
            || branch.getType() != Schema.Type.RECORD
            || permittedFormats.containsKey(branch.getName());
    if (isNameOptional && recordNamesById.values().stream().allMatch(String::isEmpty))
      return format;
    List<Integer> versionIds = listVersionIds(schemaId, schema, branch);
    String defaultName =
        selection.rule() == AvroSelection.Rule.FIELDS
            ? FieldSelection.findConstantRecord(format, branch).orElse("")
            : isNameOptional ? branch.getName() : "";
    // Another version of an Avro record may hold another permitted record.
    List<Integer> selectingIds =
        versionIds.stream()
            .filter(
                id ->
                    permittedFormats.isEmpty()
                        || (isUnion(schema)
                            ? check.hasMatchingRecord(Set.of(id), branch::equals)
                            : id == schemaId))
            .toList();
    if (selectingIds.isEmpty()) {
      if (isNameOptional
          && listRecordNames(versionIds, defaultName).stream().allMatch(defaultName::equals))
        return format;
      if (isUnion(schema))
        throw UnknownSchemaException.createForUnlistedBranch(
            schemaId, branch.getFullName(), check.optionName());
    }
    if (listRecordNames(selectingIds, defaultName).size() > 1)
      throw UnknownSchemaException.createForConflictingVersions(
          schemaId, branch.getFullName(), selectingIds, check.optionName());
    int listedId = selectingIds.isEmpty() ? schemaId : selectingIds.getFirst();
    String recordName = recordNamesById.getOrDefault(listedId, "");
    if (isNameOptional && recordName.isEmpty() && !selectingIds.isEmpty()) return format;
    InputFormat<T> selected = permittedFormats.get(recordName);
    if (selected != null) return selected;
    throw UnknownSchemaException.createForUnknownRecord(
        schemaId,
        listedId,
        recordName,
        permittedFormats.keySet(),
        check.optionName(),
        selection.optionName());
  }

  private List<String> listRecordNames(List<Integer> schemaIds, String defaultName) {
    return schemaIds.stream()
        .map(id -> recordNamesById.getOrDefault(id, ""))
        .map(name -> name.isEmpty() ? defaultName : name)
        .distinct()
        .toList();
  }

  /** Returns whether {@code schema} has several records, so that its id identifies none. */
  private static boolean isUnion(Schema schema) {
    return AvroTypeCheck.listRecords(schema).size() > 1;
  }

  /** Returns the data's own id if that identifies {@code branch}, or else its listed versions. */
  private List<Integer> listVersionIds(int schemaId, Schema schema, Schema branch) {
    if (recordNamesById.containsKey(schemaId) && !isUnion(schema)) return List.of(schemaId);
    return check.listKnownVersionIds(branch);
  }
}
