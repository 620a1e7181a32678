package dev.weir.runtime.metadata;

import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.PathUtils;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/**
 * The metadata store on ZooKeeper. The value of a key is in the node {@code ROOT/key/@value}, so a
 * key can also be the parent of others. Only the cluster's identity can read or write the nodes.
 *
 * <p>Invariant: a read follows a transaction that a quorum committed on the same session, so it is
 * linearizable. ZooKeeper's {@code sync} is not enough: a deposed leader answers it by itself.
 *
 * <p>Invariant: once the ensemble lacks something that this object has seen, every later call
 * fails. An ensemble restored from a backup would hand out epochs a second time.
 */
public final class ZooKeeperMetadataStore implements MetadataStore {
  private static final String DEFAULT_ROOT = "/weir";
  private static final String VALUE_NODE = "@value";
  private static final String SERVER_PATTERN = "(?:[\\w.-]+|\\[[\\p{XDigit}:]+])(?::\\d{1,5})?";
  private static final Pattern CONNECT_PATTERN =
      Pattern.compile("(" + SERVER_PATTERN + "(?:," + SERVER_PATTERN + ")*)((?:/\\w[\\w.-]*)*)");
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
  private static final long UNKNOWN_TIME = -1;

  private final ZooKeeperRequester requester;
  private final List<ACL> acl;
  private final String root;
  private final Map<String, Long> seenVersionsByKey = new ConcurrentHashMap<>();
  private final AtomicLong rootCreationMillis = new AtomicLong(UNKNOWN_TIME);
  private volatile @Nullable ZooKeeperSession verifiedSession;
  private volatile @Nullable String rollbackMessage;

  private ZooKeeperMetadataStore(ZooKeeperRequester requester, List<ACL> acl, String root) {
    this.requester = requester;
    this.acl = acl;
    this.root = root;
  }

  /**
   * Connects without TLS.
   *
   * @param connectString {@code host:port[,host:port...][/root]}; the default root is /weir
   */
  public static ZooKeeperMetadataStore openStore(
      String connectString, ClusterCredentials credentials) throws IOException {
    return openStore(connectString, credentials, Map.of());
  }

  /**
   * Connects with additional ZooKeeper client properties, such as {@code zookeeper.ssl.*} or those
   * of {@link #createTlsProperties}.
   */
  public static ZooKeeperMetadataStore openStore(
      String connectString, ClusterCredentials credentials, Map<String, String> clientProperties)
      throws IOException {
    Matcher matcher = CONNECT_PATTERN.matcher(connectString);
    if (!matcher.matches()) {
      throw new IOException("A ZooKeeper address must have the form host:port[,host:port][/root]");
    }
    ZKClientConfig config = new ZKClientConfig();
    if (System.getProperty("java.security.auth.login.config") == null) {
      config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false"); // Saves a DNS look-up.
    }
    clientProperties.forEach(config::setProperty);
    ZooKeeperIdentity identity = new ZooKeeperIdentity(credentials);
    ZooKeeperMetadataStore store =
        new ZooKeeperMetadataStore(
            new ZooKeeperRequester(List.of(matcher.group(1).split(",")), config, identity),
            identity.getAcl(),
            parseRoot(connectString));
    try {
      store.sendRequest("open " + store.root, CONNECT_TIMEOUT, (_, _) -> true);
      return store;
    } catch (IOException | IllegalArgumentException e) {
      store.close();
      throw e instanceof IOException cause ? cause : new IOException(e.getMessage(), e);
    }
  }

  public static String parseRoot(String connectString) {
    int rootIndex = connectString.indexOf('/');
    return rootIndex < 0 ? DEFAULT_ROOT : connectString.substring(rootIndex);
  }

  /** Returns the client properties for mutual TLS with servers that use the cluster's files. */
  public static Map<String, String> createTlsProperties(ClusterCredentials credentials)
      throws IOException {
    return Map.of(
        ZKClientConfig.SECURE_CLIENT,
        "true",
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET,
        "org.apache.zookeeper.ClientCnxnSocketNetty",
        "zookeeper.ssl.keyStore.location",
        credentials.getDirectory().resolve(ClusterCredentials.NODE_FILE).toString(),
        "zookeeper.ssl.trustStore.location",
        credentials.getDirectory().resolve(ClusterCredentials.CA_FILE).toString(),
        // Netty verifies the server's host name, so ZooKeeper's own check would add nothing.
        "zookeeper.ssl.hostnameVerification",
        "false",
        "zookeeper.fips-mode",
        "false");
  }

