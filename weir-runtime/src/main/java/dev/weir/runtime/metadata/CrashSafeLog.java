package dev.weir.runtime.metadata;

import dev.weir.runtime.concurrent.Retrier.IoCall;
import dev.weir.runtime.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * ZooKeeper's files, written so that a server without peers can always reopen them. By default
 * ZooKeeper overwrites a snapshot in place and does not sync it, and refuses to start if its only
 * snapshot is incomplete. Here a snapshot is synced and renamed before older files are purged.
 *
 * <p>Invariant: after a failed write, nothing more reaches the log, so its files are as a crash
 * leaves them. ZooKeeper's buffer would write the bytes of a partial write a second time.
 */
final class CrashSafeLog extends FileTxnSnapLog {
  private static final String LOG_PREFIX = FileTxnLog.LOG_FILE_PREFIX;
  private static final String SNAPSHOT_PREFIX = FileSnap.SNAPSHOT_FILE_PREFIX;
  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final long PREALLOCATION_BYTES = 1 << 20;

  /** Logs are purged only at a snapshot, which by default follows 100,000 writes. */
  private static final int WRITES_PER_SNAPSHOT = 1000;

  private static final int LOG_HEADER_BYTES = 16;

  private final Object snapshotLock = new Object();
  private volatile boolean hasFailed;
  private boolean isClosed;

  private CrashSafeLog(Path directory) throws IOException {
    super(directory.toFile(), directory.toFile());
  }

  static CrashSafeLog openLog(Path directory) throws IOException {
    FileTxnLog.setPreallocSize(PREALLOCATION_BYTES);
    SyncRequestProcessor.setSnapCount(WRITES_PER_SNAPSHOT);
    Path files = directory.resolve(version + VERSION);
    DurableFiles.createPrivateDirectory(directory);
    DurableFiles.createDirectories(files);
    try (DirectoryStream<Path> incompleteSnapshots = Files.newDirectoryStream(files, "*.tmp")) {
      for (Path file : incompleteSnapshots) {
        Files.delete(file);
      }
    }
    deleteUnwrittenLog(files);
    return new CrashSafeLog(directory);
  }

  /**
   * A power loss or a full disk can leave only zeros or a partial header; ZooKeeper rejects both.
   */
  private static void deleteUnwrittenLog(Path files) throws IOException {
    List<File> logs = Util.sortDataDir(files.toFile().listFiles(), LOG_PREFIX, true);
    if (logs.isEmpty() || !logs.getLast().getName().startsWith(LOG_PREFIX)) {
      return;
    }
    Path newestLog = logs.getLast().toPath();
    if (Files.size(newestLog) < LOG_HEADER_BYTES || hasOnlyZeros(newestLog)) {
      Files.delete(newestLog);
    }
  }

  private static boolean hasOnlyZeros(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (int value; (value = input.read()) >= 0; ) {
        if (value != 0) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public boolean append(Request request) throws IOException {
    return writeLog(() -> super.append(request));
  }

  @Override
  public void commit() throws IOException {
    writeLog(
        () -> {
          super.commit();
          return true;
        });
  }

  @Override
  public void rollLog() throws IOException {
    writeLog(
        () -> {
          super.rollLog();
          return true;
        });
  }

  private boolean writeLog(IoCall<Boolean> write) throws IOException {
    if (hasFailed) {
      throw new IOException("An earlier write to the log in " + getSnapDir() + " has failed");
    }
    try {
      return write.call();
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  /** ZooKeeper's own atomic write also renames a snapshot that it could not complete. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean isSynced)
      throws IOException {
    synchronized (snapshotLock) {
      if (isClosed) {
        throw new IOException("The log in " + getSnapDir() + " is closed");
      }
      File snapshot = new File(getSnapDir(), Util.makeSnapshotName(tree.lastProcessedZxid));
      Path temporaryFile = Path.of(snapshot + ".tmp");
      try {
        new FileSnap(getSnapDir()).serialize(tree, sessions, temporaryFile.toFile(), false);
        DurableFiles.syncPath(temporaryFile);
        DurableFiles.renameDurably(temporaryFile, snapshot.toPath());
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      purgeOldFiles();
      return snapshot;
    }
  }

  /** Closing a failed log would flush its buffer, so the garbage collector releases its file. */
  @Override
  public void close() throws IOException {
    synchronized (snapshotLock) {
      isClosed = true;
    }
    if (!hasFailed) {
      super.close();
    }
  }

  /** ZooKeeper's PurgeTxnLog does the same, but prints each file name to standard output. */
  private void purgeOldFiles() throws IOException {
    File oldestSnapshot = findNValidSnapshots(RETAINED_SNAPSHOT_COUNT).getLast();
    long oldestZxid = Util.getZxidFromName(oldestSnapshot.getName(), SNAPSHOT_PREFIX);
    List<File> retainedLogs = List.of(getSnapshotLogs(oldestZxid));
    for (String prefix : List.of(SNAPSHOT_PREFIX, LOG_PREFIX)) {
      for (File file : Util.sortDataDir(getSnapDir().listFiles(), prefix, true)) {
        long zxid = Util.getZxidFromName(file.getName(), prefix); // Negative for another prefix.
        if (zxid >= 0 && zxid < oldestZxid && !retainedLogs.contains(file)) {
          Files.delete(file.toPath());
        }
      }
    }
  }
}
