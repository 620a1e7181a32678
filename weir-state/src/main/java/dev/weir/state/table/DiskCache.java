package dev.weir.state.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.state.storage.ObjectNames;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Local copies of tables, one file for each, within a byte budget. Thread-safe.
 *
 * <p>Invariant: every named file is also in the snapshot store, and readers verify what they read.
 * So files are not synced, and a local failure only causes a remote read.
 *
 * <p>Open stores pin the names that they use. An unpinned file survives a recovery, and is deleted
 * once the job has saved another checkpoint or the budget is full. After those, a full cache evicts
 * the files with the fewest recent reads for each byte.
 */
public final class DiskCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final String JOB_DIRECTORY_PREFIX = "job-";
  private static final int MAX_OPEN_FILE_COUNT = 256;
  private static final int WRITE_BYTES = 256 << 10;

  /** All read counts are halved after this many reads for each pinned name. */
  private static final int READS_PER_HALVING = 16;

  private static final int MIN_READS_PER_HALVING = 1024;

  /** Fewer reads, or fewer than one for each MiB, are not worth an eviction and a download. */
  private static final int MIN_REPLACING_READ_COUNT = 8;

  private record FileKey(String jobDirectoryName, String fileName) {}

  private final @Nullable Path directory;
  private final long limitBytes;

  /** In access order. */
  private final SequencedMap<FileKey, CachedFile> files = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<FileKey, Integer> pinCounts = new HashMap<>();
  private final SequencedSet<FileKey> unpinnedFiles = new LinkedHashSet<>();
  private final Set<FileKey> filesBeingWritten = new LinkedHashSet<>();
  private final SequencedSet<CachedFile> openFiles = new LinkedHashSet<>();
  private final AtomicBoolean isWriteFailing = new AtomicBoolean();

  /** The recent reads of tables that have no file. */
  private final Map<FileKey, Double> remoteReadCounts = new HashMap<>();

  private int readsSinceHalving;
  private final AtomicLong usedBytes = new AtomicLong(); // Written under this lock.
  private long unpinnedBytes;

  /** Adopts the files that an earlier process left in {@code directory}; null disables caching. */
  public DiskCache(@Nullable Path directory, long limitBytes) {
    this.directory = directory;
    this.limitBytes = limitBytes;
    if (directory == null) return;
    for (File jobDirectory : listDirectory(directory.toFile())) {
      if (!jobDirectory.getName().startsWith(JOB_DIRECTORY_PREFIX)) continue;
      for (File file : listDirectory(jobDirectory)) {
        CachedFile cachedFile = new CachedFile(file.toPath(), file.length());
        usedBytes.addAndGet(cachedFile.byteCount);
        addFile(new FileKey(jobDirectory.getName(), file.getName()), cachedFile);
      }
    }
    evictFiles().forEach(CachedFile::deleteFile);
  }

  private static List<File> listDirectory(File directory) {
    File[] children = directory.listFiles();
    return children == null ? List.of() : Arrays.stream(children).sorted().toList();
  }

  /** Also the cache's own directory may be missing, because an operator may delete it. */
  public static Path createPrivateDirectories(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Takes no lock, because its holder may wait for the disk. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public JobFiles getJobFiles(String jobId) {
    return new JobFiles(JOB_DIRECTORY_PREFIX + URLEncoder.encode(jobId, UTF_8));
  }

  /** Deletes the files of all jobs but {@code jobIds}, except those that an open store uses. */
  public void retainJobs(Collection<String> jobIds) {
    if (directory == null) return;
    Set<String> retainedNames =
        jobIds.stream().map(id -> getJobFiles(id).directoryName).collect(Collectors.toSet());
    for (File jobDirectory : listDirectory(directory.toFile())) {
      String name = jobDirectory.getName();
      if (!name.startsWith(JOB_DIRECTORY_PREFIX) || retainedNames.contains(name)) continue;
      new JobFiles(name).deleteUnpinnedFiles();
      var _ = jobDirectory.delete(); // Succeeds only if it is empty.
    }
  }

  public synchronized void closeHandles() {
    openFiles.forEach(CachedFile::closeHandle);
    openFiles.clear();
  }

  private void addFile(FileKey key, CachedFile file) {
    files.put(key, file);
    if (!pinCounts.containsKey(key) && unpinnedFiles.add(key)) unpinnedBytes += file.byteCount;
  }

  /** Removes the files from the cache, and returns them for deletion outside the monitor. */
  private synchronized List<CachedFile> removeFiles(Collection<FileKey> keys) {
    List<CachedFile> removedFiles = new ArrayList<>();
    for (FileKey key : keys) {
      CachedFile file = files.remove(key);
      if (file == null) continue;
      if (unpinnedFiles.remove(key)) unpinnedBytes -= file.byteCount;
      usedBytes.addAndGet(-file.byteCount);
      openFiles.remove(file);
      removedFiles.add(file);
    }
    return removedFiles;
  }

  private synchronized List<CachedFile> evictFiles() {
    List<CachedFile> evictedFiles = new ArrayList<>();
    while (usedBytes.get() > limitBytes && !files.isEmpty()) {
      FileKey key = unpinnedFiles.isEmpty() ? findColdestFile() : unpinnedFiles.getFirst();
      evictedFiles.addAll(removeFiles(List.of(key)));
    }
    return evictedFiles;
  }

  /** Of equal files, it returns the least recently used. */
  private FileKey findColdestFile() {
    return Collections.min(
            files.entrySet(),
            Comparator.comparingDouble(entry -> entry.getValue().computeReadsPerByte()))
        .getKey();
  }

  /** Ages the read counts by one read. */
  private void ageReadCounts() {
    if (++readsSinceHalving < Math.max(MIN_READS_PER_HALVING, READS_PER_HALVING * pinCounts.size()))
      return;
    readsSinceHalving = 0;
    files.values().forEach(file -> file.readCount /= 2);
    remoteReadCounts.values().removeIf(count -> count < 1);
    remoteReadCounts.replaceAll((_, count) -> count / 2);
  }

  private synchronized void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  private synchronized void registerHandle(FileKey key, CachedFile file) {
    if (file.equals(files.get(key))) {
      openFiles.add(file);
    } else {
      file.closeHandle();
    }
    if (openFiles.size() > MAX_OPEN_FILE_COUNT) openFiles.removeFirst().closeHandle();
  }

  /** The files of one job. */
  public final class JobFiles {
    private final String directoryName;

    private JobFiles(String directoryName) {
      this.directoryName = directoryName;
    }

    /** A shared object keeps the file that it has as an object of its own job. */
    private FileKey createKey(String objectName) {
      int end =
          ObjectNames.isSharedName(objectName)
              ? objectName.indexOf("/" + ObjectNames.DATA_PREFIX)
              : -1;
      if (end <= 0) return new FileKey(directoryName, objectName.replace('/', '_'));
      String jobId = objectName.substring(objectName.lastIndexOf('/', end - 1) + 1, end);
      return getJobFiles(jobId).createKey(objectName.substring(end + 1));
    }

    public boolean hasFile(String objectName) {
      if (directory == null) return false;
      FileKey key = createKey(objectName);
      synchronized (DiskCache.this) {
        return files.containsKey(key);
      }
    }

    boolean hasSpaceFor(long byteCount) {
      synchronized (DiskCache.this) {
        return directory != null && usedBytes.get() - unpinnedBytes + byteCount <= limitBytes;
      }
    }

    /** Counts a read of a table that has no file. */
    public void countRemoteRead(String objectName) {
      if (directory == null) return;
      FileKey key = createKey(objectName);
      synchronized (DiskCache.this) {
        remoteReadCounts.merge(key, 1.0, Double::sum);
        ageReadCounts();
      }
    }

    /**
     * Returns whether a missing table fits once files with less than half its reads for each byte
     * are evicted. With that margin, tables that are read equally often do not replace each other.
     */
    public boolean canReplaceColderFiles(String objectName, long byteCount) {
      FileKey key = createKey(objectName);
      synchronized (DiskCache.this) {
        double excessCount =
            remoteReadCounts.getOrDefault(key, 0.0)
                - (double) Math.max(MIN_REPLACING_READ_COUNT, byteCount >> 20);
        if (excessCount <= 0 || files.containsKey(key)) return false;
        double maxReadsPerByte = excessCount / 2 / (double) byteCount;
        long freeBytes = limitBytes - usedBytes.get();
        for (CachedFile file : files.values()) {
          if (file.computeReadsPerByte() < maxReadsPerByte) freeBytes += file.byteCount;
          if (freeBytes >= byteCount) return true;
        }
        return false;
      }
    }

    /** Reads a range to the start of {@code target}, and returns false if it is unavailable. */
    boolean readRange(String objectName, long offset, byte[] target, int length) {
      if (directory == null) return false;
      FileKey key = createKey(objectName);
      CachedFile file;
      synchronized (DiskCache.this) {
        file = files.get(key);
        if (file == null) return false;
        file.readCount++;
        ageReadCounts();
      }
      try {
        if (file.readRange(offset, target, length)) registerHandle(key, file);
        return true;
      } catch (IOException e) {
        file.closeHandle();
        discardFile(objectName, e);
        return false;
      }
    }

    void discardFile(String objectName, IOException cause) {
      LOG.debug("Discarding the local copy of {}", objectName, cause);
      removeFiles(List.of(createKey(objectName))).forEach(CachedFile::deleteFile);
    }

    /**
     * Stores a copy of a pinned object if the budget permits, and evicts other files for it.
     * Returns false only after an I/O error.
     */
    public boolean writeFile(String objectName, byte[] bytes, int length) {
      if (directory == null || length > limitBytes) return true;
      FileKey key = createKey(objectName);
      removeFiles(List.of(key)).forEach(CachedFile::deleteFile);
      synchronized (DiskCache.this) {
        if (!pinCounts.containsKey(key) || files.containsKey(key) || !filesBeingWritten.add(key)) {
          return true;
        }
        usedBytes.addAndGet(length);
      }
      evictFiles().forEach(CachedFile::deleteFile);
      Path jobDirectory = directory.resolve(key.jobDirectoryName());
      CachedFile file = new CachedFile(jobDirectory.resolve(key.fileName()), length);
      boolean isWritten = false;
      try {
        if (!Files.isDirectory(jobDirectory)) createPrivateDirectories(jobDirectory);
        try (OutputStream output = new FileOutputStream(file.path.toFile())) {
          for (int offset = 0; offset < length; offset += WRITE_BYTES) {
            output.write(bytes, offset, Math.min(WRITE_BYTES, length - offset));
          }
        }
        isWritten = true;
        isWriteFailing.set(false);
      } catch (IOException e) {
        if (!isWriteFailing.getAndSet(true))
          LOG.warn(
              "Cannot write {}; reads will use the snapshot store: {}", file.path, e.toString());
        file.deleteFile();
      } finally {
        synchronized (DiskCache.this) {
          filesBeingWritten.remove(key);
          if (isWritten) {
            // The write counts as a read, so that a new file outlives older ones without reads.
            file.readCount = 1 + Objects.requireNonNullElse(remoteReadCounts.remove(key), 0.0);
            ageReadCounts();
            addFile(key, file);
          } else {
            usedBytes.addAndGet(-length);
          }
        }
      }
      return isWritten;
    }

    /**
     * Returns a file for up to {@code byteCount} bytes, which count against the budget until it is
     * closed. Returns null if they do not fit beside the tables in use.
     */
    public @Nullable TemporaryFile createTemporaryFile(long byteCount)
        throws TemporaryFile.AccessException {
      synchronized (DiskCache.this) {
        if (directory == null || !hasSpaceFor(byteCount)) return null;
        usedBytes.addAndGet(byteCount);
      }
      evictFiles().forEach(CachedFile::deleteFile);
      try {
        return TemporaryFile.createFile(
            createPrivateDirectories(directory.resolve(directoryName)),
            () -> releaseBytes(byteCount));
      } catch (IOException e) {
        releaseBytes(byteCount);
        throw new TemporaryFile.AccessException(e);
      }
    }

    public void pinName(String objectName) {
      if (directory == null) return;
      FileKey key = createKey(objectName);
      synchronized (DiskCache.this) {
        pinCounts.merge(key, 1, Integer::sum);
        CachedFile file = files.get(key);
        if (file != null && unpinnedFiles.remove(key)) unpinnedBytes -= file.byteCount;
      }
    }

    public void unpinName(String objectName) {
      if (directory == null) return;
      FileKey key = createKey(objectName);
      synchronized (DiskCache.this) {
        pinCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
        CachedFile file = files.get(key);
        if (file != null) addFile(key, file);
      }
    }

    public void deleteUnpinnedFiles() {
      removeOwnFiles(unpinnedFiles).forEach(CachedFile::deleteFile);
    }

    public void deleteAllFiles() {
      if (directory == null) return;
      removeOwnFiles(files.keySet()).forEach(CachedFile::deleteFile);
      new CachedFile(directory.resolve(directoryName), 0).deleteFile();
    }

    private List<CachedFile> removeOwnFiles(Set<FileKey> keys) {
      synchronized (DiskCache.this) {
        return removeFiles(
            keys.stream().filter(key -> key.jobDirectoryName().equals(directoryName)).toList());
      }
    }
  }
}
