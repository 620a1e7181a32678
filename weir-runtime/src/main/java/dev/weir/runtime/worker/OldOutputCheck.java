package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.publish.OutputCheck;
import dev.weir.runtime.publish.OutputRepair;
import dev.weir.runtime.restore.SinkNames;
import dev.weir.runtime.restore.SinkUpgrade;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the output of a job, of which only the snapshot store remains, ends exactly at the
 * checkpoint from which another job continues. That job can no longer complete its output, so this
 * check publishes the rows of that checkpoint which the sink has aborted, and the backlog of each
 * sink that is behind another.
 */
final class OldOutputCheck {
  private final JobCatalog catalog;
  private final ObjectStore oldObjects;
  private final CheckpointManifest manifest;
  private final OutputShape.SinkShape savedSink;
  private final Set<String> checkedLocations = new HashSet<>();
  private final Set<String> locationsWithCommits = new HashSet<>();
  private final Set<String> laterEnds = new LinkedHashSet<>();
  private final Set<String> otherEnds = new LinkedHashSet<>();

  /** Why an output shows no end. The key is a definition's name if that cannot be loaded. */
  private final Map<String, String> unknownsByLocation = new LinkedHashMap<>();

  /** The epoch of the commit record that ends an output at the checkpoint, or -1. */
  private long endEpoch = -1;

  /** The latest checkpoint at which any location of the sink ends, or 0. */
  private long latestEnd;

  private OptionalLong laterEpoch = OptionalLong.empty();

  /** Is set if the checkpoint's own location of the sink ends before it. */
  private @Nullable BacklogRepair repair;

  private OldOutputCheck(
      JobCatalog catalog,
      ObjectStore oldObjects,
      CheckpointManifest manifest,
      OutputShape.SinkShape savedSink) {
    this.savedSink = savedSink;
    this.catalog = catalog;
    this.oldObjects = oldObjects;
    this.manifest = manifest;
  }

  /**
   * Checks each sink. {@code oldObjects} is the store below the prefix of {@code manifest}'s job.
   * Blocks.
   */
  static void checkOutputs(JobCatalog catalog, ObjectStore oldObjects, CheckpointManifest manifest)
      throws IOException {
    List<OldOutputCheck> checks = new ArrayList<>();
    for (OutputShape.SinkShape sink : manifest.shape().getOutput().sinks())
      checks.add(new OldOutputCheck(catalog, oldObjects, manifest, sink));
    try {
      for (OldOutputCheck check : checks) check.readEnds();
      // A refusal names the checkpoint to start from, which is the latest of any sink.
      checks.sort(Comparator.comparingLong(check -> -check.latestEnd));
      long endEpoch = checks.stream().mapToLong(check -> check.endEpoch).max().orElseThrow();
      List<BacklogRepair> repairs = new ArrayList<>();
      for (OldOutputCheck check : checks)
        check
            .findRepair()
            .filter(_ -> endEpoch >= 0)
            .ifPresentOrElse(repairs::add, check::checkEnd);
      for (BacklogRepair repair : repairs) repair.publishBacklog(endEpoch);
    } finally {
      catalog.forgetJob(manifest.jobId());
    }
  }

  /**
   * Only the lost job record says which definition ran last, so any of them may supply the output's
   * location and credentials. One of them must end at the checkpoint, and none after it. Blocks.
   */
  private void readEnds() throws IOException {
    laterEpoch = findLatestEpochOfLaterManifests();
    for (String definition : ContentObjects.listNames(oldObjects, JobRecord.DEFINITION_PREFIX)) {
      checkDefinition(definition);
      if (endEpoch >= 0 && laterEpoch.isEmpty()) break;
    }
    unknownsByLocation.keySet().removeAll(locationsWithCommits);
  }

  /** The result is empty if the sink may have continued at another location. */
  private Optional<BacklogRepair> findRepair() {
    boolean mayHaveMoved =
        laterEpoch.isPresent()
            && !Set.of(savedSink.location()).containsAll(unknownsByLocation.keySet());
    return Optional.ofNullable(repair)
        .filter(found -> found.getEndCheckpoint() == latestEnd && !mayHaveMoved);
  }

