package dev.weir.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroSelection;
import dev.weir.connectors.text.RecordDecoder;
import dev.weir.servers.Polling;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FramingTest {
  record Row(String unit) {}

  private static final RecordDecoder<String> TEXT_DECODER =
      (bytes, offset, length) -> new String(bytes, offset, length, UTF_8);

  @ParameterizedTest
  @CsvSource({"00, 0", "0200, 0", "0202, 1", "040000, 0.0", "060002d804, 0.1.300"})
  void acceptsOnlyTheExpectedMessageIndexes(String indexesHex, String indexesText)
      throws Exception {
    String hex = "0000000007" + indexesHex + "61";
    for (String expectedText : List.of("0", "1", "0.0", "0.1.300")) {
      RecordDecoder<String> decoder =
          Framing.createProtobufDecoder(
              TEXT_DECODER,
              Stream.of(expectedText.split("\\.", -1)).map(Integer::valueOf).toList());
      if (expectedText.equals(indexesText)) {
        assertThat(decodeHex(decoder, hex)).isEqualTo("a");
      } else {
        assertThatThrownBy(() -> decodeHex(decoder, hex))
            .isInstanceOf(InvalidRecordException.class)
            .hasMessageContaining("has another type");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00000007",
        "010000000700",
        "000000000000",
        "00ffffffff00",
        "0000000007",
        "00000000070402",
        "000000000701",
        "0000000007ffffffffff01"
      })
  void rejectsMalformedPrefix(String hex) {
    assertThatThrownBy(
            () -> decodeHex(Framing.createProtobufDecoder(TEXT_DECODER, List.of(0)), hex))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("Schema Registry prefix");
  }

  @Test
  void resolvesReferencesAndRejectsSchemaOfAnotherKind() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      server.addDocument(
          "/subjects/unit type/versions/2",
          Map.of("schema", "{\"type\":\"enum\",\"name\":\"x.Unit\",\"symbols\":[\"WH\",\"KWH\"]}"));
      server.addDocument(
          "/schemas/ids/7",
          Map.of(
              "schema",
              "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"unit\",\"type\":\"x.Unit\"}]}",
              "references",
              List.of(Map.of("name", "x.Unit", "subject", "unit type", "version", 2))));
      server.addDocument("/schemas/ids/8", Map.of("schemaType", "PROTOBUF", "schema", "message"));
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(), () -> Map.of("schema.registry.basic.auth.user.info", "a:b"));
      RecordDecoder<Row> decoder =
          Framing.createAvroDecoder(
              InputFormat.forRecord(Row.class),
              registry,
              Map.of(7, ""),
              Set.of(),
              "schema-ids",
              AvroSelection.DEFAULT);

      awaitLookup(decoder, "000000000702");
      assertThat(decodeHex(decoder, "000000000702")).isEqualTo(new Row("KWH"));
      awaitLookup(decoder, "000000000802");
      assertThatThrownBy(() -> decodeHex(decoder, "000000000802"))
          .hasMessage("schema id 8 is not an Avro schema");
    }
  }

  /** The outcomes are those of the union's branches: decoded, invalid or halted. */
  @ParameterizedTest
  @CsvSource({
    "1 3, 2, 3, DI",
    "1, 2 9, 3, DI",
    "1 3, '', 3, DH",
    "3, '', 3, HH",
    "2, 1, 3, ID",
    "'', '', 3, DH",
    "'', 2, 3, DI",
    "'', 6, 7, DH",
    "1, 6, 7, DI",
    "'', 1, 3, HH",
    "'', 9, 3, HH",
    "'', 2 9, 3, HI",
    "1, 9, 3, DH",
    "'', 9, 4, ID",
    "4, 9, 5, ID",
    "1, '', 5, ID",
    "2, '', 5, HH",
  })
  void decidesOnEachBranchOfUnion(
      String knownIds, String invalidIds, int schemaId, String expectedOutcomes) throws Exception {
    String template = "{'type':'record','name':'%s','fields':[{'name':'unit','type':'string'}]}";
    String row = template.formatted("x.Row");
    String forecast = template.formatted("x.Forecast");
    String otherRow = template.formatted("y.Row");
    List<String> schemas =
        List.of(
            row,
            forecast,
            "[%s,%s]".formatted(row, forecast),
            "['null',%s]".formatted(row),
            "['null',%s]".formatted(row),
            otherRow,
            "[%s,%s]".formatted(row, otherRow));
    try (MockRegistry server = new MockRegistry("a:b")) {
      for (int index = 0; index < schemas.size(); index++)
        server.addDocument(
            "/schemas/ids/" + (index + 1), Map.of("schema", schemas.get(index).replace('\'', '"')));
      RecordDecoder<Row> decoder =
          Framing.createAvroDecoder(
              InputFormat.forRecord(Row.class),
              new SchemaRegistry(
                  server.getUrl(), () -> Map.of("basic.auth.user.info", "a:b"), Duration.ZERO),
              parseIds(knownIds).stream().collect(Collectors.toMap(id -> id, _ -> "")),
              parseIds(invalidIds),
              "schema-ids",
              AvroSelection.DEFAULT);

      String prefix = "000000000" + schemaId;
      boolean hasNullBranch = schemas.get(schemaId - 1).contains("null");
      assertThat(
              decodeOutcome(decoder, prefix + (hasNullBranch ? "00" : "000261"))
                  + decodeOutcome(decoder, prefix + "020261"))
          .isEqualTo(expectedOutcomes);
    }
  }

  sealed interface Payment permits Charge, Refund {}

  record Charge(long cents) implements Payment {}

  record Refund(long cents, long chargeId) implements Payment {}

  /**
   * Id 1 has the fields of a charge, and ids 2 to 4 those of a refund. Id 5 is a union with that
   * refund. Id 9 is deleted and invalid.
   */
  @ParameterizedTest
  @CsvSource({
    "Event, 1:Charge, 2, 2:Charge or 2:Refund",
    "Event, 1:Charge, 5, exactly that version",
    "Event, 1:Charge 2:Refund, 5, Refund[",
    "Charge, 1:Charge, 2, AmbiguousRecordException",
    "Refund, 2:Charge, 3, 3:Charge or 3:Refund",
    "Refund, 2: 3:Refund, 4, Refund[",
    "Refund, 2: 3:Refund, 5, Refund[",
    "Refund, 9:Charge 2:Refund, 3, Refund[",
    "Refund, 9:Charge, 3, not in the option schema-ids",
  })
  void selectsRecordOfUnlistedSchema(
      String avroName, String listedIds, int schemaId, String expectedText) throws Exception {
    assertThat(decodePayment(avroName, listedIds, schemaId, AvroSelection.DEFAULT))
        .contains(expectedText);
  }

  /** Id 6 has a nullable {@code charge_id}, so its fields may select either record. */
  @ParameterizedTest
  @CsvSource({
    "Refund, 2:Refund, 3, Refund[",
    "Event, 1: 2:Refund, 3, Refund[",
    "Refund, 2: 3:Refund, 5, Refund[",
    "Refund, 2:Charge, 3, 3:Charge or 3:Refund",
    "Event, 1:Charge 2:Refund, 3, 3:Charge or 3:Refund",
    "Refund, 2:Refund, 1, 1:Charge or 1:Refund",
    "Charge, 2:Charge, 1, Charge[",
    "Refund, 2:Refund, 6, 6:Charge or 6:Refund",
    "Charge, 1:Charge, 6, 6:Charge or 6:Refund",
  })
  void fieldsSelectRecordOfUnlistedSchemaOnlyIfListedVersionsAgree(
      String avroName, String listedIds, int schemaId, String expectedText) throws Exception {
    AvroSelection selection = new AvroSelection(AvroSelection.Rule.FIELDS, "record-selection");
    assertThat(decodePayment(avroName, listedIds, schemaId, selection)).contains(expectedText);
  }

  @Test
  void looksUpAllDeletedListedIdsBeforeAwaitingOne() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(), () -> Map.of("basic.auth.user.info", "a:b"), Duration.ZERO);
      for (int schemaId : List.of(1, 4)) {
        server.addDocument(
            "/schemas/ids/" + schemaId,
            Map.of("schema", "{\"type\":\"record\",\"name\":\"Refund\",\"fields\":[]}"));
        assertThatThrownBy(() -> registry.getAvroSchema(schemaId))
            .isInstanceOfSatisfying(
                SchemaPendingException.class, pending -> pending.getLookup().join());
      }
      awaitLookup(
          Framing.createAvroDecoder(
              InputFormat.forSealedInterface(Payment.class),
              registry,
              Map.of(1, "Refund", 2, "Charge", 3, "Charge"),
              Set.of(2, 3),
              "schema-ids",
              AvroSelection.DEFAULT),
          "0000000004");

      assertThat(
              Polling.waitUntil(
                  () -> registry.isNotFound(2) && registry.isNotFound(3),
                  areAbsent -> areAbsent,
                  Duration.ofSeconds(30)))
          .isTrue();
    }
  }

  private static String decodePayment(
      String avroName, String listedIds, int schemaId, AvroSelection selection) throws Exception {
    String template = "{'type':'record','name':'%s','fields':[{'name':'cents','type':'long'}%s]}";
    String refund = template.formatted(avroName, ",{'name':'charge_id','type':'long'}");
    String union = "[%s,%s]".formatted(refund, template.formatted("Other", ""));
    List<String> schemas =
        List.of(
            template.formatted(avroName, ""),
            refund,
            refund,
            refund,
            union,
            template.formatted(avroName, ",{'name':'charge_id','type':['null','long']}"));
    try (MockRegistry server = new MockRegistry("a:b")) {
      for (int index = 0; index < schemas.size(); index++)
        server.addDocument(
            "/schemas/ids/" + (index + 1), Map.of("schema", schemas.get(index).replace('\'', '"')));
      RecordDecoder<Payment> decoder =
          Framing.createAvroDecoder(
              InputFormat.forSealedInterface(Payment.class),
              new SchemaRegistry(
                  server.getUrl(), () -> Map.of("basic.auth.user.info", "a:b"), Duration.ZERO),
              Stream.of(listedIds.split(" ", -1))
                  .map(entry -> entry.split(":", -1))
                  .collect(Collectors.toMap(parts -> Integer.valueOf(parts[0]), parts -> parts[1])),
              Set.of(9),
              "schema-ids",
              selection);
      String dataHex = Map.of(1, "02", 5, "000202", 6, "0200").getOrDefault(schemaId, "0202");
      return describeResult(decoder, "000000000" + schemaId + dataHex);
    }
  }

  private static String describeResult(RecordDecoder<Payment> decoder, String hex)
      throws InvalidRecordException {
    for (int lookupCount = 0; lookupCount < 10; lookupCount++) {
      try {
        return decodeHex(decoder, hex).toString();
      } catch (SchemaPendingException pending) {
        pending.getLookup().join();
      } catch (RuntimeException exception) {
        return exception.toString();
      }
    }
    return "pending";
  }

  private static Set<Integer> parseIds(String text) {
    return Stream.of(text.split(" ", -1))
        .filter(id -> !id.isEmpty())
        .map(Integer::valueOf)
        .collect(Collectors.toSet());
  }

  private static String decodeOutcome(RecordDecoder<Row> decoder, String hex) {
    for (int lookupCount = 0; lookupCount < 10; lookupCount++) {
      try {
        assertThat(decodeHex(decoder, hex)).isEqualTo(new Row("a"));
        return "D";
      } catch (InvalidRecordException _) {
        return "I";
      } catch (UnknownSchemaException _) {
        return "H";
      } catch (SchemaPendingException pending) {
        pending.getLookup().join();
      }
    }
    return "pending";
  }

  @Test
  void waitsForAStoppedRegistry() throws Exception {
    MockRegistry server = new MockRegistry("a:b");
    SchemaRegistry registry = new SchemaRegistry(server.getUrl(), Map::of);
    server.close();
    RecordDecoder<Row> decoder =
        Framing.createAvroDecoder(
            InputFormat.forRecord(Row.class),
            registry,
            Map.of(),
            Set.of(),
            "schema-ids",
            AvroSelection.DEFAULT);
    awaitLookup(decoder, "000000000702");
    awaitLookup(decoder, "000000000702");
    assertThat(registry.findOutage(7).orElseThrow()).contains("Cannot get schema id 7");
  }

  @Test
  void reportsNoOutageForSchemaThatNoRecordAwaits() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(), () -> Map.of("basic.auth.user.info", "a:b"), Duration.ofSeconds(2));
      assertThatThrownBy(() -> registry.getAvroSchema(9))
          .isInstanceOfSatisfying(
              SchemaPendingException.class, pending -> pending.getLookup().join());
      assertThat(registry.isNotFound(9)).as("one response does not show an id's absence").isFalse();

      assertThat(
              Polling.waitUntil(
                  () -> registry.findOutage(9), Optional::isEmpty, Duration.ofSeconds(30)))
          .isEmpty();

      assertThatThrownBy(() -> registry.getAvroSchema(9))
          .isInstanceOfSatisfying(
              SchemaPendingException.class, pending -> pending.getLookup().join());
      assertThat(registry.isNotFound(9)).as("the time without look-ups does not count").isFalse();
    }
  }

  @Test
  void countsTheDurationOfLookupAsAbsence() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(),
              () -> {
                LockSupport.parkNanos(Duration.ofSeconds(5).toNanos());
                return Map.of("basic.auth.user.info", "a:b");
              },
              Duration.ofSeconds(1));
      for (int count = 0; count < 2; count++) {
        assertThatThrownBy(() -> registry.getAvroSchema(9))
            .isInstanceOfSatisfying(
                SchemaPendingException.class, pending -> pending.getLookup().join());
      }

      assertThat(registry.isNotFound(9)).isTrue();
    }
  }

  @Test
  void keepsLookingUpAbsentIdWhileBranchIsUndecided() throws Exception {
    String template = "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[]}";
    AtomicInteger lookupCount = new AtomicInteger();
    try (MockRegistry server = new MockRegistry("a:b")) {
      server.addDocument(
          "/schemas/ids/3",
          Map.of("schema", "[%s,%s]".formatted(template.formatted("A"), template.formatted("B"))));
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(),
              () -> {
                lookupCount.incrementAndGet();
                return Map.of("basic.auth.user.info", "a:b");
              },
              Duration.ZERO);
      RecordDecoder<Row> decoder =
          Framing.createAvroDecoder(
              InputFormat.forRecord(Row.class),
              registry,
              Map.of(),
              Set.of(9),
              "schema-ids",
              AvroSelection.DEFAULT);
      assertThat(decodeOutcome(decoder, "000000000300")).isEqualTo("H");

      // The ids 3 and 9 have each needed one look-up.
      assertThat(Polling.waitUntil(lookupCount::get, count -> count > 2, Duration.ofSeconds(30)))
          .isGreaterThan(2);
    }
  }

  @Test
  void looksUpAbsentIdAgainBeforeHalt() throws Exception {
    String template = "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[]}";
    try (MockRegistry server = new MockRegistry("a:b")) {
      server.addDocument(
          "/schemas/ids/3",
          Map.of("schema", "[%s,%s]".formatted(template.formatted("A"), template.formatted("B"))));
      SchemaRegistry registry =
          new SchemaRegistry(
              server.getUrl(), () -> Map.of("basic.auth.user.info", "a:b"), Duration.ZERO);
      RecordDecoder<Row> decoder =
          Framing.createAvroDecoder(
              InputFormat.forRecord(Row.class),
              registry,
              Map.of(),
              Set.of(9),
              "schema-ids",
              AvroSelection.DEFAULT);
      awaitLookup(decoder, "000000000300");
      awaitLookup(decoder, "0000000009");
      server.addDocument("/schemas/ids/9", Map.of("schema", template.formatted("A")));

      assertThat(decodeOutcome(decoder, "000000000300")).isEqualTo("I");
    }
  }

  /** Each look-up pauses for longer than the absence time. */
  @Test
  void countsAbsenceFromTheLastOtherFailure() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      Map<String, Object> properties = new HashMap<>();
      SchemaRegistry registry =
          new SchemaRegistry(server.getUrl(), () -> properties, Duration.ofMillis(400));
      List<Boolean> results = new ArrayList<>();
      for (String userInfo : List.of("a:b", "a:wrong", "a:b", "a:b")) {
        properties.put("basic.auth.user.info", userInfo);
        assertThatThrownBy(() -> registry.getAvroSchema(9))
            .isInstanceOfSatisfying(
                SchemaPendingException.class, pending -> pending.getLookup().join());
        results.add(registry.isNotFound(9));
      }

      assertThat(results).containsExactly(false, false, false, true);
      assertThat(
              Polling.waitUntil(
                  () -> registry.isNotFound(9), isAbsent -> !isAbsent, Duration.ofSeconds(30)))
          .as("the id may be registered later")
          .isFalse();
    }
  }

  @Test
  void trustsOnlyTheConfiguredCertificate(@TempDir Path directory) throws Exception {
    Path keyFile = directory.resolve("keys.p12");
    HttpsServer https = HttpsServer.create();
    https.setHttpsConfigurator(new HttpsConfigurator(createServerContext(keyFile, "hunter2")));
    try (MockRegistry server = new MockRegistry("a:b", https)) {
      server.addDocument("/schemas/ids/7", Map.of("schema", "\"string\""));
      Map<String, Object> properties = new HashMap<>(Map.of("basic.auth.user.info", "a:b"));
      SchemaRegistry registry = new SchemaRegistry(server.getUrl(), () -> properties);
      RecordDecoder<Row> decoder =
          Framing.createAvroDecoder(
              InputFormat.forRecord(Row.class),
              registry,
              Map.of(),
              Set.of(),
              "schema-ids",
              AvroSelection.DEFAULT);

      awaitLookup(decoder, "00000000070261");
      assertThat(registry.findOutage(7).orElseThrow()).contains("SSLHandshakeException");
      properties.put("schema.registry.ssl.truststore.location", keyFile.toString());
      properties.put("schema.registry.ssl.truststore.password", "hunter3");
      awaitLookup(decoder, "00000000070261");
      assertThat(registry.findOutage(7).orElseThrow()).contains("stores").doesNotContain("hunter");
      properties.put("schema.registry.ssl.truststore.password", "hunter2");
      awaitLookup(decoder, "00000000070261");
      assertThat(decodeHex(decoder, "00000000070261")).isEqualTo(new Row("a"));
    }
  }

  private static SSLContext createServerContext(Path keyFile, String password) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=registry"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", password));
    command.addAll(List.of("-keystore", keyFile.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(keyFile.toFile(), password.toCharArray()), password.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private static void awaitLookup(RecordDecoder<?> decoder, String hex) {
    assertThatThrownBy(() -> decodeHex(decoder, hex))
        .isInstanceOfSatisfying(
            SchemaPendingException.class, pending -> pending.getLookup().join());
  }

  /** Decodes from the middle of an array, as a reader does. */
  private static <T> T decodeHex(RecordDecoder<T> decoder, String hex)
      throws InvalidRecordException {
    byte[] bytes = HexFormat.of().parseHex("55" + hex + "0000");
    return decoder.decodeRecord(bytes, 1, bytes.length - 3);
  }
}
