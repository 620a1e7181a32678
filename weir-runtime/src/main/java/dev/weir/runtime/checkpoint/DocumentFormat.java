package dev.weir.runtime.checkpoint;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;

/** A stored JSON document. Its first line is {@code weir-KIND VERSION CRC32C}. */
public record DocumentFormat<T>(String kind, int version, Class<T> type) {
  public byte[] encodeDocument(T document) {
    byte[] json = RecordJson.encodeRecord(Objects.requireNonNull(document));
    return RecordJson.prependHeader(formatHeader(json, 0), json);
  }

  public T decodeDocument(String name, byte[] bytes) throws CorruptObjectException {
    String header = RecordJson.readHeader(bytes);
    String expectedHeader = formatHeader(bytes, Math.min(bytes.length, header.length() + 1));
    if (!header.equals(expectedHeader)) {
      boolean hasOtherVersion =
          header.matches("weir-" + kind + " \\d+ .*")
              && !header.startsWith("weir-" + kind + " " + version + " ");
      throw new CorruptObjectException(
          name,
          hasOtherVersion
              ? "its header is \"%s\", and this release reads only version %d"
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

  private String formatHeader(byte[] bytes, int jsonOffset) {
    int checksum = Checksums.computeChecksum(bytes, jsonOffset, bytes.length - jsonOffset);
    return "weir-" + kind + " " + version + " " + HexFormat.of().toHexDigits(checksum);
  }
}
