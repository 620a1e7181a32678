package dev.weir.api.codec;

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
