package dev.weir.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.avro.AvroRowWriter;
import dev.weir.connectors.avro.AvroSchemas;
import dev.weir.connectors.chunk.TypedRowReader;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.protobuf.ProtobufRowWriter;
import dev.weir.connectors.protobuf.ProtobufSchemas;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;

/**
 * A consumer of any version of a generated subject reads the job's values, or the job is refused.
 */
class SchemaHistoryTest {
  record Bill(long totalCents, long taxCents, BigDecimal netAmount, Instant dueAt) {}

  record Line(long totalCents, long taxCents, String itemName) {}

  private static final int HISTORY_COUNT = 2000;
  private static final long LARGE_NUMBER = (1L << 53) + 1;
  private static final Bill BILL =
      new Bill(LARGE_NUMBER, 0, new BigDecimal("12.50"), Instant.ofEpochMilli(1_800_000_000_123L));
  private static final Line LINE = new Line(LARGE_NUMBER, 0, "bolt");

  private static final String MILLIS = "{'type':'long','logicalType':'timestamp-millis'}";
  private static final String MICROS = "{'type':'long','logicalType':'timestamp-micros'}";
  private static final String DECIMAL =
      "{'type':'bytes','logicalType':'decimal','precision':18,'scale':2}";

  /** The first type of each field fits its column. */
  private static final Map<String, List<String>> AVRO_TYPES =
      Map.of(
          "total_cents", List.of("'long'", "'double'", "'string'", MILLIS),
          "tax_cents", List.of("'long'", "'int'", MICROS),
          "net_amount", List.of("'string'", DECIMAL, "'bytes'"),
          "due_at", List.of(MILLIS, MICROS));

  private static final Map<String, List<String>> PROTOBUF_TYPES =
      Map.of(
          "total_cents", List.of("int64", "sint64", "fixed64", "repeated int64", "bool"),
          "tax_cents", List.of("int64", "optional int64", "double"),
          "item_name", List.of("string", "bytes", "repeated string"),
          "discount", List.of("int64", "string"));

