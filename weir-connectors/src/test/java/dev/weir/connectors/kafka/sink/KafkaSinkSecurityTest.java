package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.SinkSession;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One broker with SCRAM and ACLs. */
@Timeout(240)
class KafkaSinkSecurityTest {
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.scram.ScramLoginModule required";

  @TempDir private static Path directory;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory.resolve("kafka"))
            .addListener("LOGIN", "SASL_PLAINTEXT")
            .addProperties(
                Map.of(
                    "sasl.enabled.mechanisms", "SCRAM-SHA-256",
                    "listener.name.login.scram-sha-256.sasl.jaas.config", LOGIN_MODULE + ";",
                    "authorizer.class.name",
                        "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "allow.everyone.if.no.acl.found", "true",
                    "super.users", "User:ANONYMOUS"))
            .start();
    admin = TestOutput.createAdmin(cluster);
  }

  @AfterAll
  static void stopBroker() {
    admin.close();
    cluster.close();
  }

  @Test
  void refusesUnsyncedTopicWhoseSettingsItMayNotChange() throws Exception {
    TestOutput output = createOutput("direct");
    replacePassword(output, "secret");
    output.prepareStreams();
    ResourcePattern topic =
        new ResourcePattern(ResourceType.TOPIC, output.prefix + ".rows", PatternType.LITERAL);
    admin
        .createAcls(
            List.of(
                new AclBinding(
                    topic,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW)),
                new AclBinding(
                    topic,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALTER_CONFIGS, AclPermissionType.DENY))))
        .all()
        .get();
    output.publishInNewSession(1);
    // The broker applies this after the ACLs.
    output.setTopicConfig(admin, "rows", "flush.messages", "1000");

    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("lacks flush.messages=1", "AlterConfigs", "--kafka-sync off");
    assertThatThrownBy(() -> output.openSession(1)).isInstanceOf(JobHaltedException.class);
    output.flags.put("kafka-sync", "off");
    output.publishInNewSession(2);
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isEqualTo("1000");
    output.assertPublished(1, 2);
  }

  @Test
  void producerDoesNotHaltOnPasswordThatWasReplacedInTheFile() throws Exception {
    TestOutput output = createOutput("producer");
    replacePassword(output, "first-secret");
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      replacePassword(output, "second-secret");
      cluster.getBroker(0).terminate();
      cluster.getBroker(0).restart();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(IOException.class);
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  private static TestOutput createOutput(String writer) {
    return new TestOutput(
        cluster.getBootstrapServers("LOGIN"), cluster.getBootstrapServers(), writer);
  }

  /** The user has the name of the output's prefix. */
  private static void replacePassword(TestOutput output, String password) throws Exception {
    ScramCredentialInfo mechanism = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion(output.prefix, mechanism, password)))
        .all()
        .get();
    Path file =
        Files.writeString(
            directory.resolve(output.prefix + ".properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=SCRAM-SHA-256
            sasl.jaas.config=%s username="%s" password="%s";
            """
                .formatted(LOGIN_MODULE, output.prefix, password));
    output.flags.put("kafka-config", file.toString());
    TestOutput.waitUntil(
        () -> {
          try {
            return output.createSink().readLastCommit().isEmpty();
          } catch (JobHaltedException _) {
            return false; // The broker has not applied the password yet.
          }
        });
  }
}
