package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * Computes which servers of a MinIO deployment store an object, for one pool with one drive on each
 * server. Every server accepts every request, so a wrong layout costs only time.
 */
final class MinioLayout {
  static final String VARIABLE = "WEIR_S3_MINIO_LAYOUT";

  private static final Pattern FORMAT =
      Pattern.compile("(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}):([1-9]\\d?)\\+(\\d)");

  private final KeyParameter deploymentId;
  private final int dataShardCount;
  private final int setSize;
  private final int setCount;

  /** {@code text} has the form {@code DEPLOYMENT_ID:DATA_SHARDS+PARITY_SHARDS}. */
  MinioLayout(String text, int serverCount) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new ConfigurationException(
          "%s='%s' must have the form DEPLOYMENT_ID:DATA_SHARDS+PARITY_SHARDS, where the ID is a UUID"
              .formatted(VARIABLE, text));
    }
    deploymentId = new KeyParameter(HexFormat.of().parseHex(matcher.group(1).replace("-", "")));
    dataShardCount = Integer.parseInt(matcher.group(2));
    setSize = dataShardCount + Integer.parseInt(matcher.group(3));
    setCount = serverCount / setSize;
    if (setCount == 0 || serverCount % setSize != 0) {
      throw new ConfigurationException(
          ("%s has sets of %d servers, but WEIR_S3_ENDPOINTS lists %d. List every server, in the"
                  + " order of MinIO's command line.")
              .formatted(VARIABLE, setSize, serverCount));
    }
  }

  int getDataShardCount() {
    return dataShardCount;
  }

  int getSetSize() {
    return setSize;
  }

  /**
   * Returns the indexes of the object's servers: those with data shards, then those with parity.
   */
  List<Integer> findServers(String bucket, String key) {
    byte[] keyBytes = key.getBytes(UTF_8);
    SipHash setHash = new SipHash();
    setHash.init(deploymentId);
    setHash.update(keyBytes, 0, keyBytes.length);
    int firstServer = (int) Long.remainderUnsigned(setHash.doFinal(), setCount) * setSize;
    CRC32 shardHash = new CRC32();
    shardHash.update((bucket + "/" + key).getBytes(UTF_8));
    return IntStream.range(0, setSize)
        .mapToObj(shard -> firstServer + Math.floorMod(shard - shardHash.getValue() - 1, setSize))
        .toList();
  }
}
