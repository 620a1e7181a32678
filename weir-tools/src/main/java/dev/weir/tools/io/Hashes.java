package dev.weir.tools.io;

/** Seedable 64-bit hashing. */
public final class Hashes {
  private Hashes() {}

  /** Returns a hash of {@code hash} followed by {@code value}, with the SplitMix64 finalizer. */
  public static long addValue(long hash, long value) {
    long mixed = hash + (value + 1) * 0x9E37_79B9_7F4A_7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Maps a hash to [0, 1). */
  public static double toFraction(long hash) {
    return (hash >>> 11) * 0x1p-53;
  }
}
