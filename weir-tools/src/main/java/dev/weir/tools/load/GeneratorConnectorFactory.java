package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.tools.io.Reading;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Provides {@code generate://}: the readings of a {@link History}, or its windows or totals for an
 * import. The fields that the job reads select among them.
 */
public final class GeneratorConnectorFactory implements ConnectorFactory {
  private static final Pattern SHARD_PATTERN =
      Pattern.compile("(.*)&shard=(\\d{1,4})&shards=(\\d{1,4})");

  @Override
  public String getScheme() {
    return "generate";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    List<String> names = format.getFieldNames();
    if (names.equals(Reading.FIELD_NAMES))
      return new HistorySource<>(History.parseUri(location), format);
    Matcher sharded = SHARD_PATTERN.matcher(location);
    HistoryRows rows =
        createRows(
            History.parseUri(sharded.matches() ? sharded.group(1) : location), names, arguments);
    return sharded.matches()
        ? new HistoryRowSource<>(
            rows, Integer.parseInt(sharded.group(2)), Integer.parseInt(sharded.group(3)), format)
        : new HistoryRowSource<>(rows, 0, 1, format);
  }

  private static HistoryRows createRows(
      History history, List<String> names, JobArguments arguments) {
    if (names.equals(HistoryRows.WINDOW_FIELD_NAMES)) return HistoryRows.createWindows(history);
    if (names.equals(HistoryRows.TOTALS_FIELD_NAMES))
      return HistoryRows.createTotals(
          history, arguments.getSetting("time-zone", "Europe/London", ZoneId::of));
    throw new ConfigurationException(
        "A generate:// input has the meter job's readings, windows or totals, but the job reads the fields "
            + names);
  }
}
