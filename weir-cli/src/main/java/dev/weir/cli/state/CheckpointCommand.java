package dev.weir.cli.state;

import dev.weir.api.JobArguments;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.cli.client.ClusterOptions;
import dev.weir.cli.client.OutputOptions;
import dev.weir.cli.client.Result;
import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Failures;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.job.JarJobLoader;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.cli.run.RunStores;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier.IoCall;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * A command that reads a job's checkpoint, by default the latest saved one. No state passes through
 * a coordinator.
 */
abstract class CheckpointCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /**
   * {@code objects} is the whole store, and {@code jobObjects} the job's view of it.
   *
   * @param unpublishedManifests the manifest objects whose output a resume must publish
   */
  record SavedCheckpoint(
      JobDefinition definition,
      CheckpointManifest manifest,
      List<String> unpublishedManifests,
      ObjectStore objects,
      ObjectStore jobObjects) {}

  @Parameters(index = "0", paramLabel = "JOB", description = "The job's name.")
  private String jobName = "";

  @Option(
      names = "--directory",
      paramLabel = "STATE",
      description = "The directory of a weir run that has ended, instead of a cluster.")
  private @Nullable Path runDirectory;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @FunctionalInterface
  interface LocationReader {
    Result readLocation(CheckpointLocation location) throws IOException;
  }

  @FunctionalInterface
  interface GraphFunction<T> {
    T applyToGraph(JobGraph graph) throws IOException;
  }

  abstract Result readCheckpoint(SavedCheckpoint checkpoint) throws IOException;

  void checkOptions() throws IOException {}

  String selectManifest(CheckpointLocation location) {
    return location.manifestObject();
  }

  Result readCluster(ClusterOptions options, String name) throws IOException, InterruptedException {
    return readFromCluster();
  }

  Result readFromLeader(ApiClient client, String name, LocationReader reader)
      throws IOException, InterruptedException {
    return readLatest(
        () -> client.locateLatestCheckpoint(name),
        latest -> () -> reader.readLocation(latest.location()));
  }

  /** Builds the job's graph, and calls {@code function} with the job's class loader. */
  static <T> T applyToGraph(SavedCheckpoint checkpoint, GraphFunction<T> function)
      throws IOException {
    try (TemporaryDirectory directory = TemporaryDirectory.createDirectory("weir-state")) {
      JarJobLoader loader =
          new JarJobLoader(
              jar -> ContentObjects.readContent(checkpoint.objects(), jar), directory.path());
      JobDefinition definition = checkpoint.definition();
      JobArguments arguments =
          definition
              .createArguments()
              .withSavedParameters(checkpoint.manifest().shape().parameters().keySet());
      JobGraph graph = loader.loadPipeline(definition, arguments).buildGraph();
      return JobScheduler.callWithClassLoader(
          loader.getContextClassLoader(definition), () -> function.applyToGraph(graph));
    }
  }

  static Map<String, KeyedNode<?, ?, ?>> listFunctions(JobGraph graph) {
    Map<String, KeyedNode<?, ?, ?>> nodesByName = new LinkedHashMap<>();
    for (Node node : graph.nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed) nodesByName.put(keyed.name(), keyed);
    }
    return nodesByName;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    checkOptions();
    output.printResult(
        runDirectory == null ? readCluster(cluster, jobName) : readFromDirectory(runDirectory));
    return 0;
  }

  private Result readFromDirectory(Path root) throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(root);
    if (!Files.isDirectory(directory.getZooKeeperDirectory())) {
      throw new CommandException(ExitCode.NOT_FOUND, root + " holds no state of weir run");
    }
    // A coordinator would rewrite each job record, in a version that an earlier release refuses.
    try (RunStores stores = new RunStores(directory)) {
      for (JobRecord job : JobRecord.readRecords(stores.getMetadata())) {
        JobRecord.Configuration configuration = job.configuration();
        if (configuration == null || !job.name().equals(jobName)) continue;
        CheckpointLocation location = job.locateLatestCheckpoint();
        JobDefinition definition =
            JobRecord.readDefinition(
                stores.getObjects().withPrefix(location.jobPrefix()),
                configuration.definitionObject());
        return readLocation(definition, stores.getObjects(), location);
      }
      throw new CommandException(ExitCode.NOT_FOUND, "There is no job " + jobName);
    }
  }

  private Result readFromCluster() throws IOException, InterruptedException {
    try (ApiClient client = cluster.connectClient();
        ThreadScheduler scheduler = new ThreadScheduler(/* taskThreadCount= */ 1);
        ObjectStore objects =
            openStore(client.locateLatestCheckpoint(jobName).snapshots(), scheduler)) {
      return readFromLeader(
          client,
          jobName,
          location -> readLocation(client.getSubmission(jobName).definition(), objects, location));
    }
  }

  /** A running job deletes a checkpoint's objects once it has a later one, so a read may repeat. */
  static <L, T> T readLatest(IoCall<L> locator, Function<L, IoCall<T>> reader) throws IOException {
    for (int attempt = 1; ; attempt++) {
      L latest = locator.call();
      try {
        return reader.apply(latest).call();
      } catch (IOException | UncheckedIOException exception) {
        if (Failures.getExitCode(exception) == ExitCode.UNAVAILABLE
            || locator.call().equals(latest)) throw exception;
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "Reading failed on %d checkpoints, which the job replaced meanwhile; stop the job and try again: %s"
                  .formatted(attempt, exception.getMessage()),
              exception);
        }
      }
    }
  }

  private static ObjectStore openStore(String location, ThreadScheduler scheduler)
      throws IOException {
    return new RetryingObjectStore(
        RetryingObjectStore.callThroughOutage(
            scheduler, () -> ObjectStores.openExistingStore(location, JobRecord.PARENT_KEY)),
        scheduler);
  }

  private Result readLocation(
      JobDefinition definition, ObjectStore store, CheckpointLocation location) throws IOException {
    ObjectStore objects = new ReadOnlyObjectStore(store);
    ObjectStore jobObjects = objects.withPrefix(location.jobPrefix());
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(jobObjects, selectManifest(location));
    return readCheckpoint(
        new SavedCheckpoint(
            definition, manifest, location.unpublishedManifests(), objects, jobObjects));
  }
}
