package dev.weir.connectors.avro;

/**
 * How an Avro value selects one of the records of a sealed interface.
 *
 * @param optionName the location's option that sets {@code rule}
 */
public record AvroSelection(Rule rule, String optionName) {
  public static final AvroSelection DEFAULT =
      new AvroSelection(Rule.UNAMBIGUOUS_NAME, "record-selection");

  /** Only {@code FIELDS} accepts a record that neither its name nor its schema id identifies. */
  public enum Rule {
    /** The name decides, and a conflict with the fields is an {@link AmbiguousRecordException}. */
    UNAMBIGUOUS_NAME,
    NAME,
    FIELDS
  }
}
