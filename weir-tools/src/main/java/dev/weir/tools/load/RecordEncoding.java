package dev.weir.tools.load;

import com.google.protobuf.CodedOutputStream;
import dev.weir.tools.io.Reading;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The encodings of an input record. */
public enum RecordEncoding {
  PROTOBUF,
  JSON,
  CSV;

  private static final int MAX_PROTOBUF_BYTES = 55;

  public byte[] encodeReading(Reading reading) {
    if (reading.equals(Reading.MALFORMED)) return "{#".getBytes(StandardCharsets.UTF_8);
    return this == PROTOBUF
        ? encodeProtobuf(reading)
        : encodeText(reading).getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] encodeProtobuf(Reading reading) {
    byte[] buffer = new byte[MAX_PROTOBUF_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      for (int index = 0; index < 4; index++) {
        if (reading.getField(index) != Reading.ABSENT)
          output.writeInt64(index + 1, reading.getField(index));
      }
      if (reading.energyMilliwh() != Reading.ABSENT) output.writeSInt64(5, reading.energyMilliwh());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(buffer, output.getTotalBytesWritten());
  }

  private String encodeText(Reading reading) {
    StringBuilder text = new StringBuilder(128);
    for (int index = 0; index < Reading.FIELD_NAMES.size(); index++) {
      long value = reading.getField(index);
      if (this == CSV && index > 0) text.append(',');
      if (value == Reading.ABSENT) continue;
      if (this == JSON)
        text.append(text.isEmpty() ? "{\"" : ",\"")
            .append(Reading.FIELD_NAMES.get(index))
            .append("\":");
      text.append(value);
    }
    return (this == JSON ? text.append('}') : text).toString();
  }
}
