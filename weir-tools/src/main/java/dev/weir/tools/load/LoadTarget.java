package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.Reading;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A topic or directory that receives a load. */
public interface LoadTarget {
  /** Writes the records of some partitions, from one thread. Closing it makes them visible. */
  interface RecordWriter extends Closeable {
    void writeRecord(int partition, Reading reading);
  }

  /** Creates the topic or directory, unless it exists. */
  void createPartitions(int partitionCount) throws IOException;

  /** Throws if round 0 must not be written to {@code partitions}. A topic accepts any round. */
  default void checkFirstRound(Collection<Integer> partitions) {}

  RecordWriter openWriter(List<Integer> partitions) throws IOException;

  /**
   * Returns the target at {@code location}. The default encoding is Protobuf for Kafka and JSON for
   * files.
   */
  static LoadTarget openTarget(
      String location, @Nullable RecordEncoding encoding, @Nullable Path kafkaConfigFile)
      throws IOException {
    if (KafkaLocation.isKafkaLocation(location)) {
      if (encoding == RecordEncoding.CSV)
        throw new ConfigurationException("Kafka needs --format protobuf or json");
      return new TopicTarget(
          KafkaLocation.parseLocation(location, kafkaConfigFile),
          Objects.requireNonNullElse(encoding, RecordEncoding.PROTOBUF));
    }
    if (location.contains("://"))
      throw new ConfigurationException("--output must be kafka://HOST:PORT/TOPIC or a directory");
    if (encoding == RecordEncoding.PROTOBUF)
      throw new ConfigurationException("A directory needs --format json or csv");
    return new DirectoryTarget(
        Path.of(location), Objects.requireNonNullElse(encoding, RecordEncoding.JSON));
  }
}
