package dev.weir.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.storage.AbsentDirectoryException;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Makes all processes of a cluster use one snapshot store. The first one records the location in
 * the metadata store, after it has put a marker object there. The marker catches what the location
 * does not show: a directory that is not shared, or the same bucket name at another endpoint.
 */
public final class SnapshotLocation {
  /** Every cluster has this entry from its first start on. */
  public static final String KEY = "snapshot-store";

  public static final String MARKER_PREFIX = "clusters/";

  private static final int VERSION = 1;

  private record Entry(int version, String location, String markerObject) {}

  private SnapshotLocation() {}

  /** Returns the one spelling of {@code location} that is recorded. */
  public static String normalizeLocation(String location) {
    if (!location.contains("://")) return Path.of(location).toAbsolutePath().normalize().toString();
    if (!location.matches("s3://[\\w.-]+(/.*)?")) {
      // The value is not repeated, because it may hold a secret.
      throw new ConfigurationException(
          "Invalid --snapshots: expected a directory or s3://BUCKET/PREFIX");
    }
    return location.replaceFirst("/+$", "");
  }

  public static CommandException createMismatchFailure(String location, String recordedLocation) {
    return new CommandException(
        ExitCode.REFUSED,
        "--snapshots=%s is refused: this cluster keeps its snapshots in %s"
            .formatted(location, recordedLocation));
  }

  /**
   * Opens the store at a normalized {@code location}, if it is the cluster's. Only the cluster's
   * first process creates it.
   *
   * @param isFormerLocation whether the store may have moved from a recorded location, so that the
   *     marker alone identifies it
   */
  public static ObjectStore openStore(
      MetadataStore metadata, String location, Predicate<String> isFormerLocation)
      throws IOException {
    while (true) {
      Optional<MetadataStore.Entry> stored = metadata.readEntry(KEY);
      if (stored.isEmpty()) {
        createStore(metadata, location);
        continue;
      }
      Entry entry = parseEntry(stored.get().value());
      if (entry.location().equals(location)) return openMarkedStore(location, entry.markerObject());
      if (!isFormerLocation.test(entry.location()))
        throw createMismatchFailure(location, entry.location());
      openMarkedStore(location, entry.markerObject()).close();
      writeEntry(metadata, stored.get().version(), location, entry.markerObject());
    }
  }

  /** Returns the name of the cluster's marker object, or empty before its first start. */
  public static Optional<String> readMarkerName(MetadataStore metadata) throws IOException {
    Optional<MetadataStore.Entry> stored = metadata.readEntry(KEY);
    return stored.isEmpty()
        ? Optional.empty()
        : Optional.of(parseEntry(stored.get().value()).markerObject());
  }

  private static void createStore(MetadataStore metadata, String location) throws IOException {
    try (ObjectStore store = ObjectStores.openStore(location)) {
      String marker =
          store.uploadObject(() -> MARKER_PREFIX + UUID.randomUUID(), location.getBytes(UTF_8));
      if (!writeEntry(metadata, MetadataStore.ABSENT, location, marker))
        store.deleteObjects(List.of(marker));
    }
  }

  private static ObjectStore openMarkedStore(String location, String marker) throws IOException {
    try {
      ObjectStore store = ObjectStores.openExistingStore(location, marker);
      try {
        store.getObject(marker);
        return store;
      } catch (IOException | RuntimeException exception) {
        store.close();
        throw exception;
      }
    } catch (ObjectNotFoundException | AbsentDirectoryException exception) {
      throw new IOException(
          "--snapshots=%s is not the store that the cluster's other processes use, or it has lost data: %s"
              .formatted(location, exception.getMessage()),
          exception);
    }
  }

  private static boolean writeEntry(
      MetadataStore metadata, long expectedVersion, String location, String marker)
      throws IOException {
    byte[] json = ApiJson.formatJson(new Entry(VERSION, location, marker)).getBytes(UTF_8);
    return metadata.compareAndSet(KEY, expectedVersion, json);
  }

  private static Entry parseEntry(byte[] json) throws IOException {
    Entry entry = ApiJson.parseStrictly(json, Entry.class);
    if (entry.version() != VERSION) {
      throw new CommandException(
          ExitCode.REFUSED,
          "The metadata key %s has version=%d; expected %d"
              .formatted(KEY, entry.version(), VERSION));
    }
    return entry;
  }
}
