package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.source.KafkaMessage.PartDecoder;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import dev.weir.connectors.registry.FramedDecoder;
import dev.weir.connectors.registry.SchemaId;
import dev.weir.connectors.registry.SchemaRegistry;
import dev.weir.connectors.registry.TypeOptions;
import dev.weir.connectors.text.JsonRecordDecoder;
import dev.weir.connectors.text.RecordDecoder;
import java.io.IOException;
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

  /** Which framed values, or keys, are of the job's type, and the registry of their subject. */
  private record MessageType(
      List<Integer> indexes, TypeOptions options, @Nullable SchemaRegistry registry) {}

  private final InputFormat<T> format;
  private final InputOptions options;
  private final String valueFormatName;
  private final String keyFormatName;
  private final MessageType valueType;
  private final MessageType keyType;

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
    valueType = getMessageType("", "-value", config, arguments);
    keyType = getMessageType("key-", "-key", config, arguments);
    if (valueType.registry() == null && needsRegistry())
      throw options.createError("registry", "it is missing, and " + FRAMED_AVRO + " needs it");
  }

  /** Adds to {@code detail} that the data has the registry's prefix, if it has. */
  static String describeUnexpectedPrefix(String detail, byte[] bytes, int offset, int length) {
    int schemaId = SchemaId.findPrefixNumber(bytes, offset, length);
    if (schemaId == 0) return detail;
    return ("%s; the data seems to start with the Confluent Schema Registry prefix (schema id %d),"
            + " which only the formats %s, %s and %s read")
        .formatted(detail, schemaId, FRAMED_PROTOBUF, FRAMED_JSON, FRAMED_AVRO);
  }

  void checkRegistryReachable() throws IOException {
    if (needsRegistry()) Objects.requireNonNull(valueType.registry()).checkReachable();
  }

  private boolean needsRegistry() {
    return valueFormatName.equals(FRAMED_AVRO) || keyFormatName.equals(FRAMED_AVRO);
  }

  /** Creates the decoders of one reader. */
  RecordGroup<T> createGroup() {
    if (format instanceof MessageFormat<?, T> messageFormat)
      return createMessageGroup(messageFormat);
    // A schema id may be in a header.
    if (isFramed(valueFormatName))
      return createMessageGroup(new MessageFormat<>(format, Message::getValue));
    return valueFormatName.equals(JSON) || format.getProtobufSchema().isPresent()
        ? RecordGroup.forDecoder(createUnframedDecoder(format, valueFormatName))
        : RecordGroup.forBinary(format);
  }

  private <V> RecordGroup<T> createMessageGroup(MessageFormat<V, T> messageFormat) {
    PartDecoder<V> valueDecoder =
        createPartDecoder(messageFormat.valueFormat(), valueFormatName, valueType);
    Map<InputFormat<?>, PartDecoder<?>> keyDecoders = new HashMap<>();
    return RecordGroup.forMessages(
        (bytes, offset, length, timestamp, _) -> {
          if (keyDecoders.size() > MAX_KEY_DECODER_COUNT) keyDecoders.clear();
          return new KafkaMessage<>(
                  bytes,
                  offset,
                  length,
                  timestamp,
                  valueDecoder,
                  keyFormat -> keyDecoders.computeIfAbsent(keyFormat, this::createKeyDecoder))
              .applyMapper(messageFormat.mapper());
        });
  }

  private PartDecoder<?> createKeyDecoder(InputFormat<?> keyFormat) {
    List<String> names = listFormatNames(keyFormat);
    if (names.contains(keyFormatName)) return createPartDecoder(keyFormat, keyFormatName, keyType);
    throw options.createError(
        "key-format",
        "the job cannot read a key as %s; expected %s"
            .formatted(keyFormatName, String.join(" or ", names)));
  }

  /** Returns the decoder of a message's key or value, whose failure names an unexpected prefix. */
  private static <V> PartDecoder<V> createPartDecoder(
      InputFormat<V> partFormat, String formatName, MessageType type) {
    if (isFramed(formatName))
      return createFramedDecoder(partFormat, formatName, type)::decodeRecord;
    RecordDecoder<V> decoder = createUnframedDecoder(partFormat, formatName);
    return (_, bytes, offset, length) -> {
      try {
        return decoder.decodeRecord(bytes, offset, length);
      } catch (InvalidRecordException failure) {
        throw new InvalidRecordException(
            describeUnexpectedPrefix(String.valueOf(failure.getMessage()), bytes, offset, length));
      }
    };
  }

  private static <V> FramedDecoder<V> createFramedDecoder(
      InputFormat<V> partFormat, String formatName, MessageType type) {
    if (formatName.equals(FRAMED_AVRO))
      return FramedDecoder.forAvro(
          partFormat, Objects.requireNonNull(type.registry()), type.options());
    boolean isJson = formatName.equals(FRAMED_JSON);
    return FramedDecoder.forListedIds(
        partFormat,
        selected -> createUnframedDecoder(selected, isJson ? JSON : PROTOBUF),
        type.options(),
        isJson ? null : type.indexes());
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

  /**
   * Only the message index is saved, because a halted job must accept the others when it resumes.
   */
  private MessageType getMessageType(
      String optionPrefix, String subjectSuffix, KafkaClientConfig config, JobArguments arguments) {
    TypeOptions typeOptions =
        new TypeOptions(
            optionPrefix,
            options
                .findOption(optionPrefix + "schema-ids", InputOptions::parseRecordNames)
                .orElse(Map.of()),
            options
                .findOption(
                    optionPrefix + "record-selection",
                    text -> InputOptions.checkChoice(text, List.of("name", "fields")))
                .map(text -> text.equals("name") ? TypeOptions.Rule.NAME : TypeOptions.Rule.FIELDS)
                .orElse(TypeOptions.Rule.DEFAULT),
            options.findOption("invalid-schema-ids", InputOptions::parseSchemaIds).orElse(Set.of()),
            options.findOption("invalid-avro-records", InputOptions::parseNames).orElse(Set.of()),
            options.findOption("avro-units", InputOptions::parseUnits).orElse(Map.of()));
    String subject =
        options
            .findOption(optionPrefix + "subject", text -> text)
            .orElse(options.getLocation().name() + subjectSuffix);
    return new MessageType(
        findSavedOption(
                optionPrefix + "message-index", InputOptions::parseMessageIndexes, arguments)
            .orElse(FramedDecoder.FIRST_MESSAGE_INDEXES),
        typeOptions,
        options
            .findOption("registry", InputOptions::parseRegistryUrl)
            .map(
                url ->
                    new SchemaRegistry(
                        url,
                        subject,
                        () -> config.createClient(options.getLocation(), properties -> properties)))
            .orElse(null));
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
