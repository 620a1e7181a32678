package dev.weir.api.codec;

import dev.weir.api.internal.SignedVarints;
import java.util.Arrays;
import java.util.Objects;

/** A {@link BinaryOutput} over an array that grows as needed. */
public final class ByteArrayOutput implements BinaryOutput {
  /** Above this length, an intermediate array costs less than a loop over the characters. */
  private static final int MAX_SHORT_STRING_LENGTH = 48;

  private byte[] bytes;
  private int length;

  public ByteArrayOutput(int initialCapacity) {
    this(new byte[initialCapacity]);
  }

  /** Creates an empty output that overwrites {@code initialArray}. */
  public ByteArrayOutput(byte[] initialArray) {
    bytes = initialArray;
  }

  @Override
  public void writeByte(int value) {
    int offset = reserveBytes(1);
    bytes[offset] = (byte) value;
  }

  @Override
  public void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    LittleEndian.putInt(bytes, offset, value);
  }

  @Override
  public void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LittleEndian.putLong(bytes, offset, value);
  }

  @Override
  public void writeSignedVarLong(long value) {
    if (length > bytes.length - SignedVarints.MAX_BYTES)
      BinaryOutput.super.writeSignedVarLong(value);
    else length = SignedVarints.putValue(bytes, length, value);
  }

  @Override
  public void writeBytes(byte[] source, int sourceOffset, int count) {
    int offset = reserveBytes(count);
    System.arraycopy(source, sourceOffset, bytes, offset, count);
  }

  @Override
  public void writeString(String value) {
    if (value.length() > MAX_SHORT_STRING_LENGTH || !tryWriteAscii(value))
      BinaryOutput.super.writeString(value);
  }

  private boolean tryWriteAscii(String value) {
    int offset = reserveBytes(1 + value.length());
    byte[] target = bytes;
    target[offset] = (byte) value.length();
    int allBits = 0;
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      target[offset + 1 + index] = (byte) character;
      allBits |= character;
    }
    if (allBits <= Byte.MAX_VALUE) return true;
    length = offset;
    return false;
  }

  /** Extends the length by {@code count} bytes of unspecified content and returns their offset. */
  public int reserveBytes(int count) {
    int offset = length;
    if (count > bytes.length - offset) growArray(count);
    length = offset + count;
    return offset;
  }

  private void growArray(int count) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Discards the bytes from {@code newLength} on. */
  public void truncateTo(int newLength) {
    length = Objects.checkIndex(newLength, length + 1);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }
}
