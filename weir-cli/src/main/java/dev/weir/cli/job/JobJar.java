package dev.weir.cli.job;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.Failures;
import dev.weir.runtime.collection.JarStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/** A job's jar. Its name in the snapshot store is derived from its SHA-256. */
public final class JobJar {
  public static final int MAX_BYTES = 256 << 20;

  private static final Pattern OBJECT_PATTERN = Pattern.compile("jars/[0-9a-f]{64}\\.jar");

  private final byte[] content;
  private final String objectName;

  public JobJar(byte[] content) {
    this.content = content;
    objectName = JarStore.PREFIX + ContentObjects.computeDigest(content) + ".jar";
  }

  /** Reads the file of {@code --jar}. */
  public static JobJar readJar(Path file) {
    try {
      if (Files.size(file) > MAX_BYTES) throw new IOException("it exceeds the limit of 256 MiB");
      new JarFile(file.toFile()).close();
      return new JobJar(Files.readAllBytes(file));
    } catch (IOException exception) {
      throw new ConfigurationException(
          "Cannot read --jar=%s as a jar file: %s"
              .formatted(file, Failures.describeFailure(exception)),
          exception);
    }
  }

  /** Returns {@code name} if {@link #getObjectName} can return it, and throws otherwise. */
  public static String checkObjectName(String name) {
    if (!OBJECT_PATTERN.matcher(name).matches()) {
      throw new ConfigurationException("Invalid jar name: expected jars/<SHA-256 in hex>.jar");
    }
    return name;
  }

  public void storeJar(ObjectStore objects) throws IOException {
    new JarStore(objects)
        .storeJar(
            objectName, content, System.currentTimeMillis(), () -> UUID.randomUUID().toString());
  }

  public byte[] getContent() {
    return content;
  }

  public String getObjectName() {
    return objectName;
  }
}
