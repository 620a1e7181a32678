package dev.weir.api.source;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The format of {@link InputFormat#withProtobufSchema}. */
record ProtobufInputFormat<T>(InputFormat<T> format, ProtobufSchema schema)
    implements InputFormat<T> {
  ProtobufInputFormat {
    var _ = schema.findFields(format.getFieldNames());
  }

  @Override
  public List<String> getTypeNames() {
    return format.getTypeNames();
  }

  @Override
  public Map<String, InputFormat<T>> getPermittedFormats() {
    Map<String, InputFormat<T>> formats = new TreeMap<>(format.getPermittedFormats());
    formats.replaceAll((_, permitted) -> permitted.withProtobufSchema(schema));
    return formats;
  }

  @Override
  public List<String> getFieldNames() {
    return format.getFieldNames();
  }

  @Override
  public T decodeFields(FieldValues fields) throws InvalidRecordException {
    return format.decodeFields(fields);
  }

  @Override
  public Optional<String> getBinaryFormatName() {
    return Optional.of("protobuf");
  }

  @Override
  public Optional<ProtobufSchema> getProtobufSchema() {
    return Optional.of(schema);
  }
}
