package dev.weir.runtime.metadata;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request on the next server when one fails or hangs. ZooKeeper's own client would wait
 * for two thirds of the session timeout, and then for up to one more second; a coordinator would
 * lose its leadership meanwhile. See journal/metadata-store.md.
 */
final class ZooKeeperRequester implements AutoCloseable {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_FAILOVER_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
  private static final Set<Code> TRANSIENT_CODES =
      EnumSet.of(
          Code.CONNECTIONLOSS,
          Code.OPERATIONTIMEOUT,
          Code.REQUESTTIMEOUT,
          Code.SESSIONEXPIRED,
          Code.SESSIONMOVED,
          Code.THROTTLEDOP);

  /**
   * A name or a load balancer's address can stand for an ensemble, so a new session may reach
   * another server. A loopback address, such as the embedded server's, is one server.
   */
  private static final int SERVERS_BEHIND_ONE_ADDRESS = 3;

  /** One attempt of a request, which may make several round trips of at most {@code timeout}. */
  interface Request<T> {
    T sendAttempt(ZooKeeperSession session, Duration timeout) throws KeeperException, IOException;
  }

  private final List<String> servers;
  private final int serverCount;
  private final ZKClientConfig config;
  private final ZooKeeperIdentity identity;
  private int serverIndex;
  private @Nullable ZooKeeperSession currentSession;
  private boolean isClosed;

  /** All requests share it, because one request's timeout ends the session of all. */
  private Duration failoverTimeout = FAILOVER_TIMEOUT;

  /** The sessions that have timed out since the last reply. */
  private int timeoutCount;

  ZooKeeperRequester(List<String> servers, ZKClientConfig config, ZooKeeperIdentity identity) {
    this.servers = servers;
    boolean mayBeEnsemble = servers.size() == 1 && !servers.getFirst().startsWith("127.");
    serverCount = mayBeEnsemble ? SERVERS_BEHIND_ONE_ADDRESS : servers.size();
    this.config = config;
    this.identity = identity;
    serverIndex = ThreadLocalRandom.current().nextInt(servers.size());
  }

  /** Repeats {@code request} until it has an outcome or {@code totalTimeout} has passed. */
  <T> T sendRequest(String description, Duration totalTimeout, Request<T> request)
      throws IOException {
    long deadlineNanos = System.nanoTime() + totalTimeout.toNanos();
    while (true) {
      ZooKeeperSession session = getSession();
      try {
        long startNanos = System.nanoTime();
        T result =
            request.sendAttempt(session, serverCount == 1 ? totalTimeout : getFailoverTimeout());
        recordReply(Duration.ofNanos(System.nanoTime() - startNanos));
        return result;
      } catch (KeeperException e) {
        boolean isTransient = TRANSIENT_CODES.contains(e.code());
        if (isTransient || e.code() == Code.AUTHFAILED) {
          discardSession(session, e.code() == Code.OPERATIONTIMEOUT);
        }
        if (!isTransient || System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "Cannot %s in ZooKeeper at %s: %s"
                  .formatted(description, String.join(",", servers), describeCode(e.code())),
              e);
        }
      }
      try {
        Thread.sleep(RETRY_DELAY);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while trying to " + description);
      }
    }
  }

  @Override
  public void close() {
    ZooKeeperSession session;
    synchronized (this) {
      isClosed = true;
      session = currentSession;
      currentSession = null;
    }
    try {
      if (session != null) {
        session.startClosing().join(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized ZooKeeperSession getSession() throws IOException {
    if (isClosed) {
      throw new IOException("The metadata store is closed");
    }
    if (currentSession == null) {
      serverIndex = (serverIndex + 1) % servers.size();
      currentSession = new ZooKeeperSession(servers.get(serverIndex), config, identity);
    }
    return currentSession;
  }

  private synchronized Duration getFailoverTimeout() {
    return failoverTimeout;
  }

  private synchronized void recordReply(Duration latency) {
    timeoutCount = 0;
    if (latency.compareTo(FAILOVER_TIMEOUT.dividedBy(2)) < 0) failoverTimeout = FAILOVER_TIMEOUT;
  }

  private synchronized void discardSession(ZooKeeperSession session, boolean isTimeout) {
    if (!session.equals(currentSession)) return;
    currentSession = null;
    session.startClosing();
    // All servers may be slow rather than one hung.
    if (isTimeout
        && ++timeoutCount % serverCount == 0
        && failoverTimeout.compareTo(MAX_FAILOVER_TIMEOUT) < 0) {
      failoverTimeout = failoverTimeout.multipliedBy(2);
    }
  }

  private static String describeCode(Code code) {
    return switch (code) {
      case NOAUTH -> "access is denied; the path belongs to other cluster credentials or users";
      case CONNECTIONLOSS -> "no server with a quorum is reachable";
      case OPERATIONTIMEOUT -> "no server answered in time";
      default -> "error " + code;
    };
  }
}
