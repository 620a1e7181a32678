package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.createSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.source.KafkaOptions;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locations, flags, client properties and absent servers. None of these needs a broker. */
final class KafkaSourceArgumentsTest {
  @TempDir private Path directory;

  @Test
  void savesOnlyTheFlagsThatAffectResults() {
    JobArguments arguments =
        new JobArguments(Map.of("kafka-config", "absent-file", "kafka-reader", "consumer"));
    String location = "kafka://broker-1.test:9092,[::1]:9093/a_b.c-d";
    Source<String> source =
        new KafkaConnectorFactory().createSource(location, new TextFormat(), arguments);
    assertThat(source.describeLocation()).isEqualTo(location);
    assertThat(arguments.getParameters())
        .isEqualTo(Map.of("bounded", "false", "input-format", "utf8"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kafka://host:1                    | the topic name is missing
          kafka://host:1/a/b                | a topic name has
          kafka://host:1/..                 | a topic name has
          kafka://host/topic                | is not HOST:PORT
          kafka://host:65536/topic          | is not HOST:PORT
          kafka://host:1,/topic             | is not HOST:PORT
          kafka://user:hunter2@host:1/topic | cannot have credentials
          kafka://user:hunter2?@host:1/t    | cannot have credentials
          kafka://host:1/t?password=hunter2 | one of the names start, group
          kafka://host:1/t?start            | is not NAME=VALUE
          kafka://host:1/t?group=a&group=b  | it is repeated
          kafka://host:1/t?group=%z         | two hexadecimal digits
          kafka://host:1/t?start=5          | expected earliest, latest, a time
          kafka://host:1/t?start=0:5,0:6    | at most once
          kafka://host:1/t?start=2027-01-01T00:00:00 | expected earliest, latest, a time
          kafka://host:1/t?format=confluent-protobuf | expected utf8 or json
          kafka://host:1/t?format=confluent-avro     | confluent-avro needs it
          kafka://host:1/t?message-index=1.          | expected INDEX
          kafka://host:1/t?invalid-schema-ids=x      | expected ID
          kafka://host:1/t?schema-ids=1:A,1:B        | one record for each id
          kafka://host:1/t?record-selection=x          | expected name or fields
          kafka://host:1/t?registry=http://a:hunter2@host   | cannot have credentials
          kafka://host:1/t?registry=http://a:hunter2%40host | credentials belong in
          """)
  void refusesInvalidLocation(String location, String expectedText) {
    assertThatThrownBy(() -> createSource(location, "direct"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void optionOfTheLocationReplacesTheDefaultOfTheJob() {
    KafkaOptions defaults =
        new KafkaOptions()
            .withStartOffsets(Map.of(1, 20L, 0, 10L))
            .withConsumerGroup("a b&c+d")
            .withKeyFormat("confluent-json")
            .withFormat("confluent-json");
    String location = "kafka://host:1/t?format=json";
    InputOptions options = new InputOptions(defaults.applyToLocation(location));
    assertThat(options.findOption("start", StartPosition::parsePosition))
        .contains(new StartPosition.AtOffsets(Map.of(0, 10L, 1, 20L)));
    assertThat(options.findOption("group", text -> text)).contains("a b&c+d");
    assertThat(defaults.applyToLocation("readings.csv")).isEqualTo("readings.csv");

    JobArguments arguments = new JobArguments(Map.of("input", location));
    var _ = Connectors.createSource(arguments, "input", new TextFormat(), defaults);
    assertThat(arguments.getParameters())
        .isEqualTo(
            Map.of("bounded", "false", "t.format", "json", "t.key-format", "confluent-json"));
  }

  @Test
  void savesTheOptionsOfEachInputOfOneTopic() {
    JobArguments arguments =
        new JobArguments(
            Map.of(
                "first",
                    "kafka://host:1/t?key-message-index=2&message-index=1&key-format=json&format=json",
                "second", "kafka://host:1/t?format=confluent-json&schema-ids=1",
                "third", "kafka://host:1/t?group=a"));
    for (String flagName : List.of("first", "second", "third")) {
      var _ = Connectors.createSource(arguments, flagName, new TextFormat());
    }
    assertThat(arguments.getParameterTexts())
        .containsEntry(
            "options of --first", "format=json&key-format=json&message-index=1&key-message-index=2")
        .containsEntry("options of --second", "format=confluent-json")
        .containsEntry("options of --third", "(none)");
  }

  @Test
  void refusesUnknownFormatAndReader() {
    assertThatThrownBy(() -> createSource("kafka://host:1/t", "direct", "input-format", "avro"))
        .hasMessage(
            "Invalid --input-format=avro: expected utf8 or json or confluent-json or confluent-avro");
    assertThatThrownBy(() -> createSource("kafka://host:1/t", "fast"))
        .hasMessage("Invalid --kafka-reader=fast: expected direct or consumer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          isolation.level=read_uncommitted | isolation.level must be
          auto.offset.reset=earliest       | auto.offset.reset must be
          acks=1                           | acks must be
          group.id=readers                 | group.id cannot be set
          security.protocol=TLS            | security.protocol
          receive.buffer.bytes=large       | receive.buffer.bytes
          security.protocol=SSL+ssl.truststore.location=absent.p12+ssl.truststore.password=hunter2 | absent.p12
          security.protocol=SASL_SSL+sasl.jaas.config=Module required password=a hunter2; | sasl.jaas.config is malformed
          """)
  void refusesInvalidPropertyWithoutShowingSecrets(String lines, String expectedText)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input"), lines.replace('+', '\n'));
    Source<String> source =
        createSource(
            createLocation(Ports.findFreePort()),
            "direct",
            "kafka-config",
            "overridden-file",
            "input-kafka-config",
            file.toString());
    assertThatThrownBy(() -> source.discoverPartitions(List.of()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("--input-kafka-config=" + file, expectedText)
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  @Test
  void discoveryNamesRefusingAndSilentServers() throws IOException {
    try (ServerSocket silentServer = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      for (int port : new int[] {Ports.findFreePort(), silentServer.getLocalPort()}) {
        Source<String> source = createSource(createLocation(port), "direct");
        assertThatThrownBy(() -> source.discoverPartitions(List.of()))
            .isInstanceOf(IOException.class)
            .hasMessageStartingWith("Cannot reach Kafka at " + createLocation(port))
            .hasMessageNotContaining("\n");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "consumer"})
  void readerReportsOutageAndEndsItsThreadOnClose(String readerName) throws Exception {
    Source<String> source = createSource(createLocation(Ports.findFreePort()), readerName);
    TopicIdentity topic = new TopicIdentity("cluster", "topic", Uuid.ONE_UUID);
    PartitionPosition position =
        KafkaPosition.createUnbounded(topic, 0, 5, 1).encodePosition(false);
    try (ReaderDriver driver = new ReaderDriver(source, List.of(position))) {
      ReaderDriver.waitUntil("an outage is reported", () -> driver.reader.findOutage().isPresent());
      assertThat(driver.reader.findOutage().orElseThrow()).contains("Cannot reach Kafka");
      assertThat(driver.reader.getPosition(0)).isEqualTo(position);
    }
    ReaderDriver.waitUntil(
        "the fetcher thread has ended",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("weir-kafka-fetcher")));
  }

  private static String createLocation(int port) {
    return "kafka://127.0.0.1:" + port + "/topic";
  }
}
