package dev.weir.api;

import dev.weir.api.internal.ParameterFingerprint;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.api.sink.Sink;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The flags of a job, by name without the leading dashes. A flag that the job does not read is an
 * error.
 *
 * <p>A <em>parameter</em> affects results: its value is saved with the job, and changes only
 * through a savepoint. A <em>setting</em> does not, and may change at any restart.
 */
public final class JobArguments {
  /** With a flag's name, the key of its input's options in {@link #getParameterTexts}. */
  public static final String INPUT_OPTIONS_PREFIX = "options of --";

  /** Likewise, the key of the names of all options in the input's location, without values. */
  public static final String INPUT_OPTION_NAMES_PREFIX = "option names of --";

  private static final Pattern OPTION_NAME_PATTERN = Pattern.compile("[?& ]([a-z][a-z-]*)=");
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** Returns the content of the file that a flag names. */
  @FunctionalInterface
  public interface FileLoader {
    byte[] loadFile(Path path) throws IOException;
  }

  private final Map<String, String> flags;
  private final Path workingDirectory;
  private final FileLoader fileLoader;
  private final Set<String> readNames = new TreeSet<>();
  private final SortedMap<String, String> parameters = new TreeMap<>();
  private final SortedMap<String, String> parameterTexts = new TreeMap<>();
  private final SortedMap<String, String> refusalsOfNewValues = new TreeMap<>();
  private final Set<String> readPrefixes = new TreeSet<>();
  private final Map<String, Set<String>> flagNamesBySinkLocation = new TreeMap<>();
  private final Set<String> sinkLocationFlags = new TreeSet<>();
  private final List<String> refusals = new ArrayList<>();
  private final Map<String, Long> fileBytesByName = new TreeMap<>();
  private final Map<String, Set<String>> optionTextsByFlag = new TreeMap<>();
  private @Nullable Set<String> savedParameterNames;

  /** Creates arguments whose relative paths and files are those of this process. */
  public JobArguments(Map<String, String> flags) {
    this(flags, Path.of("").toAbsolutePath(), JobArguments::readLocalFile);
  }

  public JobArguments(Map<String, String> flags, Path workingDirectory, FileLoader fileLoader) {
    this.flags = Map.copyOf(flags);
    this.workingDirectory = workingDirectory;
    this.fileLoader = fileLoader;
  }

  /** Returns unread arguments for a job that continues from a checkpoint with these parameters. */
  public JobArguments withSavedParameters(Set<String> parameterNames) {
    JobArguments arguments = new JobArguments(flags, workingDirectory, fileLoader);
    arguments.savedParameterNames = Set.copyOf(parameterNames);
    return arguments;
  }

