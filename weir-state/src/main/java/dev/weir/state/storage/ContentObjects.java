package dev.weir.state.storage;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;

/**
 * Objects whose <em>logical name</em> contains the SHA-256 of their content, such as a job's jar.
 * No stored name may be written twice (see {@link UploadNames}), so each try stores a copy below
 * {@code NAME-copies/}, and a reader takes any intact one.
 */
public final class ContentObjects {
  private static final String COPY_SUFFIX = "-copies/";

  private ContentObjects() {}

  /** Returns the SHA-256 of {@code content} in hex. */
  public static String computeDigest(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("Every JDK provides SHA-256", exception);
    }
  }

  public static String getCopyPrefix(String name) {
    return name + COPY_SUFFIX;
  }

  /** Stores a copy, unless an intact one exists. {@code uniqueIds} never repeats in any process. */
  public static void storeContent(
      ObjectStore objects, String name, byte[] content, Supplier<String> uniqueIds)
      throws IOException {
    try {
      readContent(objects, name);
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      objects.uploadObject(() -> getCopyPrefix(name) + uniqueIds.get(), content);
    }
  }

  /** Returns the logical names that start with {@code prefix}. */
  public static List<String> listNames(ObjectStore objects, String prefix) throws IOException {
    return objects.listObjects(prefix).stream()
        .map(object -> object.name().replaceFirst(COPY_SUFFIX + ".*", ""))
        .distinct()
        .toList();
  }

  /** Returns content that matches {@code name}. */
  public static byte[] readContent(ObjectStore objects, String name) throws IOException {
    IOException copyFailure = null;
    for (ObjectInfo copy : objects.listObjects(getCopyPrefix(name))) {
      try {
        return readVerified(objects, copy.name(), name);
      } catch (ObjectNotFoundException | CorruptObjectException exception) {
        if (!(copyFailure instanceof ObjectNotFoundException)) copyFailure = exception;
      }
    }
    if (copyFailure != null) throw copyFailure;
    return readVerified(objects, name, name); // Earlier revisions stored it under its logical name.
  }

  private static byte[] readVerified(ObjectStore objects, String storedName, String name)
      throws IOException {
    byte[] content = objects.getObject(storedName);
    if (!name.contains(computeDigest(content))) {
      throw new CorruptObjectException(storedName, "its SHA-256 differs from its name");
    }
    return content;
  }
}
