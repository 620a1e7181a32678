package dev.weir.connectors.avro;

/**
 * A value can be neither decoded nor rejected until an operator has set its {@link AvroSelection}.
 * The reader halts the job.
 */
public final class AmbiguousRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AmbiguousRecordException(String typeName, String otherTypeName, String optionName) {
    super(
        ("the Avro record has the name %1$s, but its non-null fields suggest %2$s; resume the job"
                + " with the location's option %3$s=name if each type is written under its own"
                + " name, or with %3$s=fields if one Avro record serves several types")
            .formatted(typeName, otherTypeName, optionName));
  }
}
