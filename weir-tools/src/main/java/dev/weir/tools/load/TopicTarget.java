package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.Reading;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Writes records with LZ4 compression, keyed by the decimal meter id. */
record TopicTarget(KafkaLocation topic, RecordEncoding encoding) implements LoadTarget {
  private static final Map<String, Object> PRODUCER_DEFAULTS =
      Map.of(
          "compression.type", "lz4",
          "batch.size", 65_536,
          "linger.ms", 100,
          // Several requests in flight can be reordered while a new topic's leaders start.
          "max.in.flight.requests.per.connection", 1,
          "delivery.timeout.ms", 600_000,
          "max.block.ms", 600_000);

  @Override
  public void createPartitions(int partitionCount) throws IOException {
    try (Admin admin = Admin.create(topic.createConfig(Map.of("default.api.timeout.ms", 30_000)))) {
      admin
          .createTopics(
              List.of(new NewTopic(topic.topic(), Optional.of(partitionCount), Optional.empty())))
          .all()
          .get();
    } catch (ExecutionException exception) {
      if (!(exception.getCause() instanceof TopicExistsException)) {
        throw new IOException("Cannot create " + topic + ": " + exception.getCause(), exception);
      }
      int existingCount = topic.countPartitions(); // 0 while another shard's request propagates.
      if (existingCount != 0 && existingCount != partitionCount) {
        throw new ConfigurationException(
            "%s has %d partitions, but --partitions=%d"
                .formatted(topic, existingCount, partitionCount),
            exception);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while creating " + topic);
    }
  }

  @Override
  public RecordWriter openWriter(List<Integer> partitions) {
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            topic.createConfig(PRODUCER_DEFAULTS),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    Callback callback =
        (_, exception) -> {
          if (exception != null) failure.compareAndSet(null, exception);
        };
    return new RecordWriter() {
      @Override
      public void writeRecord(int partition, Reading reading) {
        checkFailure();
        byte[] key =
            reading.meterId() == Reading.ABSENT ? null : Fleet.encodeKey(reading.meterId());
        Future<?> _ =
            producer.send(
                new ProducerRecord<>(
                    topic.topic(), partition, key, encoding.encodeReading(reading)),
                callback);
      }

      @Override
      public void close() {
        producer.close();
        checkFailure();
      }

      private void checkFailure() {
        Exception cause = failure.get();
        if (cause != null)
          throw new UncheckedIOException(
              new IOException("Cannot write to " + topic + ": " + cause, cause));
      }
    };
  }
}
