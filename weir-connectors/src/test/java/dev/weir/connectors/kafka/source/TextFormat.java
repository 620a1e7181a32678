package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.Optional;

/** Decodes a value as text, or as the JSON field {@code text}. The text "bad" is invalid. */
public final class TextFormat implements InputFormat<String> {
  @Override
  public List<String> getFieldNames() {
    return List.of("text");
  }

  @Override
  public String decodeFields(FieldValues fields) throws InvalidRecordException {
    return fields.getString(0);
  }

  @Override
  public Optional<String> getBinaryFormatName() {
    return Optional.of("utf8");
  }

  @Override
  public String decodeBinary(byte[] bytes, int offset, int length) throws InvalidRecordException {
    String text = new String(bytes, offset, length, UTF_8);
    if (text.equals("bad")) {
      throw new InvalidRecordException("the text is bad");
    }
    return text;
  }
}
