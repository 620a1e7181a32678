package dev.weir.connectors.registry;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The options that declare which values, or keys, with a schema id are of the job's type.
 *
 * @param optionPrefix is {@code key-} for keys, and empty for values
 * @param recordNamesById the option {@code schema-ids}; a name may be empty
 * @param invalidRecordNames the full names of Avro records that are invalid
 * @param unitsByPath the option {@code avro-units}
 */
public record TypeOptions(
    String optionPrefix,
    Map<SchemaId, String> recordNamesById,
    Rule rule,
    Set<SchemaId> invalidIds,
    Set<String> invalidRecordNames,
    Map<String, String> unitsByPath) {
  /** The option {@code record-selection}, which applies if the id selects no record. */
  public enum Rule {
    /** The Avro name, unless the schema can also hold another record. */
    DEFAULT,
    NAME,
    FIELDS
  }

  /**
   * Returns the format of data with {@code schemaId}.
   *
   * @param recordName the permitted record that an option or an Avro name selects, or empty
   */
  <T> InputFormat<T> selectFormat(InputFormat<T> format, SchemaId schemaId, String recordName) {
    Map<String, InputFormat<T>> permittedFormats = format.getPermittedFormats();
    if (recordName.isEmpty() && (permittedFormats.isEmpty() || rule == Rule.FIELDS)) return format;
    InputFormat<T> selected = permittedFormats.get(recordName);
    if (selected != null) return selected;
    if (permittedFormats.isEmpty()) {
      throw new AmbiguousRecordException(
          "the job's type has no records to select from; resume the job without :%s in the location's option %sschema-ids"
              .formatted(recordName, optionPrefix));
    }
    throw new AmbiguousRecordException(
        ("the record has schema id %1$s, and the job's sealed interface has %2$s; resume the job"
                + " with %3$s in the location's option %4$sschema-ids, or, if that schema serves"
                + " several records, with %1$s in it and %4$srecord-selection=fields")
            .formatted(
                schemaId,
                recordName.isEmpty() ? "several records" : "no record " + recordName,
                permittedFormats.keySet().stream()
                    .map(name -> schemaId + ":" + name)
                    .collect(Collectors.joining(" or ")),
                optionPrefix));
  }

  AmbiguousRecordException createUnlistedIdException(SchemaId schemaId) {
    return new AmbiguousRecordException(
        ("the record has schema id %1$s, which is not in the option %2$sschema-ids, so it may be of"
                + " another type; resume the job with %1$s in the location's option %2$sschema-ids if"
                + " that schema is a version of the job's type (for Protobuf, at the location's"
                + " message index), and otherwise in invalid-schema-ids")
            .formatted(schemaId, optionPrefix));
  }
}
