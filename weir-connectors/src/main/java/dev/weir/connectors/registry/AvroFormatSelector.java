package dev.weir.connectors.registry;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroSelection;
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
    if (versionIds.stream().map(recordNamesById::get).distinct().count() > 1)
      throw UnknownSchemaException.createForConflictingVersions(
          schemaId, branch.getFullName(), versionIds, check.optionName());
    int listedId = versionIds.isEmpty() ? schemaId : versionIds.getFirst();
    String recordName = recordNamesById.getOrDefault(listedId, "");
    if (isNameOptional && recordName.isEmpty()) return format;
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

  /** Returns the data's own id if that identifies {@code branch}, or else its listed versions. */
  private List<Integer> listVersionIds(int schemaId, Schema schema, Schema branch) {
    if (recordNamesById.containsKey(schemaId) && AvroTypeCheck.listRecords(schema).size() <= 1)
      return List.of(schemaId);
    return recordNamesById.keySet().stream()
        .sorted()
        .filter(id -> check.isVersionOfAny(branch, Set.of(id)))
        .toList();
  }
}
