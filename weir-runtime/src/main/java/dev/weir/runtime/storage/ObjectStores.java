package dev.weir.runtime.storage;

import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Opens the snapshot store at a location. The AWS SDK is loaded only for an S3 location. */
public final class ObjectStores {
  private static final String S3_SCHEME = "s3://";

  private ObjectStores() {}

  /**
   * Opens a directory path or {@code s3://bucket/prefix}. It creates a missing directory, so only
   * the first user of a store may call it.
   *
   * @throws IOException with a one-line message, if the location is malformed or unusable
   */
  public static ObjectStore openStore(String location) throws IOException {
    return openStore(location, System.getenv());
  }

  /**
   * Opens a store that has the object or prefix {@code markerName}. A directory without it counts
   * as absent, now and in each later call.
   *
   * @throws AbsentDirectoryException if the directory is absent
   */
  public static ObjectStore openExistingStore(String location, String markerName)
      throws IOException {
    return location.contains("://")
        ? openStore(location)
        : new DirectoryObjectStore(Path.of(location), markerName);
  }

  /** Like {@link #openStore(String)}, with the AWS variables taken from {@code environment}. */
  public static ObjectStore openStore(String location, Map<String, String> environment)
      throws IOException {
    if (location.isBlank() || (location.contains("://") && !location.startsWith(S3_SCHEME))) {
      throw new IOException("The snapshot store must be a directory path or s3://bucket/prefix");
    }
    if (!location.startsWith(S3_SCHEME)) {
      return new DirectoryObjectStore(Path.of(location));
    }
    String path = location.substring(S3_SCHEME.length()).replaceFirst("/+$", "");
    String[] bucketAndPrefix = path.split("/", 2);
    if (!bucketAndPrefix[0].matches("[\\w.-]+") || !ObjectChecks.isValidName(path)) {
      // The location is not repeated, because it may hold credentials.
      throw new IOException(
          "An S3 location must have the form s3://bucket/prefix, without credentials or a port");
    }
    String prefix = bucketAndPrefix.length == 2 ? bucketAndPrefix[1] + "/" : "";
    return S3ObjectStore.openStore(bucketAndPrefix[0], prefix, environment);
  }
}
