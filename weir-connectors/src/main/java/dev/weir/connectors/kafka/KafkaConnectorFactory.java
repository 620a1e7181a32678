package dev.weir.connectors.kafka;

import dev.weir.api.ConnectorFactory;

/** Creates the source and the sink of {@code kafka://} locations. */
public final class KafkaConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "kafka";
  }
}
