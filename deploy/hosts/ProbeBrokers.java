import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One of many stock clients that together measure what the brokers accept and serve. At fixed
 * times, all write their part of a burst of a job's own rows to a topic with as many partitions as
 * the job's, and wait until all replicas have synced it. Then they read the job's input.
 *
 * <p>Arguments: SERVERS INPUT_TOPIC ROW_TOPIC CLIENT_INDEX CLIENT_COUNT START_EPOCH_SECONDS
 * READ_OFFSET_SECONDS, and OFFSET_SECONDS:ROW_COUNT for each burst.
 */
public final class ProbeBrokers {
  private static final int SAMPLE_ROW_COUNT = 100_000;
  private static final long READ_MILLIS = 15_000;

  private final String servers;
  private final int clientIndex;
  private final int clientCount;
  private final long startMillis;

  private ProbeBrokers(String[] arguments) {
    servers = arguments[0];
    clientIndex = Integer.parseInt(arguments[3]);
    clientCount = Integer.parseInt(arguments[4]);
    startMillis = Long.parseLong(arguments[5]) * 1000;
  }

  public static void main(String[] arguments) throws Exception {
    ProbeBrokers probe = new ProbeBrokers(arguments);
    probe.writeBursts(arguments[2], List.of(arguments).subList(7, arguments.length));
    probe.readInput(arguments[1], Integer.parseInt(arguments[6]));
  }

  private void writeBursts(String rowTopic, List<String> bursts) throws Exception {
    List<ConsumerRecord<byte[], byte[]>> rows = new ArrayList<>();
    int partitionCount;
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      partitionCount = consumer.partitionsFor(rowTopic).size();
      TopicPartition partition = new TopicPartition(rowTopic, clientIndex % partitionCount);
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      while (rows.size() < SAMPLE_ROW_COUNT && consumer.position(partition) < endOffset)
        consumer.poll(Duration.ofSeconds(1)).forEach(rows::add);
    }
    String topic = rowTopic + "-probe";
    if (clientIndex == 0) createTopic(topic, partitionCount);
    List<Integer> partitions = listPartitions(partitionCount);
    int writerCount = Math.min(clientCount, partitionCount);
    if (clientIndex >= writerCount) return;
    try (KafkaProducer<byte[], byte[]> producer = createProducer()) {
      AtomicReference<Exception> failure = new AtomicReference<>();
      for (String burst : bursts) {
        String[] fields = burst.split(":");
        long rowCount = Long.parseLong(fields[1]) / writerCount;
        long beginMillis = sleepUntil(Integer.parseInt(fields[0]));
        for (int index = 0; index < rowCount; index++) {
          ConsumerRecord<byte[], byte[]> row = rows.get(index % rows.size());
          int partition = partitions.get(index % partitions.size());
          producer.send(
              new ProducerRecord<>(topic, partition, row.key(), row.value(), row.headers()),
              (_, exception) -> failure.compareAndSet(null, exception));
        }
        long encodingMillis = System.currentTimeMillis() - beginMillis;
        producer.flush();
        if (failure.get() != null) throw failure.get();
        System.out.printf(
            "probe=produce_%s_rows_at_%s count=%d ms=%d send_ms=%d%n",
            fields[1],
            fields[0],
            rowCount,
            System.currentTimeMillis() - beginMillis,
            encodingMillis);
      }
    }
  }

  private void readInput(String topic, int offsetSeconds) throws InterruptedException {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.assign(
          listPartitions(consumer.partitionsFor(topic).size()).stream()
              .map(partition -> new TopicPartition(topic, partition))
              .toList());
      long beginMillis = sleepUntil(offsetSeconds);
      long recordCount = 0;
      long lastMillis = 0;
      while (System.currentTimeMillis() - beginMillis < READ_MILLIS) {
        int count = consumer.poll(Duration.ofMillis(100)).count();
        if (count > 0) lastMillis = System.currentTimeMillis() - beginMillis;
        recordCount += count;
      }
      System.out.printf("probe=fetch count=%d ms=%d%n", recordCount, lastMillis);
    }
  }

  private List<Integer> listPartitions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .filter(partition -> partition % clientCount == clientIndex)
        .boxed()
        .toList();
  }

  /** Returns the time at which the sleep ended, which is late if the previous burst was slow. */
  private long sleepUntil(int offsetSeconds) throws InterruptedException {
    Thread.sleep(Math.max(0, startMillis + offsetSeconds * 1000L - System.currentTimeMillis()));
    return System.currentTimeMillis();
  }

  private void createTopic(String topic, int partitionCount) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      NewTopic syncedTopic =
          new NewTopic(topic, partitionCount, (short) 3).configs(Map.of("flush.messages", "1"));
      admin.createTopics(List.of(syncedTopic)).all().get();
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers", servers,
            "auto.offset.reset", "earliest",
            "max.poll.records", 10_000,
            "max.partition.fetch.bytes", 4 << 20,
            "receive.buffer.bytes", -1,
            "enable.metrics.push", false),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers", servers,
            "compression.type", "lz4",
            "batch.size", 900_000,
            "linger.ms", 1_000,
            "buffer.memory", 128 << 20,
            "send.buffer.bytes", -1,
            "enable.metrics.push", false),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }
}
