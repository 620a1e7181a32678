package dev.weir.state;

import dev.weir.api.codec.LittleEndian;

/**
 * Assigns encoded keys to key groups, and key groups to tasks. The hash is part of the stored
 * format.
 */
public final class KeyGroups {
  private static final int BIT_COUNT = 12;

  /** The number of key groups, which is the highest parallelism. */
  public static final int COUNT = 1 << BIT_COUNT;

  private KeyGroups() {}

  public static long hashKey(byte[] bytes, int offset, int length) {
    if (length == Long.BYTES) return hashLongKey(LittleEndian.getLong(bytes, offset));
    long hash = length;
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      hash = hashLongKey(hash ^ LittleEndian.getLong(bytes, offset + index));
    }
    long tail = 0;
    if (length < Long.BYTES) {
      for (; index < length; index++) tail = (tail << 8) | (bytes[offset + index] & 0xFF);
    } else {
      long lastWord = Long.reverseBytes(LittleEndian.getLong(bytes, offset + length - Long.BYTES));
      tail = lastWord & ((1L << ((length - index) * Byte.SIZE)) - 1);
    }
    return hashLongKey(hash ^ tail);
  }

  /** Returns the hash of the 8-byte little-endian encoding of {@code key}. It is a bijection. */
  public static long hashLongKey(long key) {
    long hash = key + 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  /** Returns the key for which {@link #hashLongKey} returns {@code hash}. */
  public static long invertLongKeyHash(long hash) {
    long key = (hash ^ (hash >>> 31) ^ (hash >>> 62)) * 0x319642B2D24D8EC3L;
    key = (key ^ (key >>> 27) ^ (key >>> 54)) * 0x96DE1B173F119089L;
    return (key ^ (key >>> 30) ^ (key >>> 60)) - 0x9E3779B97F4A7C15L;
  }

  /** Returns the top bits of {@code hash}, so that unsigned hash order is key group order. */
  public static int getKeyGroup(long hash) {
    return (int) (hash >>> (Long.SIZE - BIT_COUNT));
  }

  /** Returns which of {@code ownerCount} tasks or shards owns {@code hash}. */
  public static int getOwnerIndex(long hash, int ownerCount) {
    return (int) (((long) getKeyGroup(hash) * ownerCount) >>> BIT_COUNT);
  }

  public static KeyGroupRange getRange(int taskIndex, int parallelism) {
    return new KeyGroupRange(
        Math.ceilDiv(taskIndex * COUNT, parallelism),
        Math.ceilDiv((taskIndex + 1) * COUNT, parallelism));
  }
}
