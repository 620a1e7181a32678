package dev.weir.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.registry.TypeOptions.Rule;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FramedDecoderTest {
  record Row(String unit) {}

  private static final String GUID = "00000000-0000-0001-0000-000000000002";
  private static final String GUID_HEX = "01" + GUID.replace("-", "");

  @ParameterizedTest
  @CsvSource({"00, 0", "0200, 0", "0202, 1", "040000, 0.0", "060002d804, 0.1.300"})
  void acceptsOnlyTheExpectedMessageIndexes(String indexesHex, String indexesText)
      throws Exception {
    String hex = "0000000007" + indexesHex + "61";
    for (String expectedText : List.of("0", "1", "0.0", "0.1.300")) {
      FramedDecoder<Row> decoder = createProtobufDecoder(expectedText);
      if (expectedText.equals(indexesText)) {
        assertThat(decodeHex(decoder, hex)).isEqualTo(new Row("a"));
        assertThat(decodeWithHeader(decoder, GUID_HEX + indexesHex)).isEqualTo(new Row("a"));
      } else {
        assertThatThrownBy(() -> decodeHex(decoder, hex))
            .isInstanceOf(InvalidRecordException.class)
            .hasMessageContaining("has another type");
        assertThatThrownBy(() -> decodeWithHeader(decoder, GUID_HEX + indexesHex))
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
        "010000000000000001000000000000000200",
        "000000000000",
        "00ffffffff00",
        "0000000007",
        "00000000070402",
        "000000000701",
        "0000000007ffffffffff01"
      })
  void rejectsMalformedPrefix(String hex) {
    assertThatThrownBy(() -> decodeHex(createProtobufDecoder("0"), hex))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("Schema Registry prefix");
  }

  @Test
  void readsOnlyListedIdFromHeader() throws Exception {
    FramedDecoder<Row> decoder = createProtobufDecoder("0");
    assertThat(decodeWithHeader(decoder, "000000000700")).isEqualTo(new Row("a"));
    assertThatThrownBy(() -> decodeWithHeader(decoder, "01" + "ff".repeat(16) + "00"))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("schema id ffffffff-ffff-ffff-ffff-ffffffffffff");
    for (String hex : List.of("", "01ff", "02" + "00".repeat(17))) {
      assertThatThrownBy(() -> decodeWithHeader(decoder, hex))
          .isInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("header is malformed");
    }
  }

  @Test
  void resolvesIdAndReferencesInTheContextOfTheSubject() throws Exception {
    String row = "{'type':'record','name':'Row','fields':[{'name':'unit','type':'Unit'}]}";
    String unit = "{'type':'enum','name':'Unit','symbols':['%s']}";
    try (MockRegistry server = new MockRegistry("a:b")) {
      server.addDocument("/schemas/ids/7", createDocument("'string'"));
      server.addDocument("/subjects/unit/versions/1", createDocument(unit.formatted("WH")));
      server.addDocument("/subjects/:.site:unit/versions/1", createDocument(unit.formatted("KWH")));
      server.addDocument(
          "/schemas/ids/7?subject=rows-value",
          Map.of(
              "subject",
              ":.site:rows-value",
              "schema",
              row.replace('\'', '"'),
              "references",
              List.of(Map.of("name", "Unit", "subject", "unit", "version", 1))));
      assertThat(describeResult(createRowDecoder(server, "", ""), "000000000700"))
          .isEqualTo("Row[unit=KWH]");
    }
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
              server.getUrl(),
              "rows-value",
              () -> Map.of("schema.registry.basic.auth.user.info", "a:b"));
      FramedDecoder<Row> decoder = createRowDecoder(registry, "7", "");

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
    "1 3, x.Forecast, 3, DI",
    "1 9, x.Forecast 9, 3, DI",
    "1 3, '', 3, DH",
    "1, 2, 3, DH",
    "3, '', 3, HH",
    "2, x.Row, 3, ID",
    "'', '', 3, DH",
    "'', 9, 3, HH",
    "'', x.Forecast, 3, DI",
    "'', '', 7, HH",
    "'', y.Row, 7, HI",
    "1, y.Row, 7, DI",
    "'', 9, 4, ID",
    "4, 9, 5, ID",
    "1, '', 5, ID",
    "2, '', 5, HH",
  })
  void decidesOnEachBranchOfUnion(
      String listedIds, String invalidTypes, int schemaId, String expectedOutcomes)
      throws Exception {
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
      addSchemas(server, schemas);
      FramedDecoder<Row> decoder = createRowDecoder(server, listedIds, invalidTypes);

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
   * Id 1 has the fields of a charge, and ids 2 and 3 those of a refund. Id 4 is a union with that
   * refund. In id 5, {@code charge_id} is null. Id 9 is deleted and invalid.
   */
  @ParameterizedTest
  @CsvSource({
    "DEFAULT, Event, 2:Charge, 2, Charge[",
    "DEFAULT, Event, 2, 2, 2:Charge or 2:Refund",
    "DEFAULT, Event, 1:Charge, 2, not in the option schema-ids",
    "DEFAULT, Event, 1:Charge, 4, exactly that version",
    "DEFAULT, Event, 1:Charge 2:Refund, 4, Refund[",
    "DEFAULT, Event, 2:Charge 3:Refund, 4, does not give it one type",
    "DEFAULT, Charge, '', 1, Charge[",
    "DEFAULT, Charge, '', 2, also has every field of Refund",
    "DEFAULT, Charge, 1:Charge, 5, also has every field of Refund",
    "DEFAULT, Refund, '', 5, charge_id is null",
    "DEFAULT, Refund, 2:Charge, 3, not in the option schema-ids",
    "DEFAULT, Refund, 2:Refund, 3, Refund[",
    "DEFAULT, Refund, 2, 4, Refund[",
    "DEFAULT, Refund, 9:Charge 2:Refund, 3, Refund[",
    "DEFAULT, Refund, 9:Charge, 3, not in the option schema-ids",
    "NAME, Charge, '', 2, Charge[",
    "NAME, Event, 2, 2, 2:Charge or 2:Refund",
    "FIELDS, Charge, '', 2, Refund[",
    "FIELDS, Refund, '', 5, Charge[",
    "FIELDS, Event, 1, 2, Refund[",
    "FIELDS, Refund, 2:Refund, 3, Refund[",
    "FIELDS, Refund, 2:Charge, 2, Charge[",
    "FIELDS, Refund, 2:Charge, 3, not in the option schema-ids",
  })
  void selectsRecordByListedIdOrName(
      Rule rule, String avroName, String listedIds, int schemaId, String expectedText)
      throws Exception {
    String template = "{'type':'record','name':'%s','fields':[{'name':'cents','type':'long'}%s]}";
    String refund = template.formatted(avroName, ",{'name':'charge_id','type':'long'}");
    try (MockRegistry server = new MockRegistry("a:b")) {
      addSchemas(
          server,
          List.of(
              template.formatted(avroName, ""),
              refund,
              refund,
              "[%s,%s]".formatted(refund, template.formatted("Other", "")),
              template.formatted(avroName, ",{'name':'charge_id','type':['null','long']}")));
      FramedDecoder<Payment> decoder =
          FramedDecoder.forAvro(
              InputFormat.forSealedInterface(Payment.class),
              createRegistry(server),
              createOptions(listedIds, "9", rule));
      String dataHex = Map.of(1, "02", 4, "000202", 5, "0200").getOrDefault(schemaId, "0202");
      assertThat(describeResult(decoder, "000000000" + schemaId + dataHex)).contains(expectedText);
    }
  }

  @Test
  void waitsForEachListedSchema() throws Exception {
    String row = "{'type':'record','name':'Row','fields':[{'name':'unit','type':'string'}]}";
    try (MockRegistry server = new MockRegistry("a:b")) {
      addSchemas(server, List.of(row));
      FramedDecoder<Row> decoder = createRowDecoder(server, "1 2", "");
      awaitLookup(decoder, "00000000010261");
      assertThat(awaitLookup(decoder, "00000000010261").orElseThrow())
          .contains("schema id 2", "HTTP status 404");
      addSchemas(server, List.of(row, row));
      assertThat(describeResult(decoder, "00000000010261")).isEqualTo("Row[unit=a]");
    }
  }

  private static void addSchemas(MockRegistry server, List<String> schemas) {
    for (int index = 0; index < schemas.size(); index++)
      server.addDocument("/schemas/ids/" + (index + 1), createDocument(schemas.get(index)));
  }

  private static Map<String, String> createDocument(String schema) {
    return Map.of("schema", schema.replace('\'', '"'));
  }

  /** {@code invalidTypes} has ids and full names. */
  private static TypeOptions createOptions(String listedIds, String invalidTypes, Rule rule) {
    return new TypeOptions(
        "",
        splitWords(listedIds)
            .map(entry -> (entry + ":").split(":", -1))
            .collect(Collectors.toMap(parts -> SchemaId.parseId(parts[0]), parts -> parts[1])),
        rule,
        splitWords(invalidTypes)
            .filter(word -> !word.contains("."))
            .map(SchemaId::parseId)
            .collect(Collectors.toSet()),
        splitWords(invalidTypes).filter(word -> word.contains(".")).collect(Collectors.toSet()),
        Map.of());
  }

  private static Stream<String> splitWords(String text) {
    return Stream.of(text.split(" ", -1)).filter(word -> !word.isEmpty());
  }

  private static SchemaRegistry createRegistry(MockRegistry server) {
    return new SchemaRegistry(
        server.getUrl(), "rows-value", () -> Map.of("basic.auth.user.info", "a:b"));
  }

  private static FramedDecoder<Row> createRowDecoder(
      MockRegistry server, String listedIds, String invalidTypes) {
    return createRowDecoder(createRegistry(server), listedIds, invalidTypes);
  }

  private static FramedDecoder<Row> createRowDecoder(
      SchemaRegistry registry, String listedIds, String invalidTypes) {
    return FramedDecoder.forAvro(
        InputFormat.forRecord(Row.class),
        registry,
        createOptions(listedIds, invalidTypes, Rule.DEFAULT));
  }

  /** The data after the indexes is text. */
  private static FramedDecoder<Row> createProtobufDecoder(String indexes) {
    return FramedDecoder.forListedIds(
        InputFormat.forRecord(Row.class),
        _ -> (bytes, offset, length) -> new Row(new String(bytes, offset, length, UTF_8)),
        createOptions("7 " + GUID, "", Rule.DEFAULT),
        Stream.of(indexes.split("\\.", -1)).map(Integer::valueOf).toList());
  }

  private static Row decodeWithHeader(FramedDecoder<Row> decoder, String headerHex)
      throws InvalidRecordException {
    return decoder.decodeRecord(HexFormat.of().parseHex(headerHex), "-a-".getBytes(UTF_8), 1, 1);
  }

  private static String describeResult(FramedDecoder<?> decoder, String hex) {
    for (int lookupCount = 0; lookupCount < 10; lookupCount++) {
      try {
        return decodeHex(decoder, hex).toString();
      } catch (SchemaPendingException pending) {
        pending.getLookup().join();
      } catch (InvalidRecordException exception) {
        return "Invalid: " + exception.getMessage();
      } catch (AmbiguousRecordException exception) {
        return "Halt: " + exception.getMessage();
      }
    }
    return "Pending";
  }

  private static String decodeOutcome(FramedDecoder<Row> decoder, String hex) {
    String result = describeResult(decoder, hex);
    return result.equals("Row[unit=a]") ? "D" : result.substring(0, 1);
  }

  @Test
  void waitsForAStoppedRegistry() throws Exception {
    MockRegistry server = new MockRegistry("a:b");
    FramedDecoder<Row> decoder = createRowDecoder(server, "", "");
    server.close();
    awaitLookup(decoder, "000000000702");
    assertThat(awaitLookup(decoder, "000000000702").orElseThrow())
        .contains("Cannot get schema id 7");
  }

  @Test
  void reportsNoOutageForSchemaThatNoRecordAwaits() throws Exception {
    try (MockRegistry server = new MockRegistry("a:b")) {
      SchemaPendingException pending =
          catchThrowableOfType(
              SchemaPendingException.class,
              () -> createRegistry(server).getAvroSchema(SchemaId.parseId("9")));
      pending.getLookup().join();
      assertThat(Polling.waitUntil(pending::findOutage, Optional::isEmpty, Duration.ofSeconds(30)))
          .isEmpty();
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
      FramedDecoder<Row> decoder =
          createRowDecoder(
              new SchemaRegistry(server.getUrl(), "rows-value", () -> properties), "", "");

      assertThat(awaitLookup(decoder, "00000000070261").orElseThrow())
          .contains("SSLHandshakeException");
      properties.put("schema.registry.ssl.truststore.location", keyFile.toString());
      properties.put("schema.registry.ssl.truststore.password", "hunter3");
      assertThat(awaitLookup(decoder, "00000000070261").orElseThrow())
          .contains("stores")
          .doesNotContain("hunter");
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

  /** Returns why the look-up has failed, if it has. */
  private static Optional<String> awaitLookup(FramedDecoder<?> decoder, String hex) {
    SchemaPendingException pending =
        catchThrowableOfType(SchemaPendingException.class, () -> decodeHex(decoder, hex));
    pending.getLookup().join();
    return pending.findOutage();
  }

  /** Decodes from the middle of an array, as a reader does. */
  private static <T> T decodeHex(FramedDecoder<T> decoder, String hex)
      throws InvalidRecordException {
    byte[] bytes = HexFormat.of().parseHex("55" + hex + "0000");
    return decoder.decodeRecord(null, bytes, 1, bytes.length - 3);
  }
}
