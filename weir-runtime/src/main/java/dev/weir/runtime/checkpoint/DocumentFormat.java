package dev.weir.runtime.checkpoint;

import dev.weir.runtime.migration.Migration;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A stored JSON document. Its first line is {@code weir-KIND VERSION CRC32C}.
 *
 * @param maxPlainBytes the size above which the JSON is stored in the gzip format
 * @param migration converts a document of an earlier version before it is decoded
 */
public record DocumentFormat<T>(
    String kind, int version, Class<T> type, int maxPlainBytes, Migration migration) {
  public DocumentFormat(String kind, int version, Class<T> type, int maxPlainBytes) {
    this(kind, version, type, maxPlainBytes, Migration.NONE);
  }

  /** Creates a format that is never compressed. */
  public DocumentFormat(String kind, int version, Class<T> type) {
    this(kind, version, type, Integer.MAX_VALUE);
  }

  public byte[] encodeDocument(T document) {
    byte[] json = RecordJson.encodeRecord(Objects.requireNonNull(document));
    byte[] body = json.length > maxPlainBytes ? compressJson(json) : json;
    return RecordJson.prependHeader(formatHeader(version, body, 0), body);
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
      boolean isPlain = jsonOffset == bytes.length || bytes[jsonOffset] == '{';
      byte[] plainBytes =
          isPlain ? bytes : RecordJson.prependHeader(header, decompressJson(bytes, jsonOffset));
      return storedVersion.orElseThrow() == version
          ? RecordJson.decodeRecord(plainBytes, header, type)
          : RecordJson.decodeRecord(
              plainBytes,
              header,
              type,
              json -> migration.migrateDocument(json, storedVersion.orElseThrow()));
    } catch (IOException exception) {
      throw new CorruptObjectException(name, exception.toString());
    }
  }

  public T readDocument(ObjectStore objects, String name) throws IOException {
    return decodeDocument(name, objects.getObject(name));
  }

  private static byte[] compressJson(byte[] json) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new FastGzipOutput(compressed)) {
      output.write(json);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return compressed.toByteArray();
  }

  private static byte[] decompressJson(byte[] bytes, int offset) throws IOException {
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(bytes, offset, bytes.length - offset))) {
      return input.readAllBytes();
    }
  }

  private static final class FastGzipOutput extends GZIPOutputStream {
    FastGzipOutput(OutputStream output) throws IOException {
      super(output);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private String formatHeader(int headerVersion, byte[] bytes, int jsonOffset) {
    int checksum = Checksums.computeChecksum(bytes, jsonOffset, bytes.length - jsonOffset);
    return "weir-" + kind + " " + headerVersion + " " + HexFormat.of().toHexDigits(checksum);
  }
}
