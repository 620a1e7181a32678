package dev.weir.cli.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.cli.client.Result;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.node.Machine;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.concurrent.ParallelCalls;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.migration.ShapeMigration;
import dev.weir.runtime.read.StateJson;
import dev.weir.state.KeyGroups;
import dev.weir.state.Snapshots;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir state export}. */
@Command(
    name = "export",
    description =
        "Write all state of the latest published checkpoint as JSON Lines. The same command continues it.")
final class ExportCommand extends CheckpointCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private record Outcome(long checkpoint, boolean isComplete) {}

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "An empty directory.")
  private Path outputPath = Path.of("");

  @Option(
      names = "--savepoint",
      paramLabel = "N",
      description =
          "Export this savepoint, or the last saved checkpoint of a job that is not running.")
  private @Nullable Long savepoint;

  @Option(names = "--shard", paramLabel = "I", description = "This process's index, from 0.")
  private int shard;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of processes. Needs --savepoint.")
  private int shardCount = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: the core count.")
  private int threadCount = Machine.getCoreCount();

  private ExportDirectory getDirectory() {
    return new ExportDirectory(outputPath.toAbsolutePath());
  }

  @Override
  void checkOptions() throws IOException {
    Ranges.checkCoreCount("--threads", threadCount);
    Ranges.checkRange("--shards", shardCount, 1, KeyGroups.COUNT);
    Ranges.checkRange("--shard", shard, 0, shardCount - 1);
    if (shardCount > 1 && savepoint == null)
      throw new ConfigurationException("--shards needs --savepoint, so that all export one state");
    getDirectory().createDirectory();
  }

  /** A running job deletes its old checkpoints, so a savepoint retains the exported one. */
  @Override
  Result readFromLeader(ApiClient client, String jobName, LocationReader reader)
      throws IOException, InterruptedException {
    ExportDirectory directory = getDirectory();
    OptionalLong ownSavepoint = directory.findOwnSavepoint();
    boolean isLatest = savepoint == null;
    if (isLatest && ownSavepoint.isPresent()) savepoint = ownSavepoint.getAsLong();
    JobStatus job = client.getJob(jobName);
    if (savepoint == null && job.state().isActive()) {
      if (directory.hasManifest()) throw directory.createRefusal("holds an earlier export");
      savepoint = client.createSavepoint(jobName, directory.getOrCreateOwnerId());
      directory.recordOwnSavepoint(savepoint);
    }
    if (isLatest && savepoint != null) waitUntilPublished(client, jobName);
    // A killed command may have completed the export, and deleted its savepoint.
    Result result =
        ownSavepoint.isPresent()
                && directory.isComplete()
                && directory.readCompleteManifest().jobId().equals(job.id())
            ? describeOutcome(new Outcome(ownSavepoint.getAsLong(), /* isComplete= */ true))
            : reader.readLocation(client.locateLatestCheckpoint(jobName).location());
    if (directory.findOwnSavepoint().isPresent() && directory.isComplete()) {
      client.releaseSavepoints(jobName, directory.getOrCreateOwnerId());
      directory.forgetOwnSavepoint();
    }
    return result;
  }

  /** A job that has taken no checkpoint yet has none to publish. */
  private void waitUntilPublished(ApiClient client, String jobName) throws InterruptedException {
    while (true) {
      CheckpointLocation location = client.locateLatestCheckpoint(jobName).location();
      JobStatus job = client.getJob(jobName);
      if (location.unpublishedManifests().isEmpty()
          || job.publishedCheckpoint() >= Objects.requireNonNull(savepoint)) return;
      if (!job.state().isActive())
        throw new CommandException(
            ExitCode.JOB_ENDED,
            "The job %s has ended before it published savepoint %d. Resume it, or add --savepoint."
                .formatted(jobName, savepoint));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  String selectManifest(CheckpointLocation location) {
    if (savepoint == null && !location.unpublishedManifests().isEmpty())
      throw new CommandException(
          ExitCode.REFUSED,
          "The job has saved checkpoint %1$d, and only its output knows whether that is published. Resume the job first, or export that checkpoint with --savepoint %1$d."
              .formatted(location.checkpoint()));
    if (savepoint == null) return location.manifestObject();
    String name = location.savepointManifests().get(savepoint);
    if (name != null) return name;
    if (savepoint == location.checkpoint()) return location.manifestObject();
    throw new CommandException(
        ExitCode.NOT_FOUND,
        "The job has no savepoint %d; it has %s"
            .formatted(savepoint, location.savepointManifests().keySet()));
  }

  @Override
  Result readCheckpoint(SavedCheckpoint saved) throws IOException {
    CheckpointManifest manifest =
        ShapeMigration.completeStates(saved.manifest(), saved.jobObjects());
    SavedCheckpoint checkpoint =
        new SavedCheckpoint(
            saved.definition(),
            manifest,
            saved.unpublishedManifests(),
            saved.objects(),
            saved.jobObjects());
    ExportDirectory directory = getDirectory();
    directory.storeManifest(manifest);
    boolean isComplete =
        applyToGraph(
            checkpoint,
            graph -> {
              writeParts(checkpoint, graph);
              return directory.tryCompleteExport(manifest);
            });
    return describeOutcome(new Outcome(manifest.checkpoint(), isComplete));
  }

  private Result describeOutcome(Outcome outcome) {
    return new Result(
        outcome,
        (outcome.isComplete()
                ? "Exported checkpoint %d to %s."
                : "Wrote this shard's parts of checkpoint %d to %s; other shards' parts are missing.")
            .formatted(outcome.checkpoint(), outputPath));
  }

  private void writeParts(SavedCheckpoint checkpoint, JobGraph graph) throws IOException {
    Map<String, KeyedNode<?, ?, ?>> functionsByName = listFunctions(graph);
    Map<String, EntryJson> jsonByFunction = new HashMap<>();
    checkpoint
        .manifest()
        .shape()
        .operators()
        .forEach(
            (name, shape) ->
                jsonByFunction.put(name, new EntryJson(functionsByName.get(name), shape)));
    List<ExportDirectory.Part> parts = getDirectory().listParts(checkpoint.manifest());
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (int index = shard; index < parts.size(); index += shardCount) {
      ExportDirectory.Part part = parts.get(index);
      EntryJson json = Objects.requireNonNull(jsonByFunction.get(part.functionName()));
      if (Files.exists(part.file())) continue;
      calls.add(
          () -> {
            writePart(checkpoint.jobObjects(), part, json);
            return true;
          });
    }
    try {
      var _ = ParallelCalls.runCalls(threadCount, calls);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while writing the export");
    }
  }

  private static void writePart(ObjectStore objects, ExportDirectory.Part part, EntryJson json)
      throws IOException {
    GzipParameters parameters = new GzipParameters();
    parameters.setCompressionLevel(Deflater.BEST_SPEED);
    parameters.setBufferSize(64 << 10);
    ExportDirectory.writePart(
        part,
        output -> {
          try (JsonGenerator generator =
              StateJson.createGenerator(new GzipCompressorOutputStream(output, parameters))) {
            Snapshots.scanEntries(
                objects, part.handle(), entry -> json.writeEntry(entry, generator));
          }
        });
  }
}
