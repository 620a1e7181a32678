package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.state.KeyGroups;
import dev.weir.state.table.TemporaryFile.AccessException;
import java.util.Arrays;

/** Reads a map bucket. An entry is key length, key, value length and value; lengths are varints. */
public final class BucketCursor {
  private final byte[] bytes;
  private final ByteArrayInput input;
  private int entryStart;
  private int keyStart;
  private int keyEnd;
  private int valueStart;
  private int entryEnd;

  public BucketCursor(byte[] bytes) {
    this.bytes = bytes;
    input = new ByteArrayInput(bytes);
  }

  /** Returns the bucket of the map key with {@code hash}. */
  public static int getBucketIndex(long hash, int bucketCount) {
    int index = (int) hash & (Integer.highestOneBit(bucketCount) * 2 - 1);
    return index < bucketCount ? index : getParentIndex(index);
  }

  /** Returns the bucket from which bucket {@code index} is split. */
  static int getParentIndex(int index) {
    return index - Integer.highestOneBit(index);
  }

  static int countEntries(byte[] bucket) {
    int count = 0;
    for (BucketCursor cursor = new BucketCursor(bucket); cursor.advanceEntry(); ) count++;
    return count;
  }

  static void writeEntry(ByteArrayOutput key, ByteArrayOutput value, ByteArrayOutput target) {
    target.writeVarLong(key.getLength());
    target.writeBytes(key.getArray(), 0, key.getLength());
    target.writeVarLong(value.getLength());
    target.writeBytes(value.getArray(), 0, value.getLength());
  }

  public boolean advanceEntry() {
    entryStart = entryEnd;
    if (entryStart == bytes.length) return false;
    input.setPosition(entryStart);
    int keyLength = (int) input.readVarLong();
    keyStart = input.getPosition();
    keyEnd = keyStart + keyLength;
    input.setPosition(keyEnd);
    int valueLength = (int) input.readVarLong();
    valueStart = input.getPosition();
    entryEnd = valueStart + valueLength;
    return true;
  }

  /** Advances to the entry of {@code key}, or to the end of the bucket. */
  public boolean findEntry(ByteArrayOutput key) {
    while (advanceEntry()) {
      if (Arrays.equals(bytes, keyStart, keyEnd, key.getArray(), 0, key.getLength())) return true;
    }
    return false;
  }

  long hashKey() {
    return KeyGroups.hashKey(bytes, keyStart, keyEnd - keyStart);
  }

  <K> K decodeKey(Codec<K> codec) {
    input.setPosition(keyStart);
    return codec.readValue(input);
  }

  <V> V decodeValue(Codec<V> codec) {
    input.setPosition(valueStart);
    return codec.readValue(input);
  }

  void addValueTo(ElementSorter sorter, long index) throws AccessException {
    sorter.addElement(index, bytes, valueStart, entryEnd - valueStart);
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(bytes, keyStart, keyEnd);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(bytes, valueStart, entryEnd);
  }

  void copyEntry(ByteArrayOutput target) {
    target.writeBytes(bytes, entryStart, entryEnd - entryStart);
  }

  void copyOtherEntries(ByteArrayOutput target) {
    target.writeBytes(bytes, 0, entryStart);
    target.writeBytes(bytes, entryEnd, bytes.length - entryEnd);
  }
}
