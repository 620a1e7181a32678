package dev.weir.runtime.storage;

import dev.weir.state.table.Checksums;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One request of S3's REST API, without an endpoint or a signature. An empty {@code key} addresses
 * the bucket. {@code expectedBytes} is the work that the request's timeout allows for.
 */
record S3Request(
    SdkHttpMethod method,
    String key,
    Map<String, String> query,
    Map<String, String> headers,
    ByteBuffer body,
    long expectedBytes) {
  private static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  /** The time that a list or delete request gets for each key, expressed as bytes transferred. */
  private static final long BYTES_PER_KEY = 16 << 10;

  static S3Request createHead(String key) {
    return new S3Request(SdkHttpMethod.HEAD, key, Map.of(), Map.of(), NO_BODY, 0);
  }

  static S3Request createGet(String key, @Nullable String range) {
    Map<String, String> headers = range == null ? Map.of() : Map.of("Range", range);
    return new S3Request(SdkHttpMethod.GET, key, Map.of(), headers, NO_BODY, 0);
  }

  /** The server verifies the checksum, so damage in transit fails the upload and not a restore. */
  static S3Request createPut(String key, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    byte[] checksum =
        ByteBuffer.allocate(4).putInt(Checksums.computeChecksum(bytes, offset, length)).array();
    Map<String, String> headers =
        Map.of(
            "Content-Type",
            "application/octet-stream",
            "x-amz-checksum-crc32c",
            Base64.getEncoder().encodeToString(checksum));
    return new S3Request(
        SdkHttpMethod.PUT, key, Map.of(), headers, ByteBuffer.wrap(bytes, offset, length), length);
  }

  static S3Request createCopy(String bucket, String sourceKey, String targetKey, long byteCount) {
    String source = SdkHttpUtils.urlEncodeIgnoreSlashes(bucket + "/" + sourceKey);
    return new S3Request(
        SdkHttpMethod.PUT,
        targetKey,
        Map.of(),
        Map.of("x-amz-copy-source", source),
        NO_BODY,
        byteCount);
  }

  static S3Request createList(String prefix, @Nullable String continuationToken, int maxKeys) {
    Map<String, String> query =
        new HashMap<>(
            Map.of("list-type", "2", "prefix", prefix, "max-keys", Integer.toString(maxKeys)));
    if (continuationToken != null) query.put("continuation-token", continuationToken);
    return new S3Request(SdkHttpMethod.GET, "", query, Map.of(), NO_BODY, maxKeys * BYTES_PER_KEY);
  }

  /** Makes a list request begin after {@code startKey}. */
  S3Request withStartAfter(String startKey) {
    Map<String, String> extendedQuery = new HashMap<>(query);
    extendedQuery.put("start-after", startKey);
    return new S3Request(method, key, extendedQuery, headers, body, expectedBytes);
  }

  static S3Request createDelete(List<String> keys) {
    byte[] body = S3Xml.encodeDeletion(keys);
    return new S3Request(
        SdkHttpMethod.POST,
        "",
        Map.of("delete", ""),
        Map.of("Content-Type", "application/xml", "Content-MD5", Md5Utils.md5AsBase64(body)),
        ByteBuffer.wrap(body),
        keys.size() * BYTES_PER_KEY);
  }

  /** Returns whether the response is an object's content, whose size is not known in advance. */
  boolean isDownload() {
    return method == SdkHttpMethod.GET && !key.isEmpty();
  }
}
