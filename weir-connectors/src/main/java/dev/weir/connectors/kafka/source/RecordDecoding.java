package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.MessageFormat;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import dev.weir.connectors.registry.Framing;
import dev.weir.connectors.registry.SchemaRegistry;
import dev.weir.connectors.text.JsonRecordDecoder;
import dev.weir.connectors.text.RecordDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects the decoders of a source's values and keys from its format and its options. */
final class RecordDecoding<T> {
  private static final String JSON = "json";
  private static final String PROTOBUF = "protobuf";
  private static final String FRAMED_JSON = "confluent-json";
  private static final String FRAMED_PROTOBUF = "confluent-protobuf";
  private static final String FRAMED_AVRO = "confluent-avro";

  /** Bounds the cache of a job that creates a key format for each record. */
  private static final int MAX_KEY_DECODER_COUNT = 16;

  private final InputFormat<T> format;
  private final InputOptions options;
  private final String valueFormatName;
  private final String keyFormatName;
  private final List<Integer> valueMessageIndexes;
  private final List<Integer> keyMessageIndexes;
  private final Set<Integer> invalidIds;
  private final @Nullable SchemaRegistry registry;

  /** {@code --input-format} applies only to streams, so that a table can have another format. */
  RecordDecoding(
      InputFormat<T> format,
      InputOptions options,
      KafkaClientConfig config,
      JobArguments arguments,
      boolean isTable) {
    this.format = format;
    this.options = options;
    List<String> names = listFormatNames(format);
    valueFormatName =
        findFormatOption("format", names, arguments)
            .orElseGet(
                () ->
                    isTable
                        ? names.getFirst()
                        : arguments.getParameter(
                            "input-format",
                            names.getFirst(),
                            text -> InputOptions.checkChoice(text, names)));
    keyFormatName =
        findFormatOption(
                "key-format",
                List.of(JSON, PROTOBUF, FRAMED_JSON, FRAMED_PROTOBUF, FRAMED_AVRO),
                arguments)
            .orElse(valueFormatName);
    valueMessageIndexes = getMessageIndexes("message-index", arguments);
    keyMessageIndexes = getMessageIndexes("key-message-index", arguments);
    invalidIds =
        options.findOption("invalid-schema-ids", InputOptions::parseSchemaIds).orElse(Set.of());
    registry =
        options
            .findOption("registry", InputOptions::parseRegistryUrl)
            .map(
                url ->
                    new SchemaRegistry(
                        url,
                        () -> config.createClient(options.getLocation(), properties -> properties)))
            .orElse(null);
    if (registry == null && List.of(valueFormatName, keyFormatName).contains(FRAMED_AVRO))
      throw options.createError("registry", "it is missing, and " + FRAMED_AVRO + " needs it");
  }

  /** Adds to {@code detail} that the data has the registry's prefix, if it has. */
  static String describeUnexpectedPrefix(String detail, byte[] bytes, int offset, int length) {
    int schemaId = Framing.findSchemaId(bytes, offset, length);
    if (schemaId == 0) return detail;
    return ("%s; the data seems to start with the Confluent Schema Registry prefix (schema id %d),"
            + " which only the formats %s, %s and %s read")
        .formatted(detail, schemaId, FRAMED_PROTOBUF, FRAMED_JSON, FRAMED_AVRO);
  }

  Optional<String> findRegistryOutage() {
    return Optional.ofNullable(registry).flatMap(SchemaRegistry::findOutage);
  }

  /** Creates the decoders of one reader. */
  RecordGroup<T> createGroup() {
    if (format instanceof MessageFormat<?, T> messageFormat)
      return RecordGroup.forMessages(createMessageDecoder(messageFormat));
    if (isFramed(valueFormatName))
      return RecordGroup.forFramedValues(
          createDecoder(format, valueFormatName, valueMessageIndexes));
    return valueFormatName.equals(JSON) || format.getProtobufSchema().isPresent()
        ? RecordGroup.forDecoder(createDecoder(format, valueFormatName, valueMessageIndexes))
        : RecordGroup.forBinary(format);
  }

