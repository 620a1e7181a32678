package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.DebeziumFormats;
import dev.weir.api.FieldName;
import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import dev.weir.api.internal.table.RowImage;
import dev.weir.api.internal.table.TableUpdate;
import dev.weir.api.internal.table.ZeroKeyDeletion;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.avro.AvroUnits;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single quotes in the JSON of these tests stand for double quotes. */
class DebeziumFormatsTest {
  record Customer(String name, @Nullable List<String> tags) {}

  record LargeColumns(
      @Nullable List<Long> numbers, @Nullable List<UUID> ids, @Nullable String text) {}

  record LineKey(long orderId, String item) {}

  private static final InputFormat<TableChange<Long, Customer>> FORMAT =
      DebeziumFormats.createFormat("id", Long.class, Customer.class);
  private static final TableChange<Long, Customer> UPSERT =
      new TableChange<>(7L, new Customer("Ada", null));
  private static final TableChange<Long, Customer> DELETION = TableChange.createDeletion(7L);

  @ParameterizedTest
  @ValueSource(
      strings = {"%s", "{'schema':{'type':'struct','fields':[{'field':'op'}]},'payload':%s}"})
  void decodesEachOperationWithAndWithoutMessageKey(String envelope) throws Exception {
    String messageKey = envelope.formatted("{'id':7}");
    for (String key : new String[] {messageKey, null}) {
      for (String start :
          List.of("'op':'r'", "'op':'c','before':null", "'op':'u','before':{'id':7}")) {
        String event = "{%s,'after':{'id':7,'name':'Ada'},'source':{'lsn':5}}".formatted(start);
        assertThat(decodeMessage(FORMAT, key, envelope.formatted(event))).isEqualTo(UPSERT);
      }
      String event = "{'before':{'id':7,'name':null},'after':null,'op':'d'}";
      assertThat(decodeMessage(FORMAT, key, envelope.formatted(event))).isEqualTo(DELETION);
    }
    assertThat(decodeMessage(FORMAT, messageKey, null)).isEqualTo(DELETION);
    assertThat(decodeMessage(FORMAT, messageKey, "{'schema':null,'payload':null}"))
        .isEqualTo(DELETION);
  }

  @Test
  void marksDeleteOfKeyZeroOnlyBesideOtherValues() throws Exception {
    for (String key : new String[] {"{'id':0}", null})
      assertThat(decodeMessage(FORMAT, key, "{'op':'d','before':{'id':0,'name':'','unread':7}}"))
          .isInstanceOf(ZeroKeyDeletion.class);
    assertThat(decodeMessage(FORMAT, "{'id':0}", "{'op':'d','before':{'id':0,'name':'','a':null}}"))
        .isNotInstanceOf(ZeroKeyDeletion.class)
        .isEqualTo(TableChange.createDeletion(0L));
  }

  @Test
  void marksAvroDeleteWhoseKeyIsOutsideReplicaIdentity() throws Exception {
    Schema row =
        SchemaBuilder.record("Value").fields().requiredLong("id").requiredLong("code").endRecord();
    Schema schema =
        SchemaBuilder.record("Envelope")
            .fields()
            .name("before")
            .type(row)
            .noDefault()
            .requiredString("op")
            .endRecord();
    var decoder = new AvroRecordDecoder<>(FORMAT, schema);
    assertThat(decoder.decodeRecord(new byte[] {0, 0, 2, 'd'}, 0, 4))
        .isExactlyInstanceOf(TableChange.class);
    assertThat(decoder.decodeRecord(new byte[] {0, 14, 2, 'd'}, 0, 4))
        .isInstanceOf(ZeroKeyDeletion.class);
  }

