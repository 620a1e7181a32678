package dev.weir.connectors.registry;

import dev.weir.api.source.InvalidRecordException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.avro.Schema;

/**
 * Decides whether Avro data is of the job's type. Each branch of a top-level union is a type of its
 * own, so the id of a union with several records identifies none of them.
 *
 * @param typeNames the names of the job's type, which apply only if {@code knownIds} is empty
 * @param knownIds the value of the option {@code optionName}
 */
record AvroTypeCheck(
    SchemaRegistry registry,
    List<String> typeNames,
    Set<Integer> knownIds,
    Set<Integer> invalidIds,
    String optionName) {
  /**
   * Returns only if {@code branch} is of the job's type. It is {@code schema} or one of its union's
   * branches. Throws {@link UnknownSchemaException} if the options do not tell.
   */
  void checkBranch(int schemaId, Schema schema, Schema branch) throws InvalidRecordException {
    List<Schema> records = listRecords(schema);
    if (branch.getType() != Schema.Type.RECORD) {
      // Data that is no record has no name, and is told apart by its Avro type.
      if (knownIds.isEmpty() || knownIds.contains(schemaId)) return;
      if (branch.getType() == Schema.Type.NULL
          && records.stream().anyMatch(record -> isVersionOfAny(record, listResolvableKnownIds())))
        return;
      throw new UnknownSchemaException(schemaId, optionName);
    }
    if (records.size() == 1) {
      if (knownIds.contains(schemaId)
          || hasTypeName(branch)
          || isVersionOfAny(branch, listResolvableKnownIds())) return;
      throw new UnknownSchemaException(schemaId, optionName);
    }
    if (isVersionOfAny(branch, listResolvableKnownIds())) return;
    long firstCheckNanos = registry.recordBranchCheck(schemaId, branch.getFullName());
    invalidIds.forEach(registry::refreshAbsence);
    Set<Integer> resolvableIds =
        invalidIds.stream().filter(id -> !registry.isNotFound(id)).collect(Collectors.toSet());
    boolean isInvalid = isVersionOfAny(branch, resolvableIds);
    List<Integer> absentIds =
        invalidIds.stream().filter(id -> !resolvableIds.contains(id)).sorted().toList();
    // An absent id may have been registered just before this branch's first value was written.
    if (!isInvalid) absentIds.forEach(id -> registry.confirmAbsence(id, firstCheckNanos));
    // An invalid id may be a bad version of the job's type, or another type with its name.
    if (hasTypeName(branch) && (isInvalid || !absentIds.isEmpty()))
      throw UnknownSchemaException.createForAmbiguousBranch(
          schemaId, branch.getFullName(), optionName);
    if (isInvalid)
      throw new InvalidRecordException(
          "the branch %s of schema id %d is a type of invalid-schema-ids"
              .formatted(branch.getFullName(), schemaId));
    if (!hasTypeName(branch))
      throw new UnknownSchemaException(schemaId, branch.getFullName(), optionName, absentIds);
  }

  /** Returns {@code knownIds} without those of {@code invalidIds} that the registry lacks. */
  Set<Integer> listResolvableKnownIds() {
    knownIds.stream().filter(invalidIds::contains).forEach(registry::refreshAbsence);
    return knownIds.stream()
        .filter(id -> !invalidIds.contains(id) || !registry.isNotFound(id))
        .collect(Collectors.toSet());
  }

  /** Starts the look-ups of all {@code knownIds} before it awaits one. */
  List<Integer> listKnownVersionIds(Schema record) {
    List<Integer> versionIds = new ArrayList<>();
    SchemaPendingException pending = null;
    for (int schemaId : new TreeSet<>(listResolvableKnownIds())) {
      try {
        if (isVersionOfAny(record, Set.of(schemaId))) versionIds.add(schemaId);
      } catch (SchemaPendingException exception) {
        pending = exception;
      }
    }
    if (pending != null) throw pending;
    return versionIds;
  }

  private boolean hasTypeName(Schema record) {
    return knownIds.isEmpty() && typeNames.contains(record.getName());
  }

  boolean isVersionOfAny(Schema record, Set<Integer> schemaIds) {
    return hasMatchingRecord(schemaIds, other -> other.getFullName().equals(record.getFullName()));
  }

  /** An id whose schema is missing is awaited only if no other id has a matching record. */
  boolean hasMatchingRecord(Set<Integer> schemaIds, Predicate<Schema> predicate) {
    SchemaPendingException pending = null;
    for (int schemaId : schemaIds) {
      try {
        List<Schema> records = listRecords(registry.getAvroSchema(schemaId));
        if (records.size() == 1 && predicate.test(records.getFirst())) return true;
      } catch (InvalidRecordException _) {
        // That id has no Avro schema, which says nothing about this record.
      } catch (SchemaPendingException exception) {
        pending = exception;
      }
    }
    if (pending != null) throw pending;
    return false;
  }

  static List<Schema> listRecords(Schema schema) {
    return (schema.isUnion() ? schema.getTypes() : List.of(schema))
        .stream().filter(branch -> branch.getType() == Schema.Type.RECORD).toList();
  }
}
