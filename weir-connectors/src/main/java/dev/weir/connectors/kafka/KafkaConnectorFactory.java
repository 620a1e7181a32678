package dev.weir.connectors.kafka;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.follow.FollowingSource;
import dev.weir.connectors.kafka.sink.KafkaSink;
import dev.weir.connectors.kafka.sink.format.OutputOptions;
import dev.weir.connectors.kafka.source.InputOptions;
import dev.weir.connectors.kafka.source.KafkaSource;
import dev.weir.connectors.kafka.source.KafkaTableSource;

/** Creates the source and the sink of {@code kafka://} locations. */
public final class KafkaConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "kafka";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    InputOptions options = new InputOptions(location);
    KafkaClientConfig config = KafkaClientConfig.createForInput(arguments);
    return options.followsCommits()
        ? new FollowingSource<>(options, config, format, arguments)
        : new KafkaSource<>(options, config, format, arguments);
  }

  @Override
  public <T> Source<T> createTableSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    InputOptions options = new InputOptions(location);
    if (options.followsCommits()) throw options.createError("follow", "a table has no watermark");
    return new KafkaTableSource<>(
        options, KafkaClientConfig.createForInput(arguments), format, arguments);
  }

  @Override
  public String describeSavedOptions(String location) {
    return new InputOptions(location).describeSavedOptions();
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    OutputOptions options = new OutputOptions(location);
    arguments
        .findValues("kafka://")
        .forEach(
            (flag, other) -> {
              if (!other.equals(location)) options.checkOtherLocation(flag, other);
            });
    return new KafkaSink(options, KafkaClientConfig.createForOutput(arguments), arguments);
  }
}
