package dev.weir.state;

import java.util.Optional;

/** The key hashes from {@code first} to {@code last}, both inclusive and unsigned. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public static HashRange fromKeyGroups(KeyGroupRange keyGroups) {
    long groupSize = Long.divideUnsigned(-1, KeyGroups.COUNT) + 1;
    return new HashRange(keyGroups.start() * groupSize, keyGroups.end() * groupSize - 1);
  }

  public boolean containsHash(long hash) {
    return Long.compareUnsigned(first, hash) <= 0 && Long.compareUnsigned(hash, last) <= 0;
  }

  public Optional<HashRange> intersectRange(HashRange other) {
    long commonFirst = Long.compareUnsigned(first, other.first) > 0 ? first : other.first;
    long commonLast = Long.compareUnsigned(last, other.last) < 0 ? last : other.last;
    return Long.compareUnsigned(commonFirst, commonLast) <= 0
        ? Optional.of(new HashRange(commonFirst, commonLast))
        : Optional.empty();
  }
}
