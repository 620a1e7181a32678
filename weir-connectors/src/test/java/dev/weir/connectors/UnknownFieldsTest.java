package dev.weir.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import dev.weir.connectors.text.JsonRecordDecoder;
import dev.weir.connectors.text.RecordDecoder;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

/** Each decoder names the fields that it skips, so that a format can tell a record's kind. */
final class UnknownFieldsTest {
  private static final InputFormat<List<String>> FORMAT =
      new InputFormat<>() {
        @Override
        public List<String> getFieldNames() {
          return List.of("time");
        }

        @Override
        public List<String> decodeFields(FieldValues fields) throws InvalidRecordException {
          return fields.listUnknownFields();
        }
      };

  @Test
  void listsJsonNames() throws InvalidRecordException {
    RecordDecoder<List<String>> decoder = new JsonRecordDecoder<>(FORMAT);
    assertThat(decodeJson(decoder, "{'time':1,'a':2,'b':null}")).containsExactly("a", "b");
    assertThat(decodeJson(decoder, "\ufeff{ 'é':{'c':[]},'Time':1}")).containsExactly("é");
    assertThat(decodeJson(decoder, "{'time':1}")).isEmpty();
  }

  @Test
  void listsProtobufNumbersAndOtherWireTypes() throws InvalidRecordException {
    RecordDecoder<List<String>> decoder =
        new ProtobufRecordDecoder<>(
            FORMAT, new ProtobufSchema().withField(ProtobufSchema.Type.INT64, "time", 1));
    assertThat(decodeHex(decoder, "0801" + "32020801" + "3805" + "0a00"))
        .containsExactly("6", "7", "1");
    assertThat(decodeHex(decoder, "0801")).isEmpty();
  }

  @Test
  void listsAvroNamesThatAreNotNull() throws InvalidRecordException {
    RecordDecoder<List<String>> decoder =
        new AvroRecordDecoder<>(
            FORMAT,
            SchemaBuilder.record("Event")
                .fields()
                .requiredLong("time")
                .optionalLong("device")
                .endRecord());
    assertThat(decodeHex(decoder, "020204")).containsExactly("device");
    assertThat(decodeHex(decoder, "0200")).isEmpty();
  }

  private static List<String> decodeJson(RecordDecoder<List<String>> decoder, String json)
      throws InvalidRecordException {
    return decodeHex(decoder, HexFormat.of().formatHex(json.replace('\'', '"').getBytes(UTF_8)));
  }

  /** The record is in the middle of its buffer. */
  private static List<String> decodeHex(RecordDecoder<List<String>> decoder, String hex)
      throws InvalidRecordException {
    byte[] bytes = HexFormat.of().parseHex("ff" + hex + "ff");
    return decoder.decodeRecord(bytes, 1, bytes.length - 2);
  }
}
