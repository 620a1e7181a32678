package dev.weir.runtime.metadata;

import dev.weir.runtime.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's files, written so that a server without peers can always reopen them. By default
 * ZooKeeper overwrites a snapshot in place and does not sync it, and refuses to start if its only
 * snapshot is incomplete. Here a snapshot is synced and renamed before older files are purged.
 */
final class CrashSafeLog extends FileTxnSnapLog {
  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final long PREALLOCATION_BYTES = 1 << 20;

  private final Path directory;

  private CrashSafeLog(Path directory) throws IOException {
    super(directory.toFile(), directory.toFile());
    this.directory = directory;
  }

  static CrashSafeLog open(Path directory) throws IOException {
    FileTxnLog.setPreallocSize(PREALLOCATION_BYTES);
    Path files = directory.resolve(version + VERSION);
    DurableFiles.createDirectories(files);
    try (DirectoryStream<Path> incompleteSnapshots = Files.newDirectoryStream(files, "*.tmp")) {
      for (Path file : incompleteSnapshots) {
        Files.delete(file);
      }
    }
    return new CrashSafeLog(directory);
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean isSynced)
      throws IOException {
    File snapshot = super.save(tree, sessions, true);
    DurableFiles.syncPath(getSnapDir().toPath());
    PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
    return snapshot;
  }
}
