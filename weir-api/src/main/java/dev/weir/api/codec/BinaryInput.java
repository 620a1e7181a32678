package dev.weir.api.codec;

/** Reads what a {@link BinaryOutput} wrote. */
public interface BinaryInput {
  byte readByte();

  int readInt();

  long readLong();

  void readBytes(byte[] target, int offset, int length);

  default long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) return value;
    }
  }

  default long readSignedVarLong() {
    long encoded = readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  default byte[] readByteArray() {
    byte[] bytes = new byte[Math.toIntExact(readVarLong())];
    readBytes(bytes, 0, bytes.length);
    return bytes;
  }

  default String readString() {
    return Utf8.decodeString(readByteArray());
  }
}
