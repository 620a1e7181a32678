package dev.weir.runtime.storage;

import dev.weir.runtime.protocol.StoreProbe;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResult;
import software.amazon.awssdk.services.s3.model.Delete;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Stores objects below a prefix of an S3 bucket. {@link S3Requester} may repeat any request,
 * because a repeated write takes a new name and the others are idempotent.
 */
final class S3ObjectStore implements ObjectStore {
  /** S3's limit for one list page and for one delete request. */
  private static final int MAX_KEYS_PER_REQUEST = 1000;

  /** The time that a list or delete request gets for each key, expressed as bytes transferred. */
  private static final long BYTES_PER_KEY = 16 << 10;

  /** Sets the timeout of a chunked response, which a proxy may send. It has no Content-Length. */
  private static final long ASSUMED_BODY_BYTES = 32 << 20;

  private static final int MAX_CONCURRENT_COPIES = 32;
  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;

  private final S3Router router;
  private final S3Requester requester;
  private final HedgePolicy uploadHedges = new HedgePolicy();
  private final HedgePolicy readHedges = new HedgePolicy();
  private final String bucket;
  private final String keyPrefix;

  private S3ObjectStore(S3Clients clients, String bucket, String keyPrefix) {
    router = new S3Router(clients.endpoints(), clients.layout(), bucket);
    requester = createRequester(clients, router, bucket, keyPrefix);
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
  }

  /** Opens the store and checks with one request that the server, bucket and credentials work. */
  static ObjectStore openStore(String bucket, String keyPrefix, Map<String, String> environment)
      throws IOException {
    S3ObjectStore store =
        new S3ObjectStore(S3Clients.createClients(environment), bucket, keyPrefix);
    try {
      store.listPage("", null, 1);
      return store;
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  static S3Requester createRequester(
      S3Clients clients, S3Router router, String bucket, String keyPrefix) {
    String probeKey = keyPrefix + StoreProbe.ABSENT_OBJECT;
    return new S3Requester(
        clients, router, endpoint -> createHead(bucket, router.findProbeKey(probeKey, endpoint)));
  }

  private static S3Requester.Request<?> createHead(String bucket, String key) {
    return attempt ->
        attempt
            .client()
            .headObject(
                head -> head.bucket(bucket).key(key).overrideConfiguration(attempt.limitTime(0)));
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    requester.sendOnce(describeRequest("write", name), createPut(name, bytes, offset, length));
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    String firstName = names.get();
    Iterator<String> allNames = Stream.iterate(firstName, _ -> names.get()).iterator();
    return requester.sendHedged(
        describeRequest("write", firstName),
        uploadHedges,
        length,
        () -> createPut(router.selectName(keyPrefix, allNames::next), bytes, 0, length));
  }

  /** The request returns {@code name}. */
  private S3Requester.Request<String> createPut(String name, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(resolveName(name))
            .checksumCRC32C(computeChecksum(bytes, offset, length));
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes, offset, length),
            length,
            "application/octet-stream");
    return new S3Requester.Upload<>() {
      @Override
      public String getKey() {
        return keyPrefix + name;
      }

      @Override
      public String sendAttempt(S3Requester.Attempt attempt) {
        attempt
            .client()
            .putObject(request.overrideConfiguration(attempt.limitTime(length)).build(), body);
        return name;
      }

      @Override
      public void sendProbe(S3Requester.Attempt attempt) throws IOException {
        try {
          var _ = createHead(bucket, resolveName(name)).sendAttempt(attempt);
        } catch (S3Exception e) {
          if (S3Requester.isTransient(e)) throw e; // Any other answer, usually 404, is a success.
        }
      }
    };
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return requester.sendRequest(describeRequest("read", name), createGet(name, null));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    if (length == 0) { // HTTP has no empty range, so this reads the byte before it.
      byte[] _ = offset == 0 ? getObject(name) : getRange(name, offset - 1, 1);
      return new byte[0];
    }
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    byte[] bytes =
        requester.sendHedged(
            describeRequest("read", name), readHedges, length, () -> createGet(name, range));
    if (bytes.length != length) {
      throw ObjectChecks.createShortObjectException(name, offset, length);
    }
    return bytes;
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    ObjectChecks.checkPrefix(prefix);
    List<ObjectInfo> objects = new ArrayList<>();
    String continuationToken = null;
    do { // A page may be short or empty and still have a successor.
      ListObjectsV2Response page = listPage(prefix, continuationToken, MAX_KEYS_PER_REQUEST);
      for (S3Object object : page.contents()) {
        String name = object.key().substring(keyPrefix.length());
        if (ObjectChecks.isValidName(name)) { // Consoles create keys that end in '/'.
          objects.add(new ObjectInfo(name, object.size()));
        }
      }
      continuationToken = isTruncated(page) ? page.nextContinuationToken() : null;
    } while (continuationToken != null);
    objects.sort(Comparator.comparing(ObjectInfo::name));
    return objects;
  }

