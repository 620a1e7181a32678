package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import java.util.Arrays;

/**
 * A reusable key of a row or table entry. Keys are ordered as unsigned bytes, and numbers in them
 * are big-endian. The layouts are part of the stored format:
 *
 * <pre>
 * record key of 8 bytes:  hash                       (the hash is a bijection)
 * other record key:       hash, 1, bytes
 * map bucket:             hash, 2, state id, bucket index, the record key's bytes after its hash
 * timer, time map entry:  time with the sign bit inverted, record key
 * </pre>
 */
public final class EntryKey {
  private static final byte RECORD_KEY_TAG = 1;
  private static final byte BUCKET_TAG = 2;
  private static final int TAGGED_HASH_BYTES = Long.BYTES + 1;

  private byte[] bytes = new byte[32];
  private int length;

  /** The result of {@link #computeHash} if it is known, and otherwise 0. */
  private long knownHash;

  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Sets the length, keeps the leading bytes, and returns the backing array, with a spare word. */
  public byte[] resizeTo(int newLength) {
    if (newLength + Long.BYTES > bytes.length) bytes = Arrays.copyOf(bytes, newLength * 2);
    length = newLength;
    knownHash = 0;
    return bytes;
  }

  public void setBytes(byte[] source, int offset, int count) {
    copyBytes(source, offset, resizeTo(count), 0, count);
  }

  /** Like {@link #setBytes}, for a key whose {@link #computeHash} is {@code hash}. */
  public void setHashedBytes(byte[] source, int offset, int count, long hash) {
    setBytes(source, offset, count);
    knownHash = hash;
  }

  /**
   * Copies an 8-byte key, also with its time, as words. The CPU cannot forward the masked store of
   * an array copy to the loads that follow, which would then wait for all earlier stores.
   */
  private static void copyBytes(
      byte[] source, int offset, byte[] target, int targetOffset, int count) {
    if (count == Long.BYTES) {
      LittleEndian.putLong(target, targetOffset, LittleEndian.getLong(source, offset));
    } else if (count == 2 * Long.BYTES) {
      LittleEndian.putLong(target, targetOffset, LittleEndian.getLong(source, offset));
      LittleEndian.putLong(
          target, targetOffset + Long.BYTES, LittleEndian.getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, targetOffset, count);
    }
  }

  public void copyFrom(EntryKey other) {
    setBytes(other.bytes, 0, other.length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Becomes the 8-byte record key whose hash is {@code keyHash}. */
  public void setLongKeyHash(long keyHash) {
    putBigEndianLong(keyHash);
    length = Long.BYTES;
  }

  public void setRecordKey(byte[] source, int offset, int count) {
    setLongKeyHash(KeyGroups.hashKey(source, offset, count));
    if (count == Long.BYTES) return;
    resizeTo(TAGGED_HASH_BYTES + count)[Long.BYTES] = RECORD_KEY_TAG;
    System.arraycopy(source, offset, bytes, TAGGED_HASH_BYTES, count);
  }

  /** Appends the record key of a key that does not have 8 bytes. */
  public static void appendRecordKey(byte[] source, int offset, int count, ByteArrayOutput output) {
    output.writeLong(Long.reverseBytes(KeyGroups.hashKey(source, offset, count)));
    output.writeByte(RECORD_KEY_TAG);
    output.writeBytes(source, offset, count);
  }

  public void setBucketKey(EntryKey recordKey, int stateId, int bucketIndex) {
    int restOffset = TAGGED_HASH_BYTES + 2 * Integer.BYTES;
    int restLength = recordKey.length - Long.BYTES;
    resizeTo(restOffset + restLength)[Long.BYTES] = BUCKET_TAG;
    putBigEndianLong(recordKey.getLong(0));
    LittleEndian.putInt(bytes, TAGGED_HASH_BYTES, Integer.reverseBytes(stateId));
    LittleEndian.putInt(bytes, restOffset - Integer.BYTES, Integer.reverseBytes(bucketIndex));
    System.arraycopy(recordKey.bytes, Long.BYTES, bytes, restOffset, restLength);
  }

  /** Becomes the record key that {@link #setBucketKey} was given. */
  public void setRecordKeyOfBucket(EntryKey bucketKey) {
    int restOffset = TAGGED_HASH_BYTES + 2 * Integer.BYTES;
    int restLength = bucketKey.length - restOffset;
    resizeTo(Long.BYTES + restLength);
    putBigEndianLong(bucketKey.getLong(0));
    System.arraycopy(bucketKey.bytes, restOffset, bytes, Long.BYTES, restLength);
  }

  public void setTimeKey(long time, EntryKey recordKey) {
    resizeTo(Long.BYTES + recordKey.length);
    putBigEndianLong(time ^ Long.MIN_VALUE);
    copyBytes(recordKey.bytes, 0, bytes, Long.BYTES, recordKey.length);
  }

  /** Becomes the record key that {@link #setTimeKey} was given. */
  public void setRecordKeyOfTime(EntryKey timeKey) {
    setBytes(timeKey.bytes, Long.BYTES, timeKey.length - Long.BYTES);
  }

  private void putBigEndianLong(long value) {
    LittleEndian.putLong(bytes, 0, Long.reverseBytes(value));
  }

  public long getLong(int offset) {
    return Long.reverseBytes(LittleEndian.getLong(bytes, offset));
  }

  public long getTime() {
    return decodeTime(LittleEndian.getLong(bytes, 0));
  }

  /** Returns the time of a time key whose first 8 bytes were read as a little-endian number. */
  public static long decodeTime(long leadingBytes) {
    return Long.reverseBytes(leadingBytes) ^ Long.MIN_VALUE;
  }

  public boolean isBucketKey() {
    return length > Long.BYTES && bytes[Long.BYTES] == BUCKET_TAG;
  }

  public int getBucketStateId() {
    return Integer.reverseBytes(LittleEndian.getInt(bytes, TAGGED_HASH_BYTES));
  }

  /** Returns the encoded key from which this record key was made; {@code buffer} has 8 bytes. */
  public byte[] decodeRecordKey(byte[] buffer) {
    if (length != Long.BYTES) return Arrays.copyOfRange(bytes, TAGGED_HASH_BYTES, length);
    LittleEndian.putLong(buffer, 0, KeyGroups.invertLongKeyHash(getLong(0)));
    return buffer;
  }

  /** Returns the hash for indexes and Bloom filters. It is part of the stored format. */
  public long computeHash() {
    return length == Long.BYTES
        ? getLong(0)
        : knownHash != 0 ? knownHash : hashBytes(bytes, 0, length);
  }

  /** Returns {@link #computeHash}, and keeps it until the key changes. */
  public long retainHash() {
    knownHash = computeHash();
    return knownHash;
  }

  /** Returns the {@link #computeHash} of an entry key that has more than 8 bytes. */
  public static long hashBytes(byte[] source, int offset, int count) {
    return KeyGroups.hashKey(source, offset, count);
  }

  public int compareKey(EntryKey other) {
    int order = Long.compareUnsigned(getLong(0), other.getLong(0));
    // Many keys of timers and time maps share their time.
    if (order == 0 && Math.min(length, other.length) >= 2 * Long.BYTES)
      order = Long.compareUnsigned(getLong(Long.BYTES), other.getLong(Long.BYTES));
    return order != 0 ? order : compareBytes(other.bytes, 0, other.length);
  }

  public int compareBytes(byte[] other, int start, int end) {
    return Arrays.compareUnsigned(bytes, 0, length, other, start, end);
  }
}
