package dev.weir.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Makes all processes of a cluster use one snapshot store. The first one records the location in
 * the metadata store, after it has put a marker object there. The marker catches what the location
 * does not show: a directory that is not shared, or the same bucket name at another endpoint.
 */
public final class SnapshotLocation {
  private static final String KEY = "snapshot-store";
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

  /** Opens the store at a normalized {@code location}, if it is the cluster's. */
  static ObjectStore openStore(MetadataStore metadata, String location) throws IOException {
    Optional<Entry> recorded = readEntry(metadata, location);
    ObjectStore store = ObjectStores.openStore(location);
    try {
      while (recorded.isEmpty()) {
        String marker =
            store.uploadObject(() -> "clusters/" + UUID.randomUUID(), location.getBytes(UTF_8));
        Entry entry = new Entry(VERSION, location, marker);
        byte[] json = ApiJson.formatJson(entry).getBytes(UTF_8);
        if (!metadata.compareAndSet(KEY, MetadataStore.ABSENT, json)) {
          store.deleteObjects(List.of(entry.markerObject()));
        }
        recorded = readEntry(metadata, location);
      }
      store.getObject(recorded.get().markerObject());
      return store;
    } catch (ObjectNotFoundException exception) {
      store.close();
      throw new IOException(
          "--snapshots=%s is not the store that the cluster's other processes use, or it has lost data: %s"
              .formatted(location, exception.getMessage()),
          exception);
    } catch (IOException | RuntimeException exception) {
      store.close();
      throw exception;
    }
  }

  private static Optional<Entry> readEntry(MetadataStore metadata, String location)
      throws IOException {
    Optional<MetadataStore.Entry> stored = metadata.readEntry(KEY);
    if (stored.isEmpty()) return Optional.empty();
    Entry entry = ApiJson.parseStrictly(stored.get().value(), Entry.class);
    if (entry.version() != VERSION) {
      throw new CommandException(
          ExitCode.REFUSED,
          "The metadata key %s has version=%d; expected %d"
              .formatted(KEY, entry.version(), VERSION));
    }
    if (!entry.location().equals(location)) throw createMismatchFailure(location, entry.location());
    return Optional.of(entry);
  }
}
