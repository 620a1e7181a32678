package dev.weir.testkit;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;

/** Resolves the {@code memory://FLAG} locations that {@link JobHarness} passes to a job. */
public final class MemoryConnectorFactory implements ConnectorFactory {
  static final String LOCATION_PREFIX = "memory://";

  /** Bound while the harness builds a pipeline. */
  static final ScopedValue<TestConnectors> CONNECTORS = ScopedValue.newInstance();

  @Override
  public String getScheme() {
    return "memory";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    return getConnectors().getSource(findInput(location));
  }

  @Override
  public <T> Source<T> createTableSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    return getConnectors().getTableSource(findInput(location));
  }

  @SuppressWarnings("unchecked") // Records of another type fail in the job's first function.
  private static <T> TestInput<T> findInput(String location) {
    return (TestInput<T>)
        getConnectors()
            .findInput(location.substring(LOCATION_PREFIX.length()))
            .orElseThrow(() -> new ConfigurationException("The harness has no input " + location));
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    return getConnectors().getSink();
  }

  private static TestConnectors getConnectors() {
    return CONNECTORS.orElseThrow(
        () -> new ConfigurationException("A memory location exists only in a JobHarness"));
  }
}
