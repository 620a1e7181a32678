package dev.weir.api;

import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.KafkaOptions;
import dev.weir.api.source.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Creates the source or sink that a flag names, through the installed {@link ConnectorFactory}s.
 */
public final class Connectors {
  private static final String FILE_SCHEME = "file";

  private Connectors() {}

  /** Returns the source at the location in the flag {@code flagName}, usually {@code input}. */
  public static <T> Source<T> createSource(
      JobArguments arguments, String flagName, InputFormat<T> format) {
    return createSource(arguments, flagName, format, new KafkaOptions());
  }

  /** Returns the source at the location in {@code flagName}, with defaults for its options. */
  public static <T> Source<T> createSource(
      JobArguments arguments, String flagName, InputFormat<T> format, KafkaOptions defaults) {
    String location = defaults.applyToLocation(arguments.getRequiredSetting(flagName));
    return prepareSourceFactory(arguments, flagName, location)
        .createSource(location, format, arguments);
  }

  /** Returns a source of JSON or CSV records in the format of {@link InputFormat#forRecord}. */
  public static <T extends Record> Source<T> createSource(
      JobArguments arguments, String flagName, Class<T> type) {
    return createSource(arguments, flagName, InputFormat.forRecord(type));
  }

  /**
   * Returns the source of a {@link Table} whose rows have the format of {@link
   * InputFormat#forRecord}. On Kafka, the message's key is the row's key as text, and a tombstone
   * deletes the row. In a file, the key is the field {@code keyField}, and a record that has no
   * other field, and is no valid row, deletes the row.
   *
   * @param keyType {@code Long.class} or {@code String.class}
   */
  public static <K, V extends Record> Source<TableChange<K, V>> createTableSource(
      JobArguments arguments,
      String flagName,
      String keyField,
      Class<K> keyType,
      Class<V> rowType) {
    InputFormat<V> rowFormat = InputFormat.forRecord(rowType);
    boolean isFile = parseScheme(arguments.getRequiredSetting(flagName)).equals(FILE_SCHEME);
    return createTableSource(
        arguments,
        flagName,
        isFile
            ? TableFormats.createFieldFormat(keyField, keyType, rowFormat)
            : TableFormats.createMessageFormat(keyType, rowFormat));
  }

  /** Returns the source of a {@link Table}; see {@link InputFormat#mapMessages} for keys. */
  public static <K, V> Source<TableChange<K, V>> createTableSource(
      JobArguments arguments, String flagName, InputFormat<TableChange<K, V>> format) {
    return createTableSource(arguments, flagName, format, new KafkaOptions());
  }

  /** Returns the source of a {@link Table}, with defaults for its options. */
  public static <K, V> Source<TableChange<K, V>> createTableSource(
      JobArguments arguments,
      String flagName,
      InputFormat<TableChange<K, V>> format,
      KafkaOptions defaults) {
    String location = defaults.applyToLocation(arguments.getRequiredSetting(flagName));
    return prepareSourceFactory(arguments, flagName, location)
        .createTableSource(location, format, arguments);
  }

  /** Returns the sink at the location in the flag {@code flagName}, usually {@code output}. */
  public static Sink createSink(JobArguments arguments, String flagName) {
    return arguments.createSink(
        flagName,
        () -> {
          String location = arguments.getRequiredSetting(flagName);
          return findFactory(flagName, location).createSink(location, arguments);
        });
  }

  /**
   * Returns the sinks of the flag {@code flagName}, usually {@code output}, and of the flags {@code
   * flagName.STREAM}, which {@code --output STREAM=LOCATION} sets. Streams with equal locations
   * share a sink.
   */
  public static Sinks createSinks(JobArguments arguments, String flagName) {
    Map<String, Sink> sinksByLocation = new HashMap<>();
    Map<String, Sink> sinksByStream = new HashMap<>();
    Function<String, Sink> sinkFactory =
        name ->
            sinksByLocation.computeIfAbsent(
                arguments.getRequiredSetting(name), _ -> createSink(arguments, name));
    for (String stream : arguments.listSuffixes(flagName + "."))
      sinksByStream.put(stream, sinkFactory.apply(flagName + "." + stream));
    boolean hasDefault = arguments.findSetting(flagName).isPresent() || sinksByStream.isEmpty();
    return new Sinks(
        hasDefault ? sinkFactory.apply(flagName) : null,
        sinksByStream,
        arguments.getSetting(
            "max-sink-backlog", Long.toString(Sinks.DEFAULT_MAX_BACKLOG), JobArguments::parseLong),
        arguments.getSetting(
            "max-combined-rows",
            Long.toString(Sinks.DEFAULT_MAX_COMBINED_ROWS),
            JobArguments::parseLong));
  }

  /**
   * Returns the rows of the small CSV file that the parameter {@code flagName} names, if it was
   * given. The file may have any form that a CSV input may have, but an invalid row is a {@link
   * ConfigurationException} that names the file, the line and the cause.
   */
  public static <T> Optional<List<T>> readTable(
      JobArguments arguments, String flagName, InputFormat<T> format) {
    return arguments
        .getFileContent(flagName)
        .map(
            content -> {
              String path = arguments.getRequiredSetting(flagName);
              return findFactory(flagName, path)
                  .parseTable("--" + flagName + "=" + path, content, format);
            });
  }

  private static String parseScheme(String location) {
    int schemeEnd = location.indexOf("://");
    return schemeEnd < 0 ? FILE_SCHEME : location.substring(0, schemeEnd);
  }

  private static ConnectorFactory prepareSourceFactory(
      JobArguments arguments, String flagName, String location) {
    ConnectorFactory factory = findFactory(flagName, location);
    arguments.saveInputOptions(flagName, factory.describeSavedOptions(location));
    return factory;
  }

  private static ConnectorFactory findFactory(String flagName, String location) {
    String scheme = parseScheme(location);
    Set<String> knownSchemes = new TreeSet<>();
    for (ConnectorFactory factory : ServiceLoader.load(ConnectorFactory.class)) {
      if (factory.getScheme().equals(scheme)) return factory;
      knownSchemes.add(factory.getScheme());
    }
    throw new ConfigurationException(
        "--%s has the unknown scheme %s; expected one of %s"
            .formatted(flagName, scheme, knownSchemes));
  }
}
