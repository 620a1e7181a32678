package dev.weir.connectors.kafka;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;
import dev.weir.connectors.kafka.sink.KafkaSink;

/** Creates the source and the sink of {@code kafka://} locations. */
public final class KafkaConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "kafka";
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    return new KafkaSink(
        KafkaLocation.parseLocation(location),
        KafkaClientConfig.createForOutput(arguments),
        arguments);
  }
}
