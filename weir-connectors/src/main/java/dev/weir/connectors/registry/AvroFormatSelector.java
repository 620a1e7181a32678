package dev.weir.connectors.registry;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroBinding;
import dev.weir.connectors.avro.AvroRecordDecoder.Selection;
import dev.weir.connectors.avro.AvroUnits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/**
 * Selects the format of Avro data by a listed id or by its record's exact name. Each record of a
 * top-level union is a type of its own, so the id of a union with several identifies none of them.
 *
 * <p>Invariant: the result depends only on the options and on schemas, all of which are awaited.
 */
record AvroFormatSelector<T>(InputFormat<T> format, SchemaRegistry registry, TypeOptions options) {
  /**
   * A branch of a listed schema, with the record that the option gives its id, or an empty name.
   */
  private record Version(SchemaId id, Schema branch, String recordName) {}

  /**
   * {@code branch} is {@code schema} or a branch of its union. Throws {@link
   * AmbiguousRecordException} unless the options or its name identify it.
   */
  Selection<T> selectFormat(SchemaId schemaId, Schema schema, Schema branch)
      throws InvalidRecordException {
    if (options.invalidRecordNames().contains(branch.getFullName())) {
      throw new InvalidRecordException(
          "the Avro record %s is one of invalid-avro-records".formatted(branch.getFullName()));
    }
    List<Version> listedVersions = listVersions();
    String recordName =
        isRecord(branch)
            ? findListedRecordName(schemaId, schema, branch, listedVersions)
            : findListedRecordName(schemaId, schema, branch.getType(), listedVersions);
    String selectedName = selectName(branch, recordName);
    InputFormat<T> selected = options.selectFormat(format, schemaId, selectedName);
    if (recordName.isEmpty() && !selectedName.isEmpty()) checkSingleRecord(branch, selected);
    List<Schema> sameTypeSchemas =
        listedVersions.stream()
            .filter(each -> selectName(each.branch(), each.recordName()).equals(selectedName))
            .map(Version::branch)
            .toList();
    return new Selection<>(selected, new AvroUnits(options.unitsByPath(), sameTypeSchemas));
  }

  /** Returns the permitted record that the option or else the Avro name selects, or empty. */
  private String selectName(Schema branch, String listedRecordName) {
    boolean isSelectedByName =
        listedRecordName.isEmpty()
            && options.rule() != TypeOptions.Rule.FIELDS
            && format.getPermittedFormats().containsKey(branch.getName());
    return isSelectedByName ? branch.getName() : listedRecordName;
  }

  /** Data that is no record has no name. A null that replaces a record of the job is its data. */
  private String findListedRecordName(
      SchemaId schemaId, Schema schema, Schema.Type type, List<Version> listedVersions) {
    String recordName = options.recordNamesById().get(schemaId);
    if (recordName != null) return recordName;
    boolean isNullRecord =
        type == Schema.Type.NULL
            && listRecords(schema).stream()
                .anyMatch(record -> !filterVersions(listedVersions, record).isEmpty());
    if (options.recordNamesById().isEmpty() || isNullRecord) return "";
    throw options.createUnlistedIdException(schemaId);
  }

  /** Returns the {@code :RECORD} of the data, or empty if it is of the job's type without one. */
  private String findListedRecordName(
      SchemaId schemaId, Schema schema, Schema record, List<Version> listedVersions) {
    List<Schema> records = listRecords(schema);
    boolean isUnion = records.size() > 1;
    List<Version> versions = filterVersions(listedVersions, record);
    List<String> recordNames =
        versions.stream()
            .filter(each -> isUnion ? each.branch().equals(record) : each.id().equals(schemaId))
            .map(Version::recordName)
            .distinct()
            .toList();
    if (recordNames.size() == 1) return recordNames.getFirst();
    boolean isIdentified =
        options.recordNamesById().isEmpty()
            ? format.getTypeNames().contains(record.getName())
                && (!isUnion || isOnlyBranchWithName(records, record))
            : !versions.isEmpty();
    // Another version of an Avro record whose name is overridden may hold any permitted record.
    boolean isOverridden =
        versions.stream()
            .map(Version::recordName)
            .anyMatch(name -> !name.isEmpty() && !name.equals(record.getName()));
    if (isIdentified && !isOverridden) return "";
    if (!isUnion) throw options.createUnlistedIdException(schemaId);
    throw new AmbiguousRecordException(
        ("the record is the branch %2$s of the union with schema id %1$s, and the option"
                + " %3$sschema-ids does not give it one type; if it is of the job's type, resume the"
                + " job with ID[:RECORD] in that option, where ID is a schema that has exactly that"
                + " version and no other record, and otherwise with %2$s in invalid-avro-records;"
                + " register that schema if it has no id")
            .formatted(schemaId, record.getFullName(), options.optionPrefix()));
  }

  /** An invalid id is never looked up, so it may be another type with that name. */
  private boolean isOnlyBranchWithName(List<Schema> records, Schema record) {
    return options.invalidIds().isEmpty()
        && records.stream().filter(each -> each.getName().equals(record.getName())).count() == 1;
  }

  /** A name tells nothing if writers use its schema for another permitted record too. */
  private void checkSingleRecord(Schema record, InputFormat<T> selected) {
    if (options.rule() == TypeOptions.Rule.NAME) return;
    for (Map.Entry<String, InputFormat<T>> other : format.getPermittedFormats().entrySet()) {
      List<String> names = other.getValue().getFieldNames();
      if (selected.getFieldNames().containsAll(names)
          || !IntStream.range(0, names.size()).allMatch(new AvroBinding(record, names)::hasField))
        continue;
      throw new AmbiguousRecordException(
          ("the Avro record has the name %1$s, but its schema also has every field of %2$s; resume"
                  + " the job with the location's option %3$srecord-selection=name if each type is"
                  + " written under its own name, or with %3$srecord-selection=fields if one Avro"
                  + " record serves several types")
              .formatted(record.getName(), other.getKey(), options.optionPrefix()));
    }
  }

  /** Starts the look-ups of all listed ids before it awaits one. An invalid id is not listed. */
  private List<Version> listVersions() {
    List<Version> versions = new ArrayList<>();
    SchemaPendingException pending = null;
    for (Map.Entry<SchemaId, String> entry : options.recordNamesById().entrySet()) {
      if (options.invalidIds().contains(entry.getKey())) continue;
      try {
        Schema schema = registry.getAvroSchema(entry.getKey());
        if (listRecords(schema).size() > 1) continue;
        for (Schema branch : listBranches(schema))
          versions.add(new Version(entry.getKey(), branch, entry.getValue()));
      } catch (InvalidRecordException _) {
        // That id has no Avro schema, so it is no version of this data.
      } catch (SchemaPendingException exception) {
        pending = exception;
      }
    }
    if (pending != null) throw pending;
    return versions;
  }

  private static List<Version> filterVersions(List<Version> versions, Schema record) {
    return versions.stream()
        .filter(each -> isRecord(each.branch()))
        .filter(each -> each.branch().getFullName().equals(record.getFullName()))
        .toList();
  }

  private static List<Schema> listRecords(Schema schema) {
    return listBranches(schema).stream().filter(AvroFormatSelector::isRecord).toList();
  }

  private static List<Schema> listBranches(Schema schema) {
    return schema.isUnion() ? schema.getTypes() : List.of(schema);
  }

  private static boolean isRecord(Schema schema) {
    return schema.getType() == Schema.Type.RECORD;
  }
}
