package dev.weir.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/** A private directory that is deleted with its content when it is closed. */
public record TemporaryDirectory(Path path) implements AutoCloseable {
  public static TemporaryDirectory createDirectory(String prefix) throws IOException {
    return new TemporaryDirectory(Files.createTempDirectory(prefix + "-"));
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(path)) PathUtils.deleteDirectory(path);
  }
}