  /** The server copies the bytes, so that their volume does not depend on this machine. */
  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    try {
      return copies.stream()
          .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_COPIES, this::copyObject))
          .toList();
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  /** S3 reports the failure of single keys inside a successful response. They stop no batch. */
  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    List<S3Error> errors = new ArrayList<>();
    for (List<ObjectIdentifier> batch :
        names.stream()
            .map(name -> ObjectIdentifier.builder().key(resolveName(name)).build())
            .gather(Gatherers.windowFixed(MAX_KEYS_PER_REQUEST))
            .toList()) {
      DeleteObjectsRequest.Builder request =
          DeleteObjectsRequest.builder()
              .bucket(bucket)
              .delete(Delete.builder().objects(batch).quiet(true).build());
      errors.addAll(
          requester.sendRequest(
              describeRequest("delete objects in", ""),
              attempt -> {
                request.overrideConfiguration(attempt.limitTime(batch.size() * BYTES_PER_KEY));
                return attempt.client().deleteObjects(request.build()).errors();
              }));
    }
    errors.removeIf(error -> "NoSuchKey".equals(error.code()));
    if (!errors.isEmpty()) {
      throw new IOException(
          "Cannot delete %d objects in s3://%s: %s for the key %s"
              .formatted(errors.size(), bucket, errors.getFirst().code(), errors.getFirst().key()));
    }
  }

  @Override
  public Optional<String> findOutage() {
    return requester.findOutage();
  }

  @Override
  public void close() {
    requester.close();
  }

  private String copyObject(ObjectCopy copy) {
    String sourceName = copy.source().name();
    CopyObjectRequest.Builder request =
        CopyObjectRequest.builder()
            .sourceBucket(bucket)
            .sourceKey(resolveName(sourceName))
            .destinationBucket(bucket);
    try {
      return requester.sendRequest(
          describeRequest("copy", sourceName),
          attempt -> {
            String targetName = router.selectName(keyPrefix, copy.targetNames());
            request.destinationKey(resolveName(targetName));
            request.overrideConfiguration(attempt.limitTime(copy.source().byteCount()));
            try {
              CopyObjectResult result =
                  attempt.client().copyObject(request.build()).copyObjectResult();
              if (result == null || result.eTag() == null) { // The SDK accepts an empty body.
                throw new IOException("The response to the copy has no ETag");
              }
              return targetName;
            } catch (NoSuchKeyException e) {
              throw confirmAbsence(attempt, sourceName);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The SDK returns null if the reply omits the flag. */
  private static boolean isTruncated(ListObjectsV2Response page) {
    return Objects.requireNonNullElse(page.isTruncated(), page.nextContinuationToken() != null);
  }

  private ListObjectsV2Response listPage(
      String prefix, @Nullable String continuationToken, int maxKeys) throws IOException {
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(keyPrefix + prefix)
            .continuationToken(continuationToken)
            .maxKeys(maxKeys);
    return requester.sendRequest(
        describeRequest("list", prefix),
        attempt -> requestPage(attempt, request, maxKeys * BYTES_PER_KEY));
  }

  private static ListObjectsV2Response requestPage(
      S3Requester.Attempt attempt, ListObjectsV2Request.Builder request, long expectedBytes)
      throws IOException {
    request.overrideConfiguration(attempt.limitTime(expectedBytes));
    ListObjectsV2Response page = attempt.client().listObjectsV2(request.build());
    if (page.isTruncated() == null && page.name() == null) {
      throw new IOException("The response is not a list page");
    }
    if (isTruncated(page) && page.nextContinuationToken() == null) {
      throw new IOException("The list page is truncated and has no continuation token");
    }
    return page;
  }

  /**
   * The request returns the bytes in {@code range}; none if that starts behind the object's end.
   */
  private S3Requester.Request<byte[]> createGet(String name, @Nullable String range) {
    GetObjectRequest.Builder request =
        GetObjectRequest.builder().bucket(bucket).key(resolveName(name)).range(range);
    return new S3Requester.Request<>() {
      @Override
      public String getKey() {
        return keyPrefix + name;
      }

      @Override
      public byte[] sendAttempt(S3Requester.Attempt attempt) throws IOException {
        // The SDK's timeout ends with the response headers; readBody limits the rest.
        request.overrideConfiguration(attempt.limitTime(0));
        try (ResponseInputStream<GetObjectResponse> body =
            attempt.client().getObject(request.build())) {
          Long length = body.response().contentLength();
          return readBody(
              body,
              length,
              attempt.computeTimeout(Objects.requireNonNullElse(length, ASSUMED_BODY_BYTES)));
        } catch (NoSuchKeyException e) {
          throw confirmAbsence(attempt, name);
        } catch (S3Exception e) {
          if (e.statusCode() == HTTP_RANGE_NOT_SATISFIABLE) {
            return new byte[0];
          }
          throw e;
        }
      }
    };
  }

  /**
   * Returns the failure for a 404, which is transient if a listing has the object. MinIO answers a
   * read as soon as enough drives lack the object, and in a mirrored pair one replaced drive is
   * enough. A listing waits for all drives, which a probe must not.
   */
  private IOException confirmAbsence(S3Requester.Attempt attempt, String name) throws IOException {
    if (name.equals(StoreProbe.ABSENT_OBJECT)) return new ObjectNotFoundException(name);
    String key = resolveName(name);
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder().bucket(bucket).prefix(key).maxKeys(1);
    ListObjectsV2Response page;
    do { // An empty page says nothing if it has a successor.
      page = requestPage(attempt, request, /* expectedBytes= */ 0);
      request.continuationToken(page.nextContinuationToken());
    } while (page.contents().isEmpty() && isTruncated(page));
    return page.contents().stream().anyMatch(object -> key.equals(object.key()))
        ? new IOException("The server answered 404 for an object that it lists")
        : new ObjectNotFoundException(name);
  }

  private static byte[] readBody(
      ResponseInputStream<?> body, @Nullable Long length, Duration timeout) throws IOException {
    CompletableFuture<Boolean> isRead = new CompletableFuture<>();
    var _ =
        isRead
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isComplete -> {
                  if (!isComplete) {
                    body.abort();
                  }
                });
    try {
      byte[] bytes = length == null ? body.readAllBytes() : new byte[Math.toIntExact(length)];
      if (length != null && body.readNBytes(bytes, 0, bytes.length) < length) {
        throw new EOFException("The response ended before its Content-Length of " + length);
      }
      isRead.complete(true);
      return bytes;
    } finally {
      isRead.complete(false);
    }
  }

  /** The server verifies this, so that damage in transit fails the upload and not a restore. */
  private static String computeChecksum(byte[] bytes, int offset, int length) {
    int checksum = Checksums.computeChecksum(bytes, offset, length);
    return Base64.getEncoder().encodeToString(ByteBuffer.allocate(4).putInt(checksum).array());
  }

  private String resolveName(String name) {
    return keyPrefix + ObjectChecks.checkName(name);
  }

  private String describeRequest(String verb, String name) {
    return verb + " s3://" + bucket + "/" + keyPrefix + name;
  }
}
