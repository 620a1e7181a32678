package dev.weir.systemtests.meter;

import dev.weir.runtime.storage.ObjectStores;
import dev.weir.servers.MinioServer;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** An S3 server whose objects below {@link #LOCATION} are kept as files between its runs. */
final class StoredObjects implements AutoCloseable {
  static final String LOCATION = "s3://" + MinioServer.BUCKET + "/stored";

  private final Path objectDirectory;
  private final MinioServer minio;

  /** Starts the server, with the objects that {@code directory} holds, if any. */
  StoredObjects(Path directory, Path serverDirectory) throws IOException {
    objectDirectory = directory.resolve("objects");
    minio = MinioServer.start(serverDirectory);
    try (ObjectStore server = openServer();
        ObjectStore files = openFiles()) {
      copyObjects(files, server);
    }
  }

  Map<String, String> getClientEnvironment() {
    return minio.getClientEnvironment();
  }

  /** Ends the server, and leaves its objects in the directory. */
  @Override
  public void close() throws IOException {
    try (MinioServer _ = minio;
        ObjectStore server = openServer();
        ObjectStore files = openFiles()) {
      copyObjects(server, files);
    }
  }

  private ObjectStore openServer() throws IOException {
    return ObjectStores.openStore(LOCATION, getClientEnvironment());
  }

  private ObjectStore openFiles() throws IOException {
    return ObjectStores.openStore(objectDirectory.toString());
  }

  private static void copyObjects(ObjectStore source, ObjectStore target) throws IOException {
    for (ObjectInfo object : source.listObjects("")) {
      target.putObject(object.name(), source.getObject(object.name()));
    }
  }
}
