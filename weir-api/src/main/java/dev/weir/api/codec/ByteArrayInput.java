package dev.weir.api.codec;

import static dev.weir.api.internal.SignedVarints.VALUE_BITS;

/** A reusable {@link BinaryInput} over an array. */
public final class ByteArrayInput implements BinaryInput {
  private byte[] bytes;
  private int position;

  public ByteArrayInput(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Continues at {@code newPosition} of {@code newBytes}. */
  public void resetTo(byte[] newBytes, int newPosition) {
    bytes = newBytes;
    position = newPosition;
  }

  public int getPosition() {
    return position;
  }

  public void setPosition(int newPosition) {
    position = newPosition;
  }

  @Override
  public byte readByte() {
    return bytes[position++];
  }

  @Override
  public int readInt() {
    int value = LittleEndian.getInt(bytes, position);
    position += Integer.BYTES;
    return value;
  }

  @Override
  public long readLong() {
    long value = LittleEndian.getLong(bytes, position);
    position += Long.BYTES;
    return value;
  }

  /** Reads up to 8 bytes as one word, because a branch on their count is unpredictable. */
  @Override
  public long readSignedVarLong() {
    if (position > bytes.length - Long.BYTES) return BinaryInput.super.readSignedVarLong();
    long word = LittleEndian.getLong(bytes, position);
    long endFlags = ~word & ~VALUE_BITS;
    if (endFlags == 0) return BinaryInput.super.readSignedVarLong();
    position += (Long.numberOfTrailingZeros(endFlags) + 1) / Byte.SIZE;
    long encoded = Long.compress(word & (endFlags ^ (endFlags - 1)), VALUE_BITS);
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  @Override
  public void readBytes(byte[] target, int offset, int length) {
    System.arraycopy(bytes, position, target, offset, length);
    position += length;
  }

  @Override
  public String readString() {
    int length = Math.toIntExact(readVarLong());
    String text = Utf8.decodeString(bytes, position, length);
    position += length;
    return text;
  }
}
