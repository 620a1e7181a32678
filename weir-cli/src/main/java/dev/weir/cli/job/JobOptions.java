package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.cli.console.ByteCount;
import dev.weir.cli.job.JarJobLoader.JarFetcher;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.restore.DroppedNames;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.ISetter;
import picocli.CommandLine.Model.UnmatchedArgsBinding;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags that {@code run}, {@code submit} and {@code resume} share. */
public final class JobOptions {
  /** The end of the help text of a command that starts a job. */
  public static final String JOB_FLAGS_HELP =
      """
      %nAll other flags go to the job, and must follow JOB. Most jobs need these:
            --input=LOCATION                 A file, a directory or kafka://HOST:PORT/TOPIC.
            --output=LOCATION                A directory, kafka://HOST:PORT/PREFIX,
                                               postgresql://USER@HOST/DATABASE or
                                               iceberg://NAMESPACE?catalog=CATALOG.
            --output=STREAM=LOCATION         A stream's own sink. May be repeated.
            --bounded                        Stop at the present end of a topic.
      docs/meter-job.md lists the flags of the built-in job meter.""";

  private static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofSeconds(10);
  private static final Pattern DECISION_PATTERN = Pattern.compile("(.+)=(accept|reject|unset)");

  @Option(names = "--jar", paramLabel = "FILE", description = "The jar that holds the job.")
  private @Nullable Path jarFile;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "The task count of each stage. Default: the core count.")
  private @Nullable Integer parallelism;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "Output becomes visible at each checkpoint. Default: 10s.")
  private @Nullable Duration checkpointInterval;

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      description = "The job waits while fewer workers are available. Default: 1.")
  private @Nullable Integer minWorkerCount;

  @Option(
      names = "--job-memory",
      paramLabel = "SIZE",
      description = "The heap that the job reserves on each worker. Default: 8m.")
  private @Nullable ByteCount jobMemory;

  @Option(
      names = "--on-clock-jump",
      paramLabel = "RECORDS=accept|reject",
      description =
          "What to do with records at which the job halts: PARTITION:OFFSET, or FROM..TO for a range of clock values in all partitions. RECORDS=unset removes a saved decision. May be repeated.")
  private List<String> clockJumpDecisions = new ArrayList<>();

  @Option(
      names = "--drop-saved",
      paramLabel = "NAME",
      description =
          "Discard a saved source, function, FUNCTION/STATE or sink:NAME that the job no longer has, or the earlier rows of the upsert stream:NAME. copy:others declares that no copy of the job's metadata runs. May be repeated.")
  private List<String> droppedNames = new ArrayList<>();

  @Mixin private final ChangeOptions changes = new ChangeOptions();

  private final List<String> jobArguments = new ArrayList<>();
  private final SubmittedFiles files = new SubmittedFiles();

  /** The flags that the job read in {@link #captureDefinition}, without dashes. */
  private Set<String> readNames = Set.of();

  private Set<String> sinkLocationFlags = Set.of();
  private List<String> unknownUnsetFlags = List.of();
  private @Nullable CommandSpec command;

  /** picocli ignores {@code @Unmatched} in a mixin. */
  @Spec(Spec.Target.MIXEE)
  void collectUnknownArguments(CommandSpec command) {
    this.command = command;
    command.addUnmatchedArgsBinding(
        UnmatchedArgsBinding.forStringArrayConsumer(
            new ISetter() {
              @Override
              public <T> T set(T arguments) {
                jobArguments.clear();
                if (arguments instanceof String[] values) Collections.addAll(jobArguments, values);
                return arguments;
              }
            }));
  }

  public static JobSettings createDefaultSettings(int parallelism) {
    return new JobSettings(parallelism, DEFAULT_CHECKPOINT_INTERVAL.toMillis(), 1, Map.of());
  }

  public Optional<JobJar> readJar() {
    return Optional.ofNullable(jarFile).map(JobJar::readJar);
  }

  public List<String> getUnsetFlags() {
    return changes.getUnsetFlags();
  }

  /** Returns {@code submission} with what this command gives up or declares. */
  public JobSubmission addDeclarations(JobSubmission submission) {
    return submission
        .withDroppedNames(
            Stream.concat(droppedNames.stream(), changes.listDroppedFlags().stream()).toList())
        .withFunctionsUnchanged(changes.areFunctionsUnchanged());
  }

  /** Returns the flags that give the captured job its sinks. */
  public Set<String> getSinkLocationFlags() {
    return sinkLocationFlags;
  }

  /** Returns the flags of {@code previous} that this command neither gives nor unsets. */
  public Map<String, String> selectKeptFlags(JobDefinition previous) {
    Map<String, String> keptFlags = new TreeMap<>(previous.flags());
    keptFlags.keySet().removeAll(parseJobFlags().keySet());
    getUnsetFlags().forEach(keptFlags::remove);
    return keptFlags;
  }

  public SubmittedFiles getFiles() {
    return files;
  }

  public Map<String, String> parseJobFlags() {
    return JobFlags.parseFlags(jobArguments);
  }

  /** Returns {@code defaults} with the settings that were given. */
  public JobSettings overrideSettings(JobSettings defaults) {
    Map<String, Boolean> decisions = new TreeMap<>(defaults.clockJumpDecisions());
    Map<String, Set<String>> spellingsByKey = new TreeMap<>();
    decisions.keySet().forEach(key -> addSpelling(spellingsByKey, key));
    for (String decision : clockJumpDecisions) {
      Matcher matcher = DECISION_PATTERN.matcher(decision);
      if (!matcher.matches()) {
        throw new ConfigurationException(
            "Invalid --on-clock-jump=%s: expected PARTITION:OFFSET or FROM..TO, followed by =accept, =reject or =unset"
                .formatted(decision));
      }
      String key = matcher.group(1);
      ClockJumpDecisions.checkKey(key);
      Boolean isAccepted =
          matcher.group(2).equals("unset") ? null : matcher.group(2).equals("accept");
      Set<String> spellings = addSpelling(spellingsByKey, key);
      // A repeated decision keeps its saved spelling, so that it does not count as new.
      for (String spelling : spellings) {
        if (!Objects.equals(decisions.get(spelling), isAccepted)) decisions.remove(spelling);
      }
      if (isAccepted != null && spellings.stream().noneMatch(decisions::containsKey))
        decisions.put(key, isAccepted);
    }
    return new JobSettings(
        Objects.requireNonNullElse(parallelism, defaults.parallelism()),
        checkpointInterval == null
            ? defaults.checkpointIntervalMillis()
            : checkpointInterval.toMillis(),
        Objects.requireNonNullElse(minWorkerCount, defaults.minWorkerCount()),
        decisions,
        jobMemory == null ? defaults.jobMemoryBytes() : jobMemory.value());
  }

  /** Returns all spellings of {@code key} that were added. */
  private static Set<String> addSpelling(Map<String, Set<String>> spellingsByKey, String key) {
    Set<String> spellings =
        spellingsByKey.computeIfAbsent(ClockJumpDecisions.normalizeKey(key), _ -> new TreeSet<>());
    spellings.add(key);
    return spellings;
  }

  /**
   * Builds a job's graph in this process, which checks its flags. It keeps the omitted flags of
   * {@code previous}, the definition of the job if that exists.
   */
  public JobDefinition captureDefinition(
      String jobType, Optional<JobJar> jar, @Nullable JobDefinition previous) throws IOException {
    Path directory = Path.of("").toAbsolutePath();
    Map<String, String> flags = parseJobFlags();
    if (previous != null && previous.jobType().equals(jobType)) {
      Map<String, String> keptFlags = selectKeptFlags(previous);
      checkKeptPaths(keptFlags, Path.of(previous.workingDirectory()), directory);
      files.keepStreams(previous, keptFlags, flags, System.err);
      flags.putAll(keptFlags);
    }
    return captureDefinition(
        jobType,
        jar.map(JobJar::getObjectName).orElse(null),
        _ -> jar.orElseThrow().getContent(),
        flags,
        directory);
  }

  /** Builds a job's graph in this process, from the jar that {@code fetcher} returns. */
  public JobDefinition captureDefinition(
      String jobType,
      @Nullable String jarObject,
      JarFetcher fetcher,
      Map<String, String> flags,
      Path workingDirectory)
      throws IOException {
    try (TemporaryDirectory cacheDirectory = TemporaryDirectory.createDirectory("weir-jar")) {
      return new JarJobLoader(fetcher, cacheDirectory.path())
          .applyToJob(
              jobType,
              jarObject,
              job ->
                  JobDefinition.captureDefinition(
                      recordReadNames(job), jarObject, flags, workingDirectory, files::loadFile));
    }
  }

  /** The job resolves all paths against one directory, which is that of this command. */
  private static void checkKeptPaths(
      Map<String, String> keptFlags, Path previousDirectory, Path directory) {
    if (previousDirectory.equals(directory)) return;
    keptFlags.forEach(
        (name, value) -> {
          if (value.isEmpty()
              || new File(value).isAbsolute()
              || !new File(previousDirectory.toFile(), value).exists()) return;
          throw new ConfigurationException(
              "The job has --%1$s=%2$s, a path relative to %3$s. Pass that flag, or add --unset %1$s."
                  .formatted(name, value, previousDirectory));
        });
  }

  private Job recordReadNames(Job job) {
    return new Job() {
      @Override
      public String getName() {
        return job.getName();
      }

      @Override
      public Pipeline buildPipeline(JobArguments arguments) {
        Pipeline pipeline = job.buildPipeline(arguments);
        readNames = Set.copyOf(arguments.getReadNames());
        sinkLocationFlags = arguments.getSinkLocationFlags();
        unknownUnsetFlags =
            getUnsetFlags().stream()
                .filter(flag -> !arguments.acceptsFlag(flag) && !flag.equals(DroppedNames.JAR_FLAG))
                .toList();
        return pipeline;
      }
    };
  }

  /** Refuses an {@code --unset} that names no flag of the captured job, nor of {@code previous}. */
  public void checkUnsetFlags(@Nullable JobDefinition previous) {
    for (String flag : unknownUnsetFlags) {
      if (previous == null || !previous.flags().containsKey(flag))
        throw new ConfigurationException(
            "Invalid --unset=%s: the job has no such flag; its flags are %s"
                .formatted(
                    flag, previous == null ? parseJobFlags().keySet() : previous.flags().keySet()));
    }
  }

  /**
   * Throws {@link ConfigurationException} if the command has taken a flag that the captured job
   * reads too, since the job would get its default instead.
   */
  public void checkFlagsUnambiguous() {
    JobFlags.checkFlagsUnambiguous(Objects.requireNonNull(command), readNames);
  }
}
