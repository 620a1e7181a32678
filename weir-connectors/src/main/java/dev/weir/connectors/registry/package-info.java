/** The framing of the Confluent Schema Registry, and a client that looks up its schemas. */
@NullMarked
package dev.weir.connectors.registry;

import org.jspecify.annotations.NullMarked;