  @Override
  public Optional<Entry> readEntry(String key) throws IOException {
    return sendRequest(
        "read " + checkKey(key),
        REQUEST_TIMEOUT,
        (session, timeout) -> readCurrentEntry(session, key, timeout));
  }

  @Override
  public boolean compareAndSet(String key, long expectedVersion, byte[] value) throws IOException {
    if (value.length > MAX_VALUE_BYTES) {
      throw new IOException(
          "The metadata value of key=%s has %d bytes, which exceeds the limit of %d"
              .formatted(key, value.length, MAX_VALUE_BYTES));
    }
    if (expectedVersion < ABSENT || expectedVersion > Integer.MAX_VALUE) {
      return false;
    }
    AtomicBoolean wasSent = new AtomicBoolean();
    return sendRequest(
        "write " + checkKey(key),
        REQUEST_TIMEOUT,
        (session, timeout) -> {
          boolean isRepeated = wasSent.getAndSet(true);
          if (writeValue(session, key, (int) expectedVersion, value, timeout)) {
            seenVersionsByKey.merge(key, expectedVersion + 1, Math::max);
            return true;
          }
          if (isRepeated) { // The conflicting write may be the earlier attempt.
            throw new IOException("The outcome of a write to key=" + key + " is unknown");
          }
          return false;
        });
  }

  @Override
  public List<String> listChildren(String parentKey) throws IOException {
    String path = parentKey.isEmpty() ? root : root + "/" + checkKey(parentKey);
    return sendRequest(
        "list " + parentKey,
        REQUEST_TIMEOUT,
        (session, timeout) ->
            readLinearizably(session, Op.getChildren(path), timeout).stream()
                .flatMap(result -> ((OpResult.GetChildrenResult) result).getChildren().stream())
                .filter(name -> !name.equals(VALUE_NODE))
                .sorted()
                .toList());
  }

  @Override
  public void close() {
    requester.close();
  }

  private <T> T sendRequest(
      String description, Duration totalTimeout, ZooKeeperRequester.Request<T> request)
      throws IOException {
    return requester.sendRequest(
        description,
        totalTimeout,
        (session, timeout) -> {
          if (rollbackMessage != null) {
            throw new IOException(rollbackMessage);
          }
          if (!session.equals(verifiedSession)) {
            verifyEnsemble(session, timeout);
            verifiedSession = session;
          }
          return request.sendAttempt(session, timeout);
        });
  }

  /** Checks that a new session reaches the same root, still private and no older than before. */
  private void verifyEnsemble(ZooKeeperSession session, Duration timeout)
      throws KeeperException, IOException {
    ZooKeeperSession.NodeAcl node;
    try { // Creating the session was a quorum transaction, so this read is current.
      node = session.readAcl(root, timeout);
    } catch (KeeperException.NoNodeException e) {
      if (rootCreationMillis.get() != UNKNOWN_TIME) {
        throw recordRollback("the node " + root + " has disappeared");
      }
      createRoot(session, timeout);
      node = session.readAcl(root, timeout);
    }
    if (!node.acl().equals(acl)) {
      throw new IOException(
          "The ZooKeeper node %s is not private to these cluster credentials. Use another root."
              .formatted(root));
    }
    rootCreationMillis.compareAndSet(UNKNOWN_TIME, node.stat().getCtime());
    if (rootCreationMillis.get() != node.stat().getCtime()) {
      throw recordRollback("the node " + root + " was created anew");
    }
    Map<String, Long> seenVersions = Map.copyOf(seenVersionsByKey);
    if (seenVersions.isEmpty()) return;
    List<String> keys = List.copyOf(seenVersions.keySet());
    waitForQuorum(session, timeout);
    Iterator<Integer> versions =
        session.readVersions(keys.stream().map(this::getValuePath).toList(), timeout).iterator();
    for (String key : keys)
      checkVersion(key, seenVersions.getOrDefault(key, ABSENT), versions.next());
  }

  /** Other clusters may create their roots below the same ancestors. */
  private void createRoot(ZooKeeperSession session, Duration timeout)
      throws KeeperException, IOException {
    List<ACL> ancestorAcl =
        ZooKeeperIdentity.createAcl(
            ZooDefs.Perms.READ | ZooDefs.Perms.CREATE, ZooDefs.Ids.ANYONE_ID_UNSAFE);
    for (String path : listPathPrefixes(root, 0)) {
      List<ACL> nodeAcl = path.equals(root) ? acl : ancestorAcl;
      try {
        session.runOperations(
            List.of(Op.create(path, new byte[0], nodeAcl, CreateMode.PERSISTENT)), timeout);
      } catch (KeeperException.NodeExistsException | KeeperException.NoAuthException e) {
        // An ancestor may exist already, even below a node that is closed to this identity.
        if (path.equals(root) && e.code() == KeeperException.Code.NOAUTH) {
          throw e;
        }
      }
    }
  }

