package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.api.internal.PropertiesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** A topic, or a prefix of topics, and the properties of the clients that reach it. */
public record KafkaLocation(String servers, String topic, Map<String, String> clientProperties) {
  private static final Pattern PATTERN =
      Pattern.compile("kafka://([^/@]+:\\d+)/([\\w.-]+)(?:\\?[^@]*)?");
  static final long FIRST_OFFSET = -1;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  public static boolean isKafkaLocation(String location) {
    return location.startsWith("kafka://");
  }

  /**
   * Parses {@code kafka://HOST:PORT/TOPIC} and ignores any options; {@code configFile} has client
   * properties.
   */
  public static KafkaLocation parseLocation(String location, @Nullable Path configFile)
      throws IOException {
    Matcher matcher = PATTERN.matcher(location);
    if (!matcher.matches()) {
      throw new ConfigurationException(
          "Invalid Kafka location: expected kafka://HOST:PORT[,HOST:PORT]/TOPIC");
    }
    return new KafkaLocation(
        matcher.group(1),
        matcher.group(2),
        configFile == null ? Map.of() : PropertiesFile.readProperties(configFile));
  }

  /** Returns the topic {@code PREFIX.name}. */
  public KafkaLocation resolveTopic(String name) {
    return new KafkaLocation(servers, topic + "." + name, clientProperties);
  }

  /** Returns a location whose clients turn from a silent broker to another within a second. */
  public KafkaLocation withShortTimeouts() {
    Map<String, String> properties = new HashMap<>(clientProperties);
    properties.putIfAbsent("request.timeout.ms", "1000");
    properties.putIfAbsent("socket.connection.setup.timeout.ms", "1000");
    properties.putIfAbsent("retry.backoff.max.ms", "100");
    return new KafkaLocation(servers, topic, properties);
  }

  /** Returns the client properties on top of {@code defaults}. */
  public Map<String, Object> createConfig(Map<String, ?> defaults) {
    Map<String, Object> config = new HashMap<>(defaults);
    config.putAll(clientProperties);
    config.put("bootstrap.servers", servers);
    config.put("enable.metrics.push", false);
    return config;
  }

  /** Returns a consumer of committed records that starts at the earliest offset. */
  public KafkaConsumer<byte[], byte[]> createConsumer() {
    return createConsumer("earliest");
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(String offsetReset) {
    Map<String, Object> config =
        createConfig(
            Map.of(
                "max.poll.records", 10_000, "fetch.max.wait.ms", 50, "receive.buffer.bytes", -1));
    config.put("isolation.level", "read_committed");
    config.put("auto.offset.reset", offsetReset);
    config.put("allow.auto.create.topics", false);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns 0 if the topic does not exist. */
  public int countPartitions() {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      return consumer.partitionsFor(topic).size();
    }
  }

  /** Returns the sum of all partitions' last stable offsets. */
  public long sumEndOffsets() {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      return consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /**
   * Passes the committed records of {@code partition}, at least up to its present end, to {@code
   * action}, and returns the next offset.
   */
  public long scanPartition(int partition, Consumer<ConsumerRecord<byte[], byte[]>> action)
      throws IOException {
    return scanPartition(partition, FIRST_OFFSET, action);
  }

  /** Starts at {@code startOffset}, and throws if Kafka has deleted a record from there on. */
  public long scanPartition(
      int partition, long startOffset, Consumer<ConsumerRecord<byte[], byte[]>> action)
      throws IOException {
    return scanPartitionWhile(
        partition,
        startOffset,
        record -> {
          action.accept(record);
          return true;
        });
  }

  /** Ends early at the first record for which {@code action} is false, and returns its offset. */
  long scanPartitionWhile(
      int partition, long startOffset, Predicate<ConsumerRecord<byte[], byte[]>> action)
      throws IOException {
    TopicPartition topicPartition = new TopicPartition(topic, partition);
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer(/* offsetReset= */ "none")) {
      consumer.assign(List.of(topicPartition));
      long endOffset =
          Objects.requireNonNull(consumer.endOffsets(List.of(topicPartition)).get(topicPartition));
      long position =
          Objects.requireNonNull(
              consumer.beginningOffsets(List.of(topicPartition)).get(topicPartition));
      if (startOffset != FIRST_OFFSET && position > startOffset) {
        throw new IOException(
            "Kafka has deleted the offsets %d to %d of %s, so the output cannot be verified"
                .formatted(startOffset, position - 1, topicPartition));
      }
      if (position < startOffset) position = Math.min(startOffset, endOffset);
      consumer.seek(topicPartition, position);
      long progressNanos = System.nanoTime();
      while (position < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          if (!action.test(record)) return record.offset();
        }
        if (consumer.position(topicPartition) > position) {
          position = consumer.position(topicPartition);
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
          throw new IOException(
              "%s returned nothing at offset=%d for %s"
                  .formatted(topicPartition, position, Durations.formatDuration(STALL_TIMEOUT)));
        }
      }
      return position;
    } catch (OffsetOutOfRangeException exception) {
      throw new IOException(
          "Kafka has deleted records of %s during the scan".formatted(topicPartition), exception);
    }
  }

  @Override
  public String toString() {
    return "kafka://" + servers + "/" + topic;
  }
}
