package dev.weir.connectors.discard;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;

/** Creates the sink at {@code discard://FILE}. */
public final class DiscardConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "discard";
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    String path = location.substring("discard://".length());
    if (path.isEmpty()) {
      throw new ConfigurationException(
          "The output discard:// needs a file for its last commit record, as in discard:///tmp/commit.json");
    }
    return new DiscardSink(arguments.resolvePath(path));
  }
}
