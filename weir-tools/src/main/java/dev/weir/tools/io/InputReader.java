package dev.weir.tools.io;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The job's input. Several threads may scan it at once. */
public interface InputReader {
  int countPartitions();

  /**
   * Passes each record of {@code partition} and its offset to {@code action}, and returns the end
   * offset.
   */
  long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException;

  /** Opens a Kafka topic, whose values are JSON if {@code isJson}, or a directory or file. */
  static InputReader openInput(String location, boolean isJson, @Nullable Path kafkaConfigFile)
      throws IOException {
    if (KafkaLocation.isKafkaLocation(location)) {
      return new TopicInput(KafkaLocation.parseLocation(location, kafkaConfigFile), isJson);
    }
    return FileInput.openPath(Path.of(location));
  }

  /** A Kafka topic. */
  record TopicInput(KafkaLocation topic, boolean isJson) implements InputReader {
    @Override
    public int countPartitions() {
      return topic.countPartitions();
    }

    @Override
    public long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException {
      return topic.scanPartition(
          partition, record -> action.accept(decodeValue(record.value()), record.offset()));
    }

    private Reading decodeValue(byte @Nullable [] value) {
      if (value == null) return Reading.MALFORMED;
      return isJson
          ? ReadingDecoder.decodeJson(new String(value, StandardCharsets.UTF_8))
          : ReadingDecoder.decodeProtobuf(value);
    }
  }
}
