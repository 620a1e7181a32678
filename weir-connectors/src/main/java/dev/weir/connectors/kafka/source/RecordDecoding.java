package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.MessageFormat;
import dev.weir.connectors.avro.AvroSelection;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.protobuf.ProtobufRecordDecoder;
import dev.weir.connectors.registry.Framing;
import dev.weir.connectors.registry.SchemaRegistry;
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

  /**
   * Which framed values, or keys, are of the job's type.
   *
   * @param recordNamesById the value of the option {@code idOptionName}, which is empty if that is
   *     absent
   */
  private record MessageType(
      List<Integer> indexes,
      Map<Integer, String> recordNamesById,
      String idOptionName,
      AvroSelection selection) {}

  private final InputFormat<T> format;
  private final InputOptions options;
  private final String valueFormatName;
  private final String keyFormatName;
  private final MessageType valueType;
  private final MessageType keyType;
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
    valueType = getMessageType("message-index", "schema-ids", "record-selection", arguments);
    keyType =
        getMessageType("key-message-index", "key-schema-ids", "key-record-selection", arguments);
    invalidIds = getSchemaIds("invalid-schema-ids");
    registry =
        options
            .findOption("registry", InputOptions::parseRegistryUrl)
            .map(
                url ->
                    new SchemaRegistry(
                        url,
                        () -> config.createClient(options.getLocation(), properties -> properties)))
            .orElse(null);
    if (registry == null && needsRegistry())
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

  Optional<String> findRegistryOutage(int schemaId) {
    return registry == null ? Optional.empty() : registry.findOutage(schemaId);
  }

  void checkRegistryReachable() throws IOException {
    if (needsRegistry()) Objects.requireNonNull(registry).checkReachable();
  }

  private boolean needsRegistry() {
    return valueFormatName.equals(FRAMED_AVRO) || keyFormatName.equals(FRAMED_AVRO);
  }

  /** Creates the decoders of one reader. */
  RecordGroup<T> createGroup() {
    if (format instanceof MessageFormat<?, T> messageFormat)
      return RecordGroup.forMessages(createMessageDecoder(messageFormat));
    if (isFramed(valueFormatName))
      return RecordGroup.forFramedValues(createDecoder(format, valueFormatName, valueType));
    return valueFormatName.equals(JSON) || format.getProtobufSchema().isPresent()
        ? RecordGroup.forDecoder(createDecoder(format, valueFormatName, valueType))
        : RecordGroup.forBinary(format);
  }

  private <V> RecordDecoder<T> createMessageDecoder(MessageFormat<V, T> messageFormat) {
    RecordDecoder<V> valueDecoder =
        createPartDecoder(messageFormat.valueFormat(), valueFormatName, valueType);
    Map<InputFormat<?>, RecordDecoder<?>> keyDecoders = new HashMap<>();
    return (bytes, offset, length) -> {
      if (keyDecoders.size() > MAX_KEY_DECODER_COUNT) keyDecoders.clear();
      return new KafkaMessage<>(
              bytes,
              offset,
              length,
              valueDecoder,
              keyFormat -> keyDecoders.computeIfAbsent(keyFormat, this::createKeyDecoder))
          .applyMapper(messageFormat.mapper());
    };
  }

  private RecordDecoder<?> createKeyDecoder(InputFormat<?> keyFormat) {
    List<String> names = listFormatNames(keyFormat);
    if (names.contains(keyFormatName)) return createPartDecoder(keyFormat, keyFormatName, keyType);
    throw options.createError(
        "key-format",
        "the job cannot read a key as %s; expected %s"
            .formatted(keyFormatName, String.join(" or ", names)));
  }

  /** Returns the decoder of a message's key or value, whose failure names an unexpected prefix. */
  private <V> RecordDecoder<V> createPartDecoder(
      InputFormat<V> partFormat, String formatName, MessageType type) {
    RecordDecoder<V> decoder = createDecoder(partFormat, formatName, type);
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
      InputFormat<V> partFormat, String formatName, MessageType type) {
    if (!isFramed(formatName)) return createUnframedDecoder(partFormat, formatName);
    RecordDecoder<V> decoder =
        formatName.equals(FRAMED_AVRO)
            ? Framing.createAvroDecoder(
                partFormat,
                Objects.requireNonNull(registry),
                type.recordNamesById(),
                invalidIds,
                type.idOptionName(),
                type.selection())
            : Framing.requireSchemaIds(
                partFormat,
                selected ->
                    formatName.equals(FRAMED_JSON)
                        ? Framing.createJsonDecoder(createUnframedDecoder(selected, JSON))
                        : Framing.createProtobufDecoder(
                            createUnframedDecoder(selected, PROTOBUF), type.indexes()),
                type.recordNamesById(),
                type.idOptionName(),
                type.selection());
    return Framing.rejectSchemaIds(decoder, invalidIds);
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

  private MessageType getMessageType(
      String indexOptionName,
      String idOptionName,
      String selectionOptionName,
      JobArguments arguments) {
    Map<Integer, String> recordNamesById =
        options.findOption(idOptionName, InputOptions::parseRecordNames).orElse(Map.of());
    return new MessageType(
        findSavedOption(indexOptionName, InputOptions::parseMessageIndexes, arguments)
            .orElse(Framing.FIRST_MESSAGE_INDEXES),
        recordNamesById,
        idOptionName,
        getAvroSelection(selectionOptionName));
  }

  /** The option is not saved, because a halted job must accept it when it is resumed. */
  private AvroSelection getAvroSelection(String optionName) {
    return new AvroSelection(
        options
            .findOption(
                optionName, text -> InputOptions.checkChoice(text, List.of("name", "fields")))
            .map(text -> text.equals("name") ? AvroSelection.Rule.NAME : AvroSelection.Rule.FIELDS)
            .orElse(AvroSelection.DEFAULT.rule()),
        optionName);
  }

  private Set<Integer> getSchemaIds(String optionName) {
    return options.findOption(optionName, InputOptions::parseSchemaIds).orElse(Set.of());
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
