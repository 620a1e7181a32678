package dev.weir.tools;

import dev.weir.api.Durations;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;

/** Parses an option such as {@code 30s}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return Durations.parseDuration(text);
    } catch (IllegalArgumentException exception) {
      throw new CommandLine.TypeConversionException(text + ": " + exception.getMessage());
    }
  }
}
