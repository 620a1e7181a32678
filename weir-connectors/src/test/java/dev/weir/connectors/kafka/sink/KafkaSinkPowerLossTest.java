package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One broker that loses the tails of some logs and keeps others, as it may in a power loss. */
@Timeout(180)
class KafkaSinkPowerLossTest {
  private static final String TRANSACTION_LOG = "__transaction_state";

  private static KafkaCluster cluster;

  private final TestOutput output =
      new TestOutput(cluster.getBootstrapServers(), cluster.getBootstrapServers(), "direct");

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .addProperties(
                Map.of("broker.heartbeat.interval.ms", "250", "broker.session.timeout.ms", "2000"))
            .start();
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @BeforeEach
  void prepareStreams() throws IOException {
    output.prepareStreams();
  }

  @Test
  void abortsRowsOfTransactionThatCoordinatorHasLost() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = readLogSizes(TRANSACTION_LOG);
      output.writeCheckpoint(session, 2, SHARD_COUNT);
      restartWithLogSizes(logSizes);
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void continuesAfterCoordinatorHasLostProducerEpochs() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      Map<Path, Long> logSizes = readLogSizes(TRANSACTION_LOG);
      for (int checkpoint = 1; checkpoint <= 5; checkpoint++)
        output.publishCheckpoint(session, checkpoint);
      restartWithLogSizes(logSizes);
    }
    output.publishInNewSession(6);
    output.assertPublished(1, 2, 3, 4, 5, 6);
  }

  @Test
  void refusesCommitAfterPartitionHasLostAcceptedRows() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = readLogSizes(output.prefix + ".rows-0");
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT);
      restartWithLogSizes(logSizes);
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has 0 of the 907 rows");
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void repeatsNoRowsWhoseCommitRecordWasLost() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = readLogSizes(output.prefix + ".commits");
      output.publishCheckpoint(session, 2);
      restartWithLogSizes(logSizes);
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(TestOutput.createCommit(1));
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("a later commit record was lost");
    }
  }

  @Test
  void haltsWhenPartitionAbortsRowsOfVisibleCommitRecord() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> logSizes = readLogSizes(TRANSACTION_LOG, output.prefix + ".rows-0");
      transaction.commitTransaction();
      restartWithLogSizes(logSizes);
    }
    assertThatThrownBy(() -> output.openSession(1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("partition=0 has aborted the rows of checkpoint 1");
  }

  /** Returns the size of each segment of the partitions whose names start with a given prefix. */
  private static Map<Path, Long> readLogSizes(String... prefixes) throws IOException {
    Path dataDirectory = cluster.getBroker(0).getDataDirectory();
    Map<Path, Long> sizes = new HashMap<>();
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file : files.toList()) {
        String name = dataDirectory.relativize(file).toString();
        if (name.endsWith(".log") && Stream.of(prefixes).anyMatch(name::startsWith))
          sizes.put(file, Files.size(file));
      }
    }
    assertThat(sizes).isNotEmpty();
    return sizes;
  }

  /** Also drops the recovery points, so that the broker rebuilds its indexes from the logs. */
  private static void restartWithLogSizes(Map<Path, Long> sizes) throws IOException {
    cluster.getBroker(0).kill();
    for (Map.Entry<Path, Long> size : sizes.entrySet()) {
      try (FileChannel segment = FileChannel.open(size.getKey(), StandardOpenOption.WRITE)) {
        segment.truncate(size.getValue());
      }
    }
    for (String name :
        List.of("recovery-point-offset-checkpoint", "replication-offset-checkpoint")) {
      Files.deleteIfExists(cluster.getBroker(0).getDataDirectory().resolve(name));
    }
    cluster.getBroker(0).restart();
  }
}