  private <V> RecordDecoder<T> createMessageDecoder(MessageFormat<V, T> messageFormat) {
    RecordDecoder<V> valueDecoder =
        createPartDecoder(messageFormat.valueFormat(), valueFormatName, valueMessageIndexes);
    Map<InputFormat<?>, RecordDecoder<?>> keyDecoders = new HashMap<>();
    return (bytes, offset, length) -> {
      if (keyDecoders.size() > MAX_KEY_DECODER_COUNT) keyDecoders.clear();
      return messageFormat
          .mapper()
          .mapMessage(
              new KafkaMessage<>(
                  bytes,
                  offset,
                  length,
                  valueDecoder,
                  keyFormat -> keyDecoders.computeIfAbsent(keyFormat, this::createKeyDecoder)));
    };
  }

  private RecordDecoder<?> createKeyDecoder(InputFormat<?> keyFormat) {
    List<String> names = listFormatNames(keyFormat);
    if (names.contains(keyFormatName))
      return createPartDecoder(keyFormat, keyFormatName, keyMessageIndexes);
    throw options.createError(
        "key-format",
        "the job cannot read a key as %s; expected %s"
            .formatted(keyFormatName, String.join(" or ", names)));
  }

  /** Returns the decoder of a message's key or value, whose failure names an unexpected prefix. */
  private <V> RecordDecoder<V> createPartDecoder(
      InputFormat<V> partFormat, String formatName, List<Integer> messageIndexes) {
    RecordDecoder<V> decoder = createDecoder(partFormat, formatName, messageIndexes);
    if (isFramed(formatName)) return decoder;
    return (bytes, offset, length) -> {
      try {
        return decoder.decodeRecord(bytes, offset, length);
      } catch (InvalidRecordException failure) {
        throw new InvalidRecordException(
            describeUnexpectedPrefix(String.valueOf(failure.getMessage()), bytes, offset, length));
      }
    };
  }

  private <V> RecordDecoder<V> createDecoder(
      InputFormat<V> partFormat, String formatName, List<Integer> messageIndexes) {
    if (!isFramed(formatName)) return createUnframedDecoder(partFormat, formatName);
    return Framing.rejectSchemaIds(
        switch (formatName) {
          case FRAMED_JSON -> Framing.createJsonDecoder(createUnframedDecoder(partFormat, JSON));
          case FRAMED_PROTOBUF ->
              Framing.createProtobufDecoder(
                  createUnframedDecoder(partFormat, PROTOBUF), messageIndexes);
          default -> Framing.createAvroDecoder(partFormat, Objects.requireNonNull(registry));
        },
        invalidIds);
  }

  private static <V> RecordDecoder<V> createUnframedDecoder(
      InputFormat<V> partFormat, String formatName) {
    if (formatName.equals(JSON)) return new JsonRecordDecoder<>(partFormat);
    return partFormat
        .getProtobufSchema()
        .<RecordDecoder<V>>map(schema -> new ProtobufRecordDecoder<>(partFormat, schema))
        .orElse(partFormat::decodeBinary);
  }

  private Optional<String> findFormatOption(
      String name, List<String> choices, JobArguments arguments) {
    return findSavedOption(name, text -> InputOptions.checkChoice(text, choices), arguments);
  }

  private List<Integer> getMessageIndexes(String name, JobArguments arguments) {
    return findSavedOption(name, InputOptions::parseMessageIndexes, arguments)
        .orElse(Framing.FIRST_MESSAGE_INDEXES);
  }

  /** An option that affects results is saved as the parameter {@code TOPIC.NAME}. */
  private <V> Optional<V> findSavedOption(
      String name, Function<String, V> parser, JobArguments arguments) {
    return options
        .findOption(name, parser)
        .flatMap(_ -> options.findOption(name, text -> text))
        .map(
            text ->
                arguments.getParameter(options.getLocation().name() + "." + name, text, parser));
  }

  private static boolean isFramed(String formatName) {
    return List.of(FRAMED_JSON, FRAMED_PROTOBUF, FRAMED_AVRO).contains(formatName);
  }

  /** The first name is the default. */
  private static List<String> listFormatNames(InputFormat<?> format) {
    List<String> names = new ArrayList<>(format.getBinaryFormatName().stream().toList());
    names.add(JSON);
    if (names.contains(PROTOBUF)) names.add(FRAMED_PROTOBUF);
    names.addAll(List.of(FRAMED_JSON, FRAMED_AVRO));
    return names;
  }
}
