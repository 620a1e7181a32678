package dev.weir.servers;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/** Writes the properties files of Kafka and ZooKeeper. */
final class ConfigFiles {
  private ConfigFiles() {}

  static Path writeProperties(Path file, Map<String, String> values) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    try (OutputStream output = Files.newOutputStream(file)) {
      properties.store(output, null);
    }
    return file;
  }
}
