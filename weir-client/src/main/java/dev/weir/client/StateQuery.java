package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codecs;
import dev.weir.state.KeyGroups;
import java.net.URLEncoder;
import java.time.Instant;

/** A read of one key. Immutable. */
public final class StateQuery {
  private final String target;
  private final long keyHash;
  private final String rangeParameters;

  private StateQuery(String target, long keyHash, String rangeParameters) {
    this.target = target;
    this.keyHash = keyHash;
    this.rangeParameters = rangeParameters;
  }

  /** Reads {@code key} with the read that the job declares as {@code readName}. */
  public static StateQuery forKey(String readName, long key) {
    return new StateQuery(
        formatTarget(readName, Long.toString(key)), KeyGroups.hashLongKey(key), "");
  }

  /**
   * {@code key} is a string, or the JSON of a key of any other type. The client cannot compute the
   * worker of such a key, so its read usually takes a redirect.
   */
  public static StateQuery forKey(String readName, String key) {
    ByteArrayOutput bytes = new ByteArrayOutput(32);
    Codecs.STRING.writeValue(key, bytes);
    return new StateQuery(
        formatTarget(readName, key), KeyGroups.hashKey(bytes.getArray(), 0, bytes.getLength()), "");
  }

  /** Also requests the history from {@code firstTime} to {@code lastTime}, both inclusive. */
  public StateQuery withRange(Instant firstTime, Instant lastTime) {
    return new StateQuery(
        target,
        keyHash,
        "&from=" + encodeText(firstTime.toString()) + "&to=" + encodeText(lastTime.toString()));
  }

  private static String formatTarget(String readName, String key) {
    return "/reads/" + encodeText(readName) + "?key=" + encodeText(key);
  }

  /** Refuses text that the encoder would replace, because the result would name another key. */
  static String encodeText(String text) {
    if (!UTF_8.newEncoder().canEncode(text))
      throw new IllegalArgumentException("A URL cannot hold text with an unpaired surrogate");
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Returns the path below the job's, with its query. */
  String getTarget() {
    return target + rangeParameters;
  }

  long getKeyHash() {
    return keyHash;
  }
}
