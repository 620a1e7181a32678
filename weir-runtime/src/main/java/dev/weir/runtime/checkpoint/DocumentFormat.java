package dev.weir.runtime.checkpoint;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A stored JSON document. Its first line is {@code weir-KIND VERSION CRC32C}. A new version only
 * adds components; in older documents they are 0 or null.
 */
public record DocumentFormat<T>(String kind, int version, Class<T> type) {
  public byte[] encodeDocument(T document) {
    byte[] json = RecordJson.encodeRecord(Objects.requireNonNull(document));
    return RecordJson.prependHeader(formatHeader(version, json, 0), json);
  }

  public T decodeDocument(String name, byte[] bytes) throws CorruptObjectException {
    String header = RecordJson.readHeader(bytes);
    int jsonOffset = Math.min(bytes.length, header.length() + 1);
    OptionalInt storedVersion =
        IntStream.rangeClosed(1, version)
            .filter(known -> header.startsWith("weir-" + kind + " " + known + " "))
            .findFirst();
    if (!header.equals(formatHeader(storedVersion.orElse(version), bytes, jsonOffset))) {
      boolean hasOtherVersion =
          header.matches("weir-" + kind + " \\d+ .*") && storedVersion.isEmpty();
      throw new CorruptObjectException(
          name,
          hasOtherVersion
              ? "its header is \"%s\", and this release reads only version %d and older"
                  .formatted(header, version)
              : "its checksum does not match");
    }
    try {
      return RecordJson.decodeRecord(bytes, header, type);
    } catch (IOException exception) {
      throw new CorruptObjectException(name, exception.toString());
    }
  }

  public T readDocument(ObjectStore objects, String name) throws IOException {
    return decodeDocument(name, objects.getObject(name));
  }

  private String formatHeader(int headerVersion, byte[] bytes, int jsonOffset) {
    int checksum = Checksums.computeChecksum(bytes, jsonOffset, bytes.length - jsonOffset);
    return "weir-" + kind + " " + headerVersion + " " + HexFormat.of().toHexDigits(checksum);
  }
}
