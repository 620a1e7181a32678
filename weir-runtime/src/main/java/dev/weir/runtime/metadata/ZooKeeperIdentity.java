package dev.weir.runtime.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.security.ClusterCredentials;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/** The digest identity of a cluster, which every ZooKeeper server supports without set-up. */
final class ZooKeeperIdentity {
  private static final String SCHEME = "digest";

  private final String userAndPassword;
  private final List<ACL> acl;

  ZooKeeperIdentity(ClusterCredentials credentials) {
    userAndPassword = "weir:" + credentials.getZooKeeperPassword();
    try {
      acl =
          createAcl(
              ZooDefs.Perms.ALL,
              new Id(SCHEME, DigestAuthenticationProvider.generateDigest(userAndPassword)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("This JVM lacks ZooKeeper's digest algorithm", e);
    }
  }

  /** ZooKeeper calls {@code contains(null)} on an ACL, which {@code List.of} rejects. */
  @SuppressWarnings("ArraysAsListWithZeroOrOneArgument")
  static List<ACL> createAcl(int permissions, Id id) {
    return Arrays.asList(new ACL(permissions, id));
  }

  /** Returns the ACL that gives this identity every permission and others none. */
  List<ACL> getAcl() {
    return acl;
  }

  void authenticateClient(ZooKeeper client) {
    client.addAuthInfo(SCHEME, userAndPassword.getBytes(UTF_8));
  }
}
