package dev.weir.runtime.metadata;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/**
 * A session on one server, with a timeout on each request. Weir has no ephemeral nodes or watches,
 * so a session holds nothing of value and is replaced at its first failure.
 */
final class ZooKeeperSession {
  private static final int SESSION_TIMEOUT_MILLIS = 30_000;

  /** A node's ACL and status. */
  record NodeAcl(List<ACL> acl, Stat stat) {}

  private final ZooKeeper client;
  private final ZooKeeperIdentity identity;
  private volatile boolean isAuthenticated;

  ZooKeeperSession(String server, ZKClientConfig config, ZooKeeperIdentity identity)
      throws IOException {
    client = new ZooKeeper(server, SESSION_TIMEOUT_MILLIS, _ -> {}, config);
    this.identity = identity;
  }

  /**
   * Authenticates once the server has answered a request. The reply to an earlier authentication
   * can overtake the creation of the session on a busy server, which breaks the connection.
   */
  private void ensureAuthenticated(Duration timeout)
      throws KeeperException, InterruptedIOException {
    if (isAuthenticated) return;
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    client.exists(
        "/",
        false,
        (code, _, _, _) -> {
          if (code == Code.OK.intValue() || code == Code.NOAUTH.intValue()) {
            reply.complete(true);
          } else {
            reply.completeExceptionally(KeeperException.create(Code.get(code)));
          }
        },
        null);
    var _ = waitForReply(reply, timeout);
    identity.authenticateClient(client);
    isAuthenticated = true;
  }

  /** Runs either reads, or writes and checks. The latter are atomic and need a quorum. */
  List<OpResult> runOperations(List<Op> operations, Duration timeout)
      throws KeeperException, InterruptedIOException {
    ensureAuthenticated(timeout);
    CompletableFuture<List<OpResult>> reply = new CompletableFuture<>();
    client.multi(
        operations,
        (code, _, _, results) -> {
          if (code == Code.OK.intValue()) {
            reply.complete(results);
          } else {
            reply.completeExceptionally(KeeperException.create(Code.get(code)));
          }
        },
        null);
    return waitForReply(reply, timeout);
  }

  NodeAcl readAcl(String path, Duration timeout) throws KeeperException, InterruptedIOException {
    ensureAuthenticated(timeout);
    CompletableFuture<NodeAcl> reply = new CompletableFuture<>();
    client.getACL(
        path,
        null,
        (code, _, _, acl, stat) -> {
          if (code == Code.OK.intValue()) {
            reply.complete(new NodeAcl(acl, stat));
          } else {
            reply.completeExceptionally(KeeperException.create(Code.get(code)));
          }
        },
        null);
    return waitForReply(reply, timeout);
  }

  /** Returns each node's version, or -1 if it is absent. All requests share one round trip. */
  List<Integer> readVersions(List<String> paths, Duration timeout)
      throws KeeperException, InterruptedIOException {
    ensureAuthenticated(timeout);
    List<CompletableFuture<Integer>> replies = new ArrayList<>();
    for (String path : paths) {
      CompletableFuture<Integer> reply = new CompletableFuture<>();
      replies.add(reply);
      client.exists(
          path,
          false,
          (code, _, _, stat) -> {
            if (code == Code.OK.intValue() || code == Code.NONODE.intValue()) {
              reply.complete(stat == null ? -1 : stat.getVersion());
            } else {
              reply.completeExceptionally(KeeperException.create(Code.get(code)));
            }
          },
          null);
    }
    List<Integer> versions = new ArrayList<>();
    for (CompletableFuture<Integer> reply : replies) versions.add(waitForReply(reply, timeout));
    return versions;
  }

  /** Closes the session on the returned thread, because that blocks while the server hangs. */
  Thread startClosing() {
    return Thread.ofPlatform()
        .daemon()
        .name("weir-zookeeper-close")
        .start(
            () -> {
              try {
                client.close();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private static <T> T waitForReply(CompletableFuture<T> reply, Duration timeout)
      throws KeeperException, InterruptedIOException {
    try {
      return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KeeperException cause
          ? cause
          : KeeperException.create(Code.SYSTEMERROR);
    } catch (TimeoutException e) {
      throw KeeperException.create(Code.OPERATIONTIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for ZooKeeper");
    }
  }
}
