package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Packs the column names of a CSV file into one small array. */
final class CompressedNames {
  /** UTF-8 never contains this byte. */
  private static final byte TERMINATOR = (byte) 0xff;

  private final byte[] compressedBytes;

  CompressedNames(List<String> names) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (String name : names) {
      output.writeBytes(name.getBytes(UTF_8));
      output.write(TERMINATOR);
    }
    compressedBytes =
        readAllBytes(new DeflaterInputStream(new ByteArrayInputStream(output.toByteArray())));
  }

  int getByteCount() {
    return compressedBytes.length;
  }

  List<String> decompressNames() {
    byte[] bytes = readAllBytes(new InflaterInputStream(new ByteArrayInputStream(compressedBytes)));
    List<String> names = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] != TERMINATOR) continue;
      names.add(new String(bytes, startIndex, index - startIndex, UTF_8));
      startIndex = index + 1;
    }
    return names;
  }

  private static byte[] readAllBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
