package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.kafka.FenceableCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The first bootstrap server has led all partitions, and was fenced after checkpoint 1. It still
 * answers, and names itself as their leader.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FencedBrokerOutputTest {
  private static final List<Integer> REPLICAS = List.of(1, 0);

  private static FenceableCluster cluster;
  private static TestOutput readOutput;
  private static TestOutput writtenOutput;
  private static SinkSession earlierSession;

  @BeforeAll
  static void fenceLeader(@TempDir Path directory) throws Exception {
    cluster = new FenceableCluster(directory, Map.of("transaction.state.log.num.partitions", "1"));
    try (Admin admin = cluster.createAdmin()) {
      createTopic(admin, new NewTopic("__transaction_state", Map.of(0, List.of(0))));
      readOutput = createOutput(admin, "read");
      writtenOutput = createOutput(admin, "written");
    }
    readOutput.publishInNewSession(1);
    earlierSession = writtenOutput.openSession(1);
    writtenOutput.publishCheckpoint(earlierSession, 1);
    cluster.fenceBroker();
    String currentLeader = cluster.getAddress(0);
    new TestOutput("read", currentLeader, currentLeader, "direct").publishInNewSession(2);
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    earlierSession.close();
    cluster.close();
  }

  @Test
  void continuesInSessionThatHasRoutesToDeposedLeader() throws IOException {
    writtenOutput.publishCheckpoint(earlierSession, 2);
    writtenOutput.publishInNewSession(3);
    writtenOutput.flags.put("kafka-writer", "producer");
    try (SinkSession session = writtenOutput.openSession(1)) {
      for (long checkpoint = 4; checkpoint <= 6; checkpoint++) {
        writtenOutput.publishCheckpoint(session, checkpoint);
      }
    }
    writtenOutput.assertPublished(1, 2, 3, 4, 5, 6);
  }

  @Test
  void readsLastCommitFromCurrentLeader() throws IOException {
    assertThat(readOutput.createSink().readLastCommit()).contains(createCommit(2));
    try (SinkSession session = readOutput.openSession(1)) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
    }
  }

  @Test
  void readsFinalCommitFromCurrentLeader() throws IOException {
    assertThat(
            readOutput.createSink().readFinalCommit(TestOutput.JOB_ID, List.of(TestOutput.STREAM)))
        .contains(createCommit(2));
  }

  /** It is the last test, because it ends the only controller. */
  @Test
  @Order(Integer.MAX_VALUE)
  void returnsNoCommitWhileOnlyDeposedLeaderAnswers() {
    cluster.getCluster().getBroker(0).kill();
    Sink sink = readOutput.createSink();
    assertThatThrownBy(sink::readLastCommit)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Cannot confirm");
  }

  private static TestOutput createOutput(Admin admin, String prefix) throws Exception {
    createTopic(
        admin, new NewTopic(prefix + ".rows", Map.of(0, REPLICAS, 1, REPLICAS, 2, REPLICAS)));
    createTopic(admin, new NewTopic(prefix + ".commits", Map.of(0, REPLICAS)));
    return new TestOutput(prefix, cluster.getBootstrapServers(), cluster.getAddress(0), "direct");
  }

  private static void createTopic(Admin admin, NewTopic topic) throws Exception {
    admin.createTopics(List.of(topic)).all().get();
  }
}
