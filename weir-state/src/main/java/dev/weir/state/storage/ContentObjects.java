package dev.weir.state.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Objects whose <em>logical name</em> contains the SHA-256 of their content, such as a job's jar.
 * No stored name may be written twice (see {@link UploadNames}), so each try stores a copy below
 * {@code NAME-copies/}, and a reader takes any intact one.
 */
public final class ContentObjects {
  private static final String COPY_SUFFIX = "-copies/";

  private static final int PART_BYTES = 4 << 20;

  /** Receives content in order. An {@code offset} of 0 begins it anew. */
  @FunctionalInterface
  public interface PartWriter {
    void writePart(long offset, byte[] bytes);
  }

  @FunctionalInterface
  private interface CopyReader<T> {
    T readCopy(ObjectInfo copy) throws IOException;
  }

  private ContentObjects() {}

  /** Returns the SHA-256 of {@code content} in hex. */
  public static String computeDigest(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  /** Returns the SHA-256 of a file in hex. */
  public static String computeDigest(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return computeDigest(input);
    }
  }

  /** Returns the SHA-256 of the rest of {@code input} in hex. */
  public static String computeDigest(InputStream input) throws IOException {
    MessageDigest digest = createDigest();
    try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      input.transferTo(output);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("Every JDK provides SHA-256", exception);
    }
  }

  public static String getCopyPrefix(String name) {
    return name + COPY_SUFFIX;
  }

  /** Returns the logical name of the stored object {@code copyName}. */
  public static String getLogicalName(String copyName) {
    return copyName.replaceFirst(COPY_SUFFIX + ".*", "");
  }

  /**
   * Stores a copy, unless an intact one exists whose name passes {@code isReusable}, which rejects
   * those that a collector may be deleting. {@code uniqueIds} never repeats in any process.
   */
  public static void storeContent(
      ObjectStore objects,
      String name,
      byte[] content,
      Supplier<String> uniqueIds,
      Predicate<String> isReusable)
      throws IOException {
    for (ObjectInfo copy : objects.listObjects(getCopyPrefix(name))) {
      if (isReusable.test(copy.name()) && isIntact(objects, copy.name(), name)) return;
    }
    objects.uploadObject(() -> getCopyPrefix(name) + uniqueIds.get(), content);
  }

  /** Returns whether {@code copyName} exists and has the digest in {@code name}. */
  public static boolean isIntact(ObjectStore objects, String copyName, String name)
      throws IOException {
    try {
      readVerified(objects, copyName, name);
      return true;
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      return false;
    }
  }

  /** Returns the logical names that start with {@code prefix}. */
  public static List<String> listNames(ObjectStore objects, String prefix) throws IOException {
    return objects.listObjects(prefix).stream()
        .map(object -> getLogicalName(object.name()))
        .distinct()
        .toList();
  }

  /** Returns content that matches {@code name}. */
  public static byte[] readContent(ObjectStore objects, String name) throws IOException {
    return readContent(objects, name, _ -> {});
  }

  /** Passes the size of a copy to {@code sizeCheck} before it reads that copy. */
  public static byte[] readContent(ObjectStore objects, String name, LongConsumer sizeCheck)
      throws IOException {
    Optional<byte[]> content =
        readAnyCopy(
            objects,
            name,
            copy -> {
              sizeCheck.accept(copy.byteCount());
              return readVerified(objects, copy.name(), name);
            });
    // Earlier revisions stored it under its logical name.
    return content.isPresent() ? content.get() : readVerified(objects, name, name);
  }

  /** Passes content that matches {@code name} to {@code writer}, without holding all of it. */
  public static void streamContent(ObjectStore objects, String name, PartWriter writer)
      throws IOException {
    CopyReader<ObjectInfo> reader = copy -> streamVerified(objects, copy, name, writer);
    if (readAnyCopy(objects, name, reader).isEmpty())
      writer.writePart(0, readVerified(objects, name, name));
  }

  /** Returns the result for the first intact copy. It is empty if {@code name} has no copy. */
  private static <T> Optional<T> readAnyCopy(ObjectStore objects, String name, CopyReader<T> reader)
      throws IOException {
    IOException copyFailure = null;
    for (ObjectInfo copy : objects.listObjects(getCopyPrefix(name))) {
      try {
        return Optional.of(reader.readCopy(copy));
      } catch (ObjectNotFoundException | CorruptObjectException exception) {
        if (!(copyFailure instanceof ObjectNotFoundException)) copyFailure = exception;
      }
    }
    if (copyFailure != null) throw copyFailure;
    return Optional.empty();
  }

  private static ObjectInfo streamVerified(
      ObjectStore objects, ObjectInfo copy, String name, PartWriter writer) throws IOException {
    MessageDigest digest = createDigest();
    for (long offset = 0; offset < copy.byteCount(); offset += PART_BYTES) {
      byte[] part =
          objects.getRange(
              copy.name(), offset, (int) Math.min(PART_BYTES, copy.byteCount() - offset));
      digest.update(part);
      writer.writePart(offset, part);
    }
    checkDigest(HexFormat.of().formatHex(digest.digest()), copy.name(), name);
    return copy;
  }

  private static byte[] readVerified(ObjectStore objects, String storedName, String name)
      throws IOException {
    byte[] content = objects.getObject(storedName);
    checkDigest(computeDigest(content), storedName, name);
    return content;
  }

  private static void checkDigest(String digest, String storedName, String name)
      throws CorruptObjectException {
    if (!name.contains(digest))
      throw new CorruptObjectException(storedName, "its SHA-256 differs from its name");
  }
}
