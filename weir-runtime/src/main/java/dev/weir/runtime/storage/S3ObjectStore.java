package dev.weir.runtime.storage;

import dev.weir.runtime.concurrent.ParallelCalls;
import dev.weir.runtime.protocol.StoreProbe;
import dev.weir.runtime.storage.S3Xml.DeletionError;
import dev.weir.runtime.storage.S3Xml.ListPage;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Stores objects below a prefix of an S3 bucket. {@link S3Requester} may repeat any request,
 * because a repeated write takes a new name and the others are idempotent.
 */
final class S3ObjectStore implements ObjectStore {
  /** S3's limit for one list page and for one delete request. */
  private static final int MAX_KEYS_PER_REQUEST = 1000;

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
    requester = createRequester(clients, router, keyPrefix);
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
  }

  /** Opens the store and checks with one request that the server, bucket and credentials work. */
  static ObjectStore openStore(String bucket, String keyPrefix, Map<String, String> environment)
      throws IOException {
    S3ObjectStore store =
        new S3ObjectStore(S3Clients.createClients(environment, bucket), bucket, keyPrefix);
    try {
      store.listPage("", S3Request.createList(keyPrefix, null, 1));
      return store;
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  static S3Requester createRequester(S3Clients clients, S3Router router, String keyPrefix) {
    String probeKey = keyPrefix + StoreProbe.ABSENT_OBJECT;
    return new S3Requester(
        clients,
        router,
        endpoint ->
            attempt ->
                attempt.sendRequest(S3Request.createHead(router.findProbeKey(probeKey, endpoint))));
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
    S3Request request = S3Request.createPut(resolveName(name), bytes, offset, length);
    return new S3Requester.Upload<>() {
      @Override
      public String getKey() {
        return keyPrefix + name;
      }

      @Override
      public String sendAttempt(S3Attempt attempt) throws IOException {
        var _ = attempt.sendRequest(request);
        return name;
      }

      @Override
      public void sendProbe(S3Attempt attempt) throws IOException {
        try {
          var _ = attempt.sendRequest(S3Request.createHead(request.key()));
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
    return listRange(ObjectChecks.checkPrefix(prefix), null, null);
  }

  /** The pages of one range are sequential, and a page of 1,000 keys takes about 0.1 s. */
  @Override
  public List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    if (splitNames.isEmpty()) return listObjects(prefix);
    ObjectChecks.checkPrefix(prefix);
    List<Callable<List<ObjectInfo>>> listings = new ArrayList<>();
    for (int index = 0; index <= splitNames.size(); index++) {
      String previousName = index == 0 ? null : splitNames.get(index - 1);
      String lastName = index == splitNames.size() ? null : splitNames.get(index);
      listings.add(() -> listRange(prefix, previousName, lastName));
    }
    try {
      return ParallelCalls.runCalls(listings.size(), listings).stream()
          .flatMap(List::stream)
          .toList();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while listing " + prefix);
    }
  }

  /** Returns the objects after {@code previousName} up to {@code lastName}; null is no bound. */
  private List<ObjectInfo> listRange(
      String prefix, @Nullable String previousName, @Nullable String lastName) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    String continuationToken = null;
    boolean isPastEnd = false;
    do { // A page may be short or empty and still have a successor.
      S3Request request =
          S3Request.createList(keyPrefix + prefix, continuationToken, MAX_KEYS_PER_REQUEST);
      if (previousName != null && continuationToken == null)
        request = request.withStartAfter(keyPrefix + previousName);
      ListPage page = listPage(prefix, request);
      for (ObjectInfo object : page.objects()) {
        String name = object.name().substring(keyPrefix.length());
        if (lastName != null && name.compareTo(lastName) > 0) isPastEnd = true;
        // Consoles create keys that end in '/'.
        else if (ObjectChecks.isValidName(name)) objects.add(object.withName(name));
      }
      continuationToken = page.continuationToken();
    } while (continuationToken != null && !isPastEnd);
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
    List<DeletionError> errors = new ArrayList<>();
    for (List<String> keys :
        names.stream()
            .map(this::resolveName)
            .gather(Gatherers.windowFixed(MAX_KEYS_PER_REQUEST))
            .toList()) {
      S3Request request = S3Request.createDelete(keys);
      errors.addAll(
          requester.sendRequest(
              describeRequest("delete objects in", ""),
              attempt -> S3Xml.readDeletionErrors(attempt.requestDocument(request))));
    }
    errors.removeIf(error -> S3Attempt.NO_SUCH_KEY.equals(error.code()));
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
    String sourceKey = resolveName(sourceName);
    try {
      return requester.sendRequest(
          describeRequest("copy", sourceName),
          attempt -> {
            String targetName = router.selectName(keyPrefix, copy.targetNames());
            S3Request request =
                S3Request.createCopy(
                    bucket, sourceKey, resolveName(targetName), copy.source().byteCount());
            try {
              XmlElement result = attempt.requestDocument(request);
              if (S3Xml.findText(result, "ETag") == null) {
                throw new IOException("The response to the copy has no ETag");
              }
              return targetName;
            } catch (S3Exception e) {
              if (isNoSuchKey(e)) throw confirmAbsence(attempt, sourceName);
              throw e;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isNoSuchKey(S3Exception failure) {
    return S3Attempt.NO_SUCH_KEY.equals(failure.awsErrorDetails().errorCode());
  }

  private ListPage listPage(String prefix, S3Request request) throws IOException {
    return requester.sendRequest(
        describeRequest("list", prefix),
        attempt -> S3Xml.readListPage(attempt.requestDocument(request)));
  }

  /**
   * The request returns the bytes in {@code range}; none if that starts behind the object's end.
   */
  private S3Requester.Request<byte[]> createGet(String name, @Nullable String range) {
    S3Request request = S3Request.createGet(resolveName(name), range);
    return new S3Requester.Request<>() {
      @Override
      public String getKey() {
        return keyPrefix + name;
      }

      @Override
      public byte[] sendAttempt(S3Attempt attempt) throws IOException {
        try {
          return attempt.sendRequest(request);
        } catch (S3Exception e) {
          if (isNoSuchKey(e)) throw confirmAbsence(attempt, name);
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
  private IOException confirmAbsence(S3Attempt attempt, String name) throws IOException {
    if (name.equals(StoreProbe.ABSENT_OBJECT)) return new ObjectNotFoundException(name);
    String key = resolveName(name);
    ListPage page;
    String token = null;
    do { // An empty page says nothing if it has a successor.
      page = S3Xml.readListPage(attempt.requestDocument(S3Request.createList(key, token, 1)));
      token = page.continuationToken();
    } while (page.objects().isEmpty() && token != null);
    return page.objects().stream().anyMatch(object -> key.equals(object.name()))
        ? new IOException("The server answered 404 for an object that it lists")
        : new ObjectNotFoundException(name);
  }

  private String resolveName(String name) {
    return keyPrefix + ObjectChecks.checkName(name);
  }

  private String describeRequest(String verb, String name) {
    return verb + " s3://" + bucket + "/" + keyPrefix + name;
  }
}
