package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.servers.Polling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringSerializer;

/** A uniquely named topic, written and administered through the stock clients. */
final class TestTopic {
  static final List<String> READER_NAMES = List.of("direct", "consumer");

  final String name;

  private final String bootstrapServers;
  private final Admin admin;

  TestTopic(String bootstrapServers, Admin admin) {
    this(bootstrapServers, admin, "topic-" + UUID.randomUUID());
  }

  TestTopic(String bootstrapServers, Admin admin, String name) {
    this.name = name;
    this.bootstrapServers = bootstrapServers;
    this.admin = admin;
  }

  static Admin createAdmin(String bootstrapServers) {
    return Admin.create(
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "enable.metrics.push",
            false,
            "request.timeout.ms",
            5_000));
  }

  /** Creates a source; {@code flags} are alternating names and values. */
  static Source<String> createSource(String location, String readerName, String... flags) {
    JobArguments arguments = createArguments(readerName, flags);
    Source<String> source =
        new KafkaConnectorFactory().createSource(location, new TextFormat(), arguments);
    arguments.checkAllFlagsRead();
    return source;
  }

  /** Like {@link #createSource}, for a table. */
  static Source<String> createTable(String location, String readerName, String... flags) {
    return new KafkaConnectorFactory()
        .createTableSource(location, new TextFormat(), createArguments(readerName, flags));
  }

  private static JobArguments createArguments(String readerName, String... flags) {
    Map<String, String> valuesByName = new HashMap<>(Map.of("kafka-reader", readerName));
    for (int index = 0; index < flags.length; index += 2) {
      valuesByName.put(flags[index], flags[index + 1]);
    }
    return new JobArguments(valuesByName);
  }

  /** Returns {@code count} values that start with {@code prefix}. */
  static List<String> generateValues(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  Source<String> createUnboundedSource(String readerName) {
    return createSource(getLocation(), readerName);
  }

  Source<String> createBoundedSource(String readerName) {
    return createSource(getLocation(), readerName, "bounded", "true");
  }

  String getLocation() {
    return "kafka://" + bootstrapServers + "/" + name;
  }

  TestTopic createTopic(int partitionCount) throws Exception {
    return createTopic(new NewTopic(name, partitionCount, (short) 1));
  }

  TestTopic createTopic(NewTopic topic) throws Exception {
    admin.createTopics(List.of(topic)).all().get();
    waitForDescription(_ -> true);
    Polling.waitUntil(this::hasEndOffset, Boolean::booleanValue, ReaderDriver.TIMEOUT);
    return this;
  }

  /** The broker that is asked for the leader may not know the topic yet. */
  private boolean hasEndOffset() throws ExecutionException, InterruptedException {
    try {
      admin.listOffsets(Map.of(new TopicPartition(name, 0), OffsetSpec.latest())).all().get();
      return true;
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) return false;
      throw exception;
    }
  }

  void deleteTopic() throws Exception {
    admin.deleteTopics(List.of(name)).all().get();
  }

  void waitForLeader(int partition, int brokerId) throws InterruptedException {
    waitForDescription(
        topic ->
            topic.partitions().get(partition).leader() != null
                && topic.partitions().get(partition).leader().id() == brokerId);
  }

  void waitForDescription(Predicate<TopicDescription> condition) throws InterruptedException {
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(1_000);
    ReaderDriver.waitUntil(
        "the topic has the expected description",
        () -> {
          try {
            return condition.test(
                admin.describeTopics(List.of(name), options).allTopicNames().get().get(name));
          } catch (ExecutionException _) {
            return false;
          } catch (InterruptedException exception) {
            throw new AssertionError(exception);
          }
        });
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", bootstrapServers);
    properties.put("enable.metrics.push", false);
    properties.put("max.in.flight.requests.per.connection", 1);
    properties.putIfAbsent("request.timeout.ms", 5_000);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Appends {@code values}, and returns them as a {@link RecordCollector} would list them. */
  List<String> appendValues(int partition, List<String> values) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      return appendValues(producer, partition, values);
    }
  }

  List<String> appendValues(
      KafkaProducer<String, String> producer, int partition, List<String> values) throws Exception {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    for (String value : values) {
      results.add(producer.send(new ProducerRecord<>(name, partition, "key", value)));
    }
    producer.flush();
    List<String> records = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      records.add(results.get(index).get().offset() + "=" + values.get(index));
    }
    return records;
  }
}
