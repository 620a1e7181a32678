package dev.weir.state.memory;

import dev.weir.api.state.EncodedValue;
import java.util.Objects;

/** A reusable view of a range of native memory. A function cannot reach outside the range. */
public final class NativeValue implements EncodedValue {
  private long address;
  private int length;

  public void resetTo(long newAddress, int newLength) {
    address = newAddress;
    length = newLength;
  }

  /** Makes every access fail, because the range may move or be freed. */
  public void invalidateRange() {
    length = 0;
  }

  private long getAddress(int offset, int byteCount) {
    return address + Objects.checkIndex(offset, length - byteCount + 1);
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public int getInt(int offset) {
    return NativeMemory.getInt(getAddress(offset, Integer.BYTES));
  }

  @Override
  public long getLong(int offset) {
    return NativeMemory.getLong(getAddress(offset, Long.BYTES));
  }

  @Override
  public void putInt(int offset, int value) {
    NativeMemory.putInt(getAddress(offset, Integer.BYTES), value);
  }

  @Override
  public void putLong(int offset, long value) {
    NativeMemory.putLong(getAddress(offset, Long.BYTES), value);
  }
}
