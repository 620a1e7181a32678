package dev.weir.cli.state;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportInput;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.source.Source;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Formats;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.job.ChangeOptions;
import dev.weir.cli.job.JarJobLoader;
import dev.weir.cli.job.JobFlags;
import dev.weir.cli.job.JobJar;
import dev.weir.cli.node.Machine;
import dev.weir.cli.node.SnapshotLocation;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.imports.ImportPlan;
import dev.weir.runtime.imports.ImportResources;
import dev.weir.runtime.imports.InvalidRowException;
import dev.weir.runtime.imports.StateImport;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

/** {@code weir state import}. */
@Command(
    name = "import",
    description = "Build a job's first state from files. The same command continues it.",
    customSynopsis = "weir state import JOB --snapshots=STORE --name=NAME [OPTIONS] [JOB FLAGS]",
    footer =
        "%nAll other flags go to the job: those of its submission, and those that name the files."
            + " The job meter reads --totals, --windows and --raised-feeders.")
final class ImportCommand implements Callable<Integer> {
  private enum Step {
    READ,
    BUILD
  }

  @Parameters(index = "0", paramLabel = "JOB", description = "meter, or a job in --jar.")
  private String jobType = "";

  @Option(names = "--jar", paramLabel = "FILE", description = "The jar that holds the job.")
  private @Nullable Path jarFile;

  @Option(
      names = "--snapshots",
      required = true,
      paramLabel = "STORE",
      description = "The cluster's snapshot store, or STATE/snapshots for weir run.")
  private String snapshots = "";

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The name for --from-import.")
  private String name = "";

  @Option(
      names = "--export",
      paramLabel = "DIR",
      description = "Read the output of weir state export, instead of the job's own inputs.")
  private @Nullable Path exportPath;

