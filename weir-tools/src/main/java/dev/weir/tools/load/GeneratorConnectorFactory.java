package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.tools.io.Reading;

/**
 * Provides the input {@code generate://}, which ages the meter job's state; see {@link History}.
 */
public final class GeneratorConnectorFactory implements ConnectorFactory {
  @Override
  public String getScheme() {
    return "generate";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    if (!format.getFieldNames().equals(Reading.FIELD_NAMES)) {
      throw new ConfigurationException(
          "A generate:// input has the fields %s, but the job reads %s"
              .formatted(Reading.FIELD_NAMES, format.getFieldNames()));
    }
    return new HistorySource<>(History.parseUri(location), format);
  }
}
