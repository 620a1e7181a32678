package dev.weir.runtime.protocol;

import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes the records of one sealed interface as the protocol version, the record's name and JSON.
 */
public final class MessageCodec<T> {
  public static final MessageCodec<Command> COMMANDS = new MessageCodec<>(Command.class);
  public static final MessageCodec<Report> REPORTS = new MessageCodec<>(Report.class);

  /** Starts every message. It changes whenever a message does. */
  public static final String VERSION_PREFIX = "3 ";

  private final Map<String, Class<? extends T>> typesByHeader = new HashMap<>();

  private MessageCodec(Class<T> baseType) {
    registerTypes(baseType, baseType);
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
    COMMANDS.typesByHeader.values().forEach(RecordJson::loadCodec);
    REPORTS.typesByHeader.values().forEach(RecordJson::loadCodec);
  }

  public byte[] encodeMessage(T message) {
    return RecordJson.prependHeader(
        VERSION_PREFIX + Objects.requireNonNull(message).getClass().getSimpleName(),
        RecordJson.encodeRecord(message));
  }

  /** Throws an unchecked exception for a malformed frame, which closes its connection. */
  public T decodeMessage(byte[] frame) {
    String header = RecordJson.readHeader(frame);
    Class<? extends T> type = typesByHeader.get(header);
    if (type == null)
      throw new IllegalArgumentException("Unknown message type or protocol version");
    try {
      return Objects.requireNonNull(RecordJson.decodeRecord(frame, header, type));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
