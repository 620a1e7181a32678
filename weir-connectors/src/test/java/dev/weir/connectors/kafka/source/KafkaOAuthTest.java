package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.ReaderDriver.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standard OIDC configuration, through outages of the token endpoint. */
final class KafkaOAuthTest {
  private static final String PACKAGE = "org.apache.kafka.common.security.oauthbearer.";
  private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

  @TempDir private static Path directory;
  private static TokenEndpoint endpoint;
  private static KafkaCluster cluster;
  private static Admin admin;
  private static Path configFile;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);
  private final String location =
      "kafka://" + cluster.getBootstrapServers("OIDC") + "/" + topic.name;

  @BeforeAll
  static void startServers() throws Exception {
    endpoint = new TokenEndpoint();
    System.setProperty(ALLOWED_URLS, endpoint.getUrl("token"));
    String prefix = "listener.name.oidc.oauthbearer.";
    cluster =
        KafkaCluster.createBuilder(directory)
            .addListener("OIDC", "SASL_PLAINTEXT")
            .setJvmOptions(List.of("-Xmx512m", "-D" + ALLOWED_URLS + "=" + endpoint.getUrl("keys")))
            .addProperties(
                Map.of(
                    "sasl.enabled.mechanisms",
                    "OAUTHBEARER",
                    prefix + "sasl.jaas.config",
                    PACKAGE + "OAuthBearerLoginModule required;",
                    prefix + "sasl.server.callback.handler.class",
                    PACKAGE + "OAuthBearerValidatorCallbackHandler",
                    "sasl.oauthbearer.jwks.endpoint.url",
                    endpoint.getUrl("keys"),
                    "sasl.oauthbearer.expected.audience",
                    TokenEndpoint.AUDIENCE,
                    "sasl.oauthbearer.expected.issuer",
                    TokenEndpoint.ISSUER,
                    "sasl.oauthbearer.clock.skew.seconds",
                    "0",
                    "connections.max.reauth.ms",
                    "1000"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
    configFile =
        Files.writeString(
            directory.resolve("client.properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=OAUTHBEARER
            sasl.login.callback.handler.class=%1$sOAuthBearerLoginCallbackHandler
            sasl.jaas.config=%1$sOAuthBearerLoginModule required;
            sasl.oauthbearer.client.credentials.client.id=weir
            sasl.oauthbearer.client.credentials.client.secret=client-secret-text
            sasl.oauthbearer.token.endpoint.url=%2$s
            sasl.login.retry.backoff.max.ms=200
            """
                .formatted(PACKAGE, endpoint.getUrl("token")));
  }

  @AfterAll
  static void stopServers() {
    admin.close();
    cluster.close();
    endpoint.close();
    System.clearProperty(ALLOWED_URLS);
  }

  @BeforeEach
  void createTopic() throws Exception {
    endpoint.statusCode = 200;
    topic.createTopic(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 429, 503})
  void failedLoginMayBeRetried(int statusCode) throws IOException {
    Source<String> source = createSource("direct");
    Sink sink =
        new KafkaConnectorFactory()
            .createSink(location, new JobArguments(Map.of("kafka-config", configFile.toString())));
    endpoint.statusCode = statusCode;
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("response code " + statusCode)
        .hasMessageNotContainingAny("client-secret-text", "\tat ");
    assertThatThrownBy(sink::readLastCommit)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("response code " + statusCode);
    endpoint.statusCode = 200;
    assertThat(source.discoverPartitions(List.of())).hasSize(1);
  }

  @Test
  void refusedClientCredentialsAreAConfigurationError() {
    endpoint.statusCode = 401;
    assertThatThrownBy(() -> createSource("direct").discoverPartitions(List.of()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("response code 401")
        .hasMessageNotContaining("client-secret-text");
  }

  @Test
  void readersOutlastAnOutageInWhichTheTokenExpires() throws Exception {
    topic.appendValues(0, List.of("before"));
    try (ReaderDriver direct = new ReaderDriver(createSource("direct"));
        ReaderDriver consumer = new ReaderDriver(createSource("consumer"))) {
      direct.readToOffset(0, 1);
      consumer.readToOffset(0, 1);
      endpoint.statusCode = 503;
      for (ReaderDriver driver : List.of(direct, consumer)) {
        waitUntil("the expired token is refused", () -> isTokenRefused(driver));
      }
      topic.appendValues(0, List.of("after"));
      endpoint.statusCode = 200;
      assertThat(direct.readToOffset(0, 2)).containsExactly("0=before", "1=after");
      assertThat(consumer.readToOffset(0, 2)).containsExactly("0=before", "1=after");
    }
  }

  @Test
  void haltsRunningReadersWhenTheEndpointRefusesTheClient() throws Exception {
    topic.appendValues(0, List.of("before"));
    try (ReaderDriver direct = new ReaderDriver(createSource("direct"));
        ReaderDriver consumer = new ReaderDriver(createSource("consumer"))) {
      direct.readToOffset(0, 1);
      consumer.readToOffset(0, 1);
      endpoint.statusCode = 401;
      for (ReaderDriver driver : List.of(direct, consumer)) {
        assertThatThrownBy(() -> driver.readUntilFailure(0))
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining("response code 401")
            .hasMessageNotContaining("client-secret-text");
      }
    }
    // The library shares a login, here with an expired token, until its last client has closed.
    waitUntil(
        "the fetchers have ended",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("weir-kafka-fetcher")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"weir:url-secret", "weir:url-secret/x y"})
  void hidesUserInformationOfTheEndpointUrl(String userInfo) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("user-info.properties"),
            Files.readString(configFile).replace("http://", "http://" + userInfo + "@"));
    Source<String> source =
        TestTopic.createSource(location, "direct", "kafka-config", file.toString());
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .hasMessageContaining("[hidden]@127.0.0.1")
        .hasMessageNotContaining("url-secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "http:/", "http:", "://", "http//"})
  void hidesPasswordOfEndpointUrlWithMalformedScheme(String start) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("malformed.properties"),
            Files.readString(configFile).replace("http://", start + "weir:url-secret@"));
    Source<String> source =
        TestTopic.createSource(location, "direct", "kafka-config", file.toString());
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .hasMessageNotContaining("url-secret");
  }

  @Test
  void refusesPlainHttpEndpointOffLoopback() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("remote.properties"),
            Files.readString(configFile).replace("http://127.0.0.1", "http://tokens.invalid"));
    Source<String> source =
        TestTopic.createSource(location, "direct", "kafka-config", file.toString());
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .hasMessageContaining("WEIR_ALLOW_HTTP_CREDENTIALS");
  }

  private static boolean isTokenRefused(ReaderDriver driver) {
    try {
      var _ = driver.reader.readRecords(0, 1, driver.getCollector(0));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return driver.reader.findOutage().orElse("").contains("invalid_token");
  }

  private Source<String> createSource(String readerName) {
    return TestTopic.createSource(location, readerName, "kafka-config", configFile.toString());
  }
}
