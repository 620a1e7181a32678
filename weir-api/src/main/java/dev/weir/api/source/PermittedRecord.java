package dev.weir.api.source;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One record of a sealed interface whose input is selected by its fields.
 *
 * <p>Invariant: input becomes a record only if that has a component for each non-null field, the
 * input is valid as that record, and the same holds for no other record.
 */
final class PermittedRecord {
  private final String name;
  private final MethodHandle decoder;
  private final List<String> fieldNames;

  /** The fields whose components are not nullable. */
  private final int[] requiredIndexes;

  /** The fields that only other records of the interface have. */
  private final int[] foreignIndexes;

  /** The records that {@link #decodeFields} also tries. */
  private final List<PermittedRecord> laterRecords;

  PermittedRecord(
      Class<?> record,
      MethodHandle decoder,
      List<String> fieldNames,
      List<PermittedRecord> laterRecords) {
    this.decoder = decoder;
    this.fieldNames = fieldNames;
    this.laterRecords = List.copyOf(laterRecords);
    name = record.getSimpleName();
    List<String> ownNames = RecordReflection.listFieldNames(record);
    requiredIndexes =
        RecordReflection.listComponents(record).stream()
            .filter(component -> !RecordReflection.isNullable(component))
            .mapToInt(component -> fieldNames.indexOf(RecordReflection.formatFieldName(component)))
            .toArray();
    foreignIndexes =
        IntStream.range(0, fieldNames.size())
            .filter(index -> !ownNames.contains(fieldNames.get(index)))
            .toArray();
  }

  int[] getForeignIndexes() {
    return foreignIndexes;
  }

  /** Returns false if the input, which has no foreign field, can only be this record. */
  boolean mayBeAmbiguous(FieldValues values) {
    for (PermittedRecord other : laterRecords) {
      if (other.isPossible(values)) return true;
    }
    return values.hasUnknownStructure();
  }

  /** Returns the only valid record among this and the later ones. */
  Object decodeFields(FieldValues values) throws InvalidRecordException {
    PermittedRecord selected = this;
    Object result = tryDecode(values);
    for (PermittedRecord other : laterRecords) {
      Object otherResult = other.isPossible(values) ? other.tryDecode(values) : null;
      if (otherResult == null) continue;
      if (result != null) {
        throw new AmbiguousRecordException(
            ("the record is valid as %s and as %s; resume the job with a discriminator in"
                    + " InputFormat.forSealedInterface, or with records of which only one accepts"
                    + " these fields, such as by a component that is not @Nullable or is an optional Protobuf field")
                .formatted(selected.name, other.name));
      }
      selected = other;
      result = otherResult;
    }
    if (result == null) return FieldDecoders.invokeDecoder(decoder, values);
    selected.checkNoEnvelope(values);
    return result;
  }

  private boolean isPossible(FieldValues values) {
    for (int index : requiredIndexes) {
      if (!values.hasString(index) && !values.hasDefaultValue(index)) return false;
    }
    for (int index : foreignIndexes) {
      if (FieldDecoders.hasValue(values, index)) return false;
    }
    return true;
  }

  private @Nullable Object tryDecode(FieldValues values) {
    try {
      return FieldDecoders.invokeDecoder(decoder, values);
    } catch (InvalidRecordException _) {
      return null;
    }
  }

  private void checkNoEnvelope(FieldValues values) {
    for (int index : foreignIndexes) {
      if (!values.isInUnknownStructure(index)) continue;
      throw new AmbiguousRecordException(
          ("the record is valid as %1$s, but an unknown field contains %2$s, so it may be another"
                  + " record in an envelope; resume the job with a discriminator in"
                  + " InputFormat.forSealedInterface, or with a component of %1$s for that unknown field")
              .formatted(name, fieldNames.get(index)));
    }
  }
}
