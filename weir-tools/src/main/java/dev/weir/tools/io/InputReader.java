package dev.weir.tools.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The job's input. Several threads may scan it at once. */
public interface InputReader {
  int countPartitions();

  /**
   * Passes each record of {@code partition} and its offset to {@code action}, and returns the end
   * offset.
   */
  long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException;

  /** Like {@link #scanPartition(int, ObjLongConsumer)}, from {@code startOffset} on. */
  default long scanPartition(int partition, long startOffset, ObjLongConsumer<Reading> action)
      throws IOException {
    return scanPartition(
        partition,
        (reading, offset) -> {
          if (offset >= startOffset) action.accept(reading, offset);
        });
  }

  /** Opens a Kafka topic, whose values have {@code valueFormat}, or a directory or file. */
  static InputReader openInput(
      String location,
      ValueFormat valueFormat,
      ReadingDecoder decoder,
      @Nullable Path kafkaConfigFile,
      boolean rejectsAppendedHeaders)
      throws IOException {
    if (KafkaLocation.isKafkaLocation(location)) {
      return new TopicInput(
          KafkaLocation.parseLocation(location, kafkaConfigFile), valueFormat, decoder);
    }
    return FileInput.openPath(Path.of(location), decoder, rejectsAppendedHeaders);
  }

  /** A Kafka topic. */
  record TopicInput(KafkaLocation topic, ValueFormat valueFormat, ReadingDecoder decoder)
      implements InputReader {
    @Override
    public int countPartitions() {
      return topic.countPartitions();
    }

    @Override
    public long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException {
      return scanPartition(partition, 0, action);
    }

    @Override
    public long scanPartition(int partition, long startOffset, ObjLongConsumer<Reading> action)
        throws IOException {
      return topic.scanPartition(
          partition,
          startOffset,
          record -> {
            Header header = record.headers().lastHeader("__value_schema_id");
            action.accept(
                valueFormat.decodeValue(
                    decoder, record.value(), header == null ? null : header.value()),
                record.offset());
          });
    }
  }
}
