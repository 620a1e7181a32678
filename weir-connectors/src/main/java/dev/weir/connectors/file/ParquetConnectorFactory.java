package dev.weir.connectors.file;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;

/** Creates the directory sink that writes Parquet files, at {@code parquet://PATH}. */
public final class ParquetConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "parquet";
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    String path = location.substring("parquet://".length());
    return new DirectorySink(
        FileConnectorFactory.resolvePath(path, arguments), ShardFormat.PARQUET);
  }
}
