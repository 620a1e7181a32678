package dev.weir.state.memory;

import dev.weir.api.codec.BinaryInput;

/** A reusable input over a range of native memory. A codec cannot read outside the range. */
public final class NativeInput implements BinaryInput {
  private long position;
  private long end;

  public void resetTo(long address, int length) {
    position = address;
    end = address + length;
  }

  private long consumeBytes(int count) {
    long address = position;
    if (count > end - address || count < 0) {
      throw new IndexOutOfBoundsException(
          "A codec read %d bytes of a state value that has %d left"
              .formatted(count, end - address));
    }
    position = address + count;
    return address;
  }

  @Override
  public byte readByte() {
    return NativeMemory.getByte(consumeBytes(1));
  }

  @Override
  public int readInt() {
    return NativeMemory.getInt(consumeBytes(Integer.BYTES));
  }

  @Override
  public long readLong() {
    return NativeMemory.getLong(consumeBytes(Long.BYTES));
  }

  @Override
  public void readBytes(byte[] target, int offset, int length) {
    NativeMemory.readBytes(consumeBytes(length), target, offset, length);
  }
}
