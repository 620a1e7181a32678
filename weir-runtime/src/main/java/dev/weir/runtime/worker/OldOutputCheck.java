package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.publish.OutputRepair;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that the output of a job, of which only the snapshot store remains, ends exactly at the
 * checkpoint from which another job continues. That job can no longer complete its output, so this
 * check publishes the rows of that checkpoint which the sink has aborted.
 */
final class OldOutputCheck {
  private final JobCatalog catalog;
  private final ObjectStore oldObjects;
  private final CheckpointManifest manifest;

  /** {@code oldObjects} is the store below the prefix of {@code manifest}'s job. */
  OldOutputCheck(JobCatalog catalog, ObjectStore oldObjects, CheckpointManifest manifest) {
    this.catalog = catalog;
    this.oldObjects = oldObjects;
    this.manifest = manifest;
  }

  /**
   * Only the lost job record says which definition ran last, so any of them may supply the output's
   * location and credentials. Blocks.
   */
  void checkOutput() throws IOException {
    Set<String> problems = new LinkedHashSet<>();
    try {
      for (String definition : ContentObjects.listNames(oldObjects, JobRecord.DEFINITION_PREFIX)) {
        try {
          JobCatalog.LoadedJob job =
              catalog.loadJob(manifest.jobId(), definition, manifest.shape().parameters().keySet());
          JobGraph graph = job.plan().getGraph();
          if (!hasSavedStreams(graph)) continue;
          Optional<String> problem =
              JobScheduler.callWithClassLoader(job.classLoader(), () -> findProblem(graph));
          if (problem.isEmpty()) return;
          problems.add(problem.get());
        } catch (IOException | RuntimeException | LinkageError failure) {
          problems.add(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        }
      }
    } finally {
      catalog.forgetJob(manifest.jobId());
    }
    if (problems.isEmpty()) problems.add("The snapshot store has no definition of that job.");
    throw new ConfigurationException(
        "Cannot confirm that the output of job %s ends exactly at checkpoint %d, so the two outputs together could lack or repeat rows. Add --ignore-old-output to start regardless. Cause: %s"
            .formatted(manifest.jobId(), manifest.checkpoint(), String.join(" ", problems)));
  }

  private boolean hasSavedStreams(JobGraph graph) {
    return graph.getOutputSchemas().stream()
        .map(OutputSchema::name)
        .collect(Collectors.toSet())
        .equals(manifest.shape().streamColumns().keySet());
  }

  private Optional<String> findProblem(JobGraph graph) throws IOException {
    String output = graph.sink().describeLocation();
    Optional<CommitRecord> last =
        OutputRepair.completeOutput(graph.sink(), graph.getOutputSchemas(), manifest, oldObjects)
            .filter(commit -> commit.jobId().equals(manifest.jobId()));
    if (last.isEmpty()) {
      return Optional.of("The output %s has no commit record of that job.".formatted(output));
    }
    if (last.get().checkpoint() != manifest.checkpoint()) {
      return Optional.of(
          "The output %s ends at checkpoint %d; start from that one."
              .formatted(output, last.get().checkpoint()));
    }
    return Objects.equals(last.get().checkpointId(), manifest.checkpointId())
        ? Optional.empty()
        : Optional.of("A copy of that job's state has written the output %s.".formatted(output));
  }
}
