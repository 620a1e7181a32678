package dev.weir.runtime.task;

import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that has over half of a task's sampled records. A majority vote elects a candidate in
 * one round of samples, and the next round counts it. Only the task's thread adds samples.
 */
final class HotKeySampler {
  static final int ROUND_SAMPLE_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 100;

  private final Function<byte[], String> keyFormatter;
  private @Nullable ByteBuffer candidate;
  private @Nullable ByteBuffer countedKey;
  private int voteCount;
  private int matchCount;
  private int sampleCount;
  private volatile String hotKey = "";

  HotKeySampler(Function<byte[], String> keyFormatter) {
    this.keyFormatter = keyFormatter;
  }

  /** Returns the index of the record to sample in the next group of {@code recordCount}. */
  int selectIndex(int recordCount) {
    return sampleCount % recordCount;
  }

  void addSample(ByteBuffer key) {
    if (key.equals(countedKey)) matchCount++;
    if (voteCount == 0) candidate = ByteBuffer.wrap(copyBytes(key));
    voteCount += key.equals(candidate) ? 1 : -1;
    if (++sampleCount < ROUND_SAMPLE_COUNT) return;
    String text =
        countedKey != null && 2 * matchCount > sampleCount
            ? keyFormatter.apply(copyBytes(countedKey))
            : "";
    hotKey =
        text.codePoints()
            .limit(MAX_TEXT_LENGTH)
            .map(point -> Character.getType(point) == Character.SURROGATE ? '?' : point)
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    countedKey = candidate;
    voteCount = 0;
    matchCount = 0;
    sampleCount = 0;
  }

  private static byte[] copyBytes(ByteBuffer key) {
    byte[] bytes = new byte[key.remaining()];
    key.get(key.position(), bytes);
    return bytes;
  }

  /** Returns the start of the key's text, or an empty string. */
  String getHotKey() {
    return hotKey;
  }
}
