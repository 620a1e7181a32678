package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.backup.BackupManifest;
import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.collection.JarStore;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.restore.DecisionCheck;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The steps of a backup and of its restore that need the job's code. They block, and {@code
 * platform} repeats its calls to the snapshot store.
 */
record BackupInputs(Platform platform, JobCatalog catalog) {
  /** Copies the job's jar, and takes the fingerprints of its positions. */
  Report.BackupPrepared prepareBackup(Command.PrepareBackup command) throws IOException {
    copyJar(command);
    JobCatalog.LoadedJob job = catalog.loadJob(command.jobId(), command.definitionObject(), null);
    Map<String, List<String>> fingerprintsBySource = new TreeMap<>();
    Map<String, String> failuresBySource = new TreeMap<>();
    for (SourceSnapshot source : command.sources()) {
      SourceNode<?> node = findNode(job, source).orElse(null);
      if (node == null) continue;
      try {
        List<String> fingerprints =
            JobScheduler.callWithClassLoader(
                job.classLoader(),
                () ->
                    RetryingObjectStore.callThroughOutage(
                        platform.scheduler(),
                        () -> node.source().fingerprintPositions(source.listPositions())));
        fingerprintsBySource.put(source.name(), List.copyOf(fingerprints));
      } catch (IOException | RuntimeException failure) {
        // The state is intact, and may be all that is left of this site.
        fingerprintsBySource.put(
            source.name(), Collections.nCopies(source.partitions().size(), ""));
        failuresBySource.put(source.name(), String.valueOf(failure.getMessage()));
      }
    }
    return new Report.BackupPrepared(command.requestId(), fingerprintsBySource, failuresBySource);
  }

  /** The backup's definition already protects the jar from the collector of that store. */
  private void copyJar(Command.PrepareBackup command) throws IOException {
    String jarObject =
        JobRecord.readDefinition(
                platform.objects(),
                JobRecord.getPrefix(command.jobId()) + command.definitionObject())
            .jarObject();
    if (jarObject == null) return;
    try (ObjectStore target =
        new RetryingObjectStore(command.target().openStore(), platform.scheduler())) {
      new JarStore(target)
          .storeReferencedJar(
              jarObject,
              ContentObjects.readContent(platform.objects(), jarObject),
              platform.scheduler().getEpochMillis(),
              platform.scheduler()::createUniqueId);
    }
  }

  /** Returns the backup's {@code manifest} with the positions in the new job's inputs. */
  CheckpointManifest translatePositions(
      Command.Prepare command, String backupId, CheckpointManifest manifest) throws IOException {
    BackupManifest backup =
        BackupSet.forId(platform.objects(), backupId).readManifest(manifest.checkpoint());
    JobCatalog.LoadedJob job =
        catalog.loadJob(
            command.job().id(),
            command.configuration().definitionObject(),
            manifest.shape().parameters().keySet());
    List<SourceSnapshot> sources = new ArrayList<>();
    for (SourceSnapshot source : manifest.sources()) {
      SourceNode<?> node = findNode(job, source).orElse(null);
      List<String> fingerprints =
          backup.fingerprintsBySource().getOrDefault(source.name(), List.of());
      List<PartitionPosition> positions =
          node == null || fingerprints.isEmpty()
              ? source.listPositions()
              : JobScheduler.callWithClassLoader(
                  job.classLoader(),
                  () -> node.source().translatePositions(source.listPositions(), fingerprints));
      if (!positions.equals(source.listPositions()))
        checkNoRejection(command, backup, sources.size(), source);
      List<PartitionState> partitions = new ArrayList<>();
      for (PartitionState partition : source.partitions())
        partitions.add(partition.withPosition(positions.get(partitions.size())));
      sources.add(new SourceSnapshot(source.name(), partitions, source.isTable()));
    }
    return manifest.withMirrorSources(sources);
  }

  /** In a mirror of the input, an offset may be that of another record. */
  private static void checkNoRejection(
      Command.Prepare command, BackupManifest backup, int sourceIndex, SourceSnapshot source) {
    List<String> keys =
        new ArrayList<>(
            DecisionCheck.listPendingRejections(
                command.configuration().settings().clockJumpDecisions(), sourceIndex, source));
    keys.retainAll(
        DecisionCheck.listPendingRejections(
            backup.configuration().settings().clockJumpDecisions(), sourceIndex, source));
    if (keys.isEmpty()) return;
    throw new ConfigurationException(
        "The backup's job would have rejected the record at %1$s, and source %2$s now reads a mirror. Add --on-clock-jump %1$s=unset, and reject that record by its offset in the mirror."
            .formatted(keys.getFirst(), source.name()));
  }

  private static Optional<SourceNode<?>> findNode(JobCatalog.LoadedJob job, SourceSnapshot source) {
    return job.plan().listSources().stream()
        .filter(node -> node.name().equals(source.name()) && node.isTable() == source.isTable())
        .findFirst();
  }
}
