package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaSourceTest.assertHalts;
import static dev.weir.connectors.kafka.source.ReaderDriver.waitUntil;
import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.ClientCredentials;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.postgres.StallingProxy;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Both readers over mutual TLS and over SASL, with only the documented permissions. */
final class KafkaSourceSecurityTest {
  static final List<String> READER_NAMES = TestTopic.READER_NAMES;

  private static final String STORE_PASSWORD = "store-password";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required ";
  private static final String SCRAM_MODULE =
      "org.apache.kafka.common.security.scram.ScramLoginModule required ";
  private static final int REAUTHENTICATION_MILLIS = 500;

  @TempDir private static Path directory;
  private static Path keyStore;
  private static KafkaCluster cluster;
  private static Admin admin;
  private static TestTopic topic;
  private static List<String> expectedRecords;

  @BeforeAll
  static void startCluster() throws Exception {
    keyStore = createKeyStore();
    cluster =
        KafkaCluster.createBuilder(directory)
            .addListener("TLS", "SSL")
            .addListener("LOGIN", "SASL_SSL")
            .addProperties(
                Map.of(
                    "ssl.keystore.location",
                    keyStore.toString(),
                    "ssl.keystore.password",
                    STORE_PASSWORD,
                    "ssl.truststore.location",
                    keyStore.toString(),
                    "ssl.truststore.password",
                    STORE_PASSWORD,
                    "listener.name.tls.ssl.client.auth",
                    "required",
                    "listener.name.login.plain.sasl.jaas.config",
                    LOGIN_MODULE + "user_reader=\"reader-secret\" user_guest=\"guest-secret\";",
                    "connections.max.reauth.ms",
                    Integer.toString(REAUTHENTICATION_MILLIS),
                    "authorizer.class.name",
                    "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "super.users",
                    "User:ANONYMOUS;User:CN=test"))
            .addProperties(
                Map.of(
                    "sasl.enabled.mechanisms",
                    "PLAIN,SCRAM-SHA-256",
                    "listener.name.login.scram-sha-256.sasl.jaas.config",
                    SCRAM_MODULE + ";"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
    topic = new TestTopic(cluster.getBootstrapServers(), admin);
    ResourcePattern resource =
        new ResourcePattern(ResourceType.TOPIC, topic.name, PatternType.LITERAL);
    admin
        .createAcls(
            Stream.of(AclOperation.READ, AclOperation.DESCRIBE_CONFIGS)
                .map(
                    operation ->
                        new AccessControlEntry(
                            "User:reader", "*", operation, AclPermissionType.ALLOW))
                .map(entry -> new AclBinding(resource, entry))
                .toList())
        .all()
        .get();
    expectedRecords = topic.createTopic(1).appendValues(0, generateValues("v".repeat(500), 6_000));
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"direct,TLS", "direct,LOGIN", "consumer,TLS", "consumer,LOGIN"})
  void readsAcrossReauthentication(String readerName, String listenerName) throws Exception {
    String properties =
        listenerName.equals("TLS")
            ? "security.protocol=SSL\n" + formatStore("keystore") + formatStore("truststore")
            : formatLogin("reader", "reader-secret") + formatStore("truststore");
    try (ReaderDriver driver =
        new ReaderDriver(createSource(readerName, listenerName, properties))) {
      assertThat(driver.readToOffset(0, expectedRecords.size())).isEqualTo(expectedRecords);
      Thread.sleep(2 * REAUTHENTICATION_MILLIS);
      for (int round = 0; round < 2; round++) {
        expectedRecords.addAll(topic.appendValues(0, List.of("live")));
        assertThat(driver.readToOffset(0, expectedRecords.size())).isEqualTo(expectedRecords);
      }
      waitUntil("there is no outage", () -> driver.reader.findOutage().isEmpty());
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnWrongPasswordUntrustedCertificateAndMissingPermission(String readerName)
      throws Exception {
    List<PartitionPosition> positions =
        topic.createUnboundedSource(readerName).discoverPartitions(List.of());
    Map<String, String> expectedTextsByProperties =
        Map.of(
            formatLogin("reader", "wrong-secret") + formatStore("truststore"),
            "Invalid username or password",
            formatLogin("reader", "reader-secret"),
            "SSL handshake failed",
            formatLogin("guest", "guest-secret") + formatStore("truststore"),
            "was denied");
    for (Map.Entry<String, String> entry : expectedTextsByProperties.entrySet()) {
      Source<String> source = createSource(readerName, "LOGIN", entry.getKey());
      assertThatThrownBy(() -> source.discoverPartitions(List.of()))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining(entry.getValue())
          .hasMessageNotContaining("-secret");
      try (ReaderDriver driver = new ReaderDriver(source, positions)) {
        assertHalts(() -> driver.readUntilFailure(0), entry.getValue());
      }
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void continuesWithPasswordThatWasReplacedInTheFile(String readerName) throws Exception {
    Path file = Files.createTempFile(directory, "client", "");
    Source<String> source = createSource(readerName, "LOGIN", file);
    replacePassword(file, source, "first-secret");
    try (ReaderDriver driver = new ReaderDriver(source)) {
      assertThat(driver.readToOffset(0, expectedRecords.size())).isEqualTo(expectedRecords);
      replacePassword(file, source, "second-secret");
      for (int round = 0; round < 2; round++) {
        Thread.sleep(2 * REAUTHENTICATION_MILLIS);
        expectedRecords.addAll(topic.appendValues(0, List.of("live")));
        assertThat(driver.readToOffset(0, expectedRecords.size())).isEqualTo(expectedRecords);
      }
    }
  }

  /** With TLS 1.3, this refusal arrives after the handshake. */
  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsWithoutClientCertificate(String readerName) throws Exception {
    List<PartitionPosition> positions =
        topic.createUnboundedSource(readerName).discoverPartitions(List.of());
    Source<String> source =
        createSource(readerName, "TLS", "security.protocol=SSL\n" + formatStore("truststore"));
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      assertHalts(() -> driver.readUntilFailure(0), "certificate_required");
    }
  }

  /** A broker that shuts down can refuse the old certificate, and be gone for the renewed one. */
  @Test
  void doesNotHaltIfBrokerStopsAfterRefusingReplacedCertificate() throws Exception {
    String properties = "security.protocol=SSL\n" + formatStore("truststore");
    Path file = Files.writeString(Files.createTempFile(directory, "client", ""), properties);
    KafkaClientConfig config =
        KafkaClientConfig.createForInput(new JobArguments(Map.of("kafka-config", file.toString())));
    KafkaLocation location =
        KafkaLocation.parseLocation(
            "kafka://" + cluster.getBootstrapServers("TLS") + "/" + topic.name);
    int brokerPort = location.servers().getFirst().getPort();
    try (BrokerClient client = new BrokerClient(location, config)) {
      Files.writeString(file, properties + formatStore("keystore"));
      int proxyPort;
      try (StallingProxy proxy =
          new StallingProxy(brokerPort, Integer.MAX_VALUE, Integer.MAX_VALUE)) {
        proxyPort = proxy.getPort();
        waitUntil(
            "the broker refuses the old credentials",
            () ->
                catchThrowable(() -> fetchMetadata(client, proxyPort))
                        instanceof IOException failure
                    && failure.getMessage().contains("certificate_required"));
      }
      assertThatThrownBy(() -> fetchMetadata(client, proxyPort))
          .isInstanceOf(IOException.class)
          .hasMessageNotContaining("Authentication");
      assertThat(fetchMetadata(client, brokerPort).brokers()).hasSize(1);
    }
  }

  private static MetadataResponse fetchMetadata(BrokerClient client, int port) throws IOException {
    return client.executeRequest(
        new Node(0, "127.0.0.1", port),
        MetadataRequest.Builder.allTopics(),
        MetadataResponse.class,
        Duration.ofMinutes(1));
  }

  @Test
  void noticesKeyStoreThatWasReplacedAtItsPath() throws IOException {
    Path store = Files.writeString(directory.resolve("renewed.p12"), "first");
    Path file =
        Files.writeString(
            directory.resolve("renewed.properties"), "ssl.keystore.location=" + store);
    KafkaClientConfig config =
        KafkaClientConfig.createForInput(new JobArguments(Map.of("kafka-config", file.toString())));
    KafkaLocation location = KafkaLocation.parseLocation(topic.getLocation());
    ClientCredentials credentials = config.createClient(location, ClientCredentials::new);
    assertThat(credentials.isOutdated(location, config)).isFalse();
    Files.writeString(store, "other");
    assertThat(credentials.isOutdated(location, config)).isTrue();
  }

  @Test
  void plaintextClientOfTlsListenerGetsOneLine() throws IOException {
    Source<String> source = createSource("direct", "TLS", "");
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("Cannot reach Kafka", "--kafka-config");
  }

  private static Source<String> createSource(
      String readerName, String listenerName, String properties) throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "client", ""), properties);
    return createSource(readerName, listenerName, file);
  }

  /** Writes the password to {@code file} and then to the broker, and waits until it is in force. */
  private static void replacePassword(Path file, Source<String> source, String password)
      throws Exception {
    String properties =
        """
        security.protocol=SASL_SSL
        sasl.mechanism=SCRAM-SHA-256
        sasl.jaas.config=%susername="reader" password="%s";
        """
            .formatted(SCRAM_MODULE, password);
    Files.writeString(file, properties + formatStore("truststore"));
    ScramCredentialInfo info = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("reader", info, password)))
        .all()
        .get();
    waitUntil(
        "the broker accepts the password",
        () -> catchThrowable(() -> source.discoverPartitions(List.of())) == null);
  }

  private static Source<String> createSource(String readerName, String listenerName, Path file) {
    String location = "kafka://" + cluster.getBootstrapServers(listenerName) + "/" + topic.name;
    return TestTopic.createSource(location, readerName, "kafka-config", file.toString());
  }

  private static String formatStore(String storeName) {
    return "ssl.%1$s.location=%2$s\nssl.%1$s.password=%3$s\n"
        .formatted(storeName, keyStore, STORE_PASSWORD);
  }

  private static String formatLogin(String userName, String password) {
    return """
    security.protocol=SASL_SSL
    sasl.mechanism=PLAIN
    sasl.jaas.config=%susername="%s" password="%s";
    """
        .formatted(LOGIN_MODULE, userName, password);
  }

  private static Path createKeyStore() throws Exception {
    Path file = directory.resolve("keys.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", STORE_PASSWORD));
    command.addAll(List.of("-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return file;
  }
}
