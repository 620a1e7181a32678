package dev.weir.cli.cluster;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.node.SnapshotLocation;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.platform.MetadataStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Selects the snapshot store of a cluster directory that may have been moved or copied. A copy of
 * an embedded ZooKeeper cannot fence the original, so the two must never share a store.
 */
final class ClusterRelocation {
  private ClusterRelocation() {}

  /** Returns whether the metadata and the snapshots are both in {@code directory}. */
  static boolean isSelfContained(ClusterDirectory directory, ClusterSettings settings) {
    return settings.isZookeeperEmbedded()
        && Path.of(settings.snapshots()).startsWith(directory.root());
  }

  /** Returns the location of the store, given the {@code saved} settings of the previous start. */
  static String resolveSnapshots(ClusterDirectory directory, ClusterSettings saved)
      throws IOException {
    ClusterDirectory former = findFormerDirectory(directory, saved).orElse(directory);
    if (former.equals(directory)) return saved.snapshots();
    Path savedStore = Path.of(saved.snapshots());
    String location =
        savedStore.startsWith(former.root())
            ? directory.root().resolve(former.root().relativize(savedStore)).toString()
            : saved.snapshots();
    if (!saved.isZookeeperEmbedded()) {
      boolean isMoved =
          findMarker(Path.of(location))
              .filter(marker -> !Files.exists(savedStore.resolve(marker)))
              .isPresent();
      return isMoved ? location : saved.snapshots();
    }
    if (usesStore(former, location) && !Files.isSameFile(former.root(), directory.root())) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is a copy of the cluster in %s. Both would use the snapshot store %s, and delete each other's checkpoints. Start the original; or, to replace it by this copy, stop it and move it away first."
              .formatted(directory.root(), former.root(), location));
    }
    return location;
  }

  /**
   * Records in an external ZooKeeper that the store has moved from {@code formerLocation} to {@code
   * location}. An outdated copy has the same marker, but lacks the latest manifests.
   */
  static void recordMovedStore(MetadataStore metadata, String formerLocation, String location)
      throws IOException {
    for (JobRecord record : JobRecord.readRecords(metadata)) {
      List<String> missingManifests =
          SnapshotImport.findMissingManifests(record, Path.of(location));
      if (!missingManifests.isEmpty()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "%s lacks the checkpoint %s, so it may be an outdated copy of the snapshot store %s, which is absent. Start the cluster directory that was last used; if it is this one, move it back."
                .formatted(location, missingManifests.getFirst(), formerLocation));
      }
    }
    SnapshotLocation.openStore(metadata, location, formerLocation::equals).close();
  }

  /** Version 1 of the settings names its directory only as the parent of the default store. */
  private static Optional<ClusterDirectory> findFormerDirectory(
      ClusterDirectory directory, ClusterSettings saved) throws IOException {
    if (saved.directory() != null)
      return Optional.of(new ClusterDirectory(Path.of(saved.directory())));
    Optional<Path> marker = findMarker(directory.getSnapshotDirectory());
    return Optional.ofNullable(Path.of(saved.snapshots()).getParent())
        .map(ClusterDirectory::new)
        .filter(former -> former.getSnapshotDirectory().toString().equals(saved.snapshots()))
        .filter(_ -> marker.isPresent())
        .filter(
            former ->
                Files.exists(former.getSettingsFile())
                    || !Files.exists(former.getSnapshotDirectory().resolve(marker.orElseThrow())));
  }

  private static Optional<Path> findMarker(Path store) throws IOException {
    Path markerDirectory = store.resolve(SnapshotLocation.MARKER_PREFIX);
    if (!Files.isDirectory(markerDirectory)) return Optional.empty();
    try (Stream<Path> markers = Files.list(markerDirectory)) {
      return markers.map(store::relativize).findFirst();
    }
  }

  private static boolean usesStore(ClusterDirectory directory, String location) throws IOException {
    Optional<ClusterSettings> settings = ClusterSettings.readSettings(directory.getSettingsFile());
    if (settings.isEmpty()) return false;
    String other = settings.get().snapshots();
    return other.equals(location)
        || (Files.exists(Path.of(other))
            && Files.exists(Path.of(location))
            && Files.isSameFile(Path.of(other), Path.of(location)));
  }
}