  @Test
  void everyAvroVersionReadsTheValuesOrFails() throws Exception {
    Map<String, String> expected =
        Map.of(
            "totalcents",
            Long.toString(LARGE_NUMBER),
            "taxcents",
            "0",
            "netamount",
            "12.50",
            "dueat",
            BILL.dueAt().toString());
    GenericData model = new GenericData();
    model.addLogicalTypeConversion(new Conversions.DecimalConversion());
    model.addLogicalTypeConversion(new TimeConversions.TimestampMillisConversion());
    model.addLogicalTypeConversion(new TimeConversions.TimestampMicrosConversion());
    int readCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      Random random = new Random(seed);
      boolean isCamelCase = random.nextBoolean();
      List<SubjectVersion<Schema>> versions =
          generateVersions(random, _ -> generateAvroSchema(random, isCamelCase));
      DerivedSchema derived;
      try {
        derived = AvroSchemas.deriveSchema("rows", RowFormat.forRecord(Bill.class), versions);
      } catch (SchemaRefusedException _) {
        continue;
      }
      TypedRowReader rows = stageRow(Bill.class, BILL);
      ByteArrayOutput bytes = new ByteArrayOutput(64);
      new AvroRowWriter(rows.getSchema().getStream().format(), derived.fieldCodes())
          .writeRow(rows.readRow(), bytes);
      for (SubjectVersion<Schema> version : versions) {
        GenericRecord record;
        try {
          record =
              new GenericDatumReader<GenericRecord>(
                      new Schema.Parser().parse(derived.text()), version.schema(), model)
                  .read(null, DecoderFactory.get().binaryDecoder(bytes.toByteArray(), null));
        } catch (AvroTypeException _) {
          continue; // The subject's compatibility level decides about a consumer that fails.
        }
        readCount++;
        for (Schema.Field field : version.schema().getFields())
          assertThat(String.valueOf(record.get(field.pos())))
              .as("seed=%d %s", seed, field)
              .isEqualTo(expected.get(FieldNames.normalizeName(field.name())));
      }
    }
    assertThat(readCount).isGreaterThan(HISTORY_COUNT / 2);
  }

  @Test
  void everyProtobufVersionReadsTheValues() throws Exception {
    Map<String, Object> expected =
        Map.of("totalcents", LARGE_NUMBER, "taxcents", 0L, "itemname", "bolt");
    int readCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      Random random = new Random(seed);
      List<String> namesByNumber =
          new ArrayList<>(PROTOBUF_TYPES.keySet().stream().sorted().toList());
      Collections.shuffle(namesByNumber, random);
      List<SubjectVersion<FileDescriptorProto>> versions =
          generateVersions(random, _ -> generateProtobufSchema(random, namesByNumber));
      DerivedSchema derived;
      try {
        derived = ProtobufSchemas.deriveSchema("rows", RowFormat.forRecord(Line.class), versions);
      } catch (SchemaRefusedException _) {
        continue;
      }
      TypedRowReader rows = stageRow(Line.class, LINE);
      ByteArrayOutput bytes = new ByteArrayOutput(64);
      new ProtobufRowWriter(rows.getSchema().getStream().format(), derived.fieldCodes())
          .writeRow(rows.readRow(), bytes);
      for (SubjectVersion<FileDescriptorProto> version : versions) {
        Descriptor type =
            FileDescriptor.buildFrom(version.schema(), new FileDescriptor[0])
                .getMessageTypes()
                .getFirst();
        DynamicMessage message = DynamicMessage.parseFrom(type, bytes.toByteArray());
        Map<String, Object> actual = new HashMap<>();
        Map<String, Object> known = new HashMap<>();
        for (FieldDescriptor field : type.getFields()) {
          String name = FieldNames.normalizeName(field.getName());
          boolean isColumn = expected.containsKey(name);
          if (isColumn) known.put(name, expected.get(name));
          if (field.isRepeated() || message.hasField(field) || (isColumn && !field.hasPresence()))
            actual.put(name, message.getField(field));
        }
        assertThat(actual).as("seed=%d %s", seed, derived.text()).isEqualTo(known);
        readCount++;
      }
    }
    assertThat(readCount).isGreaterThan(HISTORY_COUNT / 2);
  }

  @Test
  void acceptsLogicalTypeOnlyIfLatestVersionHasIt() {
    RowFormat<Bill> format = RowFormat.forRecord(Bill.class);
    SubjectVersion<Schema> plain = createTimeVersion("'long'");
    SubjectVersion<Schema> annotated = createTimeVersion(MILLIS);
    assertThat(AvroSchemas.deriveSchema("rows", format, List.of(annotated, plain)).text())
        .contains("timestamp-millis");
    assertThatThrownBy(() -> AvroSchemas.deriveSchema("rows", format, List.of(plain, annotated)))
        .hasMessageContaining("has the logical type none");
  }

  private static SubjectVersion<Schema> createTimeVersion(String type) {
    String text =
        "{'type':'record','name':'rows','fields':[{'name':'due_at','type':" + type + "}]}";
    return new SubjectVersion<>(1, new Schema.Parser().parse(text.replace('\'', '"')));
  }

  @Test
  void refusesNarrowIntegerUntilSubjectWidensIt() {
    SubjectVersion<FileDescriptorProto> narrow = createVersion(1, "int32", "total_cents");
    RowFormat<Line> format = RowFormat.forRecord(Line.class);
    assertThatThrownBy(() -> ProtobufSchemas.deriveSchema("rows", format, List.of(narrow)))
        .hasMessageContaining("Register a version in which it is int64");
    assertThat(
            ProtobufSchemas.deriveSchema(
                    "rows", format, List.of(createVersion(2, "int64", "total_cents"), narrow))
                .fieldCodes())
        .containsExactly(7, 1, 2);
  }

  @Test
  void refusesNameWhoseNumberHasPassedToAnotherField() {
    assertThatThrownBy(
            () ->
                ProtobufSchemas.deriveSchema(
                    "rows",
                    RowFormat.forRecord(Line.class),
                    List.of(
                        createVersion(2, "int64", "tax_cents"),
                        createVersion(1, "int64", "total_cents"))))
        .hasMessageContaining("version 2 gives to tax_cents");
  }

  private static SubjectVersion<FileDescriptorProto> createVersion(
      int number, String type, String name) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder();
    addField(message, type, name, 7);
    return new SubjectVersion<>(number, createFile(message));
  }

  private static <S> List<SubjectVersion<S>> generateVersions(
      Random random, IntFunction<S> generator) {
    return IntStream.rangeClosed(1, 1 + random.nextInt(4))
        .mapToObj(number -> new SubjectVersion<>(number, generator.apply(number)))
        .toList()
        .reversed();
  }

  private static Schema generateAvroSchema(Random random, boolean isCamelCase) {
    List<String> fields = new ArrayList<>();
    for (String name : AVRO_TYPES.keySet().stream().sorted().toList()) {
      if (random.nextInt(3) == 0) continue;
      String type = chooseType(random, AVRO_TYPES.get(name));
      fields.add(
          "{'name':'%s','type':%s}"
              .formatted(
                  isCamelCase ? formatCamelCase(name) : name,
                  random.nextBoolean() ? type : "['null',%s],'default':null".formatted(type)));
    }
    return new Schema.Parser()
        .parse("{'type':'record','name':'rows','fields':%s}".formatted(fields).replace('\'', '"'));
  }

  private static FileDescriptorProto generateProtobufSchema(
      Random random, List<String> namesByNumber) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder();
    for (int number = 1; number <= namesByNumber.size(); number++) {
      String name = namesByNumber.get(number - 1);
      if (random.nextInt(3) > 0) {
        addField(
            message,
            chooseType(random, PROTOBUF_TYPES.get(name)),
            random.nextBoolean() ? formatCamelCase(name) : name,
            number);
      } else if (random.nextBoolean()) {
        message.addReservedRangeBuilder().setStart(number).setEnd(number + 1);
      }
    }
    return createFile(message);
  }

  private static void addField(
      DescriptorProto.Builder message, String declaration, String name, int number) {
    String type = declaration.substring(declaration.indexOf(' ') + 1).toUpperCase(Locale.ROOT);
    FieldDescriptorProto.Builder field =
        message
            .addFieldBuilder()
            .setName(name)
            .setNumber(number)
            .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type));
    if (declaration.startsWith("repeated"))
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    if (!declaration.startsWith("optional")) return;
    field.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
    message.addOneofDeclBuilder().setName("_" + name);
  }

  private static FileDescriptorProto createFile(DescriptorProto.Builder message) {
    return FileDescriptorProto.newBuilder()
        .setName("default")
        .setSyntax("proto3")
        .addMessageType(message.setName("rows"))
        .build();
  }

  private static String chooseType(Random random, List<String> types) {
    return types.get(random.nextInt(4) == 0 ? random.nextInt(types.size()) : 0);
  }

  private static String formatCamelCase(String name) {
    int index = name.indexOf('_');
    return index < 0
        ? name
        : name.substring(0, index)
            + Character.toUpperCase(name.charAt(index + 1))
            + name.substring(index + 2);
  }

  private static <T extends Record> TypedRowReader stageRow(Class<T> type, T row) {
    ChunkEncoder<T> encoder =
        TypedRowWriter.createEncoder(
            new OutputSchema<>("rows", RowFormat.forRecord(type), List.of(), false), 1);
    encoder.appendRow(row);
    return new TypedRowReader(encoder.finishChunk());
  }
}
