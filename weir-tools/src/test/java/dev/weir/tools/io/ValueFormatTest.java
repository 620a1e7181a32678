package dev.weir.tools.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueFormatTest {
  @Test
  void readsSchemaIdFromHeader() {
    byte[] value = {8, 7};
    String guid = "01" + "ab".repeat(16);
    assertThat(decodeProtobuf(value, guid + "00").meterId()).isEqualTo(7);
    assertThat(decodeProtobuf(value, "000000000100").meterId()).isEqualTo(7);
    assertThat(decodeProtobuf(value, guid + "0202")).isEqualTo(Reading.MALFORMED);
    assertThat(decodeProtobuf(value, "01ab")).isEqualTo(Reading.MALFORMED);
  }

  private static Reading decodeProtobuf(byte[] value, String headerHex) {
    return ValueFormat.CONFLUENT_PROTOBUF.decodeValue(
        new ReadingDecoder(List.of()), value, HexFormat.of().parseHex(headerHex));
  }
}