  @Test
  void needsNoUnitOfUnreadColumnInDeleteOfKeyZero() throws Exception {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "Envelope", "fields": [
                  {"name": "before", "type": {"type": "record", "name": "Value", "fields": [
                    {"name": "id", "type": "long"},
                    {"name": "time", "type": {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}}]}},
                  {"name": "op", "type": "string"}]}
                """);
    var selection = new AvroRecordDecoder.Selection<>(FORMAT, new AvroUnits(Map.of(), List.of()));
    assertThat(
            new AvroRecordDecoder<>(schema, _ -> selection)
                .decodeRecord(new byte[] {0, 14, 2, 'd'}, 0, 4))
        .isEqualTo(TableChange.createDeletion(0L));
  }

  @Test
  void decodesCompositeKey() throws Exception {
    assertThat(
            decodeMessage(
                DebeziumFormats.createFormat(LineKey.class, Customer.class),
                "{'schema':{},'payload':{'order_id':7,'item':'bolt'}}",
                null))
        .isEqualTo(TableChange.createDeletion(new LineKey(7, "bolt")));
  }

  @Test
  void haltsAtTruncation() {
    assertThatThrownBy(() -> decodeMessage(FORMAT, null, "{'source':{},'op':'t'}"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("truncate");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':7}|{'op':'m','message':{}}|op is none of
          {'id':7}|{'id':7,'name':'Ada'}|op is absent
          {'id':7}|{'op':'u','after':null}|after is null
          {'id':7}|{'op':'u','after':{'name':'__debezium_unavailable_value'}}|REPLICA IDENTITY
          {'id':7}|{'op':'u','after':{'name':'','tags':['__debezium_unavailable_value']}}|REPLICA IDENTITY
          {'id':7,'shop':1}|{'op':'d'}|more columns than [id]
          {'schema':{},'payload':{'id':7,'shop':1}}|{'op':'d'}|more columns than [id]
          {'number':7}|{'op':'d'}|id is absent
          ||tombstone without a key
          |{'op':'d','before':null}|key and before are null
          |{'op':'u','before':{'id':6},'after':{'id':7,'name':'Ada'}}|different keys
          """)
  void rejectsEventThatDeterminesNoRow(String key, String value, String expectedCause) {
    assertThatThrownBy(() -> decodeMessage(FORMAT, key, value))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void rejectsPlaceholderOfEachColumnType() throws Exception {
    var format = DebeziumFormats.createFormat("id", Long.class, LargeColumns.class);
    String event = "{'op':'u','after':{'id':7,%s}}";
    String numbers = Arrays.toString("__debezium_unavailable_value".getBytes(UTF_8));
    for (String column :
        List.of(
            "'numbers':" + numbers,
            "'ids':['b68a35a7-17ad-35b3-af2a-ae46edb4545a']",
            "'text':'{\\'__debezium_unavailable_value\\':\\'__debezium_unavailable_value\\'}'",
            "'text':'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='")) {
      assertThatThrownBy(() -> decodeMessage(format, null, event.formatted(column)), column)
          .isInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("REPLICA IDENTITY");
    }
    for (String other : List.of("[]", "[95,95]", numbers.replace("]", ",1]")))
      assertThat(decodeMessage(format, null, event.formatted("'numbers':" + other)).row())
          .isNotNull();
  }

  record Samples(
      @Nullable List<Double> ratios,
      @Nullable List<BigDecimal> amounts,
      @Nullable Customer owner) {}

  @Test
  void rejectsPlaceholderOfFractionsAndInNestedRecord() throws Exception {
    var format = DebeziumFormats.createFormat("id", Long.class, Samples.class);
    String event = "{'op':'u','after':{'id':7,%s}}";
    String numbers = Arrays.toString("__debezium_unavailable_value".getBytes(UTF_8));
    for (String column :
        List.of(
            "'ratios':" + numbers.replaceAll("\\d+", "$0.0"),
            "'amounts':" + numbers.replaceAll("\\d+", "'$0.00'"),
            "'owner':{'name':'__debezium_unavailable_value'}")) {
      assertThatThrownBy(() -> decodeMessage(format, null, event.formatted(column)), column)
          .hasMessageContaining("REPLICA IDENTITY");
    }
    String fractions = "'ratios':" + numbers.replaceAll("\\d+", "$0.5");
    assertThat(decodeMessage(format, null, event.formatted(fractions)).row()).isNotNull();
  }

  @Test
  void keepsImageOfInsertAndOfDeleteWithWholeRow() throws Exception {
    String event = "{'op':'%s','%s':{'id':7,'name':'%s'},'source':{'txId':5}}";
    RowImage<Customer> image = new RowImage<>(UPSERT.row(), "5");
    assertThat(decodeImage(event.formatted("c", "after", "Ada"))).isEqualTo(image);
    assertThat(decodeImage(event.formatted("d", "before", "Ada"))).isEqualTo(image);
    assertThat(decodeImage("{'op':'d','before':{'id':7,'name':null}}")).isNull();
    assertThat(decodeImage(event.formatted("r", "after", "Ada"))).isNull();
  }

  @Test
  void keepsLogPositionOfEachChange() throws Exception {
    String event = "{'op':'%s','after':{'id':7,'name':'Ada'},'source':{'txId':5,'lsn':90}}";
    assertThat(decodeImage(event.formatted("c"))).isEqualTo(new RowImage<>(UPSERT.row(), "5", 90));
    for (String operation : List.of("r", "u", "d"))
      assertThat(decodeImage(event.formatted(operation))).isEqualTo(new RowImage<>(null, "5", 90));
  }

  private static RowImage<Customer> decodeImage(String event) throws InvalidRecordException {
    return TableUpdate.fromChange(decodeMessage(FORMAT, "{'id':7}", event), 0).image();
  }

  record Document(long id, @FieldName("_id") String externalId) {}

  @Test
  void readsColumnThatDiffersFromKeyByUnderscore() throws Exception {
    assertThat(
            decodeMessage(
                DebeziumFormats.createFormat("id", Long.class, Document.class),
                null,
                "{'op':'c','after':{'id':7,'_id':'a'}}"))
        .isEqualTo(new TableChange<>(7L, new Document(7, "a")));
  }

  @Test
  void rejectsAvroAndProtobufKeysWithFurtherColumn() throws Exception {
    Schema schema =
        SchemaBuilder.record("Key").fields().requiredLong("id").requiredLong("line").endRecord();
    InputFormat<?> keyFormat = findMessageKeyFormat((MessageFormat<?, ?>) FORMAT);
    ProtobufSchema fields =
        new ProtobufSchema()
            .withField(ProtobufSchema.Type.INT64, "id", 1)
            .withField(ProtobufSchema.Type.STRING, "payload", 9);
    assertThatThrownBy(
            () -> new AvroRecordDecoder<>(keyFormat, schema).decodeRecord(new byte[] {14, 2}, 0, 2))
        .hasMessageContaining("more columns than [id]");
    assertThatThrownBy(
            () ->
                new ProtobufRecordDecoder<>(keyFormat, fields)
                    .decodeRecord(new byte[] {8, 7, 16, 1}, 0, 4))
        .hasMessageContaining("more columns than [id]");
  }

  private static <V> InputFormat<?> findMessageKeyFormat(MessageFormat<V, ?> format)
      throws InvalidRecordException {
    List<InputFormat<?>> keyFormats = new ArrayList<>();
    var _ =
        format
            .mapper()
            .mapMessage(new JsonMessage<>(format.valueFormat(), "{'id':7}", null, keyFormats));
    return keyFormats.getFirst();
  }

  private static <T> T decodeMessage(InputFormat<T> format, String key, String value)
      throws InvalidRecordException {
    return mapMessage((MessageFormat<?, T>) format, key, value);
  }

  private static <V, T> T mapMessage(MessageFormat<V, T> format, String key, String value)
      throws InvalidRecordException {
    return format
        .mapper()
        .mapMessage(new JsonMessage<>(format.valueFormat(), key, value, new ArrayList<>()));
  }

  private static <T> T decodeJson(InputFormat<T> format, String json)
      throws InvalidRecordException {
    byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
    return new JsonRecordDecoder<>(format).decodeRecord(bytes, 0, bytes.length);
  }

  private record JsonMessage<V>(
      InputFormat<V> format, String key, String value, List<InputFormat<?>> keyFormats)
      implements Message<V> {
    @Override
    public boolean hasValue() {
      return value != null;
    }

    @Override
    public V getValue() throws InvalidRecordException {
      return decodeJson(format, value);
    }

    @Override
    public byte[] getKey() {
      return key == null ? null : key.getBytes(UTF_8);
    }

    @Override
    public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
      keyFormats.add(keyFormat);
      return decodeJson(keyFormat, key);
    }

    @Override
    public List<Header> getHeaders() {
      return List.of();
    }
  }
}
