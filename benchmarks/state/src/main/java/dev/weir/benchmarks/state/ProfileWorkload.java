package dev.weir.benchmarks.state;

import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.state.KeyGroups;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * String keys with values of 20 to 400 incompressible bytes and no time locality. Of ten records,
 * seven replace the value of a uniformly random key, one does so for a busy key, and two update the
 * map of one very large key.
 */
final class ProfileWorkload implements Workload {
  private final ValueState<byte[]> profileState;
  private final MapState<String, byte[]> followers;
  private final int keyCount;
  private long checksum;

  ProfileWorkload(StateRegistry registry, int keyCount) {
    this.keyCount = keyCount;
    profileState = registry.declareValueState("profile", Codecs.BYTES);
    followers = registry.declareMapState("followers", Codecs.STRING, Codecs.BYTES);
  }

  static boolean isLargeKeyRecord(long recordIndex) {
    return recordIndex % 5 == 0;
  }

  static String createKey(long recordIndex, int keyCount) {
    if (isLargeKeyRecord(recordIndex)) return "celebrity";
    long random = KeyGroups.hashLongKey(recordIndex) >>> 1;
    return "user-" + random % (recordIndex % 10 == 1 ? keyCount / 1000 + 1 : keyCount);
  }

  static String createMapKey(long recordIndex, int keyCount) {
    return "user-" + (KeyGroups.hashLongKey(recordIndex) >>> 1) % (keyCount / 4);
  }

  static byte[] createValue(long recordIndex) {
    long random = KeyGroups.hashLongKey(~recordIndex);
    byte[] value = new byte[20 + (int) ((random >>> 1) % 381)];
    for (int offset = 0; offset + Long.BYTES <= value.length; offset += Long.BYTES) {
      LittleEndian.putLong(value, offset, KeyGroups.hashLongKey(random + offset));
    }
    return value;
  }

  /** Returns a record's part of the checksum, given the value that it replaces. */
  static long hashReplacement(long recordIndex, byte @Nullable [] previousValue) {
    return KeyGroups.hashLongKey(recordIndex ^ ((long) Arrays.hashCode(previousValue) << 32));
  }

  @Override
  public void writeKey(long recordIndex, BinaryOutput output) {
    output.writeString(createKey(recordIndex, keyCount));
  }

  @Override
  public void processRecord(long recordIndex) {
    checksum += replaceValue(recordIndex);
  }

  /** Stores the record's value, and returns {@link #hashReplacement}. */
  long replaceValue(long recordIndex) {
    byte[] previousValue;
    if (isLargeKeyRecord(recordIndex)) {
      String mapKey = createMapKey(recordIndex, keyCount);
      previousValue = followers.getValue(mapKey);
      followers.putValue(mapKey, createValue(recordIndex));
    } else {
      previousValue = profileState.getValue();
      profileState.setValue(createValue(recordIndex));
    }
    return hashReplacement(recordIndex, previousValue);
  }

  @Override
  public void fireTimers(long recordCount) {}

  @Override
  public void prepareCheckpoint() {}

  @Override
  public long getChecksum() {
    return checksum;
  }
}