  /** Reads a file of at most 16 MiB from this machine. */
  public static byte[] readLocalFile(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES)
        throw new IOException("the file exceeds the limit of 16 MiB");
      return content;
    }
  }

  /**
   * Returns a parameter. Its text and the {@code toString} of the parsed value are saved with the
   * job. Another text counts as unchanged if it gives the same {@code toString}.
   */
  public <T> T getParameter(String name, String defaultText, Function<String, T> parser) {
    T value = getSetting(name, defaultText, parser);
    parameters.put(
        name,
        value instanceof Duration duration ? Durations.formatDuration(duration) : value.toString());
    parameterTexts.put(name, flags.getOrDefault(name, defaultText));
    for (ParameterFingerprint fingerprint : ParameterFingerprint.values())
      parameterTexts.put(fingerprint.getKey(name), fingerprint.computeFingerprint(value));
    return value;
  }

  /**
   * Returns a parameter that an earlier version of the job did not have, and in which it behaved as
   * with {@code earlierText}. A job that was saved without the parameter keeps that value until an
   * upgrade gives another; only new jobs get {@code defaultText}.
   */
  public <T> T getAddedParameter(
      String name, String defaultText, String earlierText, Function<String, T> parser) {
    if (savedParameterNames == null || savedParameterNames.contains(name))
      return getParameter(name, defaultText, parser);
    T value = getSetting(name, earlierText, parser);
    return flags.getOrDefault(name, earlierText).equals(earlierText)
            || Objects.deepEquals(value, parser.apply(earlierText))
        ? value
        : getParameter(name, earlierText, parser);
  }

  public String getString(String name, String defaultValue) {
    return getParameter(name, defaultValue, text -> text);
  }

  public long getLong(String name, long defaultValue) {
    return getParameter(name, Long.toString(defaultValue), JobArguments::parseLong);
  }

  public Duration getDuration(String name, Duration defaultValue) {
    return getParameter(name, Durations.formatDuration(defaultValue), Durations::parseDuration);
  }

  /** Returns whether a flag that needs no value, such as {@code --bounded}, is on. */
  public boolean getBoolean(String name) {
    return getParameter(name, "false", JobArguments::parseBoolean);
  }

  /**
   * Returns the content of the file that a parameter names. The file is read once, where the job is
   * submitted, and its checksum is the saved value.
   */
  public Optional<byte[]> getFileContent(String name) {
    return findSetting(name)
        .map(
            text -> {
              try {
                byte[] content = fileLoader.loadFile(workingDirectory.resolve(text));
                fileBytesByName.put(name, (long) content.length);
                ParameterLimit.FILE_BYTES.checkSize(
                    "--%s=%s, with the job's other files".formatted(name, text),
                    fileBytesByName.values().stream().mapToLong(Long::longValue).sum());
                CRC32C checksum = new CRC32C();
                checksum.update(content);
                String value =
                    "%d bytes with CRC32C %08x".formatted(content.length, checksum.getValue());
                parameters.put(name, value);
                parameterTexts.put(name, value);
                return content;
              } catch (IOException exception) {
                throw new ConfigurationException(
                    "Cannot read --%s=%s: %s".formatted(name, text, exception), exception);
              }
            });
  }

  /**
   * Refuses the job with {@code message}, unless it was saved with the present value of the
   * parameter {@code name}. A job can thereby add a check that stops no job which is already
   * running.
   */
  public void refuseNewValue(String name, String message) {
    refusalsOfNewValues.put(name, message);
  }

  /**
   * Refuses with {@code message} to run a job that was saved without the parameter {@code name} of
   * {@link #getAddedParameter}, until its flag is given. It follows that call.
   */
  public void requireAddedParameter(String name, String message) {
    if (!parameters.containsKey(name) && !hasFlag(name)) refusals.add(message);
  }

  /** Returns the messages of {@link #requireAddedParameter} that apply. */
  public List<String> listRefusals() {
    return List.copyOf(refusals);
  }

  /**
   * Saves the options that affect the results of a source at the flag {@code flagName}. {@link
   * Connectors} calls it for each source.
   */
  public void saveInputOptions(String flagName, String optionsText) {
    Set<String> texts = optionTextsByFlag.computeIfAbsent(flagName, _ -> new TreeSet<>());
    texts.add(optionsText.isEmpty() ? "(none)" : optionsText);
    parameterTexts.put(INPUT_OPTIONS_PREFIX + flagName, String.join(" and ", texts));
    Set<String> names = listOptionNames(flags.getOrDefault(flagName, ""));
    if (!names.isEmpty())
      parameterTexts.put(INPUT_OPTION_NAMES_PREFIX + flagName, String.join(",", names));
  }

  /** Returns the names of the options that follow the {@code ?} in {@code location}. */
  public static Set<String> listOptionNames(String location) {
    return OPTION_NAME_PATTERN
        .matcher(location)
        .results()
        .map(result -> result.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the messages of {@link #refuseNewValue}, by parameter. */
  public SortedMap<String, String> getRefusalsOfNewValues() {
    return Collections.unmodifiableSortedMap(refusalsOfNewValues);
  }

  /** Returns a setting, parsed by {@code parser}. */
  public <T> T getSetting(String name, String defaultText, Function<String, T> parser) {
    String text = findSetting(name).orElse(defaultText);
    try {
      return parser.apply(text);
    } catch (RuntimeException exception) {
      throw new ConfigurationException(
          "Invalid --%s=%s: %s".formatted(name, text, exception.getMessage()), exception);
    }
  }

  /** Returns the text of a setting, if it was given. */
  public Optional<String> findSetting(String name) {
    readNames.add(name);
    return Optional.ofNullable(flags.get(name));
  }

  /** Returns what follows {@code prefix} in the names of the given flags, sorted. */
  List<String> listSuffixes(String prefix) {
    readPrefixes.add(prefix);
    return flags.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .sorted()
        .toList();
  }

  /** Returns the result of {@code factory}, and records which flags it has read. */
  Sink createSink(String locationFlag, Supplier<Sink> factory) {
    sinkLocationFlags.add(locationFlag);
    Set<String> earlierNames = Set.copyOf(readNames);
    readNames.clear();
    try {
      Sink sink = factory.get();
      flagNamesBySinkLocation
          .computeIfAbsent(sink.describeLocation(), _ -> new TreeSet<>())
          .addAll(readNames);
      return sink;
    } finally {
      readNames.addAll(earlierNames);
    }
  }

  /** Returns the flags from which {@link Connectors} has read the location of a sink. */
  public Set<String> getSinkLocationFlags() {
    return Set.copyOf(sinkLocationFlags);
  }

  /** Returns whether {@code otherFlags} give {@code sink} the same location text and settings. */
  public boolean hasSameSinkFlags(Sink sink, Map<String, String> otherFlags) {
    return flagNamesBySinkLocation.getOrDefault(sink.describeLocation(), Set.of()).stream()
        .allMatch(name -> Objects.equals(flags.get(name), otherFlags.get(name)));
  }

  /** Returns the text of a setting that has no default. */
  public String getRequiredSetting(String name) {
    return findSetting(name)
        .orElseThrow(() -> new ConfigurationException("Missing required flag --" + name));
  }

  /**
   * Resolves {@code text} against the directory in which the job was submitted. A {@code ..} after
   * a symbolic link stays, because it denotes the parent of the link's target.
   */
  public Path resolvePath(String text) {
    Path path = workingDirectory.resolve(text);
    for (Path prefix = path; prefix != null; prefix = prefix.getParent()) {
      Path parent = prefix.getParent();
      if (prefix.endsWith("..") && parent != null && Files.isSymbolicLink(parent.normalize()))
        return path;
    }
    return path.normalize();
  }

  /** Returns the parameters that were read, defaults included. */
  public SortedMap<String, String> getParameters() {
    return Collections.unmodifiableSortedMap(parameters);
  }

  /**
   * Returns the texts from which {@link #getParameters} were parsed, a fingerprint of each parsed
   * value, and the texts of {@link #saveInputOptions}.
   */
  public SortedMap<String, String> getParameterTexts() {
    return Collections.unmodifiableSortedMap(parameterTexts);
  }

  /** Returns the names of the flags that were read, whether or not they were given. */
  public Set<String> getReadNames() {
    return Collections.unmodifiableSet(readNames);
  }

  /** Returns whether the flag {@code name} was given. It does not count as read. */
  public boolean hasFlag(String name) {
    return flags.containsKey(name);
  }

  /** Returns whether the job has read the flag {@code name}, or would have if it were given. */
  public boolean acceptsFlag(String name) {
    return readNames.contains(name) || readPrefixes.stream().anyMatch(name::startsWith);
  }

  /** Returns the values that start with {@code prefix}, by flag. They do not count as read. */
  public SortedMap<String, String> findValues(String prefix) {
    SortedMap<String, String> values = new TreeMap<>(flags);
    values.values().removeIf(value -> !value.startsWith(prefix));
    return values;
  }

  /** Throws {@link ConfigurationException} if a flag was given that nothing has read. */
  public void checkAllFlagsRead() {
    for (String name : new TreeSet<>(flags.keySet())) {
      if (!readNames.contains(name)) {
        throw new ConfigurationException(
            "Unknown flag --%s; the job accepts --%s"
                .formatted(name, String.join(", --", readNames)));
      }
    }
  }

  static Long parseLong(String text) {
    if (!text.matches("-?\\d{1,18}"))
      throw new IllegalArgumentException("expected an integer of at most 18 digits");
    return Long.valueOf(text);
  }

  /** Parses {@code true} or {@code false}, for {@link #getSetting}. */
  public static Boolean parseBoolean(String text) {
    if (!text.equals("true") && !text.equals("false"))
      throw new IllegalArgumentException("expected true or false");
    return Boolean.valueOf(text);
  }
}
