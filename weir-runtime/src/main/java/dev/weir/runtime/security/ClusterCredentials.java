package dev.weir.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The secret and the TLS identity that all processes of one cluster share. Whoever holds them can
 * run code on the cluster.
 *
 * <p>Invariant: the cluster secret itself never leaves this class. Each protocol gets its own
 * derived secret, so the API token does not reveal the transport key or the ZooKeeper password.
 */
public final class ClusterCredentials {
  /** The CA certificate, in PEM. It is the only file that is not secret. */
  public static final String CA_FILE = "ca.pem";

  /** The node's private key and certificate, in PEM. */
  public static final String NODE_FILE = "node.pem";

  private static final String SECRET_FILE = "secret";
  private static final String SECRET_PREFIX = "weir-secret-1:";
  private static final int SECRET_BYTES = 32;

  private final byte[] secret;
  private final @Nullable Path directory;
  private @Nullable TlsIdentity tlsIdentity;

  private ClusterCredentials(byte[] secret, @Nullable Path directory) {
    this.secret = secret;
    this.directory = directory;
  }

  /** Returns new credentials for a single process. They are not stored and have no TLS identity. */
  public static ClusterCredentials createInMemory() {
    return new ClusterCredentials(generateSecret(), null);
  }

  /** Atomically writes new credentials to {@code directory}, which must be missing or empty. */
  public static ClusterCredentials createCredentials(Path directory) throws IOException {
    return createCredentials(directory, List.of());
  }

  /**
   * Like {@link #createCredentials(Path)}. The certificate also names {@code hostNames} (names or
   * addresses), which only browsers and other outside clients check.
   */
  public static ClusterCredentials createCredentials(Path directory, List<String> hostNames)
      throws IOException {
    Path target = directory.toAbsolutePath().normalize();
    Path parent = DurableFiles.getParent(target);
    DurableFiles.createDirectories(parent);
    CertificateIssuer.Issued issued = CertificateIssuer.issueCertificates(hostNames);
    Map<String, String> textByFileName =
        Map.of(
            SECRET_FILE, SECRET_PREFIX + HexFormat.of().formatHex(generateSecret()) + "\n",
            CA_FILE, issued.caPem(),
            NODE_FILE, issued.nodePem());
    Path staging = Files.createTempDirectory(parent, ".weir-credentials-"); // Mode 0700.
    try {
      for (Map.Entry<String, String> entry : textByFileName.entrySet()) {
        Path file =
            Files.createFile(
                staging.resolve(entry.getKey()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, entry.getValue());
        DurableFiles.syncPath(file);
      }
      DurableFiles.syncPath(staging);
      renameDirectory(staging, target);
    } finally {
      for (String fileName : textByFileName.keySet()) {
        Files.deleteIfExists(staging.resolve(fileName));
      }
      Files.deleteIfExists(staging);
    }
    return loadCredentials(target);
  }

  /** Reads the credentials that {@link #createCredentials} wrote. */
  public static ClusterCredentials loadCredentials(Path directory) throws IOException {
    Path file = directory.resolve(SECRET_FILE);
    if (!Files.exists(file)) {
      throw new IOException("The directory " + directory + " holds no cluster credentials");
    }
    if (Files.getPosixFilePermissions(file).stream().anyMatch(p -> p.name().startsWith("OTHERS"))) {
      throw new IOException(
          "The file %s is accessible to all users. Run: chmod -R o= %s".formatted(file, directory));
    }
    String text = new String(Files.readAllBytes(file), UTF_8).strip();
    if (!text.matches(SECRET_PREFIX + "[0-9a-f]{" + 2 * SECRET_BYTES + "}")) {
      throw new IOException("The file " + file + " is not a cluster secret of format version 1");
    }
    byte[] secret = HexFormat.of().parseHex(text.substring(SECRET_PREFIX.length()));
    return new ClusterCredentials(secret, directory.toAbsolutePath());
  }

  /** Loads credentials, creating them first if there are none. Concurrent callers get the same. */
  public static ClusterCredentials loadOrCreate(Path directory) throws IOException {
    if (Files.exists(directory.resolve(SECRET_FILE))) {
      return loadCredentials(directory);
    }
    try {
      return createCredentials(directory);
    } catch (FileAlreadyExistsException e) {
      return loadCredentials(directory);
    }
  }

  /** Returns the key of the challenge-response on connections between processes. */
  public byte[] getTransportKey() {
    return deriveSecret("transport");
  }

  /** Returns the password of the ZooKeeper identity that owns the cluster's metadata. */
  public String getZooKeeperPassword() {
    return HexFormat.of().formatHex(deriveSecret("zookeeper"));
  }

  /** Returns the bearer token of the HTTP API. */
  public String getApiToken() {
    return HexFormat.of().formatHex(deriveSecret("http-api"));
  }

  /** Returns the TLS identity. It is read on first use, since loopback modes never need it. */
  public synchronized TlsIdentity getTlsIdentity() throws IOException {
    if (tlsIdentity == null) {
      Path source = getDirectory();
      tlsIdentity = TlsIdentity.readIdentity(source.resolve(NODE_FILE), source.resolve(CA_FILE));
    }
    return tlsIdentity;
  }

  /** Returns the directory of the credential files. */
  public Path getDirectory() throws IOException {
    if (directory == null) {
      throw new IOException("TLS needs a credentials directory, and this process has none");
    }
    return directory;
  }

  private byte[] deriveSecret(String purpose) {
    return Hmac.computeHmac(secret, purpose.getBytes(UTF_8));
  }

  private static byte[] generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  /** A POSIX rename replaces an empty directory and refuses any other. */
  private static void renameDirectory(Path staging, Path target) throws IOException {
    try {
      DurableFiles.renameDurably(staging, target);
    } catch (FileSystemException e) {
      if (!Files.exists(target)) {
        throw e;
      }
      throw new FileAlreadyExistsException(
          target.toString(), null, "new credentials need a missing or empty directory");
    }
  }
}