  @Option(
      names = "--watermark",
      paramLabel = "TIME",
      description = "The watermark at which the job starts, such as 2027-01-04T00:00:00Z.")
  private @Nullable Instant watermark;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "The number of key ranges; best that of the job. Default: the core count.")
  private @Nullable Integer parallelism;

  @Option(
      names = "--step",
      paramLabel = "read|build",
      description = "Run one step. All shards must have read before one builds.")
  private @Nullable Step step;

  @Option(names = "--shard", paramLabel = "I", description = "This process's index, from 0.")
  private int shard;

  @Option(names = "--shards", paramLabel = "N", description = "The number of processes.")
  private int shardCount = 1;

  /**
   * Saves the copy, and half of the store's space. It is off by default, because deleting the
   * import then loses a job's state. Turn it on for state too large to copy (journal/import.md).
   */
  @Option(
      names = "--share-tables",
      description =
          "Jobs read the import's tables instead of copying them, so keep it while they exist.")
  private boolean sharesTables;

  @Option(names = "--threads", paramLabel = "N", description = "Default: the core count.")
  private int threadCount = Machine.getCoreCount();

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description = "Each thread sorts the rows of one key range here. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private final ChangeOptions changes = new ChangeOptions();

  @Spec private @Nullable CommandSpec command;

  @Unmatched private List<String> jobArguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Ranges.checkCoreCount("--threads", threadCount);
    Ranges.checkRange("--shards", shardCount, 1, KeyGroups.COUNT);
    Ranges.checkRange("--shard", shard, 0, shardCount - 1);
    if (shardCount > 1 && (step == null || parallelism == null))
      throw new ConfigurationException("--shards needs --step and --parallelism");
    Optional<JobJar> jar = Optional.ofNullable(jarFile).map(JobJar::readJar);
    String jarObject = jar.map(JobJar::getObjectName).orElse(null);
    try (TemporaryDirectory jarDirectory = TemporaryDirectory.createDirectory("weir-jar")) {
      String result =
          new JarJobLoader(_ -> jar.orElseThrow().getContent(), jarDirectory.path())
              .applyToJob(jobType, jarObject, job -> runImport(job, jarObject));
      System.out.println(result);
    }
    return 0;
  }

  private ImportPlan createPlan(Job job, @Nullable String jarObject) throws IOException {
    JobArguments arguments = new JobArguments(JobFlags.parseFlags(jobArguments));
    CheckpointManifest template;
    List<ImportPlan.Input<?>> inputs = new ArrayList<>();
    if (exportPath == null) {
      ExecutionPlan execution = new ExecutionPlan(job.buildPipeline(arguments).buildGraph());
      for (ImportInput<?> input : job.listImportInputs(arguments))
        inputs.add(ImportPlan.Input.bindInput(input, execution, arguments));
      if (inputs.isEmpty())
        throw new ConfigurationException(
            "The job %s has no import; it must override Job.listImportInputs".formatted(jobType));
      template =
          ImportManifests.createTemplate(
              new JobVersion(
                  jobType, Objects.requireNonNullElse(jarObject, ""), execution, arguments),
              selectWatermark(inputs));
    } else {
      if (watermark != null)
        throw new ConfigurationException(
            "--watermark cannot be given with --export, which has one");
      ExportDirectory export = new ExportDirectory(exportPath.toAbsolutePath());
      CheckpointManifest exported = export.readCompleteManifest();
      export.checkNoAddedParts(exported);
      arguments = arguments.withSavedParameters(exported.shape().parameters().keySet());
      ExecutionPlan execution = new ExecutionPlan(job.buildPipeline(arguments).buildGraph());
      template =
          ImportManifests.continueExport(
              new JobVersion(
                  jobType, Objects.requireNonNullElse(jarObject, ""), execution, arguments),
              exported,
              new DroppedNames(changes.listDroppedFlags()),
              changes.areFunctionsUnchanged());
      inputs.addAll(
          new ExportInputs(export, exported, template).listInputs(execution, shard, shardCount));
    }
    arguments.checkAllFlagsRead();
    JobFlags.checkFlagsUnambiguous(Objects.requireNonNull(command), arguments.getReadNames());
    return new ImportPlan(
        template,
        jarObject,
        inputs,
        Ranges.checkRange(
            "--parallelism",
            Objects.requireNonNullElse(parallelism, Machine.getCoreCount()),
            1,
            KeyGroups.COUNT),
        shardCount);
  }

  private long selectWatermark(List<ImportPlan.Input<?>> inputs) {
    SortedSet<Instant> times = new TreeSet<>();
    if (watermark != null) times.add(watermark);
    for (ImportPlan.Input<?> input : inputs) {
      Source<?> source = input.source();
      if (source != null)
        source.findImportWatermark().ifPresent(time -> times.add(Instant.ofEpochMilli(time)));
    }
    if (times.size() > 1)
      throw new ConfigurationException(
          "--watermark and the inputs give different watermarks: " + times);
    return times.isEmpty() ? Long.MIN_VALUE : times.getFirst().toEpochMilli();
  }

  private String runImport(Job job, @Nullable String jarObject) {
    try {
      ImportPlan plan = createPlan(job, jarObject);
      ImportResources resources = ImportResources.deriveFromHeap(threadCount, temporaryDirectory);
      try (ThreadScheduler scheduler = new ThreadScheduler(/* taskThreadCount= */ 1);
          ObjectStore store =
              new RetryingObjectStore(
                  ObjectStores.openStore(SnapshotLocation.normalizeLocation(snapshots)),
                  scheduler)) {
        return runStep(new StateImport(name, plan, shard, store, resources, System.err::println));
      }
    } catch (InvalidRowException failure) {
      throw new CommandException(ExitCode.REFUSED, String.valueOf(failure.getMessage()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException failure) {
      throw new CompletionException(failure);
    }
  }

  private String runStep(StateImport stateImport) throws IOException, InterruptedException {
    if (step == Step.READ) {
      stateImport.readRows();
      return "Shard %d of the import %s has read its rows.".formatted(shard, name);
    }
    // A job may start as soon as the manifest exists.
    if (sharesTables) stateImport.shareTables();
    else stateImport.checkNotShared();
    Optional<CheckpointManifest> manifest =
        step == null ? Optional.of(stateImport.importRows()) : stateImport.buildRanges();
    if (manifest.isEmpty())
      return "Shard %d of the import %s has built its ranges; other shards have not."
          .formatted(shard, name);
    long byteCount = manifest.get().streamHandles().mapToLong(StateHandle::stateByteCount).sum();
    return "The import %1$s is complete, with %2$s of state. Start the job with --from-import %1$s."
        .formatted(name, Formats.formatBytes(byteCount));
  }
}
