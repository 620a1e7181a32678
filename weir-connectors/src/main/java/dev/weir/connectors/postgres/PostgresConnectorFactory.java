package dev.weir.connectors.postgres;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;

/** Creates the sink at {@code postgresql://USER@HOST:PORT/DATABASE?schema=SCHEMA}. */
public final class PostgresConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "postgresql";
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    return new PostgresSink(PostgresLocation.parseLocation(location), System.getenv("PGPASSWORD"));
  }
}
