/** What the Kafka source and sink share: locations, client properties and the broker client. */
@NullMarked
package dev.weir.connectors.kafka;

import org.jspecify.annotations.NullMarked;