  private void checkEnd() {
    Set<String> causes = new LinkedHashSet<>(laterEnds);
    if (causes.isEmpty() && endEpoch < 0) {
      causes.addAll(otherEnds);
      causes.addAll(unknownsByLocation.values());
      if (causes.isEmpty()) causes.add("The snapshot store has no definition of that job.");
    } else if (causes.isEmpty() && laterEpoch.orElse(-1) > endEpoch) {
      // The output can move only between epochs.
      unknownsByLocation
          .values()
          .forEach(
              unknown ->
                  causes.add(
                      "The job has later checkpoints, which another of its outputs may have: "
                          + unknown));
    }
    if (causes.isEmpty()) return;
    throw new ConfigurationException(
        "Cannot confirm that the output of job %s ends exactly at checkpoint %d, so the two outputs together could lack or repeat rows. Add --ignore-old-output to start regardless. Cause: %s"
            .formatted(manifest.jobId(), manifest.checkpoint(), String.join(" ", causes)));
  }

  /** The store keeps the last published checkpoint, so without one no output ends later. */
  private OptionalLong findLatestEpochOfLaterManifests() throws IOException {
    return oldObjects.listObjects(ObjectNames.DATA_PREFIX).stream()
        .map(ObjectInfo::name)
        .filter(ObjectNames::isManifestName)
        .filter(name -> ObjectNames.parseCheckpoint(name).orElseThrow() > manifest.checkpoint())
        .mapToLong(name -> ObjectNames.parseEpoch(name).orElseThrow())
        .max();
  }

  private void checkDefinition(String definition) {
    String location = definition;
    try {
      JobCatalog.LoadedJob job =
          catalog.loadJob(manifest.jobId(), definition, manifest.shape().parameters().keySet());
      NamedSink output =
          SinkNames.listSinks(job.plan().getGraph(), manifest.shape().getOutput()).stream()
              .filter(sink -> sink.name().equals(savedSink.name()))
              .findFirst()
              .map(sink -> sink.withBindings(manifest.shape().getOutput().bindings()))
              .orElse(null);
      if (output == null) return;
      location = output.sink().describeLocation();
      boolean canRepair =
          repair == null
              && manifest.predecessors() != null
              && location.equals(savedSink.location())
              && new SinkUpgrade(null, job.plan().getGraph())
                  .hasSameStreams(manifest.shape(), output);
      if (checkedLocations.contains(location) && !canRepair) return;
      Optional<CommitRecord> last =
          JobScheduler.callWithClassLoader(job.classLoader(), () -> readEnd(output));
      recordEnd(output, last);
      if (canRepair && last.map(commit -> isEarlierCommit(output, commit)).orElse(true))
        repair =
            new BacklogRepair(output, job.classLoader(), last.orElse(null), manifest, oldObjects);
    } catch (IOException | RuntimeException | LinkageError failure) {
      unknownsByLocation.put(
          location, Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    }
  }

  private boolean isEarlierCommit(NamedSink output, CommitRecord commit) {
    return commit.jobId().equals(output.getOwnerId(manifest.jobId()))
        && commit.checkpoint() < manifest.checkpoint();
  }

  private boolean hasSavedStreams(NamedSink output) {
    return output.listStreamNames().equals(savedSink.streams());
  }

  /** A version with other streams cannot confirm the end, but may show a later one. */
  private Optional<CommitRecord> readEnd(NamedSink output) throws IOException {
    return hasSavedStreams(output)
        ? OutputRepair.completeOutput(output, manifest, oldObjects)
        : output.sink().readLastCommit();
  }

  private void recordEnd(NamedSink output, Optional<CommitRecord> last) {
    String location = output.sink().describeLocation();
    String noCommit = "The output %s has no commit record of that job.".formatted(location);
    if (last.isEmpty()) {
      unknownsByLocation.put(location, noCommit);
      return;
    }
    CommitRecord commit = last.get();
    locationsWithCommits.add(location);
    if (hasSavedStreams(output)) checkedLocations.add(location);
    if (!commit.jobId().equals(output.getOwnerId(manifest.jobId()))) {
      otherEnds.add(noCommit);
      return;
    }
    latestEnd = Math.max(latestEnd, commit.checkpoint());
    if (commit.checkpoint() != manifest.checkpoint()) {
      (commit.checkpoint() > manifest.checkpoint() ? laterEnds : otherEnds)
          .add(
              "The output %s ends at checkpoint %d; start from that one."
                  .formatted(location, commit.checkpoint()));
    } else if (!Objects.equals(commit.checkpointId(), manifest.checkpointId())
        || !OutputCheck.hasSameOffsets(commit, manifest)) {
      otherEnds.add("A copy of that job's state has written the output %s.".formatted(location));
    } else if (hasSavedStreams(output)) {
      endEpoch = Math.max(endEpoch, commit.epoch());
    }
  }
}
