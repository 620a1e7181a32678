/** Decodes Avro data with its writer's schema into the fields of an input format. */
@NullMarked
package dev.weir.connectors.avro;

import org.jspecify.annotations.NullMarked;
