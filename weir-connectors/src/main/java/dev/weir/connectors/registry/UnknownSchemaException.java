package dev.weir.connectors.registry;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A record can be neither decoded nor rejected until an operator has said whether its schema id is
 * of the job's type. The reader halts the job.
 */
public final class UnknownSchemaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownSchemaException(int schemaId, String optionName) {
    super(
        ("the record has schema id %1$d, which is not in the option %2$s, so it may be of another"
                + " type; resume the job with %1$d in the location's option %2$s if that schema is"
                + " a version of the job's type (for Protobuf, at the location's message index), and otherwise in invalid-schema-ids")
            .formatted(schemaId, optionName));
  }

  UnknownSchemaException(
      int schemaId, String branchName, String optionName, List<Integer> absentIds) {
    super(
        ("the record is the branch %2$s of the union with schema id %1$d, so it may be of another"
                + " type; resume the job with the id of a schema that has only the record %2$s in the"
                + " location's option %3$s if that is the job's type, and otherwise in"
                + " invalid-schema-ids; register that schema if it has no id%4$s")
            .formatted(
                schemaId,
                branchName,
                optionName,
                absentIds.isEmpty()
                    ? ""
                    : "; the registry lacks the ids %s of invalid-schema-ids"
                        .formatted(absentIds)));
  }

  private UnknownSchemaException(String message) {
    super(message);
  }

  /**
   * {@code recordName} is the one that the option gives for {@code listedId}, or empty. That id is
   * {@code schemaId} or another version of its Avro record.
   */
  static UnknownSchemaException createForUnknownRecord(
      int schemaId,
      int listedId,
      String recordName,
      Set<String> permittedNames,
      String optionName,
      String selectionOptionName) {
    if (permittedNames.isEmpty()) {
      return new UnknownSchemaException(
          "the job's type has no records to select from; resume the job with %1$d instead of %1$d:%2$s in the location's option %3$s"
              .formatted(listedId, recordName, optionName));
    }
    return new UnknownSchemaException(
        ("the record has schema id %1$d, and the job's sealed interface has %2$s; resume the job with %3$s in the location's option %4$s,"
                + " or, if that schema serves several records, with %6$d in it and %5$s=fields")
            .formatted(
                schemaId,
                recordName.isEmpty() ? "several records" : "no record " + recordName,
                permittedNames.stream()
                    .map(name -> listedId + ":" + name)
                    .collect(Collectors.joining(" or ")),
                optionName,
                selectionOptionName,
                listedId));
  }

  static UnknownSchemaException createForConflictingVersions(
      int schemaId, String branchName, List<Integer> versionIds, String optionName) {
    return new UnknownSchemaException(
        ("the record is a %2$s with schema id %1$d, and the ids %3$s of that name select different records;"
                + " resume the job with one record for those ids in the location's option %4$s, or, unless schema %1$d is a union of several records, with %1$d:RECORD in it")
            .formatted(schemaId, branchName, versionIds, optionName));
  }

  static UnknownSchemaException createForUnlistedBranch(
      int schemaId, String branchName, String optionName) {
    return new UnknownSchemaException(
        ("the record is the branch %2$s of the union with schema id %1$d, and no id in the option %3$s has that version of %2$s;"
                + " resume the job with ID:RECORD in it, where ID is a schema that has exactly that version and no other record; register that schema if it has no id")
            .formatted(schemaId, branchName, optionName));
  }

  static UnknownSchemaException createForAmbiguousBranch(
      int schemaId, String branchName, String optionName) {
    return new UnknownSchemaException(
        ("the record is the branch %2$s of the union with schema id %1$d; it has the name of the"
                + " job's type, but an id in invalid-schema-ids has that record too or is not in the"
                + " registry; resume the job with the id of a valid schema that has only the job's"
                + " record in the location's option %3$s; register that schema if it has no id")
            .formatted(schemaId, branchName, optionName));
  }
}
