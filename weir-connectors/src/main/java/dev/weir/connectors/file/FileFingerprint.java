package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * Identifies the content of an input file. The checksum decides whether a file has changed; equal
 * attributes only save reading it again (journal/file-fingerprint.md).
 *
 * @param checksum CRC32C of the whole file
 */
record FileFingerprint(Attributes attributes, long checksum) {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Exceeds the resolution of the clock that the kernel takes file times from. */
  private static final Duration FILE_TIME_RESOLUTION = Duration.ofMillis(20);

  /**
   * The attributes that a write changes, or that differ for another file.
   *
   * @param changeNanos the inode change time, which a program cannot set back
   * @param inode {@link #UNKNOWN_INODE} in a position of version 1 or 2. The device is omitted,
   *     because its number differs between machines.
   */
  record Attributes(long size, long modificationNanos, long changeNanos, long inode) {
    static final long UNKNOWN_INODE = -1;

    static Attributes readAttributes(Path path) throws IOException {
      boolean hasChangeTime = path.getFileSystem().supportedFileAttributeViews().contains("unix");
      Map<String, Object> values =
          Files.readAttributes(
              path,
              hasChangeTime ? "unix:size,lastModifiedTime,ctime,ino" : "size,lastModifiedTime");
      FileTime modificationTime = (FileTime) Objects.requireNonNull(values.get("lastModifiedTime"));
      FileTime changeTime = (FileTime) values.getOrDefault("ctime", modificationTime);
      return new Attributes(
          (Long) Objects.requireNonNull(values.get("size")),
          modificationTime.to(TimeUnit.NANOSECONDS),
          changeTime.to(TimeUnit.NANOSECONDS),
          (Long) values.getOrDefault("ino", 0L));
    }

    /** Called after a read, it shows that the bytes read belong to these attributes. */
    void checkUnchanged(Path path) throws IOException {
      if (equals(readAttributes(path))) return;
      throw new JobHaltedException(
          "Input file %s changed while it was being read. An input file must be complete before the job starts; restore its content and resume, or start a new job."
              .formatted(path));
    }
  }

  /** Reads the whole file. */
  static FileFingerprint computeFingerprint(Path path) throws IOException {
    Attributes attributes = Attributes.readAttributes(path);
    waitForNextFileTime(attributes);
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(attributes.size(), 1, BUFFER_BYTES));
    try (FileChannel channel = FileChannel.open(path)) {
      while (channel.position() < attributes.size() && channel.read(buffer.clear()) > 0) {
        checksum.update(buffer.flip());
      }
    }
    attributes.checkUnchanged(path);
    return new FileFingerprint(attributes, checksum.getValue());
  }

  /**
   * Halts unless {@code path} has this content. Returns the fingerprint with current attributes.
   */
  FileFingerprint verifyFile(Path path) throws IOException {
    Attributes currentAttributes = Attributes.readAttributes(path);
    if (currentAttributes.equals(attributes)) return this;
    if (currentAttributes.size() != attributes.size()) {
      throw createChangedException(
          path, "it has %d bytes, not %d".formatted(currentAttributes.size(), attributes.size()));
    }
    FileFingerprint current = computeFingerprint(path);
    if (hasSameContent(current)) return current;
    throw createChangedException(
        path, "its CRC32C is %08x, not %08x".formatted(current.checksum, checksum));
  }

  boolean hasSameContent(FileFingerprint other) {
    return checksum == other.checksum && attributes.size() == other.attributes.size();
  }

  /** A write within the clock tick of the previous write would leave the attributes equal. */
  private static void waitForNextFileTime(Attributes attributes) throws InterruptedIOException {
    long ageMillis = System.currentTimeMillis() - attributes.changeNanos() / 1_000_000;
    if (Math.abs(ageMillis) > FILE_TIME_RESOLUTION.toMillis()) return;
    try {
      Thread.sleep(FILE_TIME_RESOLUTION);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted before computing an input file's checksum");
    }
  }

  private static JobHaltedException createChangedException(Path path, String difference) {
    return new JobHaltedException(
        "Input file %s has changed since the job started: %s. If it was incomplete at the start, the rows published from it may be wrong; start a new job with another state directory and output. Otherwise restore it and resume."
            .formatted(path, difference));
  }
}
