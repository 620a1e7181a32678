package dev.weir.connectors.registry;

import java.util.List;

/**
 * The schema of an output stream's rows.
 *
 * @param fieldCodes for each column, what a writer needs besides its type: in Protobuf the field
 *     number, plus 2^29 if the field has explicit presence, and in Avro the microseconds in a unit
 *     of a timestamp
 */
public record DerivedSchema(String text, List<Integer> fieldCodes) {}
