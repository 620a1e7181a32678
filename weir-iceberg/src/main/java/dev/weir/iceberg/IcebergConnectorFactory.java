package dev.weir.iceberg;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;

/** Creates the sink at {@code iceberg://NAMESPACE?catalog=CATALOG}. */
public final class IcebergConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "iceberg";
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    return new IcebergSink(IcebergLocation.parseLocation(location, arguments::resolvePath));
  }
}