  private Optional<Entry> readCurrentEntry(ZooKeeperSession session, String key, Duration timeout)
      throws KeeperException, IOException {
    long seenVersion = seenVersionsByKey.getOrDefault(key, ABSENT);
    Optional<Entry> entry =
        readLinearizably(session, Op.getData(getValuePath(key)), timeout)
            .map(OpResult.GetDataResult.class::cast)
            .map(
                result ->
                    new Entry(
                        result.getData(),
                        result.getStat().getVersion(),
                        result.getStat().getMtime()));
    checkVersion(key, seenVersion, entry.map(Entry::version).orElse(ABSENT));
    return entry;
  }

  private void checkVersion(String key, long seenVersion, long version) throws IOException {
    if (version < seenVersion) {
      throw recordRollback(
          "key=%s went from version %d to %d".formatted(key, seenVersion, version));
    }
    if (version != ABSENT) {
      seenVersionsByKey.merge(key, version, Math::max);
    }
  }

  private Optional<OpResult> readLinearizably(ZooKeeperSession session, Op read, Duration timeout)
      throws KeeperException, IOException {
    waitForQuorum(session, timeout);
    return readNode(session, read, timeout);
  }

  /** Commits an empty transaction, after which the session's server has all earlier ones. */
  private void waitForQuorum(ZooKeeperSession session, Duration timeout)
      throws KeeperException, IOException {
    session.runOperations(List.of(Op.check(root, -1)), timeout);
  }

  private static Optional<OpResult> readNode(ZooKeeperSession session, Op read, Duration timeout)
      throws KeeperException, IOException {
    try {
      return Optional.of(session.runOperations(List.of(read), timeout).getFirst());
    } catch (KeeperException.NoNodeException e) {
      return Optional.empty();
    }
  }

  private boolean writeValue(
      ZooKeeperSession session, String key, int expectedVersion, byte[] value, Duration timeout)
      throws KeeperException, IOException {
    String path = getValuePath(key);
    if (expectedVersion == ABSENT) {
      return createValue(session, path, value, timeout);
    }
    try {
      session.runOperations(List.of(Op.setData(path, value, expectedVersion)), timeout);
      return true;
    } catch (KeeperException.BadVersionException | KeeperException.NoNodeException e) {
      return false;
    }
  }

  /** Creates a value with its missing ancestors atomically, so that no listed key lacks one. */
  private boolean createValue(ZooKeeperSession session, String path, byte[] value, Duration timeout)
      throws KeeperException, IOException {
    while (true) { // Nodes are never deleted, so each conflict leaves fewer to create.
      List<Op> creations = new ArrayList<>();
      for (String node : listPathPrefixes(path, root.length())) {
        if (!creations.isEmpty() || readNode(session, Op.getData(node), timeout).isEmpty()) {
          byte[] data = node.equals(path) ? value : new byte[0];
          creations.add(Op.create(node, data, acl, CreateMode.PERSISTENT));
        }
      }
      if (creations.isEmpty()) {
        return false;
      }
      try {
        session.runOperations(creations, timeout);
        return true;
      } catch (KeeperException.NodeExistsException e) {
        // Another client created one of the nodes.
      }
    }
  }

  private IOException recordRollback(String evidence) {
    String message =
        "ZooKeeper has lost committed metadata: %s. This process will not use it again."
            .formatted(evidence);
    rollbackMessage = message;
    return new IOException(message);
  }

  /** Returns the ancestors of {@code path} that are longer than {@code minLength}, and itself. */
  private static List<String> listPathPrefixes(String path, int minLength) {
    List<String> prefixes = new ArrayList<>();
    for (int end = minLength; (end = path.indexOf('/', end + 1)) >= 0; ) {
      prefixes.add(path.substring(0, end));
    }
    prefixes.add(path);
    return prefixes;
  }

  private String getValuePath(String key) {
    return root + "/" + key + "/" + VALUE_NODE;
  }

  private static String checkKey(String key) {
    PathUtils.validatePath("/" + key + "/" + VALUE_NODE);
    if (Stream.of(key.split("/")).anyMatch(VALUE_NODE::equals)) {
      throw new IllegalArgumentException("key=" + key + " has the reserved segment " + VALUE_NODE);
    }
    return key;
  }
}
