package dev.weir.runtime.protocol;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.ConfigurationException;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.platform.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Encodes the records of one sealed interface as the protocol version, the record's name and JSON.
 */
public final class MessageCodec<T> {
  /** Starts every message. It is a checksum of the names and types in all messages. */
  public static final String VERSION_PREFIX = computeVersion() + " ";

  /** The limit before compression. Only a message that exceeds a frame is compressed. */
  static final int MAX_MESSAGE_BYTES = 2 * Transport.MAX_FRAME_BYTES;

  /** The version of the binary frames between workers, whose layout no record type describes. */
  private static final int EXCHANGE_FRAME_VERSION = 4;

  private static final String COMPRESSED_HEADER = VERSION_PREFIX + "deflate";

  /**
   * A stored document may lack components of later versions, but a message of this build may not.
   */
  private static final ObjectMapper STRICT_MAPPER =
      RecordJson.createMapperBuilder().annotationIntrospector(new RequiredComponents()).build();

  public static final MessageCodec<Command> COMMANDS = new MessageCodec<>(Command.class);
  public static final MessageCodec<Report> REPORTS = new MessageCodec<>(Report.class);

  private final Map<String, Class<? extends T>> typesByHeader = new HashMap<>();

  private MessageCodec(Class<T> baseType) {
    registerTypes(baseType, baseType);
  }

  private static String computeVersion() {
    SortedSet<String> schema = new TreeSet<>();
    describeType(Command.class, schema);
    describeType(Report.class, schema);
    schema.add("exchange frame " + EXCHANGE_FRAME_VERSION);
    return HexFormat.of().toHexDigits(schema.toString().hashCode());
  }

  /** Adds {@code type} and all that it contains to {@code schema}. */
  private static void describeType(Type type, Set<String> schema) {
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) describeType(argument, schema);
    } else if (type instanceof Class<?> plain && schema.add(plain.getName())) {
      if (plain.isEnum()) {
        for (Object constant : plain.getEnumConstants())
          schema.add(plain.getName() + " " + ((Enum<?>) constant).name());
      } else if (plain.isRecord()) {
        for (RecordComponent component : plain.getRecordComponents()) {
          schema.add(
              String.join(
                  " ",
                  plain.getName(),
                  component.getName(),
                  component.getGenericType().getTypeName()));
          describeType(component.getGenericType(), schema);
        }
      } else if (plain.isSealed()) {
        for (Class<?> subtype : plain.getPermittedSubclasses()) describeType(subtype, schema);
      }
    }
  }

  private void registerTypes(Class<T> baseType, Class<?> type) {
    if (type.isRecord()) {
      typesByHeader.put(VERSION_PREFIX + type.getSimpleName(), type.asSubclass(baseType));
    } else {
      for (Class<?> subtype : type.getPermittedSubclasses()) registerTypes(baseType, subtype);
    }
  }

  /** Builds the codec of each message, which would otherwise delay its first use. Blocks. */
  public static void loadCodecs() {
    COMMANDS.typesByHeader.values().forEach(MessageCodec::loadCodec);
    REPORTS.typesByHeader.values().forEach(MessageCodec::loadCodec);
  }

  private static void loadCodec(Class<?> type) {
    RecordJson.loadCodec(type);
    var _ = STRICT_MAPPER.readerFor(type);
  }

  /** Throws {@link MessageTooLargeException} if no frame can hold {@code message}. */
  public byte[] encodeMessage(T message) {
    String type = Objects.requireNonNull(message).getClass().getSimpleName();
    byte[] plain =
        RecordJson.prependHeader(VERSION_PREFIX + type, RecordJson.encodeRecord(message));
    if (plain.length <= Transport.MAX_FRAME_BYTES) return plain;
    if (plain.length <= MAX_MESSAGE_BYTES) {
      byte[] compressed = compressMessage(plain);
      if (compressed.length <= Transport.MAX_FRAME_BYTES) return compressed;
    }
    throw new MessageTooLargeException(type, plain.length);
  }

  /**
   * Throws {@link ConfigurationException} if a peer would refuse a message with {@code part}, which
   * holds values from a job's code. {@code subject} starts the error message.
   */
  public static void checkPart(String subject, Record part) throws IOException {
    try {
      var _ = STRICT_MAPPER.readValue(RecordJson.encodeRecord(part), part.getClass());
    } catch (JsonMappingException exception) {
      throw new ConfigurationException(
          "%s has a null value or an invalid name at %s. Correct the job's code."
              .formatted(
                  subject,
                  exception.getPath().stream()
                      .map(step -> Objects.requireNonNullElse(step.getFieldName(), "*"))
                      .collect(Collectors.joining("."))));
    }
  }

  private static byte[] compressMessage(byte[] plain) {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    frame.writeBytes(RecordJson.prependHeader(COMPRESSED_HEADER, new byte[0]));
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(frame, deflater)) {
      output.write(plain);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return frame.toByteArray();
  }

  private static byte[] decompressMessage(byte[] frame) {
    try (InputStream input =
        new InflaterInputStream(
            new ByteArrayInputStream(frame, COMPRESSED_HEADER.length() + 1, frame.length))) {
      return input.readNBytes(MAX_MESSAGE_BYTES);
    } catch (IOException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  /** Throws {@link IllegalArgumentException} for a malformed frame, or one of another version. */
  public T decodeMessage(byte[] frame) {
    return decodePlainMessage(
        RecordJson.readHeader(frame).equals(COMPRESSED_HEADER) ? decompressMessage(frame) : frame);
  }

  private T decodePlainMessage(byte[] frame) {
    String header = RecordJson.readHeader(frame);
    Class<? extends T> type = typesByHeader.get(header);
    if (type == null) {
      throw new IllegalArgumentException(
          header.startsWith(VERSION_PREFIX)
              ? "Unknown message type"
              : "The peer runs another build of Weir: its protocol version is %s, expected %s. Run the same build in all processes."
                  .formatted(header.replaceAll("(?s)[^0-9a-f].*", ""), VERSION_PREFIX.strip()));
    }
    try {
      int offset = Math.min(header.length() + 1, frame.length);
      T message = STRICT_MAPPER.readValue(frame, offset, frame.length - offset, type);
      if (message == null) throw new IllegalArgumentException("The message is null");
      return message;
    } catch (IOException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }
}
