package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaSourceTest.assertHalts;
import static dev.weir.connectors.kafka.source.ReaderDriver.waitUntil;
import static dev.weir.connectors.kafka.source.TestTopic.READER_NAMES;
import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker faults in a cluster of three. Both readers go through each fault side by side. */
final class KafkaSourceFaultTest {
  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);
  private final List<ReaderDriver> openDrivers = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .setBrokerCount(3)
            .addProperties(
                Map.of(
                    "broker.session.timeout.ms",
                    "3000",
                    "broker.heartbeat.interval.ms",
                    "300",
                    "replica.socket.timeout.ms",
                    "3000",
                    "controller.socket.timeout.ms",
                    "3000",
                    "request.timeout.ms",
                    "3000",
                    "log.cleaner.backoff.ms",
                    "100",
                    "auto.leader.rebalance.enable",
                    "false"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @AfterEach
  void closeDrivers() {
    openDrivers.forEach(ReaderDriver::close);
  }

  /** The paused follower stays in sync for some seconds, and holds the high watermark back. */
  @Test
  void confirmsNoEndWhileLeaderHasRecordsAboveHighWatermark() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 1, 2))));
    List<ReaderDriver> drivers = openDrivers(topic::createUnboundedSource, List.of());
    for (ReaderDriver driver : drivers) {
      ReaderDriver.waitUntil(
          "the end is confirmed",
          () -> driver.pollRecords(0).isEmpty() && driver.reader.findEndAge(0).isPresent());
    }
    try (var producer = topic.createProducer(Map.of("acks", "1", "enable.idempotence", false))) {
      producer.partitionsFor(topic.name);
      cluster.getBroker(2).pause();
      topic.appendValues(producer, 0, List.of("held"));
      long writtenNanos = System.nanoTime();
      ReaderDriver.waitUntil(
          "the record is read",
          () -> {
            List<ReaderDriver> waiting =
                drivers.stream().filter(driver -> driver.pollRecords(0).isEmpty()).toList();
            for (ReaderDriver driver : waiting) {
              // The age is rounded to milliseconds.
              Duration minAge = Duration.ofNanos(System.nanoTime() - writtenNanos).minusMillis(2);
              assertThat(driver.reader.findEndAge(0).orElse(minAge)).isGreaterThanOrEqualTo(minAge);
            }
            return waiting.isEmpty();
          });
    } finally {
      cluster.getBroker(2).resume();
    }
    topic.waitForDescription(description -> description.partitions().get(0).isr().size() == 3);
  }

  /** The leader is no majority of the replicas, so only the controller can confirm it. */
  @Test
  void findsEndsOfLeaderWhoseOnlyFollowerIsDown() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 2))));
    topic.appendValues(0, generateValues("value", 10));
    Source<String> source = topic.createUnboundedSource("direct");
    cluster.getBroker(2).pause();
    try {
      topic.waitForDescription(description -> description.partitions().get(0).isr().size() == 1);
      assertThat(source.fetchEndOffsets(source.discoverPartitions(List.of())))
          .contains(Map.of(0, 10L));
    } finally {
      cluster.getBroker(2).resume();
    }
    topic.waitForDescription(description -> description.partitions().get(0).isr().size() == 2);
  }

  @Test
  void followsNewLeaderAndWaitsForPartitionWithoutOne() throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, Map.of(0, List.of(0, 1, 2), 1, List.of(0, 1, 2)))
            .configs(Map.of("min.insync.replicas", "1")));
    NewPartitionReassignment singleReplica = new NewPartitionReassignment(List.of(0));
    admin
        .alterPartitionReassignments(
            Map.of(new TopicPartition(topic.name, 1), Optional.of(singleReplica)))
        .all()
        .get();
    topic.waitForDescription(description -> description.partitions().get(1).replicas().size() == 1);
    List<String> replicatedRecords = topic.appendValues(0, generateValues("before", 100));
    List<String> unreplicatedRecords = topic.appendValues(1, generateValues("before", 100));
    List<PartitionPosition> boundedPositions =
        topic.createBoundedSource("direct").discoverPartitions(List.of());
    List<ReaderDriver> drivers = openDrivers(topic::createUnboundedSource, List.of());
    for (ReaderDriver driver : drivers) {
      driver.readToOffset(0, 100);
      driver.readToOffset(1, 100);
      assertThat(driver.reader.findOutage()).isEmpty();
    }

    String firstServer = cluster.getBootstrapServers().split(",", -1)[0];
    Source<String> singleServerSource =
        TestTopic.createSource(
            "kafka://" + firstServer + "/" + topic.name + "?group=" + topic.name, "direct");
    List<PartitionPosition> positions = singleServerSource.discoverPartitions(List.of());
    OffsetListener groupCommitter = singleServerSource.findOffsetListener().orElseThrow();
    waitUntil(
        "the offsets topic accepts commits",
        () -> catchThrowable(() -> groupCommitter.acceptPublishedOffsets(Map.of(0, 1L))) == null);

    cluster.getBroker(0).kill();
    // Checkpoints wait for this call, so it must not depend on the bootstrap server.
    assertThat(singleServerSource.discoverPartitions(positions)).isEqualTo(positions);
    assertThat(
            MetadataCache.PROCESS.findEntry(
                KafkaLocation.parseLocation(topic.getLocation()),
                KafkaPosition.decodePosition(positions.getFirst()).topic(),
                /* nowMillis= */ Long.MAX_VALUE))
        .as("all cache entries have expired")
        .isNull();
    assertThat(singleServerSource.discoverPartitions(positions)).isEqualTo(positions);
    List<ReaderDriver> boundedDrivers = openDrivers(topic::createBoundedSource, boundedPositions);
    topic.waitForLeader(0, 1);
    assertThatThrownBy(() -> topic.createBoundedSource("direct").checkReachable(boundedPositions))
        .isInstanceOf(IOException.class);
    waitUntil(
        "offsets are committed without the bootstrap server",
        () -> catchThrowable(() -> groupCommitter.acceptPublishedOffsets(Map.of(0, 2L))) == null);
    replicatedRecords.addAll(topic.appendValues(0, generateValues("during", 100)));
    for (ReaderDriver driver : drivers) {
      assertThat(driver.readToOffset(0, 200)).isEqualTo(replicatedRecords);
      waitUntil(
          "the outage of partition 1 is reported",
          () -> driver.reader.findOutage().orElse("").contains(topic.name + " partition=1"));
      assertThat(driver.reader.listEndOffsets().get(1).ageMillis()).isPositive();
      assertThat(driver.reader.readRecords(1, 1, driver.getCollector(1)))
          .isEqualTo(ReadStatus.FETCHING);
    }

    for (ReaderDriver driver : boundedDrivers)
      assertThat(driver.reader.listEndOffsets())
          .anyMatch(end -> end.partition() == 1 && end.offset() == EndOffset.UNKNOWN_OFFSET);

    cluster.getBroker(0).restart();
    unreplicatedRecords.addAll(topic.appendValues(1, generateValues("after", 100)));
    for (ReaderDriver driver : drivers) {
      assertThat(driver.readToOffset(1, 200)).isEqualTo(unreplicatedRecords);
      waitUntil("the outage has ended", () -> driver.reader.findOutage().isEmpty());
    }
    topic.createBoundedSource("direct").checkReachable(boundedPositions);
    for (ReaderDriver driver : boundedDrivers) {
      assertThat(driver.readToEnd(0)).isEqualTo(replicatedRecords.subList(0, 100));
      assertThat(driver.readToEnd(1)).isEqualTo(unreplicatedRecords.subList(0, 100));
    }
  }

  /** A long fetch stalls the consumer here, as a backoff does after its wall clock is set back. */
  @Test
  void replacesStalledConsumer(@TempDir Path directory) throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 1, 2))));
    List<String> expectedRecords = topic.appendValues(0, generateValues("before", 1_000));
    Path config =
        Files.writeString(
            directory.resolve("client.properties"),
            "fetch.min.bytes=1000\nfetch.max.wait.ms=3600000\nrequest.timeout.ms=7200000\n");
    String location = "kafka://" + cluster.getBootstrapServers() + "/" + topic.name;
    List<ReaderDriver> drivers =
        openDrivers(
            readerName ->
                TestTopic.createSource(location, readerName, "kafka-config", config.toString()),
            List.of());
    for (ReaderDriver driver : drivers) {
      driver.readToOffset(0, 1_000);
    }
    Files.writeString(config, "");
    expectedRecords.addAll(topic.appendValues(0, generateValues("after", 1)));
    for (ReaderDriver driver : drivers) {
      assertThat(driver.readToOffset(0, 1_001)).isEqualTo(expectedRecords);
    }
  }

  @Test
  void leavesSilentLeader() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(2, 1, 0))));
    List<String> expectedRecords = topic.appendValues(0, generateValues("before", 100));
    List<ReaderDriver> drivers = openDrivers(topic::createUnboundedSource, List.of());
    for (ReaderDriver driver : drivers) {
      driver.readToOffset(0, 100);
    }
    cluster.getBroker(2).pause();
    try {
      topic.waitForLeader(0, 1);
      expectedRecords.addAll(topic.appendValues(0, generateValues("during", 100)));
      drivers.addAll(openDrivers(topic::createUnboundedSource, List.of()));
      for (ReaderDriver driver : drivers) {
        assertThat(driver.readToOffset(0, 200)).isEqualTo(expectedRecords);
      }
    } finally {
      cluster.getBroker(2).resume();
    }
    topic.waitForDescription(description -> description.partitions().get(0).isr().size() == 3);
    expectedRecords.addAll(topic.appendValues(0, generateValues("after", 100)));
    for (ReaderDriver driver : drivers) {
      assertThat(driver.readToOffset(0, 300)).isEqualTo(expectedRecords);
    }
  }

  @Test
  void haltsWhenUncleanElectionTruncatesWhatWasRead() throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, Map.of(0, List.of(0, 1), 1, List.of(0, 1)))
            .configs(Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true")));
    List<String> keptRecords = topic.appendValues(0, generateValues("kept", 10));
    topic.appendValues(1, generateValues("kept", 10));
    cluster.getBroker(1).kill();
    topic.waitForDescription(
        description -> description.partitions().stream().allMatch(info -> info.isr().size() == 1));
    topic.appendValues(0, generateValues("lost", 10));
    topic.appendValues(1, generateValues("lost", 10));
    List<PartitionPosition> boundedPositions =
        topic.createBoundedSource("direct").discoverPartitions(List.of());
    List<ReaderDriver> runningDrivers = openDrivers(topic::createUnboundedSource, List.of());
    List<PartitionPosition> keptPositions = new ArrayList<>();
    List<PartitionPosition> lostPositions = new ArrayList<>();
    for (ReaderDriver driver : runningDrivers) {
      driver.readRecords(0, 10);
      keptPositions.add(driver.reader.getPosition(0));
      for (int partition = 0; partition < 2; partition++) {
        driver.readToOffset(partition, 20);
        lostPositions.add(driver.reader.getPosition(partition));
      }
    }
    assertThat(lostPositions.subList(0, 2)).isEqualTo(lostPositions.subList(2, 4));
    assertThat(keptPositions.getFirst()).isEqualTo(keptPositions.getLast());

    cluster.getBroker(0).kill();
    try {
      cluster.getBroker(1).restart();
      topic.waitForLeader(0, 1);
      topic.waitForLeader(1, 1);
      // Partition 0 grows past the lost offsets again, and partition 1 stays short of them.
      List<String> newRecords = topic.appendValues(0, generateValues("new", 20));
      assertThat(newRecords.getFirst()).isEqualTo(keptRecords.size() + "=new0");

      for (ReaderDriver driver : runningDrivers) {
        assertHalts(() -> driver.readUntilFailure(0), "truncated below offset=20");
        assertThat(driver.getCollector(0).records).hasSize(20);
      }
      for (int partition = 0; partition < 2; partition++) {
        assertResumeHalts(topic::createUnboundedSource, lostPositions.get(partition));
        assertResumeHalts(topic::createBoundedSource, boundedPositions.get(partition));
      }
      for (ReaderDriver driver :
          openDrivers(topic::createUnboundedSource, List.of(keptPositions.getFirst()))) {
        assertThat(driver.readToOffset(0, 30)).isEqualTo(newRecords);
      }
    } finally {
      cluster.getBroker(0).restart();
    }
  }

  /** The first leader returns with a longer log, and has never had the second leader's epoch. */
  @Test
  void haltsOnLongerLogOfEarlierEpoch() throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, Map.of(0, List.of(0, 1)))
            .configs(Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true")));
    topic.appendValues(0, generateValues("common", 10));
    cluster.getBroker(1).kill();
    topic.waitForDescription(description -> description.partitions().getFirst().isr().size() == 1);
    topic.appendValues(0, generateValues("first", 30));
    replaceLeader(0, 1);
    topic.appendValues(0, generateValues("second", 10));
    PartitionPosition latestPosition = discoverLatestPosition();
    PartitionPosition boundedPosition =
        topic.createBoundedSource("direct").discoverPartitions(List.of()).getFirst();
    List<ReaderDriver> runningDrivers = openDrivers(topic::createUnboundedSource, List.of());
    for (ReaderDriver driver : runningDrivers) driver.readToOffset(0, 20);
    PartitionPosition readPosition = runningDrivers.getFirst().reader.getPosition(0);

    replaceLeader(1, 0);
    try {
      assertSoftly(
          softly -> {
            softly.check(() -> assertResumeHalts(topic::createUnboundedSource, latestPosition));
            softly.check(() -> assertResumeHalts(topic::createBoundedSource, boundedPosition));
            softly.check(() -> assertResumeHalts(topic::createUnboundedSource, readPosition));
          });
      for (ReaderDriver driver : runningDrivers) {
        assertHalts(() -> driver.readRecords(0, 21), "truncated below offset=20");
      }
    } finally {
      cluster.getBroker(1).restart();
    }
  }

  /** No replica keeps an epoch without records, so a saved offset must not depend on it. */
  @Test
  void continuesFromOffsetsThatWereTakenInEpochWithoutRecords() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0))));
    List<String> oldRecords = topic.appendValues(0, generateValues("old", 10));
    moveReplica(1);
    PartitionPosition latestPosition = discoverLatestPosition();
    KafkaPosition bounded =
        KafkaPosition.decodePosition(
            topic.createBoundedSource("direct").discoverPartitions(List.of()).getFirst());
    String firstVersionDetails =
        "kafka1 -1 10 %d %s %s %s"
            .formatted(
                bounded.endLeaderEpoch(),
                topic.name,
                bounded.topic().topicId(),
                bounded.topic().clusterId());
    moveReplica(2);
    List<String> newRecords = topic.appendValues(0, generateValues("new", 10));

    for (ReaderDriver driver : openDrivers(topic::createUnboundedSource, List.of(latestPosition))) {
      assertThat(driver.readToOffset(0, 20)).isEqualTo(newRecords);
    }
    for (PartitionPosition position :
        List.of(
            bounded.encodePosition(false),
            new PartitionPosition(0, 0, false, firstVersionDetails))) {
      for (ReaderDriver driver : openDrivers(topic::createBoundedSource, List.of(position))) {
        assertThat(driver.readToEnd(0)).isEqualTo(oldRecords);
      }
    }
  }

  /** A new replica learns epochs from the batches that it copies. */
  @Test
  void continuesTableOnReplicaThatLacksCompactedEpoch() throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, Map.of(0, List.of(0)))
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "min.cleanable.dirty.ratio",
                    "0",
                    "segment.ms",
                    "1")));
    Function<String, Source<String>> tableFactory =
        readerName -> TestTopic.createTable(topic.getLocation(), readerName, "bounded", "true");
    try (var producer = topic.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic.name, "other key", "kept")).get();
    }
    moveReplica(1);
    // Compaction would keep the empty last batch of an idempotent producer.
    try (var producer = topic.createProducer(Map.of("enable.idempotence", false))) {
      topic.appendValues(producer, 0, List.of("replaced"));
    }
    ReaderDriver firstDriver = openDrivers(tableFactory, List.of()).getFirst();
    firstDriver.readRecords(0, 2);
    PartitionPosition position = firstDriver.reader.getPosition(0);
    moveReplica(0);
    Polling.waitUntil(
        () -> {
          topic.appendValues(0, List.of("later"));
          try (ReaderDriver driver = new ReaderDriver(tableFactory.apply("direct"))) {
            return driver.readToEnd(0);
          }
        },
        records -> !records.contains("1=replaced"),
        ReaderDriver.TIMEOUT);
    moveReplica(2);
    String lastRecord = topic.appendValues(0, List.of("last")).getFirst();

    for (ReaderDriver driver : openDrivers(tableFactory, List.of(position))) {
      assertThat(driver.readToEnd(0)).endsWith(lastRecord);
    }
  }

  private PartitionPosition discoverLatestPosition() throws IOException {
    return TestTopic.createSource(topic.getLocation() + "?start=latest", "direct")
        .discoverPartitions(List.of())
        .getFirst();
  }

  /** Causes an unclean election of {@code newLeaderId}, which is stopped. */
  private void replaceLeader(int oldLeaderId, int newLeaderId) throws Exception {
    cluster.getBroker(oldLeaderId).kill();
    cluster.getBroker(newLeaderId).restart();
    topic.waitForLeader(0, newLeaderId);
  }

  /** Makes {@code brokerId} the only replica of partition 0. */
  private void moveReplica(int brokerId) throws Exception {
    NewPartitionReassignment reassignment = new NewPartitionReassignment(List.of(brokerId));
    admin
        .alterPartitionReassignments(
            Map.of(new TopicPartition(topic.name, 0), Optional.of(reassignment)))
        .all()
        .get();
    topic.waitForLeader(0, brokerId);
  }

  private void assertResumeHalts(
      Function<String, Source<String>> sourceFactory, PartitionPosition position)
      throws IOException {
    for (ReaderDriver driver : openDrivers(sourceFactory, List.of(position))) {
      assertHalts(() -> driver.readRecords(position.partition(), 1), "truncated below offset=20");
      assertThat(driver.getCollector(position.partition()).records).isEmpty();
    }
  }

  /** Opens one reader of each kind, at the first offsets if {@code positions} is empty. */
  private List<ReaderDriver> openDrivers(
      Function<String, Source<String>> sourceFactory, List<PartitionPosition> positions)
      throws IOException {
    List<ReaderDriver> drivers = new ArrayList<>();
    for (String readerName : READER_NAMES) {
      Source<String> source = sourceFactory.apply(readerName);
      drivers.add(
          positions.isEmpty() ? new ReaderDriver(source) : new ReaderDriver(source, positions));
    }
    openDrivers.addAll(drivers);
    return drivers;
  }
}
