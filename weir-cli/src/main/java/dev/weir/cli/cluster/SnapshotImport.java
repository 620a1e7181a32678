package dev.weir.cli.cluster;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.node.SnapshotLocation;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Completes the store of a copied cluster directory. With version 1 of the settings, a copy saved
 * its checkpoints in the store of its original, so its own store may be older than its metadata.
 *
 * <p>Invariant: the manifests that the metadata names are copied last, so an interrupted import is
 * repeated at the next start.
 */
final class SnapshotImport {
  private SnapshotImport() {}

  /**
   * Copies from {@code formerStore} the objects of each job whose manifests the store of {@code
   * directory} lacks. The cluster must be stopped.
   *
   * @param acceptsLoss whether to return normally if those manifests are lost with {@code
   *     formerStore}
   */
  static void importCheckpoints(ClusterDirectory directory, Path formerStore, boolean acceptsLoss)
      throws IOException {
    Path ownStore = directory.getSnapshotDirectory();
    List<String> stalePrefixes = new ArrayList<>();
    List<String> missingManifests = new ArrayList<>();
    Optional<String> marker;
    try (EmbeddedZooKeeper server =
            EmbeddedZooKeeper.startServer(
                directory.getZooKeeperDirectory(),
                ClusterCredentials.loadOrCreate(directory.getCredentialsDirectory()));
        MetadataStore metadata = server.openStore()) {
      marker = SnapshotLocation.readMarkerName(metadata);
      for (JobRecord record : JobRecord.readRecords(metadata)) {
        if (missingManifests.addAll(findMissingManifests(record, ownStore)))
          stalePrefixes.add(JobRecord.getPrefix(record.id()));
      }
    }
    if (missingManifests.isEmpty() || marker.isEmpty()) return;
    if (!Files.exists(formerStore.resolve(marker.get()))) {
      if (acceptsLoss) return;
      throw new CommandException(
          ExitCode.REFUSED,
          "%s lacks the checkpoint %s. The cluster last used the snapshot store %s, which is absent. Restore that store at its path for one start; or, if it is lost, pass --snapshots=%s to start without the missing checkpoints."
              .formatted(ownStore, missingManifests.getFirst(), formerStore, ownStore));
    }
    try (ObjectStore source = ObjectStores.openExistingStore(formerStore.toString(), marker.get());
        ObjectStore target = ObjectStores.openExistingStore(ownStore.toString(), marker.get())) {
      List<String> names =
          source.listObjects("").stream()
              .map(ObjectInfo::name)
              .filter(name -> isShared(name) || stalePrefixes.stream().anyMatch(name::startsWith))
              .filter(name -> !Files.exists(ownStore.resolve(name)))
              .sorted(Comparator.comparing(missingManifests::contains))
              .toList();
      for (String name : names) target.putObject(name, source.getObject(name));
    }
  }

  /** Returns whether the object {@code name} belongs to no single job, as a jar does. */
  private static boolean isShared(String name) {
    return !name.startsWith(JobRecord.PARENT_KEY + "/");
  }

  static List<String> findMissingManifests(JobRecord record, Path store) {
    CheckpointLog log = record.getRetainedCheckpoints();
    return Stream.concat(
            Stream.ofNullable(log.saved()),
            Stream.concat(log.unpublished().stream(), log.savepoints().stream()))
        .map(checkpoint -> JobRecord.getPrefix(record.id()) + checkpoint.manifestObject())
        .filter(name -> !Files.exists(store.resolve(name)))
        .toList();
  }
}
