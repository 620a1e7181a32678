package dev.weir.state.table;

import dev.weir.state.storage.CorruptObjectException;
import java.util.zip.CRC32C;

/** Integrity checks of stored objects. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  public static void checkChecksum(String name, byte[] bytes, int offset, int length, int expected)
      throws CorruptObjectException {
    compareChecksums(name, length, computeChecksum(bytes, offset, length), expected);
  }

  static void compareChecksums(String name, int length, int actual, int expected)
      throws CorruptObjectException {
    if (actual != expected) {
      throw new CorruptObjectException(
          name, "CRC32C of %d bytes is %08x, expected %08x".formatted(length, actual, expected));
    }
  }

  public static void checkVersion(String name, int version, int expected)
      throws CorruptObjectException {
    if (version != expected) {
      throw new CorruptObjectException(
          name, "format version is %d, expected %d".formatted(version, expected));
    }
  }
}
