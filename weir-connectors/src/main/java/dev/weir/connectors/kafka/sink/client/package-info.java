/** The sink's settings, its topics, and the retried requests that read them. */
@NullMarked
package dev.weir.connectors.kafka.sink.client;

import org.jspecify.annotations.NullMarked;
